package dev.weft.thread.transaction;

import dev.weft.Action;
import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.api.Sited;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.IdKeeper;
import dev.weft.thread.change.TransactionKeys;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.metrics.Meters;
import dev.weft.thread.state.Standing;
import dev.weft.thread.state.StreamStep;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.Transaction;
import dev.weft.thread.transaction.TransactionMessages.End;
import dev.weft.thread.transaction.TransactionMessages.Ended;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs transactions on their threads' origin: begins each attempt, commits or undoes it, and has its monitors given up. */
public final class Transactions {
    /** Attempts that begin in one millisecond get numbers in the order of their beginning. */
    private static final int ATTEMPTS_PER_MILLI = 1_000;

    private final LocalMember local;
    private final Decisions decisions;
    private final Settlements settlements;
    private final TransactionIds ids;
    private final Meters meters;
    private final LongSupplier nowMillis;

    /** For each transaction that is ending, the members that have yet to say so. */
    private final Map<ThreadId, Ending> endings = new HashMap<>();

    private final Map<Object, BusyShard> busyShards = new WeakHashMap<>();

    private long lastAttempt;

    private record Ending(ThreadSegment segment, LongList members) {}

    public Transactions(
            LocalMember local,
            Decisions decisions,
            Settlements settlements,
            TransactionIds ids,
            Meters meters,
            LongSupplier nowMillis) {
        this.local = local;
        this.decisions = decisions;
        this.settlements = settlements;
        this.ids = ids;
        this.meters = meters;
        this.nowMillis = nowMillis;
    }

    public void register(Inbox inbox) {
        inbox.on(Ended.TAG, (from, in) -> ended(Ended.read(in).thread(), from));
    }

    public <X extends Exception> byte[] runOnce(
            ThreadSegment segment, String id, @Nullable IdKeeper keeper, Action<byte[], X> body) throws X {
        Ref key = TransactionKeys.keyOf(id);
        if (Transaction.activeIn(segment) != null) {
            throw new RefusedError(
                    "A transaction inside another cannot have an ID, since it commits only with the outer one. Give the ID to that.");
        }
        return run(
                segment, new Sited<byte[], X>(siteOf(body), () -> ids.runUnlessRecorded(segment, key, keeper, body)));
    }

    public <V extends @Nullable Object, X extends Exception> V run(ThreadSegment segment, Action<V, X> body) throws X {
        Standing.refuseOutsideOwnTransaction();
        Transaction outer = Transaction.activeIn(segment);
        if (outer != null) {
            return runInside(outer, body);
        }
        requireOutside(segment);
        BusyShard busy = busyShardOf(siteOf(body));
        Transaction attempt = null;
        while (true) {
            attempt = begin(segment, attempt, busy);
            V result;
            try (AttemptSignals signals = new AttemptSignals(segment)) {
                try {
                    result = body.run();
                    commit(segment, attempt);
                } catch (Throwable thrown) {
                    end(segment, attempt, false, busy);
                    if (!attempt.isRestarting()) {
                        throw thrown;
                    }
                    signals.restore(thrown);
                    attempt.refuseIfHookWasCut();
                    continue;
                }
            }
            end(segment, attempt, true, busy);
            return result;
        }
    }

    private static Object siteOf(Action<?, ?> body) {
        return body instanceof Sited<?, ?> sited ? sited.site() : body.getClass();
    }

    private BusyShard busyShardOf(Object site) {
        try (var _ = local.loop.lock()) {
            return busyShards.computeIfAbsent(site, _ -> new BusyShard());
        }
    }

    private static <V extends @Nullable Object, X extends Exception> V runInside(Transaction outer, Action<V, X> body)
            throws X {
        try {
            return body.run();
        } catch (Throwable thrown) {
            outer.innerThrew(thrown);
            throw thrown;
        }
    }

    private static void requireOutside(ThreadSegment segment) {
        segment.checkAlive();

        if (segment.lifetime() == null
                || segment.frame() != null
                || segment.pendingCall() != null
                || segment.callChain().size() > 0
                || StreamStep.waiting() != null
                || (TaskGroup.anyTies() && TaskGroup.member().isInOpenHold())) {
            throw Transaction.cannotBegin();
        }
    }

    private Transaction begin(ThreadSegment segment, @Nullable Transaction last, BusyShard busy) {
        try (var _ = local.loop.lock()) {
            segment.checkAlive();
            lastAttempt = Math.max(lastAttempt + 1, nowMillis.getAsLong() * ATTEMPTS_PER_MILLI);
            Transaction attempt = Transaction.begin(segment, lastAttempt, last);
            attempt.expectBusy(busy.guess());
            return attempt;
        }
    }

    private void commit(ThreadSegment segment, Transaction attempt) {
        attempt.requireSound();
        if (!attempt.isCommitting() && !attempt.changed().isEmpty()) {
            decisions.commit(segment, attempt.changed());
        }
    }

    /** Returns once every monitor has passed on. If the thread is dead, it throws, and its fence ends the holds instead. */
    private void end(ThreadSegment segment, Transaction attempt, boolean commits, BusyShard busy) {
        Ending ending = new Ending(segment, new LongArrayList());
        try {
            segment.await(() -> {
                if (attempt.isCommitting() && !commits) {
                    segment.kill("its transaction's commit was broken off");
                    segment.checkAlive();
                }
                tellOwners(ending, commits);
                if (commits && !attempt.changed().isEmpty()) {
                    busy.committed(attempt.busyShard());
                }
                meters.transactionEnded(commits, attempt.isRestarting());
                return true;
            });
            long deadline = local.loop.nanoTime() + Limits.FAULT_TIMEOUT_NANOS;
            segment.await(() -> haveAllAnswered(ending, deadline));
        } finally {
            try (var _ = local.loop.lock()) {
                endings.remove(segment.id);
                Transaction.leave(segment);
            }
        }
    }

    private void tellOwners(Ending ending, boolean commits) {
        ThreadSegment segment = ending.segment;
        CallChain chain = segment.callChain();
        endings.put(segment.id, ending);
        ending.members.add(local.self);
        for (int i = 0; i < chain.size(); i++) {
            if ((chain.monitor(i) != 0 || Settlements.hasPrivateLock(segment))
                    && !ending.members.contains(chain.member(i))) {
                ending.members.add(chain.member(i));
                local.send(chain.member(i), new End(segment.id, commits));
            }
        }
        settlements.endHolds(segment, commits, () -> ended(segment.id, local.self));
    }

    private boolean haveAllAnswered(Ending ending, long deadline) {
        if (ending.members.isEmpty()) {
            return true;
        }
        if (local.loop.nanoTime() - deadline > 0) {
            ending.segment.kill(
                    local.nameOf(ending.members.getLong(0)) + " did not confirm the end of its transaction");
            ending.segment.checkAlive();
        }
        local.retryLater(ending.segment);
        return false;
    }

    private void ended(ThreadId thread, long member) {
        Ending ending = endings.get(thread);
        if (ending != null && ending.members.rem(member) && ending.members.isEmpty()) {
            ending.segment.wake();
        }
    }
}
