/**
 * The data that the protocols share. A {@link dev.weft.thread.state.ThreadSegment} is one thread on this member. A
 * {@link dev.weft.thread.state.ResidentObject} is one shared object in this node's heap, with its
 * {@link dev.weft.thread.state.Monitor}. A {@link dev.weft.thread.state.Frame} is one call of the first in the second.
 *
 * <p>Each of the three is a small core, and has one file for each further concern. A <em>layer</em> is a superclass with state that every call needs. A
 * <em>lazy part</em> is an object that is made when a call first needs it. {@code docs/internals/threads.md} lists them.
 *
 * <p>These classes keep their own invariants, and the packages above decide when to change them. They send no message.
 * What a segment needs of those packages is listed in {@link dev.weft.thread.state.Upcalls}.
 */
package dev.weft.thread.state;
