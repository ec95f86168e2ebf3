/**
 * Saves the objects of earlier releases again in today's format, in the background, and keeps a changed application away
 * from them until then. Start at {@link dev.weft.thread.migration.Migration}.
 */
package dev.weft.thread.migration;
