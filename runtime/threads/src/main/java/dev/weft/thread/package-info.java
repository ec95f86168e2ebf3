/**
 * Logical threads: calls, monitors, interrupts, saves and fencing. Nothing in these packages touches a socket, a disk
 * or a real clock. {@code docs/architecture.md} defines their words, lists them in order, and follows a call, an
 * interrupt and a node's death through them.
 *
 * <p>This package is the top layer. {@link dev.weft.thread.ThreadRuntime} is the way in for the application's threads.
 * {@code Wiring} builds the parts anew each time that the process joins the cluster, and is the way in for messages,
 * views and ticks.
 *
 * <p>Three conventions hold throughout:
 *
 * <ul>
 *   <li>One lock, the loop lock, guards all state. A method that may block runs on its segment's own Java thread,
 *       without the lock. All others run under it.
 *   <li>A method that is called <em>a step</em> runs under the lock and never blocks. It returns false if the thread
 *       must wait, having arranged to be woken. {@code ThreadSegment.await} runs a step again until it returns true.
 *   <li>A member is named by its incarnation, a positive {@code long}. 0 stands for no member.
 * </ul>
 */
package dev.weft.thread;
