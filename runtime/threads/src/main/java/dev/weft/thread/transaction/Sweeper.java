package dev.weft.thread.transaction;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.Decision;
import dev.weft.thread.change.Intent;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.change.TransactionKeys;
import dev.weft.thread.change.TransactionKeys.Commit;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.message.Op;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Clears away expired IDs, and the decisions that a fault has left behind. It searches each shard that has the
 * {@linkplain TransactionKeys#FLAG flag} when its service starts, and then once an hour. Guarded by the loop lock.
 */
public final class Sweeper {
    /** Opens the object, which settles an abandoned intent. The reply says whether it is rid of the decision in the payload. */
    public static final Op VISIT = Op.onObject(36);

    private static final int PARTS_OF_A_SHARD = 128;
    private static final long PART_PAUSE_NANOS = 50 * Limits.MILLI;
    private static final long SEARCH_PAUSE_MILLIS = TimeUnit.HOURS.toMillis(1);

    /** IDs go by the wall clock, which may jump. So a search that is not yet due reads it this often. */
    private static final long CLOCK_PAUSE_NANOS = 10_000 * Limits.MILLI;

    private static final long LOOK_PAUSE_NANOS = 1_000 * Limits.MILLI;

    /** Without a fault, a decision is deleted long before it is this old. */
    private static final long LEFT_BEHIND_NANOS = 3_000 * Limits.MILLI;

    private final LocalMember local;
    private final ResidentObjects residents;
    private final Loans loans;
    private final ShardWriter writer;
    private final Origin origin;
    private final Decisions decisions;
    private final Performer performer;
    private final Supplier<IdKeepers> keepers;
    private final LongSupplier nowMillis;

    private final Map<Integer, Loop.Timer> searches = new HashMap<>();

    /** A look at the decisions is due, or a thread is at work on them. */
    private boolean isLooking;

    public Sweeper(
            LocalMember local,
            ResidentObjects residents,
            Loans loans,
            ShardWriter writer,
            Origin origin,
            Decisions decisions,
            Performer performer,
            Supplier<IdKeepers> keepers,
            LongSupplier nowMillis) {
        this.local = local;
        this.residents = residents;
        this.loans = loans;
        this.writer = writer;
        this.origin = origin;
        this.decisions = decisions;
        this.performer = performer;
        this.keepers = keepers;
        this.nowMillis = nowMillis;
    }

    /** This node has begun to serve the shard. */
    public void serving(int shard) {
        if (local.shards().view(shard, TransactionKeys.FLAG) != null) {
            plan(shard, PART_PAUSE_NANOS, () -> search(shard, 0));
        }
    }

    /** A decision or an ID is about to be stored in the shard. */
    public void used(int shard) {
        if (!searches.containsKey(shard)) {
            rest(shard, nowMillis.getAsLong());
        }
        lookLater();
    }

    // Searching a shard

    private void plan(int shard, long nanos, Runnable step) {
        Loop.Timer earlier = searches.put(shard, local.loop.schedule(nanos, () -> {
            searches.remove(shard);
            if (local.serves(shard)) {
                step.run();
            }
        }));
        if (earlier != null) {
            earlier.cancel();
        }
    }

    private void rest(int shard, long sinceMillis) {
        if (Math.abs(nowMillis.getAsLong() - sinceMillis) > SEARCH_PAUSE_MILLIS) {
            search(shard, 0);
        } else {
            plan(shard, CLOCK_PAUSE_NANOS, () -> rest(shard, sinceMillis));
        }
    }

    private void search(int shard, int part) {
        for (Ref key : local.shards().refs(shard, TransactionKeys.FLAG.bytes(), part, PARTS_OF_A_SHARD)) {
            if (TransactionKeys.isDecision(key)) {
                decisions.stored.putIfAbsent(
                        TransactionKeys.decisionOf(key),
                        new Decisions.Stored(local.loop.nanoTime(), Integer.MAX_VALUE));
                lookLater();
            } else if (TransactionKeys.isId(key) && isUnused(shard, key)) {
                expire(shard, key);
            }
        }
        if (part + 1 < PARTS_OF_A_SHARD) {
            plan(shard, PART_PAUSE_NANOS, () -> search(shard, part + 1));
        } else {
            rest(shard, nowMillis.getAsLong());
        }
    }

    private boolean isUnused(int shard, Ref id) {
        return residents.get(id) == null
                && loans.borrower(id) == 0
                && !local.view().hasUnclaimedLoans(shard);
    }

    private void expire(int shard, Ref id) {
        In value = Objects.requireNonNull(local.shards().view(shard, id));
        if (Intent.isNext(value)) {
            Decision decision = Intent.read(StoredValue.state(value)).decision();
            var _ = origin.startInternal(sweeper -> visit(sweeper, id, decision));
            return;
        }
        Commit commit = Commit.read(value);
        if (!commit.isOld(nowMillis.getAsLong())) {
            return;
        }
        if (commit.keeper() == null) {
            delete(shard, id, commit);
        } else {
            keepers.get().ifForgotten(commit.keeper(), () -> delete(shard, id, commit));
        }
    }

    /** The ID may have been used again since. */
    private void delete(int shard, Ref id, Commit expired) {
        In value = decisions.mayWrite(shard) && isUnused(shard, id)
                ? local.shards().view(shard, id)
                : null;
        if (value != null && !Intent.isNext(value) && Commit.read(value).equals(expired)) {
            var _ = writer.writeNow(shard, id, null, RecordSet.NONE);
        }
    }

    // Decisions that are left behind

    private void lookLater() {
        if (!isLooking) {
            isLooking = true;
            local.loop.schedule(LOOK_PAUSE_NANOS, this::look);
        }
    }

    private void look() {
        decisions.stored.keySet().removeIf(decision -> !local.serves(decision.shard()));
        long now = local.loop.nanoTime();
        List<Decision> old = decisions.stored.entrySet().stream()
                .takeWhile(entry -> now - entry.getValue().sinceNanos > LEFT_BEHIND_NANOS)
                .map(Map.Entry::getKey)
                .toList();
        if (old.isEmpty()) {
            lookEnded();
            return;
        }
        var _ = origin.startInternal(sweeper -> {
            try {
                old.forEach(decision -> sweep(sweeper, decision));
            } finally {
                try (var _ = local.loop.lock()) {
                    lookEnded();
                }
            }
        });
    }

    private void lookEnded() {
        isLooking = false;
        if (!decisions.stored.isEmpty()) {
            lookLater();
        }
    }

    private void sweep(ThreadSegment sweeper, Decision decision) {
        List<Ref> changed;
        try (var _ = local.loop.lock()) {
            In value = local.serves(decision.shard())
                    ? local.shards().view(decision.shard(), TransactionKeys.keyOf(decision))
                    : null;
            if (value == null) {
                decisions.stored.remove(decision);
                return;
            }
            changed = TransactionKeys.changedObjects(StoredValue.state(value));
        }
        if (changed.stream().allMatch(object -> visit(sweeper, object, decision))) {
            decisions.forget(sweeper, decision);
        }
    }

    /** The sweeper is in no frame, so this returns only once what it has found is saved. */
    private boolean visit(ThreadSegment sweeper, Ref object, Decision decision) {
        Out request = new Out();
        decision.write(request);
        return performer.perform(sweeper, VISIT, object, request.toBytes()).yes();
    }

    /** The owner's side of {@link #VISIT}. */
    public static boolean isRidOf(ThreadSegment sweeper, ResidentObject resident, Decision decision) {
        try (var _ = sweeper.loop().lock()) {
            Intent intent = resident.kept() == null ? null : resident.kept().intent();
            sweeper.dependOn(resident.deps());
            return !resident.isDiscarded()
                    && (intent == null || !intent.decision().equals(decision));
        }
    }
}
