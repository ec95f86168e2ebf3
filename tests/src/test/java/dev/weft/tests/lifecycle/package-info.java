/** Backups, restores, rolling restarts and changes of size, on real clusters. */
package dev.weft.tests.lifecycle;
