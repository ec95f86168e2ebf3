package dev.weft.thread.transaction;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.Intent;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.save.Intents;
import dev.weft.thread.save.Restorer;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.thread.state.Transaction;
import dev.weft.thread.transaction.TransactionMessages.End;
import dev.weft.thread.transaction.TransactionMessages.Ended;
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

    public Settlements(
            LocalMember local,
            ThreadSegments segments,
            ResidentObjects residents,
            Monitors monitors,
            Intents intents,
            Restorer restorer,
            Loans loans,
            Origin origin,
            Decisions decisions) {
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
    }

    /** A segment that is dead or gone gives no answer, since its origin hears of that death. */
    private void told(long from, End end) {
        ThreadSegment segment = segments.get(end.thread());
        if (segment != null && segment.death() == null) {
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
