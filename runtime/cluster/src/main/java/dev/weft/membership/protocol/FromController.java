package dev.weft.membership.protocol;

import dev.weft.membership.process.ProcessId;
import dev.weft.model.Horizon;
import dev.weft.model.Round;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.List;

/** What a controller sends to members and tools. */
public sealed interface FromController extends Writable {
    static FromController read(In in) {
        int tag = Encodings.tag(in);
        return switch (tag) {
            case 1 -> new Welcome(in.varint(), in.i64());
            case 2 -> new Wait(in.string(), Encodings.list(in, Peer::read));
            case 3 -> new Refuse(in.string());
            case 11 ->
                new Grant(
                        in.varint(),
                        in.i64(),
                        in.i64(),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.bool(),
                        in.bool(),
                        in.bool(),
                        in.count(),
                        in.count(),
                        in.varint(),
                        in.bytes(),
                        in.i64());
            case 5 -> new Evicted(in.string());
            case 6 -> new Whole(in.bytes());
            case 7 -> new Changes(Encodings.list(in, In::bytes));
            case 8 -> new Probe(ProcessId.read(in));
            case 9 -> new Answer(in.bytes());
            case 10 -> new Noticed(in.varint());
            case 12 -> new OtherEra();
            case 13 -> new Followed();
            case 14 -> new AskReceipt();
            default -> throw new IllegalArgumentException("malformed input: message type " + tag);
        };
    }

    /** See {@link Incarnation}. */
    record Welcome(long incarnation, long era) implements FromController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 1).varint(incarnation).i64(era);
        }
    }

    /** Not yet: ask again. A joiner must first connect to each of the accusers. */
    record Wait(String reason, List<Peer> accusers) implements FromController {
        public Wait(String reason) {
            this(reason, List.of());
        }

        @Override
        public void write(Out out) {
            Encodings.list(Encodings.tag(out, 2).string(reason), accusers);
        }
    }

    /** Asking again will not help. */
    record Refuse(String reason) implements FromController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 3).string(reason);
        }
    }

    /**
     * One controller's share of a lease. It may be used once the member has applied the fence.
     *
     * @param time the controller's {@link ClusterTime} when it granted
     * @param wallMillis its wall clock then
     * @param fence the newest fence epoch up to the controller's epoch
     * @param placed how many of the member's reports the shard map has applied
     * @param counted false if the renewal acknowledged no recent grant, so that the member still counts as silent
     * @param overdue whether some member should have been evicted for its silence by now
     * @param level see {@link dev.weft.membership.Levels}
     * @param count with the epoch, the controller's {@link Round}
     * @param horizon the round of a {@link Horizon} that rests on no claim made after the epoch
     * @param excepted its exceptions as {@link ShardSets}, or empty if they are those of the last grant on this connection
     * @param voters names the processes that this controller takes for the cluster's controllers
     */
    record Grant(
            long sentAt,
            long time,
            long wallMillis,
            long tick,
            long epoch,
            long fence,
            long placed,
            boolean leads,
            boolean counted,
            boolean overdue,
            int level,
            int count,
            long horizon,
            byte[] excepted,
            long voters)
            implements FromController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 11)
                    .varint(sentAt)
                    .i64(time)
                    .i64(wallMillis)
                    .varint(tick)
                    .varint(epoch)
                    .varint(fence)
                    .varint(placed)
                    .bool(leads)
                    .bool(counted)
                    .bool(overdue)
                    .varint(level)
                    .varint(count)
                    .varint(horizon)
                    .bytes(excepted)
                    .i64(voters);
        }
    }

    /** Every node has noticed the epoch; see {@code Membership.noticedEpoch}. A joiner gets it only if that epoch has none of its incarnations. */
    record Noticed(long epoch) implements FromController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 10).varint(epoch);
        }
    }

    record Evicted(String reason) implements FromController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 5).string(reason);
        }
    }

    /** This controller is of another era than the incarnation, and has not reached its number. */
    record OtherEra() implements FromController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 12);
        }
    }

    /** Answers a {@link ToController.Follow} that insists. The view may still have to wait its turn. */
    record Followed() implements FromController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 13);
        }
    }

    /** Asks for a {@link ToController.Receipt}. No more of the view is sent until that comes. */
    record AskReceipt() implements FromController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 14);
        }
    }

    /** A {@link ClusterView}, as one of the {@link PackedDeltas}. */
    record Whole(byte[] view) implements FromController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 6).bytes(view);
        }
    }

    /** {@link PackedDeltas}, each starting where the one before ends. */
    record Changes(List<byte[]> deltas) implements FromController {
        @Override
        public void write(Out out) {
            Encodings.list(Encodings.tag(out, 7), deltas, (delta, to) -> to.bytes(delta));
        }
    }

    /** Asks whether a process on the member's own host is gone. */
    record Probe(ProcessId process) implements FromController {
        @Override
        public void write(Out out) {
            process.write(Encodings.tag(out, 8));
        }
    }

    /** A tool's request has been carried out. */
    record Answer(byte[] body) implements FromController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 9).bytes(body);
        }
    }
}
