/**
 * Shared objects as application code meets them: handles, calls, and the public API, on top of logical threads.
 *
 * <p>Woven code calls {@link dev.weft.objects.Hooks} and {@link dev.weft.objects.Substitutes}. A call leaves through
 * {@code Dispatch} and arrives in {@code Bodies}. State that changes outside its object's frames is saved by {@code
 * Escapes}, {@code Tasks} and {@code Sweeper}.
 */
package dev.weft.objects;
