/** The inspection commands, the HTTP API and the web page, on real clusters. */
package dev.weft.tests.operations;
