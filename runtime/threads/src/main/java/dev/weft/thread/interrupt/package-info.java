/**
 * Gets an interrupt to the member that has the thread's head, and raises it there once. Start at
 * {@link dev.weft.thread.interrupt.Interrupts}.
 */
package dev.weft.thread.interrupt;
