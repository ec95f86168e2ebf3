/**
 * One node's storage: a table in memory for each shard copy, one log on disk from which all are rebuilt, and files for the values that are not used.
 * {@link dev.weft.store.Store} is what the rest of the runtime uses, and {@link dev.weft.store.log.LogStore} implements
 * it.
 */
package dev.weft.store;
