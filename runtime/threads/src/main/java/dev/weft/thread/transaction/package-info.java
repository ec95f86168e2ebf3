/**
 * Changes several objects all or nothing. {@link Transactions} runs a transaction on its origin, {@link KeptMonitors} takes it into each
 * object, {@link Decisions} commits it, {@link Settlements} gives up its monitors, and {@link Sweeper} clears away what faults and
 * time leave behind. The protocol is in {@code docs/internals/transactions.md}.
 */
package dev.weft.thread.transaction;
