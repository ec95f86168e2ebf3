package dev.weft.thread.transaction;

import dev.weft.Action;
import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.IdKeeper;
import dev.weft.thread.change.TransactionKeys;
import dev.weft.thread.change.TransactionKeys.Commit;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.resident.Growth;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.save.Intents;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.Transaction;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes a transaction take effect once. Its ID is one more object, with a monitor and an intent but no body. */
public final class TransactionIds {
    /** Takes the ID's monitor. The reply is empty if it has no state, or else whether that is past its time, and the state. */
    public static final Op CLAIM = Op.onObject(31);

    /** Gives the ID its intent, and goes straight on to commit, so that a client waits for one save and not two. Before a last call it does only the first. */
    public static final Op RECORD = Op.onObject(32);

    private final LocalMember local;
    private final Intents intents;
    private final Loans loans;
    private final Decisions decisions;
    private final Performer performer;
    private final Supplier<IdKeepers> keepers;
    private final LongSupplier nowMillis;

    public TransactionIds(
            LocalMember local,
            Intents intents,
            Loans loans,
            Decisions decisions,
            Performer performer,
            Supplier<IdKeepers> keepers,
            LongSupplier nowMillis) {
        this.local = local;
        this.intents = intents;
        this.loans = loans;
        this.decisions = decisions;
        this.performer = performer;
        this.keepers = keepers;
        this.nowMillis = nowMillis;
        loans.beforeLentWrite((shard, key) -> TransactionKeys.isId(key) ? decisions.raiseFlag(shard) : RecordSet.NONE);
    }

    /** All of one attempt but its end, on the origin. */
    <X extends Exception> byte[] runUnlessRecorded(
            ThreadSegment segment, Ref id, @Nullable IdKeeper keeper, Action<byte[], X> body) throws X {
        In recorded = new In(performer.perform(segment, CLAIM, id, Reply.EMPTY).payload());
        if (recorded.remaining() > 0) {
            boolean isOld = recorded.bool();
            Commit commit = Commit.read(recorded);
            if (stillCounts(segment, isOld, commit)) {
                byte[] first = recorded.raw(recorded.remaining());
                if (keeper != null && !keeper.equals(commit.keeper())) {
                    takeOver(segment, id, commit, keeper, first);
                }
                return first;
            }
        }
        Transaction transaction = Objects.requireNonNull(segment.transaction());
        transaction.recordIdBy(result -> send(segment, id, keeper, result, false));
        byte[] result = body.run();
        return transaction.isCommitting() ? result : commit(segment, id, keeper, result);
    }

    /** The submission's next attempt may repeat the ID long after its day. But one that still runs must not lose it. */
    private void takeOver(ThreadSegment segment, Ref id, Commit commit, IdKeeper keeper, byte[] result) {
        if (commit.keeper() == null || !keepers.get().runs(segment, commit.keeper())) {
            try {
                var _ = commit(segment, id, keeper, result);
            } catch (RefusedError _) {
                // Memory is full. A refusal would say that the transaction has been undone.
            }
        }
    }

    private byte[] commit(ThreadSegment segment, Ref id, @Nullable IdKeeper keeper, byte[] result) {
        Objects.requireNonNull(segment.transaction()).requireSound();
        send(segment, id, keeper, result, true);
        return result;
    }

    private void send(ThreadSegment segment, Ref id, @Nullable IdKeeper keeper, byte[] result, boolean commits) {
        Out request = new Out().bool(keeper != null);
        if (keeper != null) {
            keeper.write(request);
        }
        request.bytes(result);
        if (commits) {
            request.bytes(TransactionKeys.decisionState(
                    Objects.requireNonNull(segment.transaction()).changed()));
        }
        var _ = performer.perform(segment, RECORD, id, request.toBytes());
    }

    private boolean stillCounts(ThreadSegment segment, boolean isOld, Commit commit) {
        return !isOld || (commit.keeper() != null && keepers.get().keeps(segment, commit.keeper()));
    }

    public Reply claimed(ResidentObject id) {
        byte[] state = id.state();
        if (state == null) {
            return Reply.DONE;
        }
        boolean isOld = Commit.read(new In(state)).isOld(nowMillis.getAsLong());
        return Reply.done(new Out().bool(isOld).raw(state, 0, state.length).toBytes());
    }

    public void record(ThreadSegment segment, ResidentObject id, In request) {
        IdKeeper keeper = request.bool() ? IdKeeper.read(request) : null;
        byte[] state = TransactionKeys.idState(nowMillis.getAsLong(), keeper, request.bytes());
        Growth.requireRoom(local, id, state);
        try (var _ = local.loop.lock()) {
            if (local.serves(id.shard)) { // otherwise it is on loan, and its primary does this
                segment.dependOn(decisions.raiseFlag(id.shard));
            }
        }
        intents.write(segment, id, state);
        loans.awaitStamp(segment, id);
        if (request.remaining() > 0) {
            List<Ref> changed = TransactionKeys.changedObjects(request.bytes());
            if (!changed.contains(id.ref)) {
                changed.add(id.ref);
            }
            decisions.commit(segment, changed);
        }
    }
}
