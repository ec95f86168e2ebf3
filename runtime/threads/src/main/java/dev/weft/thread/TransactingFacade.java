package dev.weft.thread;

import dev.weft.Action;
import dev.weft.model.Ref;
import dev.weft.thread.api.Calling;
import dev.weft.thread.api.Transacting;
import dev.weft.thread.change.IdKeeper;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.Transaction;
import dev.weft.thread.transaction.LastCalls;
import org.jspecify.annotations.Nullable;

/** How {@link ThreadRuntime} implements {@link Transacting}. */
interface TransactingFacade extends Transacting, Calling, Facade {
    @Override
    default <V extends @Nullable Object, X extends Exception> V atomically(Action<V, X> body) throws X {
        ThreadSegment segment = process().segment();
        return CallParts.of(segment).transactions().run(segment, body);
    }

    @Override
    default <X extends Exception> byte[] atomically(String id, Action<byte[], X> body) throws X {
        return atomically(id, null, body);
    }

    @Override
    default <X extends Exception> byte[] atomically(String id, @Nullable IdKeeper keeper, Action<byte[], X> body)
            throws X {
        ThreadSegment segment = process().segment();
        return CallParts.of(segment).transactions().runOnce(segment, id, keeper, body);
    }

    @Override
    default boolean mayCallLast() {
        return LastCalls.mayMakeOne(process().segments().get());
    }

    @Override
    default byte[] callLast(Ref target, byte[] request, byte @Nullable [] result, boolean isUnguarded) {
        ThreadSegment segment = process().segment();
        return CallParts.of(segment)
                .lastCalls()
                .call(segment, target, result, isUnguarded, () -> call(target, request));
    }

    @Override
    default @Nullable Transaction transaction() {
        return Transaction.activeIn(process().segments().get());
    }
}
