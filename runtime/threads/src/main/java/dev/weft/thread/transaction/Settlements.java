package dev.weft.thread.transaction;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.Intent;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.save.Intents;
import dev.weft.thread.save.Restorer;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.thread.state.Transaction;
import dev.weft.thread.transaction.TransactionMessages.Decided;
import dev.weft.thread.transaction.TransactionMessages.End;
import dev.weft.thread.transaction.TransactionMessages.Ended;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Ends a transaction's holds on an owner. Each object is committed or undone before its monitor passes on. The origin says which, or else
 * the {@linkplain Decisions decision} does. Whatever may have to wait, or runs the application's code, is left to a thread of the runtime's,
 * the <em>settler</em>. All else runs under the loop lock.
 */
public final class Settlements {
    private final LocalMember local;
    private final ThreadSegments segments;
    private final ResidentObjects residents;
    private final Monitors monitors;
    private final Intents intents;
    private final Restorer restorer;
    private final Loans loans;
    private final Origin origin;
    private final Decisions decisions;
    private final RecordSets sets;

    public Settlements(
            LocalMember local,
            ThreadSegments segments,
            ResidentObjects residents,
            Monitors monitors,
            Intents intents,
            Restorer restorer,
            Loans loans,
            Origin origin,
            Decisions decisions,
            RecordSets sets) {
        this.sets = sets;
        this.local = local;
        this.segments = segments;
        this.residents = residents;
        this.monitors = monitors;
        this.intents = intents;
        this.restorer = restorer;
        this.loans = loans;
        this.origin = origin;
        this.decisions = decisions;
    }

    public void register(Inbox inbox) {
        inbox.on(End.TAG, (from, in) -> told(from, End.read(in)));
        inbox.on(Decided.TAG, (_, in) -> told(Decided.read(in)));
    }

    // Before the decision is saved

    /**
     * The transaction has just committed here. If others queue for any of its monitors, their members hear of that at once.
     *
     * @param awaitsSave whether the thread goes on only once the decision is saved. Those who queue here would then soon queue at the others
     */
    public void decided(ThreadSegment committer, boolean awaitsSave) {
        boolean wasContended = committer.contended() > 0;
        passOn(committer, committer.deps());
        boolean isUrgent = committer.contended() > 0 || (awaitsSave && wasContended);
        byte[] records =
                !isUrgent || hasPrivateLock(committer) ? null : sets.encode(committer.deps(), RecordSets.LARGE_BOUND);
        if (records != null) {
            long attempt = Objects.requireNonNull(committer.transaction()).attempt;
            for (long owner : committer.callChain().owners()) {
                if (owner != local.self) {
                    local.send(owner, new Decided(committer.id, attempt, records));
                }
            }
        }
    }

    /** It may come after the thread has begun its next transaction. A head that is here passes the monitors on by itself. */
    private void told(Decided decided) {
        ThreadSegment segment = segments.get(decided.thread());
        Transaction transaction = segment == null ? null : segment.transaction();
        if (segment != null && transaction != null && transaction.attempt == decided.attempt() && !segment.hasHead()) {
            passOn(segment, decided.records().length == 0 ? RecordSet.NONE : sets.arrive(decided.records()));
            if (segment.death() == null
                    && segment.heldMonitor() == null
                    && segment.lifetime() == null
                    && !segment.isInside()) {
                Transaction.leave(segment);
                segments.remove(segment);
            }
        }
    }

    /**
     * Commits the objects here that the transaction has left, and frees their monitors. As after any release, no save is awaited: each object
     * follows the decision, and so does whoever uses it next. What cannot end at once is left to the origin's word.
     */
    void passOn(ThreadSegment holder, RecordSet decision) {
        if (holder.death() != null || hasPrivateLock(holder)) {
            return;
        }
        RecordSet own = holder.deps();
        LongSet freed = new LongOpenHashSet(4);
        for (ResidentObject resident = holder.heldMonitor(), below; resident != null; resident = below) {
            below = resident.heldBelow();
            if (Objects.requireNonNull(resident.kept()).isLeft()) {
                resident.dependOn(decision);
                if (endsAtOnce(holder, resident, true)) {
                    freed.add(holder.monitorName(resident));
                    monitors.free(holder, resident);
                }
            }
        }
        holder.setDeps(own); // the decision has made the commit, so the thread need not await the committed states
        holder.callChain().dropHolds(freed::contains);
    }

    /** For the thread of a transaction that is sure to be undone. Returns once the objects here that it has left are, and are free. */
    void undoWhatIsLeft(ThreadSegment holder) {
        int[] awaited = {0};
        try (var _ = local.loop.lock()) {
            if (holder.death() != null || hasPrivateLock(holder)) {
                return;
            }
            LongSet freed = new LongOpenHashSet(4);
            for (ResidentObject resident = holder.heldMonitor(), below; resident != null; resident = below) {
                below = resident.heldBelow();
                if (!Objects.requireNonNull(resident.kept()).isLeft()) {
                    continue;
                }
                freed.add(holder.monitorName(resident));
                if (endsAtOnce(holder, resident, false)) {
                    monitors.free(holder, resident);
                } else {
                    awaited[0]++;
                    takeOver(holder, resident, _ -> false, () -> {
                        awaited[0]--;
                        holder.wake();
                    });
                }
            }
            holder.callChain().dropHolds(freed::contains);
        }
        holder.await(() -> awaited[0] == 0); // its next call, even without the monitor, must not find its writes
    }

    /** Such a lock keeps a segment on its member, which must then hear of the transaction's end. */
    static boolean hasPrivateLock(ThreadSegment segment) {
        return segment.locks().held() > 0 || segment.locks().anchors().length > 0;
    }

    // At the origin's word

    /** A segment that is dead gives no answer, since its origin hears of that death. One that is gone may have passed its monitors on. */
    private void told(long from, End end) {
        ThreadSegment segment = segments.get(end.thread());
        if (segment == null && end.commits()) {
            local.send(from, new Ended(end.thread()));
        } else if (segment != null && segment.death() == null) {
            endHolds(segment, end.commits(), () -> local.send(from, new Ended(end.thread())));
            Transaction.leave(segment);
            if (segment.thread() == null) {
                segments.remove(segment);
            }
        }
    }

    /** Takes all monitors here from a living transaction. The action runs once they have passed on. */
    void endHolds(ThreadSegment holder, boolean commits, Runnable then) {
        int[] awaited = {1};
        Runnable countDown = () -> {
            if (--awaited[0] == 0) {
                then.run();
            }
        };
        for (ResidentObject resident; (resident = holder.heldMonitor()) != null; ) {
            if (endsAtOnce(holder, resident, commits)) {
                monitors.free(holder, resident);
            } else {
                awaited[0]++;
                takeOver(holder, resident, _ -> commits, countDown);
            }
        }
        countDown.run();
    }

    private boolean endsAtOnce(ThreadSegment holder, ResidentObject resident, boolean commits) {
        KeptHold hold = Objects.requireNonNull(resident.kept());
        Intent intent = hold.intent();
        if (!commits) {
            hold.markAborted();
            boolean wasMade = !resident.hasState() && resident.body() != null;
            return intent == null
                    && resident.heldTouched() == 0
                    && !resident.holdIsExposed()
                    && !wasMade
                    && !hold.mayBeLeftLocked();
        }
        if (!intents.tryToCommit(holder, resident, intent)) {
            return false;
        }
        if (intent != null) {
            decisions.replaced(intent.decision(), resident.deps());
        }
        return true;
    }

    /** The object's holder was in a transaction, and is fenced. A transaction that has committed has left an intent wherever it changed anything. */
    public void abandoned(ThreadSegment holder, ResidentObject resident) {
        Intent intent = Objects.requireNonNull(resident.kept()).intent();
        takeOver(
                holder,
                resident,
                settler -> intent != null && decisions.hasCommitted(settler, intent.decision()),
                () -> {});
    }

    private void takeOver(
            ThreadSegment holder, ResidentObject resident, Predicate<ThreadSegment> commits, Runnable then) {
        ThreadSegment settler = start(resident, commits, self -> {
            if (self.death() == null) { // otherwise it is fenced in its turn
                monitors.free(self, resident);
            }
            then.run();
        });
        monitors.transfer(holder, settler, resident);
    }

    /** The object has been opened with an intent. The thread that held it before is dead on every member, or it would not be opened. */
    public void resolve(ResidentObject resident) {
        Intent intent =
                Objects.requireNonNull(Objects.requireNonNull(resident.kept()).intent());
        residents.use(resident);
        var _ = start(resident, settler -> decisions.hasCommitted(settler, intent.decision()), _ -> {
            KeptHold.resolved(resident);
            residents.leave(resident);
            local.wakeStalled();
        });
    }

    /** The last action runs under the lock, even if the settler fails. The intent then stays stored, for the object's next user to find. */
    private ThreadSegment start(
            ResidentObject resident, Predicate<ThreadSegment> commits, Consumer<ThreadSegment> last) {
        KeptHold hold = Objects.requireNonNull(resident.kept());
        return origin.startInternal(settler -> {
            boolean settled = false;
            try {
                settle(settler, resident, hold, commits.test(settler));
                settled = true;
            } finally {
                try (var _ = local.loop.lock()) {
                    if (!settled) {
                        residents.discard(resident, "a transaction's end could not be saved in " + resident.ref);
                    }
                    last.accept(settler);
                }
            }
        });
    }

    private void settle(ThreadSegment settler, ResidentObject resident, KeptHold hold, boolean commits) {
        Intent intent = hold.intent();
        intents.settle(settler, resident, hold, commits);
        if (!commits && !hold.isInDoubt) {
            restorer.rollBack(settler, resident, resident::heldTouched);
        } else if (commits && intent != null) {
            loans.awaitStamp(settler, resident);
            try (var _ = local.loop.lock()) {
                settler.checkAlive(); // a dead one has not waited for the stamp
                decisions.replaced(intent.decision(), settler.deps());
            }
        }
    }
}
