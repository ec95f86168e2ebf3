package dev.weft.objects.hooks;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.thread.state.Transaction;

/**
 * What goes around the body of an {@link dev.weft.Atomic} method. A call from outside the object has begun its transaction in {@link
 * dev.weft.objects.Dispatch}. One from inside comes straight here.
 */
public final class AtomicHooks {
    private AtomicHooks() {}

    public static void atomicBegins() {
        if (CurrentThreads.require().transaction() == null) {
            throw Transaction.cannotBegin();
        }
    }

    public static void atomicThrew(Throwable thrown) {
        Transaction transaction = CurrentThreads.require().transaction();
        if (transaction != null) {
            transaction.innerThrew(thrown);
        }
    }
}
