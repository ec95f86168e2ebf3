package dev.weft.thread.call;

import dev.weft.loop.Loop;
import dev.weft.model.Draft;
import dev.weft.model.Ref;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.api.Encoding;
import dev.weft.thread.api.Tails;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.Intent;
import dev.weft.thread.fencing.Fencing;
import dev.weft.thread.migration.Migration;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.resident.Growth;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Monitor;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.WaitingFrames;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The object's side of each {@link BriefVisit}: reads the state that it begins with, and writes the one that it ends with. See {@code
 * docs/internals/brief-visits.md}.
 *
 * <p>Invariant: a visit is kept only if, in one hold of the lock, no thread runs in its object, no other holds that, and it has the state which
 * the visit began with. If it writes or goes on holding, no other hold may have come between. The whole stretch then counts as having run in that hold.
 */
public final class BriefVisits {
    /** A lost attempt may have to be followed by a load. */
    private static final int MOST_STATE_BYTES = 4_096;

    /** Frames keep the body that is in the heap, so the attempt must load another. Beyond this that costs more than a thread. */
    static final int MOST_BYTES_BESIDE_FRAMES = 512;

    private final LocalMember local;
    private final Application app;
    private final ResidentObjects residents;
    private final Loans loans;
    private final Fencing fencing;
    private final Migration migration;
    private final RecordSets sets;
    private final ShardWriter writer;
    private final Monitors monitors;

    private final SpareStates spareStates = new SpareStates();

    /** Visits mostly follow each other, so one will do. */
    private @Nullable BriefVisit spare;

    public BriefVisits(
            LocalMember local,
            Application app,
            ResidentObjects residents,
            Loans loans,
            Fencing fencing,
            Migration migration,
            RecordSets sets,
            ShardWriter writer,
            Monitors monitors) {
        this.monitors = monitors;
        this.local = local;
        this.app = app;
        this.residents = residents;
        this.loans = loans;
        this.fencing = fencing;
        this.migration = migration;
        this.sets = sets;
        this.writer = writer;
    }

    /**
     * Under the lock, once for each call. Null if it needs a thread, as far as that shows without a look at the object's state and frames.
     *
     * @param own the thread's segment on this member, if it has one
     */
    public @Nullable BriefCall maybeCall(Ref ref, int shard, byte[] request, @Nullable ThreadSegment own) {
        BriefCall call = app.invoking().maybeBrief(ref, request);
        return call != null && mayBeFree(residents.get(shard, ref), own) && call.isWorthAnAttempt(false) ? call : null;
    }

    private static boolean mayBeFree(@Nullable ResidentObject resident, @Nullable ThreadSegment own) {
        return resident == null
                || (ResidentObjects.isOnlyItsState(resident)
                        && resident.stateLength()
                                <= (resident.users() == 0 ? MOST_STATE_BYTES : MOST_BYTES_BESIDE_FRAMES)
                        && WaitingFrames.mayBeAlone(resident, own));
    }

    /** Whether nothing runs in the object, no other thread holds it, and another body with its state would serve as well as the one that it has. */
    private boolean isFree(ResidentObject resident, @Nullable ThreadSegment own) {
        Object body = resident.body();
        return mayBeFree(resident, own)
                && (resident.users() == 0
                        || (body != null
                                && WaitingFrames.areAlone(resident, own)
                                && app.lifecycle().keepsPartsToItself(body)));
    }

    /**
     * Under the lock. Null if the stretch needs a thread. The caller answers for the thread: it is alive, has no signal, transaction or
     * context, and does not hold the object's monitor on another member.
     *
     * @param deps the thread's records
     */
    public @Nullable BriefVisit maybeOpen(
            BriefCall call, Ref ref, int shard, byte[] request, RecordSet deps, @Nullable ThreadSegment own) {
        ResidentObject resident = residents.get(shard, ref);
        if (!isOpen(ref, shard)
                || !(resident != null ? isFree(resident, own) : local.shards().isAtHand(shard, ref))) {
            return null;
        }
        byte[] state =
                resident != null ? resident.liveState() : residents.stored(ref, shard, MOST_STATE_BYTES, spareStates);
        if (state == null || state.length > MOST_STATE_BYTES || Intent.isOne(state)) {
            if (resident == null) {
                call.lost(false, 0, false);
            }
            return null;
        }
        Object body = resident == null || resident.users() > 0 ? null : resident.takeBody();
        boolean keepsBody = resident != null || residents.isWorthKeeping(ref, state.length);
        BriefVisit visit = spare != null ? spare : new BriefVisit(this);
        spare = null;
        visit.open(call, ref, shard, request, state, body, keepsBody);
        if (!keepsBody && state.length <= SpareStates.MOST_BYTES) {
            visit.beginWithRoom(spareStates.apply(state.length));
        }
        visit.own = own;
        visit.deps = deps;
        visit.seen = residents.depsOf(ref, shard, resident);
        visit.readAt = local.shards().written(shard);
        visit.endedBefore = residents.endedHolds.of(ref);
        visit.wasHolding = resident != null && resident.holder() != null;
        visit.beginWithHolds(visit.wasHolding ? 1 : 0);
        return visit;
    }

    /** Under the lock. The visit has been closed, and the caller has done with it. One that was lost may have broken off anywhere, and is not used again. */
    void giveBack(BriefVisit visit) {
        if (!visit.isKept) {
            return;
        }
        if (visit.leavesNoState && visit.spareState != null) {
            spareStates.add(visit.state);
            spareStates.add(visit.spareState);
        }
        visit.clear();
        spare = visit;
    }

    /** Whether the object is this node's to serve, and no fault keeps threads out of it. */
    private boolean isOpen(Ref ref, int shard) {
        return local.serves(shard)
                && loans.borrower(ref) == 0
                && !local.view().hasUnclaimedLoans(shard)
                && !local.view().restoration().isUnderWay()
                && !fencing.isStuckIn(ref)
                && !fencing.isLockedByStuck(ref)
                && !migration.mayRefuseToOpen();
    }

    /**
     * False, with nothing changed, if the visit does not count. Otherwise its object is as the stretch has left it, with its monitor, but for the
     * visit's own frame. A visit that stays must be its {@link BriefVisit#own} segment's head.
     */
    boolean keep(BriefVisit visit) {
        // Large arguments and results wait for room, which takes a thread.
        boolean isKept = visit.ending() != Attempt.Ending.NEEDS_THREAD
                && (visit.ending() == Attempt.Ending.WAITS || LargeTransfers.countedBytes(visit.reply()) == 0)
                && commit(visit);
        visit.isKept = isKept;
        if (isKept) {
            visit.call.kept(visit);
        } else {
            visit.call.lost(visit.resumed() != null, visit.state.length, visit.tookLong());
        }
        return isKept;
    }

    private boolean commit(BriefVisit visit) {
        Ref ref = visit.ref;
        int shard = visit.shard;
        if (!isOpen(ref, shard)) {
            return false;
        }
        ResidentObject resident = residents.get(shard, ref);
        if (!isUnchanged(visit, resident)) {
            return false;
        }
        byte[] saved = resident == null ? visit.state : Objects.requireNonNull(resident.state());
        byte[] state = visit.hasReleased() ? visit.releasedState() : saved;
        boolean writes = !Arrays.equals(state, saved);
        if ((writes || visit.holdsMonitor()) && isOvertaken(visit, resident)) {
            return false;
        }
        RecordSet both = visit.deps.union(residents.depsOf(ref, shard, resident));
        if (writes) {
            RecordSet record = writer.takesWrites(shard) && Growth.hasRoom(local, ref, shard, saved, state)
                    ? writer.change(shard, ref, saved, state, both)
                    : null;
            if (record == null) {
                return false;
            }
            both = record;
            visit.hasWritten = true;
        }
        visit.deps = both;
        // A record is its key's set. A call that has neither written nor had the monitor leaves nothing to follow.
        if (writes ? resident != null : visit.hasHeldMonitor()) {
            residents.setDeps(ref, shard, resident, both);
        }
        if (visit.hasReleased() && !visit.wasHolding) {
            residents.endedHolds.add(ref);
        }
        if (visit.keepsBody || visit.stays()) {
            leaveBody(visit, resident != null ? resident : residents.open(ref, shard, state), state);
        } else if (resident != null) {
            var _ = resident.takeBody(); // it has come into the heap meanwhile
            resident.setState(state);
        } else {
            visit.leavesNoState = true;
        }
        return true;
    }

    private boolean isUnchanged(BriefVisit visit, @Nullable ResidentObject resident) {
        if (resident != null) {
            return isFree(resident, visit.own)
                    && (visit.keepsBody || resident.users() == 0)
                    && visit.wasHolding == (resident.holder() != null)
                    && Arrays.equals(resident.liveState(), visit.state);
        }
        return !visit.wasHolding
                && (local.shards().written(visit.shard) == visit.readAt
                        || (local.shards().isAtHand(visit.shard, visit.ref)
                                && Arrays.equals(
                                        residents.stored(visit.ref, visit.shard, MOST_STATE_BYTES, byte[]::new),
                                        visit.state)));
    }

    /**
     * Whether a hold that the stretch has begun would come in the wrong turn. The method may have read the clock, so it must not follow a hold
     * that has seen a later time. Nor may it pass those to whom its own release has given the monitor.
     */
    private boolean isOvertaken(BriefVisit visit, @Nullable ResidentObject resident) {
        if (resident == null || !visit.wasHolding) {
            return residents.endedHolds.of(visit.ref) != visit.endedBefore;
        }
        return visit.hasReleased() && visit.holdsMonitor() && resident.queueLength() > 0;
    }

    /** The frames in the object go on with it, and the next call on a hot or large one is spared the load. */
    private void leaveBody(BriefVisit visit, ResidentObject resident, byte[] state) {
        residents.use(resident);
        resident.setState(state);
        Object body = visit.frame.maybeBody();
        if (body != null) {
            Draft draft = visit.draft();
            if (draft != null) {
                draft.adopt();
            }
            WaitingFrames.giveBody(resident, body);
            if (app.lifecycle().keepPlain(body, resident)) {
                resident.beginPlain();
            }
        }
        if (visit.own != null) {
            passMonitor(visit, resident, visit.own);
        }
        for (int left = visit.notifications(); left > 0 && resident.hasWaiters(); left--) {
            var _ = monitors.signal(resident, false);
        }
        if (visit.stays() && visit.resumed() == null) {
            visit.resident = resident;
        } else {
            residents.leave(resident);
        }
    }

    /** Comes before the notifications, so a waiter that an interrupt has woken takes none of its own. */
    private void passMonitor(BriefVisit visit, ResidentObject resident, ThreadSegment own) {
        if (visit.resumed() != null) {
            Monitor.leaveLine(own);
        }
        if (visit.wasHolding && visit.hasReleased()) {
            monitors.free(own, resident);
        }
        if (visit.holdsMonitor()) {
            if (resident.holder() != own) {
                monitors.takeFree(own, resident);
            }
            resident.addToHold(visit.frame.touched());
            resident.setHeldState(visit.heldState);
        }
    }

    /**
     * On the visit's own thread, without the lock. Waits until all that its thread and its object had seen is saved, however
     * long that takes. Only the initialiser is held up meanwhile, since the call goes on without its attempt.
     */
    void awaitSaves(BriefVisit visit) {
        boolean isSaved = false;
        while (!isSaved) {
            CompletableFuture<Boolean> over = new CompletableFuture<>();
            try (var _ = local.loop.lock()) {
                RecordSet all = visit.deps.union(visit.seen);
                if (local.expelled() != null || sets.isSaved(all)) {
                    return;
                }
                sets.save(all, () -> over.complete(sets.isSaved(all)));
            }
            isSaved = over.completeOnTimeout(false, RecordSets.PATIENCE_NANOS, TimeUnit.NANOSECONDS)
                    .join();
        }
    }

    Tails tails() {
        return app.invoking().tails();
    }

    Loop loop() {
        return local.loop;
    }

    Encoding encoding() {
        return app.encoding();
    }
}
