/**
 * The store itself: it appends each change to a log, commits in groups, compacts, and rebuilds the tables at a restart.
 * Start at {@link dev.weft.store.log.LogStore}, and then {@link dev.weft.store.log.Log} and
 * {@link dev.weft.store.log.Recovery}.
 */
package dev.weft.store.log;
