/**
 * One node's storage: a table in memory for each shard copy, and one log on disk from which all are rebuilt. Start at
 * {@link dev.weft.store.Store}.
 */
package dev.weft.store;
