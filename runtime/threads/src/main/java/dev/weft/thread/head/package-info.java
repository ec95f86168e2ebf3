/**
 * What one member records about one thread's head, the place where the thread runs: its open calls, its interrupts, its
 * progress and the reports of its place. Each class here is a part of a {@code ThreadSegment}, and knows nothing of
 * objects.
 */
package dev.weft.thread.head;
