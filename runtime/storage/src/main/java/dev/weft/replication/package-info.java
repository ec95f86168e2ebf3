/**
 * Keeps each shard on three disks. {@link dev.weft.replication.Replicator} follows the shard map and gives each local
 * copy its role: a {@code Leader} with a {@code Feed} for each other copy, or a {@code Follower}. The argument for
 * safety is in {@code docs/internals/replication.md}.
 */
package dev.weft.replication;
