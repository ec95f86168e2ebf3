package dev.weft.thread.records;

import dev.weft.model.Records;
import dev.weft.model.Stamp;
import dev.weft.placement.ShardMap;
import dev.weft.replication.Room;
import dev.weft.replication.Shards;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The logs that a {@link ToyNode} has read. They have stamps and guests, but no values. */
final class ToyLogs {
    static final class Log {
        final List<byte[]> guests = new ArrayList<>();
        long written;
        long saved;
        long hurried;
        boolean congested;
    }

    final Map<Integer, Log> logs = new HashMap<>();

    Log of(int shard) {
        return Objects.requireNonNull(logs.get(shard));
    }

    byte[] write(int shard, byte[] change, long after, long round) {
        int rest = change.length > Bytes.HUGE ? change.length : 0;
        return Records.encode(
                0, shard, ++of(shard).written, after, round, Out.holding(rest > 0 ? Bytes.NONE : change), rest);
    }

    Shards asShards(ShardMap map) {
        return (Shards) Proxy.newProxyInstance(
                Shards.class.getClassLoader(),
                new Class<?>[] {Shards.class},
                (_, method, with) -> switch (method.getName()) {
                    case "serves" -> logs.containsKey((int) with[0]) && !map.isClosed((int) with[0]);
                    case "term" -> Stamp.term(of((int) with[0]).written);
                    case "written" -> of((int) with[0]).written;
                    case "saved" -> of((int) with[0]).saved;
                    case "congested" -> of((int) with[0]).congested;
                    case "hurry" -> hurry(of((int) with[0]));
                    case "keep" ->
                        keep(of((int) with[0]), Arrays.copyOf((byte[]) with[1], (int) with[2]), (long) with[3]);
                    case "guestBytes" -> 0L;
                    case "room" -> Room.UNLIMITED;
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    private static long hurry(Log log) {
        log.hurried = log.written;
        return log.hurried;
    }

    private static long keep(Log log, byte[] set, long highestRound) {
        if (highestRound != Remembered.highestRound(set)) {
            throw new AssertionError("the log would drop these guests at the wrong time");
        }
        log.guests.add(set);
        return ++log.written;
    }
}
