package dev.weft.thread.api;

import dev.weft.Action;
import dev.weft.model.Ref;
import dev.weft.thread.change.IdKeeper;
import dev.weft.thread.state.Transaction;
import org.jspecify.annotations.Nullable;

/** Runs the calling thread's transactions. A part of {@link Threads}. */
public interface Transacting {
    /** See {@link dev.weft.Weft#atomically(Action)}. */
    <V extends @Nullable Object, X extends Exception> V atomically(Action<V, X> body) throws X;

    /** Returns what the body gives, or gave when a transaction with that ID committed. */
    <X extends Exception> byte[] atomically(String id, Action<byte[], X> body) throws X;

    /** The same, but the ID is kept for at least as long as that submission's. */
    default <X extends Exception> byte[] atomically(String id, @Nullable IdKeeper keeper, Action<byte[], X> body)
            throws X {
        return atomically(id, body);
    }

    /** Whether the calling code is a transaction's body itself, or the method that a {@linkplain #callLast last call} runs. */
    default boolean mayCallLast() {
        return false;
    }

    /**
     * As {@link Calling#call}, for code that is sure to return once this call has, and neither to change nor to use a shared object on its
     * way. Nor may it if the thread fails. The transaction then commits as the call ends.
     *
     * @param result what the body is then sure to return, or null if that is not known. Only the body of a transaction with an ID needs it
     * @param isUnguarded whether the code has no handler for what the call throws
     */
    default byte[] callLast(Ref target, byte[] request, byte @Nullable [] result, boolean isUnguarded) {
        throw new IllegalStateException("this runtime has no last calls");
    }

    /** The transaction that the calling code is part of, or null. Never throws. */
    default @Nullable Transaction transaction() {
        return null;
    }
}
