/**
 * A folder of files, real or simulated, and the running of slow work on it off the loop. Start at
 * {@link dev.weft.store.disk.Disk}.
 */
package dev.weft.store.disk;
