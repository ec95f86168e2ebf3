/**
 * The path of a call. On the caller, {@link dev.weft.thread.call.Calls} finds the owner and sends the head there. On
 * the owner, {@link dev.weft.thread.call.Arrivals} and {@link dev.weft.thread.call.Visits} give it a Java
 * thread, and {@link dev.weft.thread.call.IncomingCalls} sends the head back once {@link dev.weft.thread.call.Operations} has run it. A call to an object on the same node
 * goes straight from the first to the last.
 *
 * <p>Entering a monitor, waiting and deleting are calls too; see {@code Operations}, and the classes whose names
 * end in {@code Ops}.
 */
package dev.weft.thread.call;
