package dev.weft.thread.call;

import dev.weft.thread.change.Decision;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.transaction.Decisions;
import dev.weft.thread.transaction.Settlements;
import dev.weft.thread.transaction.Sweeper;
import dev.weft.thread.transaction.TransactionIds;
import dev.weft.wire.In;

/** The operations of transactions. {@link Operations} has taken the monitor before each that a transaction performs on an object. */
public final class TransactionOps {
    /** A {@code synchronized} block in a transaction. It has no exit. */
    static final Op KEEP = Op.onObject(30);

    private final Entries entries;
    private final TransactionIds ids;
    private final Decisions decisions;
    private final Settlements settlements;

    public TransactionOps(Entries entries, TransactionIds ids, Decisions decisions, Settlements settlements) {
        this.settlements = settlements;
        this.entries = entries;
        this.ids = ids;
        this.decisions = decisions;
    }

    public void register(Operations operations) {
        operations.onObject(KEEP, (route, resident, _) -> {
            entries.requireBody(route.segment, resident);
            return Reply.DONE;
        });
        operations.onObject(TransactionIds.CLAIM, (_, id, _) -> ids.claimed(id));
        operations.onObject(TransactionIds.RECORD, (route, id, request) -> {
            ids.record(route.segment, id, new In(request));
            return Reply.DONE;
        });
        operations.onObject(
                Sweeper.VISIT,
                (route, resident, request) -> Reply.of(Sweeper.isRidOf(route.segment, resident, decision(request))));
        operations.onShard(
                Decisions.ASK, (route, request) -> Reply.of(decisions.isStored(route.segment, decision(request))));
        operations.onShard(
                Decisions.DECIDE,
                (route, request) -> write(route, () -> {
                    decisions.decide(route.segment, new In(request));
                    settlements.decided(route.segment, true);
                }));
        operations.onShard(
                Decisions.FORGET, (route, request) -> write(route, () -> decisions.delete(decision(request))));
    }

    private static Decision decision(byte[] request) {
        return Decision.read(new In(request));
    }

    private Reply write(Route route, Runnable change) {
        if (!decisions.mayWrite(route.shard)) {
            return Operations.ELSEWHERE;
        }
        change.run();
        return Reply.DONE;
    }
}
