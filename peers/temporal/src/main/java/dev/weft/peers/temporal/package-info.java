/** The load of {@code bin/bench-operations submissions}, on a Temporal server. */
package dev.weft.peers.temporal;
