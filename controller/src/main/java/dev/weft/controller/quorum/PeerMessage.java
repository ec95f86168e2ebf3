package dev.weft.controller.quorum;

import dev.weft.controller.quorum.Consensus.Group;
import dev.weft.controller.quorum.Consensus.Position;
import dev.weft.controller.quorum.Consensus.RaftInstance;
import dev.weft.controller.state.Command;
import dev.weft.membership.Levels;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.ToController;
import dev.weft.placement.Location;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What controllers send each other, outside the log. Tags follow those of {@link ToController}, on the same port. */
public sealed interface PeerMessage extends Writable {
    int FIRST_TAG = 32;

    static PeerMessage read(int tag, In in) {
        return switch (tag - FIRST_TAG) {
            case 0 ->
                new Beat(
                        in.count(),
                        new Location(in.string(), in.string()),
                        Levels.read(in),
                        in.varint(),
                        Encodings.numbers(in),
                        Post.read(in),
                        SuspicionReport.read(in));
            case 1 -> new Found(Group.read(in), Encodings.list(in, RaftInstance::read), in.bytes());
            case 2 -> new Submit(Command.read(in));
            case 3 -> new Reported(in.varint(), ToController.Report.read(in));
            case 4 -> new Complained(in.varint(), in.varint());
            case 5 -> new Rescued(in.varint(), ToController.Rescued.read(in));
            case 6 -> new GoOnWithMajority();
            default -> throw new IllegalArgumentException("malformed input: message type " + tag);
        };
    }

    /**
     * All that a controller has to say of itself. Sent when it changes, and ten times a second.
     *
     * @param hears the indexes of the controllers whose beats reach it
     */
    record Beat(
            int index,
            Location location,
            Levels levels,
            long pid,
            List<Long> hears,
            Post post,
            SuspicionReport suspicionReport)
            implements PeerMessage {
        @Override
        public void write(Out out) {
            levels.write(Encodings.tag(out, FIRST_TAG)
                    .varint(index)
                    .string(location.machine())
                    .string(location.zone()));
            Encodings.numbers(out.varint(pid), hears);
            post.write(out);
            suspicionReport.write(out);
        }
    }

    /**
     * Where a controller stands in {@link InstanceLifecycle}. The Raft instance and the group are zeros until it has them.
     *
     * @param caughtUp it votes and has the state, so it grants leases
     * @param knownInstances those that its log names as voters
     */
    record Post(
            InstanceLifecycle.Stage stage,
            RaftInstance instance,
            Group group,
            Position saved,
            boolean caughtUp,
            boolean leads,
            List<RaftInstance> knownInstances)
            implements Writable {
        static Post read(In in) {
            return new Post(
                    InstanceLifecycle.Stage.values()[in.u8()],
                    RaftInstance.read(in),
                    Group.read(in),
                    Position.read(in),
                    in.bool(),
                    in.bool(),
                    Encodings.list(in, RaftInstance::read));
        }

        @Override
        public void write(Out out) {
            instance.write(out.u8(stage.ordinal()));
            group.write(out);
            saved.write(out);
            Encodings.list(out.bool(caughtUp).bool(leads), knownInstances);
        }
    }

    /**
     * What one controller knows of the members, as of the epoch that it has applied.
     *
     * @param quiet members that it has not heard for over a second
     * @param silent members that it has not heard for long enough to evict them
     * @param lapsed members that it hears, and that say that no majority answers them
     * @param leased evicted members whose last grant from it may not have run out
     */
    record SuspicionReport(long epoch, List<Long> quiet, List<Long> silent, List<Long> lapsed, Set<Long> leased)
            implements Writable {
        public static final SuspicionReport NONE = new SuspicionReport(0, List.of(), List.of(), List.of(), Set.of());

        static SuspicionReport read(In in) {
            return new SuspicionReport(
                    in.varint(),
                    Encodings.numbers(in),
                    Encodings.numbers(in),
                    Encodings.numbers(in),
                    new LinkedHashSet<>(Encodings.numbers(in)));
        }

        @Override
        public void write(Out out) {
            Encodings.numbers(out.varint(epoch), quiet);
            Encodings.numbers(out, silent);
            Encodings.numbers(out, lapsed);
            Encodings.numbers(out, leased);
        }
    }

    /** Asks the Raft instances to pledge themselves to a new group, which starts from this state. */
    record Found(Group group, List<RaftInstance> instances, byte[] state) implements PeerMessage {
        @Override
        public void write(Out out) {
            group.write(Encodings.tag(out, FIRST_TAG + 1));
            Encodings.list(out, instances);
            out.bytes(state);
        }
    }

    /** Passes on an operator's word; see {@link InstanceLifecycle#goOnWithMajority}. */
    record GoOnWithMajority() implements PeerMessage {
        @Override
        public void write(Out out) {
            Encodings.tag(out, FIRST_TAG + 6);
        }
    }

    /** For the leader. A follower passes it on once; whoever it came from repeats it if it is lost. */
    sealed interface Request extends PeerMessage {}

    record Submit(Command command) implements Request {
        @Override
        public void write(Out out) {
            command.write(Encodings.tag(out, FIRST_TAG + 2));
        }
    }

    record Reported(long incarnation, ToController.Report report) implements Request {
        @Override
        public void write(Out out) {
            report.writeFields(Encodings.tag(out, FIRST_TAG + 3).varint(incarnation));
        }
    }

    record Rescued(long incarnation, ToController.Rescued report) implements Request {
        @Override
        public void write(Out out) {
            report.writeFields(Encodings.tag(out, FIRST_TAG + 5).varint(incarnation));
        }
    }

    record Complained(long by, long of) implements Request {
        @Override
        public void write(Out out) {
            Encodings.tag(out, FIRST_TAG + 4).varint(by).varint(of);
        }
    }
}
