/**
 * Which objects are in this node's heap ({@link dev.weft.thread.resident.ResidentObjects}), and where their writes go:
 * to a shard that is served here ({@link dev.weft.thread.resident.ShardWriter}), or to the new primary of one that has
 * moved ({@link dev.weft.thread.resident.Loans}).
 */
package dev.weft.thread.resident;
