/**
 * Saves a whole state. One of over 16 KB is compared with a log of its last save, so that only what differs is written
 * again. Start at {@link dev.weft.values.revision.StateSaver}, and then {@link dev.weft.values.revision.Revision}.
 */
package dev.weft.values.revision;
