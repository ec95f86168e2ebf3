/**
 * Logical threads: calls, monitors, interrupts, saves and fencing. Nothing here touches a socket, a disk or a real
 * clock.
 *
 * <p>{@link dev.weft.thread.ThreadRuntime} is the way in. A call goes from there to {@code Calls}, which finds the
 * owner, to {@code Operations}, which runs it in the object's {@code Cell}, to {@code Saves}. A {@code Strand} is one
 * logical thread's presence on one member, and a {@code Site} is everything that one incarnation knows.
 *
 * <p>After a failure, {@code Casualties} finds the dead, {@code Fence} stops them and {@code Rollbacks} clears up.
 * {@code Deadlines} ends the calls that are held up, and {@code Loans} keeps objects in use while shards move.
 *
 * <p>Methods that take a strand and may block run on that strand's Java thread, without the loop lock. All others run
 * under it.
 */
package dev.weft.thread;
