/**
 * One shard copy's keys and values in memory, the changes to them, and their transfer in chunks. Nothing here touches a
 * disk. Start at {@link dev.weft.store.table.Table}, and then {@link dev.weft.store.table.Cursor}.
 */
package dev.weft.store.table;
