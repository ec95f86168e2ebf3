package dev.weft.thread.transaction;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.Decision;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.resident.ShardWriter;

/** A decision in shard 0 that awaits one report, for tests outside this package. Use it under the loop lock. */
public final class DecisionOfOneObject {
    private static final Decision DECISION = new Decision(0, 1, 1);

    private final Decisions decisions;

    public DecisionOfOneObject(LocalMember local, ShardWriter writer, RecordSets sets) {
        decisions = new Decisions(local, writer, sets, null, _ -> {});
        decisions.stored.put(DECISION, new Decisions.Stored(local.loop.nanoTime(), 1));
    }

    public void intentIsReplacedBy(RecordSet record) {
        decisions.replaced(DECISION, record);
    }

    public boolean isKept() {
        return decisions.stored.containsKey(DECISION);
    }
}
