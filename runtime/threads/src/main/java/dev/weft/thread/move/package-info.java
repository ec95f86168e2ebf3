/**
 * Sends borrowed objects home while frames are in them; see {@code docs/internals/moving.md}. {@link dev.weft.thread.move.Movers} does that
 * on the borrower, and {@link dev.weft.thread.move.Landings} takes the waiters in on the primary.
 */
package dev.weft.thread.move;
