/**
 * One node's storage: a table in memory for each shard copy, and one log on disk from which all are rebuilt.
 * {@link dev.weft.store.Store} is what the rest of the runtime uses, and {@link dev.weft.store.log.LogStore} implements
 * it.
 */
package dev.weft.store;
