package dev.weft.thread.transaction;

import dev.weft.loop.Loop;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.change.TransactionKeys;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.save.Intents;
import dev.weft.thread.state.CallKind;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.Transaction;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Goes around each operation of a transaction on an object's owner. The first takes the monitor, and each leaves an intent. */
public final class KeptMonitors {
    private final Loop loop;
    private final Monitors monitors;
    private final Intents intents;
    private final Loans loans;
    private final PrivateLocks locks;
    private final KeptRoom room;

    public KeptMonitors(Loop loop, Monitors monitors, Intents intents, Loans loans, PrivateLocks locks, KeptRoom room) {
        this.loop = loop;
        this.monitors = monitors;
        this.intents = intents;
        this.loans = loans;
        this.locks = locks;
        this.room = room;
    }

    /** Whether the segment's transaction keeps the object's monitor. */
    public static boolean keeps(ThreadSegment segment, ResidentObject resident) {
        return resident.kept() != null && resident.holder() == segment;
    }

    /**
     * Returns whether the operation is part of the transaction, and then {@link #leave} must follow. One that a load asks for is not,
     * unless the transaction has the object already.
     */
    public boolean enter(ThreadSegment segment, ResidentObject resident) {
        return enter(segment, resident, CallKind.ORDINARY);
    }

    public boolean enter(ThreadSegment segment, ResidentObject resident, CallKind kind) {
        Transaction active = Transaction.activeIn(segment);
        if (active != null) {
            active.refuseIfRestarting();
            requireUncommitted(segment, active, resident);
            if (active.isUndoing()) {
                active.requireSound();
            }
        }
        if (!keeps(segment, resident)) {
            if (active == null) {
                return false;
            }
            take(segment, resident, active);
        }
        KeptHold hold = Objects.requireNonNull(resident.kept());
        if (hold.operations() == 0) {
            locks.enter(segment, resident, hold);
        }
        try (var _ = loop.lock()) {
            hold.countOperations(1);
            hold.began(kind);
        }
        return true;
    }

    /** Only a call that was taken for the last by mistake can lead here. */
    private void requireUncommitted(ThreadSegment segment, Transaction transaction, ResidentObject resident) {
        if (transaction.isCommitting()) {
            try (var _ = loop.lock()) {
                segment.kill("its transaction has used " + resident.ref + " after its commit");
            }
            segment.checkAlive();
        }
    }

    private void take(ThreadSegment segment, ResidentObject resident, Transaction transaction) {
        if (!TransactionKeys.isId(resident.ref)) {
            transaction.countObject(resident.ref);
            room.require(transaction, resident);
            transaction.taking(resident);
        }
        while (true) {
            awaitMaker(segment, resident); // it may need the monitor
            monitors.enter(segment, resident);
            try (var _ = loop.lock()) {
                if (resident.maker() == null) {
                    KeptHold.begin(resident);
                    segment.callChain().keep(segment.callChain().size());
                    return;
                }
            }
            monitors.exit(segment, resident); // so may one that has begun meanwhile
        }
    }

    private void awaitMaker(ThreadSegment segment, ResidentObject resident) {
        if (resident.maker() != null) {
            segment.awaitHoldOf(resident, () -> {
                monitors.checkSignals(segment, resident);
                return resident.maker() == null;
            });
        }
    }

    /** Comes before {@link #leave}. One call of a transaction cannot be undone alone. */
    public static void doomIfRefused(@Nullable Frame frame) {
        if (frame != null && frame.wasResultRefused()) {
            Objects.requireNonNull(frame.segment.transaction())
                    .doom("The transaction is undone, because the outcome of a call on " + frame.ref()
                            + " was refused.");
        }
    }

    /** Afterwards the thread has the record of the object's latest intent in its set, so the decision follows that. */
    public void leave(ThreadSegment segment, ResidentObject resident) {
        KeptHold hold = Objects.requireNonNull(resident.kept());
        Transaction transaction = Objects.requireNonNull(segment.transaction());
        boolean isPaused = hold.operations() == 0;
        if (hold.operations() == 1) {
            locks.leave(segment, resident, hold);
        }
        boolean prepares = hold.operations() == 1
                && transaction.isOpen()
                && segment.death() == null
                && mayHaveChanged(segment, resident);
        if (prepares) {
            try {
                intents.prepare(segment, resident, hold);
            } catch (Throwable e) {
                transaction.doom("The transaction is undone, because " + resident.ref + " could not be saved: "
                        + e.getMessage());
                throw e;
            }
        }
        try (var _ = loop.lock()) {
            hold.countOperations(prepares || isPaused ? 0 : -1);
            hold.countPaused(isPaused ? -1 : 0);
            room.used(resident);
            Causality.exchangeDepsOnExit(segment, resident);
        }
        loans.awaitStamp(segment, resident);
    }

    static boolean mayHaveChanged(ThreadSegment segment, ResidentObject resident) {
        return resident.touchedBy(segment) != 0 || (!resident.hasState() && !TransactionKeys.isId(resident.ref));
    }
}
