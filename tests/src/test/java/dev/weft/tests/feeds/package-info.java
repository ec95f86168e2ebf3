/** Feeds of changes. */
package dev.weft.tests.feeds;
