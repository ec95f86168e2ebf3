package dev.weft.thread.call;

import dev.weft.loop.Loop;
import dev.weft.model.Draft;
import dev.weft.model.Ref;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.api.Encoding;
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
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.WaitingFrames;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The object's side of each {@link BriefVisit}: reads the state that it begins with, and writes the one that it ends with. See {@code
 * docs/internals/brief-visits.md}.
 *
 * <p>Invariant: a visit is kept only if, in one hold of the lock, no thread runs in its object or holds that, and it has the state which the visit began
 * with. If it writes, no other hold may have come between. The whole call then counts as having run in that hold.
 */
public final class BriefVisits {
    /** A lost attempt may have to be followed by a load. */
    private static final int MOST_STATE_BYTES = 4_096;

    /** Frames keep the body that is in the heap, so the attempt must load another. Beyond this that costs more than a thread. */
    private static final int MOST_BYTES_BESIDE_FRAMES = 512;

    private final LocalMember local;
    private final Application app;
    private final ResidentObjects residents;
    private final Loans loans;
    private final Fencing fencing;
    private final Migration migration;
    private final RecordSets sets;
    private final ShardWriter writer;
    private final Monitors monitors;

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

    /** Under the lock, once for each call. Null if it needs a thread, as far as that shows without a look at the object's state. */
    public @Nullable BriefCall maybeCall(Ref ref, int shard, byte[] request) {
        BriefCall call = app.invoking().maybeBrief(ref, request);
        return call != null && isFree(residents.get(shard, ref)) && call.isWorthAnAttempt() ? call : null;
    }

    /** Whether nothing runs in the object, and another body with its state would serve as well as the one that it has. */
    private boolean isFree(@Nullable ResidentObject resident) {
        if (resident == null) {
            return true;
        }
        Object body = resident.body();
        return ResidentObjects.isOnlyItsState(resident)
                && (resident.users() == 0
                        || (body != null
                                && resident.stateLength() <= MOST_BYTES_BESIDE_FRAMES
                                && WaitingFrames.areAlone(resident)
                                && app.lifecycle().keepsPartsToItself(body)));
    }

    /**
     * Under the lock. Null if the call needs a thread. The caller answers for the thread: it is alive, has no signal, transaction or
     * context, and does not hold the object's monitor on another member.
     *
     * @param deps the thread's records
     */
    public @Nullable BriefVisit maybeOpen(BriefCall call, Ref ref, int shard, byte[] request, RecordSet deps) {
        ResidentObject resident = residents.get(shard, ref);
        if (!isOpen(ref, shard)
                || !isFree(resident)
                || (resident != null
                        ? resident.stateLength() > MOST_STATE_BYTES
                        : !local.shards().isAtHand(shard, ref))) {
            return null;
        }
        byte[] state = resident != null ? resident.state() : residents.stored(ref, shard, MOST_STATE_BYTES);
        if (state == null || state.length > MOST_STATE_BYTES || Intent.isOne(state)) {
            call.lost(0, false);
            return null;
        }
        Object body = resident == null || resident.users() > 0 ? null : resident.takeBody();
        boolean keepsBody = resident != null || residents.isWorthKeeping(ref, state.length);
        return new BriefVisit(
                this,
                call,
                ref,
                shard,
                request,
                deps,
                state,
                body,
                keepsBody,
                local.shards().written(shard),
                residents.endedHolds.of(ref));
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

    /** False, with nothing changed, if the visit does not count. */
    boolean keep(BriefVisit visit) {
        // Large arguments and results wait for room, which takes a thread.
        boolean isKept = visit.hasEnded() && LargeTransfers.countedBytes(visit.reply()) == 0 && commit(visit);
        if (isKept) {
            visit.call.kept(visit);
        } else {
            visit.call.lost(visit.state.length, visit.tookLong());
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
        RecordSet both = visit.deps.union(residents.depsOf(ref, shard, resident));
        Draft draft = visit.draft();
        byte[] state = draft == null ? visit.state : draft.state();
        if (draft != null && !Arrays.equals(state, visit.state)) {
            // The method may have read the clock, so its write must not follow a hold that has seen a later time.
            if (residents.endedHolds.of(ref) != visit.holdsBefore) {
                return false;
            }
            RecordSet record = writer.takesWrites(shard) && Growth.hasRoom(local, ref, shard, visit.state, state)
                    ? writer.change(shard, ref, visit.state, state, both)
                    : null;
            if (record == null) {
                return false;
            }
            both = record;
            visit.hasWritten = true;
        }
        if (visit.hasHeldMonitor()) {
            residents.endedHolds.add(ref);
        }
        visit.deps = both;
        // A record is its key's set. A call that has neither written nor had the monitor leaves nothing to follow.
        if (visit.hasWritten ? resident != null : visit.hasHeldMonitor()) {
            residents.setDeps(ref, shard, resident, both);
        }
        if (visit.keepsBody) {
            leaveBody(visit, resident != null ? resident : residents.open(ref, shard), state);
        } else if (resident != null) {
            var _ = resident.takeBody(); // it has come into the heap meanwhile
            resident.setState(state);
        }
        for (int left = visit.notifications(); resident != null && left > 0 && resident.hasWaiters(); left--) {
            var _ = monitors.signal(resident, false);
        }
        return true;
    }

    private boolean isUnchanged(BriefVisit visit, @Nullable ResidentObject resident) {
        if (resident != null) {
            return isFree(resident)
                    && (visit.keepsBody || resident.users() == 0)
                    && Arrays.equals(resident.state(), visit.state);
        }
        return local.shards().written(visit.shard) == visit.readAt
                || (local.shards().isAtHand(visit.shard, visit.ref)
                        && Arrays.equals(residents.stored(visit.ref, visit.shard, MOST_STATE_BYTES), visit.state));
    }

    /** The frames in the object go on with it, and the next call on a hot or large one is spared the load. */
    private void leaveBody(BriefVisit visit, ResidentObject resident, byte[] state) {
        Object body = visit.frame.body();
        Draft draft = visit.draft();
        if (draft != null) {
            draft.adopt();
        }
        residents.use(resident);
        resident.setState(state);
        WaitingFrames.giveBody(resident, body);
        if (app.lifecycle().keepPlain(body, resident)) {
            resident.beginPlain();
        }
        residents.leave(resident);
    }

    /** On the visit's own thread, without the lock. The state that it has read is saved once its log is, as far as that went then. */
    void awaitSaves(BriefVisit visit) {
        CompletableFuture<Boolean> own = new CompletableFuture<>();
        CompletableFuture<Boolean> ofState = new CompletableFuture<>();
        try (var _ = local.loop.lock()) {
            if (local.expelled() != null) {
                return;
            }
            sets.save(visit.deps, () -> own.complete(true));
            sets.whenSavedAtHome(visit.shard, visit.readAt, ofState::complete);
        }
        var _ = own.thenCombine(ofState, Boolean::logicalAnd)
                .completeOnTimeout(false, RecordSets.PATIENCE_NANOS, TimeUnit.NANOSECONDS)
                .join();
    }

    Loop loop() {
        return local.loop;
    }

    Encoding encoding() {
        return app.encoding();
    }
}
