/**
 * Tells whether a process on this machine has ended, so that a crash is noticed before its lease runs out. Start at
 * {@link dev.weft.membership.process.Processes}.
 */
package dev.weft.membership.process;
