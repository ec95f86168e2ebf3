/**
 * A thread's start and end, as its origin sees them ({@link dev.weft.thread.lifecycle.Origin}), and the joins of other
 * members ({@link dev.weft.thread.lifecycle.Joins}). Starts are also the one place where overload is held back.
 */
package dev.weft.thread.lifecycle;
