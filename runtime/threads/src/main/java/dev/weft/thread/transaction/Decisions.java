package dev.weft.thread.transaction;

import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.Decision;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.change.TransactionKeys;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.Transaction;
import dev.weft.thread.transaction.TransactionMessages.Settled;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;

/**
 * Writes, reads and deletes {@link Decision}s. Each operation has a method for the thread that asks, and one for the shard's primary, which
 * runs under the lock.
 *
 * <p>A decision follows all its intents, so it never survives without them. Only a commit writes one. Nobody settles an intent by it until the
 * transaction's thread is dead on every member, so one that is missing then will never come. It is deleted once every intent has been
 * replaced, and those records are saved.
 */
public final class Decisions {
    public static final Op DECIDE = Op.onShard(33);
    public static final Op ASK = Op.onShard(34);
    public static final Op FORGET = Op.onShard(35);

    /** A decision that this node stores. */
    static final class Stored {
        final long sinceNanos;

        /** The objects that have not been reported as settled. Reports get lost in faults, so this may never reach 0. */
        int unsettled;

        Stored(long sinceNanos, int unsettled) {
            this.sinceNanos = sinceNanos;
            this.unsettled = unsettled;
        }
    }

    /** The record that has replaced one object's intent. */
    private record Replacement(Decision decision, RecordSet record) {}

    /** The oldest first. */
    final Map<Decision, Stored> stored = new LinkedHashMap<>();

    private final LocalMember local;
    private final ShardWriter writer;
    private final RecordSets sets;
    private final Performer performer;
    private final IntConsumer onUse;
    private final List<Replacement> unreported = new ArrayList<>();

    /** @param onUse is given each shard in which a decision or an ID is about to be stored */
    public Decisions(LocalMember local, ShardWriter writer, RecordSets sets, Performer performer, IntConsumer onUse) {
        this.local = local;
        this.writer = writer;
        this.sets = sets;
        this.performer = performer;
        this.onUse = onUse;
    }

    // The thread's side. It is in no frame, so each call returns only once its answer is saved.

    /** Commits the segment's transaction, which has changed these objects. */
    void commit(ThreadSegment segment, List<Ref> changed) {
        Transaction transaction = Objects.requireNonNull(segment.transaction());
        transaction.beginCommit();
        var _ = perform(
                segment,
                DECIDE,
                transaction.decision(segment),
                new Out().varint(changed.size()).bytes(TransactionKeys.decisionState(changed)));
    }

    public boolean hasCommitted(ThreadSegment asker, Decision decision) {
        return perform(asker, ASK, decision, new Out()).yes();
    }

    /** For a thread that has found each of the decision's objects without its intent. */
    void forget(ThreadSegment sweeper, Decision decision) {
        var _ = perform(sweeper, FORGET, decision, new Out());
    }

    private Reply perform(ThreadSegment segment, Op op, Decision decision, Out request) {
        decision.write(request);
        Ref shard = Ref.of("", Integer.toString(decision.shard()));
        long deadline = local.loop.nanoTime() + Limits.FAULT_TIMEOUT_NANOS;
        while (true) {
            Reply reply = performer.perform(segment, op, shard, request.toBytes());
            if (reply.kind()
                    != Reply.Kind.MOVED) { // this node answers so while it serves the shard but takes no writes
                return reply;
            }
            if (local.loop.nanoTime() - deadline > 0) {
                try (var _ = local.loop.lock()) {
                    segment.kill("a transaction's decision cannot be saved: too few copies take writes");
                }
            }
            segment.pause(Limits.MILLI);
        }
    }

    // The primary's side

    public void decide(ThreadSegment segment, In request) {
        int objects = request.count();
        byte[] state = request.bytes();
        decide(segment, Decision.read(request), objects, state);
    }

    /** As {@link #commit}, if this node takes the decision's writes. It does not wait for the save. */
    boolean tryToCommitHere(ThreadSegment segment, List<Ref> changed) {
        Transaction transaction = Objects.requireNonNull(segment.transaction());
        Decision decision = transaction.decision(segment);
        if (!mayWrite(decision.shard())) {
            return false;
        }
        transaction.beginCommit();
        decide(segment, decision, changed.size(), TransactionKeys.decisionState(changed));
        return true;
    }

    private void decide(ThreadSegment segment, Decision decision, int objects, byte[] state) {
        segment.checkAlive();
        int shard = decision.shard();
        RecordSet followed = segment.deps().union(raiseFlag(shard));
        segment.wrote(shard, writer.writeNow(shard, TransactionKeys.keyOf(decision), StoredValue.of(state), followed));
        stored.put(decision, new Stored(local.loop.nanoTime(), objects));
    }

    /** Comes before a decision or an ID is stored in a shard that is served here. Returns what that must follow. */
    public RecordSet raiseFlag(int shard) {
        onUse.accept(shard);
        return local.shards().view(shard, TransactionKeys.FLAG) != null
                ? sets.ofKey(shard, TransactionKeys.FLAG)
                : writer.writeNow(shard, TransactionKeys.FLAG, StoredValue.of(Reply.EMPTY), RecordSet.NONE);
    }

    public boolean isStored(ThreadSegment asker, Decision decision) {
        Ref key = TransactionKeys.keyOf(decision);
        asker.dependOn(sets.ofKey(decision.shard(), key));
        return local.shards().view(decision.shard(), key) != null;
    }

    public void delete(Decision decision) {
        stored.remove(decision);
        Ref key = TransactionKeys.keyOf(decision);
        if (local.shards().view(decision.shard(), key) != null) {
            var _ = writer.writeNow(decision.shard(), key, null, RecordSet.NONE);
        }
    }

    public boolean mayWrite(int shard) {
        return local.serves(shard) && local.membership.leased() && writer.takesWrites(shard);
    }

    // Deleting them without a visit to each object

    public void register(Inbox inbox) {
        inbox.on(Settled.TAG, (_, in) -> Settled.read(in).decisions().forEach(this::countSettled));
    }

    /** Under the lock: this record has replaced an intent by its committed state. */
    void replaced(Decision decision, RecordSet record) {
        if (unreported.isEmpty()) {
            local.loop.schedule(Limits.TICK_NANOS, this::reportSaved);
        }
        unreported.add(new Replacement(decision, record));
    }

    /** An intent that is gone for good cannot be replaced again, so no object is reported twice. */
    private void reportSaved() {
        if (local.expelled() != null) {
            return;
        }
        Map<Long, List<Decision>> byPrimary = new LinkedHashMap<>();
        unreported.removeIf(replacement -> {
            boolean isSaved = sets.isSaved(replacement.record);
            if (isSaved) {
                long primary = local.view().shards().primary(replacement.decision.shard());
                byPrimary.computeIfAbsent(primary, _ -> new ArrayList<>()).add(replacement.decision);
            }
            return isSaved;
        });
        byPrimary.forEach((primary, decisions) -> {
            if (primary == local.self) {
                decisions.forEach(this::countSettled);
            } else if (!local.isGone(primary)) {
                local.send(primary, new Settled(decisions));
            }
        });
        if (!unreported.isEmpty()) {
            local.loop.schedule(Limits.TICK_NANOS, this::reportSaved);
        }
    }

    private void countSettled(Decision decision) {
        Stored known = stored.get(decision);
        if (known != null && --known.unsettled == 0 && mayWrite(decision.shard())) {
            delete(decision);
        }
    }
}
