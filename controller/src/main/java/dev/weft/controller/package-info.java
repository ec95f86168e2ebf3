/** The authority on members, leases and the shard map. {@code docs/internals/membership.md} has the protocol. */
package dev.weft.controller;
