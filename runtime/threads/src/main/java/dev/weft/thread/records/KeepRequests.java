package dev.weft.thread.records;

import dev.weft.placement.ShardMap;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.records.KeepMessages.Keep;
import dev.weft.thread.records.KeepMessages.Kept;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Both ends of {@link Keep}. Each request gets one answer, which is false if the other node is evicted first. */
final class KeepRequests {
    private record Sent(long primary, BooleanConsumer saved) {}

    private record Received(long from, Keep keep, RecordSet link) {}

    private final LocalMember local;
    private final TermLogs logs;
    private final SetWalk walk;
    private final RecordCounts counts;
    private final Function<byte[], RecordSet> arrive;

    private final Long2ObjectLinkedOpenHashMap<Sent> sent = new Long2ObjectLinkedOpenHashMap<>();

    /** A rescue mostly comes before the new primary has read its log. */
    private List<Received> early = new ArrayList<>();

    KeepRequests(
            LocalMember local, TermLogs logs, SetWalk walk, RecordCounts counts, Function<byte[], RecordSet> arrive) {
        this.local = local;
        this.logs = logs;
        this.walk = walk;
        this.counts = counts;
        this.arrive = arrive;
    }

    void register(Inbox inbox) {
        inbox.on(Keep.TAG, (from, in) -> {
            Keep keep = Keep.read(in);
            serve(new Received(from, keep, arrive.apply(keep.set())));
        });
        inbox.on(Kept.TAG, (_, in) -> {
            Kept kept = Kept.read(in);
            answered(kept.request(), kept.saved());
        });
    }

    /** The shard must have a primary, which may be this node. */
    void send(int shard, byte[] set, BooleanConsumer saved) {
        long primary = local.view().shards().primary(shard);
        long request = ++counts.keepRequests;
        sent.put(request, new Sent(primary, saved));
        local.send(primary, new Keep(request, shard, set));
    }

    private void answered(long request, boolean saved) {
        Sent open = sent.remove(request);
        if (open != null) {
            open.saved.accept(saved);
        }
    }

    void viewChanged() {
        for (long request : sent.keySet().toLongArray()) {
            if (local.isGone(sent.get(request).primary)) {
                answered(request, false);
            }
        }
        serveEarly();
    }

    void serveEarly() {
        List<Received> due = early;
        early = new ArrayList<>();
        due.forEach(this::serve);
    }

    /** The whole set is appended, whatever is known of its records. A rescued one must be in this very log. */
    private void serve(Received request) {
        Keep keep = request.keep;
        ShardMap map = local.view().shards();
        TermLog log = logs.of(keep.shard());
        if (log == null && map.isClosed(keep.shard()) && map.primary(keep.shard()) == local.self) {
            early.add(request);
        } else if (log == null || (log.isCongested() && !map.isClosed(keep.shard()))) {
            answer(request, false);
        } else {
            log.keep(keep.set(), keep.set().length, Remembered.highestRound(keep.set()));
            counts.guestBytes += keep.set().length;
            log.whenGuestsAreSaved(saved -> answer(request, saved));
        }
    }

    private void answer(Received request, boolean saved) {
        if (saved) {
            walk.markSaved(request.link);
        }
        local.send(request.from, new Kept(request.keep.request(), saved));
    }
}
