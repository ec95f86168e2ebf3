package dev.weft.thread.api;

import dev.weft.Action;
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

    /** The transaction that the calling code is part of, or null. Never throws. */
    default @Nullable Transaction transaction() {
        return null;
    }
}
