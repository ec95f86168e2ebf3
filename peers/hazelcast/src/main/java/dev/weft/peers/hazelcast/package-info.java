/**
 * The planning call on Hazelcast, in its fastest form that keeps three copies: a one-phase transaction from a lite
 * member, which locks as it reads. The copies are in memory only, and the locks are not fenced.
 */
package dev.weft.peers.hazelcast;
