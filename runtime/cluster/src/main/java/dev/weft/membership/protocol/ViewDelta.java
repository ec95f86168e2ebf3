package dev.weft.membership.protocol;

import dev.weft.membership.Restoration;
import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.List;

/**
 * The step from one published epoch to the next. Every controller publishes the same steps.
 *
 * @param joined in rising order of incarnation, all above {@code from}
 * @param left members that went without a fence; it may name some of {@code joined}, as may {@code evicted}
 * @param stuck replaces the list of each member that it names
 * @param shards what {@code Layout.writeSince(from)} wrote
 */
public record ViewDelta(
        long from,
        long to,
        long fenceEpoch,
        long nodeFence,
        long stableEpoch,
        List<Peer> joined,
        List<Long> left,
        List<Departure> evicted,
        List<Condemned> condemned,
        List<StuckOn> stuck,
        byte[] shards,
        Restoration restoration)
        implements Writable {
    public static ViewDelta read(In in) {
        return read(in, true, true);
    }

    /** The controllers' stored state has no restoration before its format 3, and no node fence before 5. */
    public static ViewDelta read(In in, boolean hasRestoration, boolean hasNodeFence) {
        long from = in.varint();
        long to = in.varint();
        long fenceEpoch = in.varint();
        return new ViewDelta(
                from,
                to,
                fenceEpoch,
                hasNodeFence ? in.varint() : fenceEpoch,
                in.varint(),
                Encodings.list(in, Peer::read),
                Encodings.numbers(in),
                Encodings.list(in, Departure::read),
                Encodings.list(in, Condemned::read),
                Encodings.list(in, StuckOn::read),
                in.bytes(),
                hasRestoration ? Restoration.read(in) : Restoration.NEVER);
    }

    @Override
    public void write(Out out) {
        out.varint(from).varint(to).varint(fenceEpoch).varint(nodeFence).varint(stableEpoch);
        Encodings.list(out, joined);
        Encodings.numbers(out, left);
        Encodings.list(out, evicted);
        Encodings.list(out, condemned);
        Encodings.list(out, stuck);
        restoration.write(out.bytes(shards));
    }

    ViewDelta with(List<StuckOn> otherStuck, byte[] otherShards) {
        return new ViewDelta(
                from,
                to,
                fenceEpoch,
                nodeFence,
                stableEpoch,
                joined,
                left,
                evicted,
                condemned,
                otherStuck,
                otherShards,
                restoration);
    }

    /** A thread declared dead by request. It stays in the view until an epoch at or after this one is stable. */
    public record Condemned(ThreadId thread, String reason, long epoch) implements Writable {
        static Condemned read(In in) {
            return new Condemned(ThreadId.read(in), in.string(), in.varint());
        }

        @Override
        public void write(Out out) {
            thread.write(out);
            out.string(reason).varint(epoch);
        }
    }

    /** The threads that one member could not stop. */
    public record StuckOn(long member, List<View.Stuck> threads) implements Writable {
        static StuckOn read(In in) {
            return new StuckOn(in.varint(), Encodings.stuck(in));
        }

        @Override
        public void write(Out out) {
            Encodings.stuck(out.varint(member), threads);
        }
    }
}
