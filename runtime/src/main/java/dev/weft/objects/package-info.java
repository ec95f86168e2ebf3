/**
 * Shared objects as application code meets them: handles, calls, and the public API, on top of logical threads.
 *
 * <p>Woven code calls {@link dev.weft.objects.Hooks} and {@link dev.weft.objects.Substitutes}. A call leaves through
 * {@code Dispatch} and arrives in {@code Bodies}. {@code Parts} keeps all but an object's own frames and {@code
 * Tasks} from changing its state.
 */
package dev.weft.objects;
