package dev.weft.thread.records;

import dev.weft.model.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The logs that this node leads and has read. */
final class TermLogs {
    private final List<TermLog> all = new ArrayList<>();
    private @Nullable TermLog[] byShard = new TermLog[0];

    private int lastId;

    List<TermLog> all() {
        return all;
    }

    @Nullable
    TermLog of(int shard) {
        return shard < byShard.length ? byShard[shard] : null;
    }

    /** The log that stamped the record, while this node leads it in that term. */
    @Nullable
    TermLog homeOf(int shard, long stamp) {
        TermLog log = of(shard);
        return log != null && log.term == Stamp.term(stamp) ? log : null;
    }

    /** A {@link TermLog#id} that no log has had. */
    int nextId() {
        return ++lastId;
    }

    void add(TermLog log) {
        byShard = Arrays.copyOf(byShard, Math.max(byShard.length, log.shard + 1));
        byShard[log.shard] = log;
        all.add(log);
    }

    void remove(TermLog log) {
        byShard[log.shard] = null;
        all.remove(log);
    }
}
