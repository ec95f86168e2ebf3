/** The backup file, and how one is put into a cluster. {@link dev.weft.thread.SavedStates} reads and adds the objects. */
package dev.weft.backup;
