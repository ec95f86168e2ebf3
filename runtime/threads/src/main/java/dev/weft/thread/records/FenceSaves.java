package dev.weft.thread.records;

import dev.weft.thread.base.LocalMember;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Saves the records that are open at a node fence, before any closed shard is cleared. A hold that changes nothing makes no record,
 * so what its lock had followed is lost with the lock's node. The next holder follows those records all the same.
 *
 * <p>A save that no log has taken after {@link RecordSets#PATIENCE_NANOS} is given up. It may need one of the shards that wait for it.
 */
final class FenceSaves {
    private final LocalMember local;
    private final TermLogs logs;
    private final Keeper keeper;
    private final Function<byte[], RecordSet> arrive;

    /** The records that terms which have ended here had not saved. */
    private final List<RecordSet> left = new ArrayList<>();

    FenceSaves(LocalMember local, TermLogs logs, Keeper keeper, Function<byte[], RecordSet> arrive) {
        this.local = local;
        this.logs = logs;
        this.keeper = keeper;
        this.arrive = arrive;
    }

    void ending(TermLog log) {
        left.removeIf(RecordSet::isEmpty);
        left.addAll(log.unsaved());
    }

    /** Saves what this node has written. False if nothing is open, and then it runs nothing. */
    boolean saveOwn(Runnable whenOver) {
        RecordSet open = RecordSet.NONE;
        left.removeIf(RecordSet::isEmpty);
        for (RecordSet link : left) {
            open = open.union(link);
        }
        for (TermLog log : logs.all()) {
            for (OwnWrite write : log.unsaved()) {
                open = open.union(write);
            }
        }
        if (open.isEmpty()) {
            return false;
        }
        keeper.save(open, whenOver);
        return true;
    }

    /** Saves in any log a set that a closed shard's log is slow to take. */
    void saveElsewhere(byte[] set, Runnable whenOver) {
        if (local.expelled() == null) {
            keeper.save(arrive.apply(set), whenOver);
        }
    }
}
