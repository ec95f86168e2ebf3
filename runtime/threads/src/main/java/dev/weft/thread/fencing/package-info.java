/**
 * What follows a failure. {@link dev.weft.thread.fencing.Fencing} declares threads dead,
 * {@link dev.weft.thread.fencing.DeadThreads} waits until each has stopped on every member, and only then does
 * {@link dev.weft.thread.fencing.Rollbacks} undo its writes and free its monitors.
 *
 * <p>"The barrier" in this package is the controllers' wait for every member's report after an eviction; see
 * {@code docs/internals/membership.md}. It has nothing to do with the write barrier.
 */
package dev.weft.thread.fencing;
