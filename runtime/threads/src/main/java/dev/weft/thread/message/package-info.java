/**
 * What all messages between thread runtimes share: the {@link dev.weft.thread.message.Inbox}, and the values that they
 * carry. A call, its return and an interrupt are here too, since they move a thread's state. Every other message is in
 * the package of its protocol, such as {@code fencing.FencingMessages}.
 */
package dev.weft.thread.message;
