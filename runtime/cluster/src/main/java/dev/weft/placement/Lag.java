package dev.weft.placement;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * What a node has measured of its main loop, its disk and its network since its process began. These are sums, so a report that is lost or repeated does no harm.
 *
 * @param millis how long it has measured
 * @param stalledMillis how long the loop has stood still, in gaps that its own work does not explain
 * @param waitArea how long newly arrived work would have waited, summed over each millisecond
 * @param ranMillis how long the loop has had a core
 * @param wantedMillis how long it has had one, or waited for one
 * @param hotShard that of its most wanted object while work waits, and otherwise {@link #NO_SHARD}
 * @param disk its log's small commits
 * @param network for each renewal, the quickest controller's answer
 */
public record Lag(
        long millis,
        long stalledMillis,
        long waitArea,
        long ranMillis,
        long wantedMillis,
        int hotShard,
        Trips disk,
        Trips network)
        implements Writable {
    public static final int NO_SHARD = -1;
    public static final Lag NONE = new Lag(0, 0, 0, 0, 0, NO_SHARD, Trips.NONE, Trips.NONE);

    public static Lag read(In in) {
        return new Lag(
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.count() - 1,
                Trips.read(in),
                Trips.read(in));
    }

    @Override
    public void write(Out out) {
        out.varint(millis).varint(stalledMillis).varint(waitArea);
        out.varint(ranMillis).varint(wantedMillis).varint(hotShard + 1L);
        disk.write(out);
        network.write(out);
    }

    Lag since(Lag earlier) {
        return new Lag(
                millis - earlier.millis,
                stalledMillis - earlier.stalledMillis,
                waitArea - earlier.waitArea,
                ranMillis - earlier.ranMillis,
                wantedMillis - earlier.wantedMillis,
                hotShard,
                disk.since(earlier.disk),
                network.since(earlier.network));
    }
}
