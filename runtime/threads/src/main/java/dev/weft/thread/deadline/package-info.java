/**
 * Gives a caller its error within 5 s when no eviction does. The member that has a head says that it is making progress
 * ({@link dev.weft.thread.deadline.Heartbeats}), and the origin fails the call if that stops
 * ({@link dev.weft.thread.deadline.Deadlines}).
 */
package dev.weft.thread.deadline;
