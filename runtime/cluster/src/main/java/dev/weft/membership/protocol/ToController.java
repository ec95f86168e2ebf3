package dev.weft.membership.protocol;

import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.membership.process.ProcessId;
import dev.weft.placement.Lag;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * What members and tools send to a controller. A member has two connections to each. One carries only {@link Renew} and {@link Stalled}.
 * A {@link Follow} ties the other to an incarnation, and the messages after it speak for that incarnation.
 */
public sealed interface ToController extends Writable {
    /** Reads the rest of a frame whose tag has been read. */
    static ToController read(int tag, In in) {
        return switch (tag) {
            case 1 -> Join.read(in);
            case 2 ->
                new Renew(
                        Incarnation.read(in),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.bool(),
                        Encodings.list(in, Claim::read),
                        Lag.read(in));
            case 3 -> new Follow(Incarnation.read(in), in.varint(), in.varint(), in.bool());
            case 4 -> Report.read(in);
            case 5 -> new Complain(in.varint());
            case 6 -> new Suspect(in.varint());
            case 7 -> new Gone(ProcessId.read(in));
            case 9 -> new Place(in.varint(), Encodings.list(in, In::bytes));
            case 10 -> new Leave(in.bool());
            case 11 -> new Ask(Ask.Verb.of(in.u8()), in.string(), in.string());
            case 12 -> Rescued.read(in);
            case 13 -> new Stalled(Incarnation.read(in));
            case 14 -> new Receipt();
            case 15 -> new Unready(Join.read(in));
            default -> throw new IllegalArgumentException("malformed input: message type " + tag);
        };
    }

    /** Whether the tag is that of a {@link Renew} or a {@link Stalled}. */
    static boolean isForLeaseLoop(int tag) {
        return tag == 2 || tag == 13;
    }

    /**
     * Asks for an incarnation.
     *
     * @param floor the highest epoch that the process or its disk has seen
     * @param reached the accusers of its last incarnation that it has since connected to
     */
    record Join(Ticket ticket, Profile profile, long floor, byte[] joinBytes, List<Long> reached)
            implements ToController {
        public static Join read(In in) {
            return new Join(Ticket.read(in), Profile.read(in), in.varint(), in.bytes(), Encodings.numbers(in));
        }

        @Override
        public void write(Out out) {
            writeFields(Encodings.tag(out, 1));
        }

        public void writeFields(Out out) {
            ticket.write(out);
            profile.write(out);
            Encodings.numbers(out.varint(floor).bytes(joinBytes), reached);
        }
    }

    /** A joiner that is not connected to a majority of the controllers. It could get no lease, so it is only told where it stands. */
    record Unready(Join join) implements ToController {
        @Override
        public void write(Out out) {
            join.writeFields(Encodings.tag(out, 15));
        }
    }

    /**
     * Asks for a grant.
     *
     * @param sentAt by the member's clock; the grant echoes it
     * @param grantTick from the last grant on this connection, or 0: proves that the member hears as well as speaks
     * @param epoch of the member's view
     * @param noticed see {@link Membership#notice}
     * @param isLapsed whether no majority has answered for as long as a silent member takes to be evicted
     */
    record Renew(
            Incarnation by,
            long sentAt,
            long grantTick,
            long epoch,
            long noticed,
            boolean isLapsed,
            List<Claim> claims,
            Lag lag)
            implements ToController {
        @Override
        public void write(Out out) {
            by.write(Encodings.tag(out, 2));
            out.varint(sentAt).varint(grantTick).varint(epoch).varint(noticed).bool(isLapsed);
            Encodings.list(out, claims);
            lag.write(out);
        }
    }

    /** In place of a renewal, while the member's main loop is stuck. */
    record Stalled(Incarnation by) implements ToController {
        @Override
        public void write(Out out) {
            by.write(Encodings.tag(out, 13));
        }
    }

    /** See {@link Membership#claimFrom}. */
    record Claim(int shard, long round) implements Writable {
        static Claim read(In in) {
            return new Claim(in.count(), in.varint());
        }

        @Override
        public void write(Out out) {
            out.varint(shard).varint(round);
        }
    }

    /**
     * Asks for the changes since {@code have} (0: the whole view), now and until {@code want} has been sent.
     *
     * @param insists whether it wants an answer, and a follower's changes even if they are large
     */
    record Follow(Incarnation by, long have, long want, boolean insists) implements ToController {
        @Override
        public void write(Out out) {
            by.write(Encodings.tag(out, 3));
            out.varint(have).varint(want).bool(insists);
        }
    }

    /** The member has applied all that came before the {@link FromController.AskReceipt}. */
    record Receipt() implements ToController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 14);
        }
    }

    /** See {@link Membership#report}. Of two reports, the one with the higher serial is the later. */
    record Report(long serial, long epoch, List<View.Stuck> stuck) implements ToController {
        public static Report read(In in) {
            return new Report(in.varint(), in.varint(), Encodings.stuck(in));
        }

        @Override
        public void write(Out out) {
            writeFields(Encodings.tag(out, 4));
        }

        public void writeFields(Out out) {
            Encodings.stuck(out.varint(serial).varint(epoch), stuck);
        }
    }

    /** See {@link Membership#rescued}. Of two, the one with the higher serial is the later. */
    record Rescued(long serial, long nodeFence, IntList owed, IntList read) implements ToController {
        public static Rescued read(In in) {
            return new Rescued(in.varint(), in.varint(), Encodings.counts(in), Encodings.counts(in));
        }

        @Override
        public void write(Out out) {
            writeFields(Encodings.tag(out, 12));
        }

        public void writeFields(Out out) {
            Encodings.counts(out.varint(serial).varint(nodeFence), owed);
            Encodings.counts(out, read);
        }
    }

    record Complain(long peer) implements ToController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 5).varint(peer);
        }
    }

    record Suspect(long peer) implements ToController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 6).varint(peer);
        }
    }

    /** Answers {@link FromController.Probe}. There is no answer for a process that may still run. */
    record Gone(ProcessId process) implements ToController {
        @Override
        public void write(Out out) {
            process.write(Encodings.tag(out, 7));
        }
    }

    /** Reports for the shard map. {@code before} counts those that this incarnation made ahead of the first. */
    record Place(long before, List<byte[]> reports) implements ToController {
        @Override
        public void write(Out out) {
            Encodings.list(Encodings.tag(out, 9).varint(before), reports, (report, to) -> to.bytes(report));
        }
    }

    /** A clean exit. The member has stopped using its lease. */
    record Leave(boolean threadsAbroad) implements ToController {
        @Override
        public void write(Out out) {
            Encodings.tag(out, 10).bool(threadsAbroad);
        }
    }

    /** A tool's request, one at a time on a connection. The subject is a node's name, an incarnation, a thread's ID, a level or a restore's step. */
    record Ask(Verb verb, String subject, String reason) implements ToController {
        /** The order is part of the wire format. */
        public enum Verb {
            STATUS,
            VIEW,
            DRAIN,
            UNDRAIN,
            EVICT,
            ACCEPT_DATA_LOSS,
            CONDEMN,
            RESTORE,
            /** Needs no leader: it lets a majority of the controllers choose one without the others. */
            GO_ON_WITH_MAJORITY,
            RAISE_LEVEL,
            PREPARE_STOP,
            /** The subject has a line for each node; see {@link ClusterStatus#about}. */
            STATUS_OF_NODES;

            static Verb of(int ordinal) {
                if (ordinal >= values().length) {
                    throw new IllegalArgumentException("malformed input: request type " + ordinal);
                }
                return values()[ordinal];
            }
        }

        @Override
        public void write(Out out) {
            Encodings.tag(out, 11).u8(verb.ordinal()).string(subject).string(reason);
        }
    }
}
