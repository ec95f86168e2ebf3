package dev.weft.controller.state;

import dev.weft.membership.Restoration;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.ToController;
import dev.weft.model.ThreadId;
import dev.weft.placement.Speed;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/** A change to the state. One that is late or repeated must be harmless, so each is checked again when applied. */
public sealed interface Command extends Writable {
    static Command read(In in) {
        int tag = in.u8();
        return switch (tag) {
            case 1 -> new Admit(ToController.Join.read(in), "");
            case 2 -> new Evict(in.varint(), in.string(), in.bool(), Encodings.numbers(in));
            case 3 -> new Depart(in.varint());
            case 4 -> new Condemn(ThreadId.read(in), in.string());
            case 5 -> new SetStuck(in.varint(), ToController.Report.read(in));
            case 6 -> {
                // In format 1, only the newest fence could become stable.
                long epoch = in.varint();
                yield new StabilizeUpTo(epoch, epoch);
            }
            case 7 -> new Place(in.varint(), in.varint(), Encodings.list(in, In::bytes));
            case 8 -> new Drain(in.string(), in.bool());
            case 9 -> new AcceptDataLoss(in.varint());
            case 10 -> new Receipt(in.i64(), read(in));
            case 11 -> new GoOnFrom(in.varint(), in.count());
            case 12 -> new StabilizeUpTo(in.varint(), in.varint());
            case 13 -> Restore.read(in);
            case 14 -> new ReplayFormat2();
            case 15 -> new Clear(in.varint(), Encodings.counts(in), in.bool());
            case 16 -> new ForgetLosses(in.varint());
            case 17 -> new EndEpoch(in.varint());
            case 18 -> new Admit(ToController.Join.read(in), in.string());
            case 19 -> new RaiseLevel(in.count());
            case 20 -> new ReplayFormat4();
            case 21 -> new PrepareStop(in.varint());
            case 22 -> new ReplayFormat5();
            case 23 -> new ResumeRepairs();
            case 24 -> new SetSpeed(in.varint(), Speed.of(in.u8()), in.count() - 1);
            default -> throw new IllegalArgumentException("malformed input: command type " + tag);
        };
    }

    /** Lets a process join. The zone is the one that has a majority of the controllers, or empty. */
    record Admit(ToController.Join join, String controllersZone) implements Command {
        @Override
        public void write(Out out) {
            join.writeFields(out.u8(18));
            out.string(controllersZone);
        }
    }

    /**
     * Ends an incarnation and raises the fence.
     *
     * @param stopped whether it is known to run no more, so that its lease need not be waited out
     * @param accusers whom it must reach before it joins again
     */
    record Evict(long incarnation, String reason, boolean stopped, List<Long> accusers) implements Command {
        /** For a member that may still run. */
        public Evict(long incarnation, String reason) {
            this(incarnation, reason, false, List.of());
        }

        public static Evict stopped(long incarnation, String reason) {
            return new Evict(incarnation, reason, true, List.of());
        }

        @Override
        public void write(Out out) {
            Encodings.numbers(out.u8(2).varint(incarnation).string(reason).bool(stopped), accusers);
        }
    }

    /** A client with no thread abroad exits: nothing dies, so there is no fence. */
    record Depart(long incarnation) implements Command {
        @Override
        public void write(Out out) {
            out.u8(3).varint(incarnation);
        }
    }

    record Condemn(ThreadId thread, String reason) implements Command {
        @Override
        public void write(Out out) {
            thread.write(out.u8(4));
            out.string(reason);
        }
    }

    record SetStuck(long incarnation, ToController.Report report) implements Command {
        @Override
        public void write(Out out) {
            report.writeFields(out.u8(5).varint(incarnation));
        }
    }

    /** Takes effect only if there has been no fence since, which could have voided a list that came before it. */
    record StabilizeUpTo(long epoch, long fenceEpoch) implements Command {
        @Override
        public void write(Out out) {
            out.u8(12).varint(epoch).varint(fenceEpoch);
        }
    }

    /**
     * Lets closed shards open. Takes effect only if there has been no node fence since, which every node must report first.
     *
     * @param afterLoss whether a lost log may have had their last writes
     */
    record Clear(long nodeFence, IntList shards, boolean afterLoss) implements Command {
        @Override
        public void write(Out out) {
            Encodings.counts(out.u8(15).varint(nodeFence), shards);
            out.bool(afterLoss);
        }
    }

    /** Every shard has saved its records from before that epoch, so none needs a log that was lost up to it. */
    record ForgetLosses(long epoch) implements Command {
        @Override
        public void write(Out out) {
            out.u8(16).varint(epoch);
        }
    }

    /** See {@link dev.weft.placement.Placer.Repairs}. */
    record ResumeRepairs() implements Command {
        @Override
        public void write(Out out) {
            out.u8(23);
        }
    }

    /** See {@link dev.weft.placement.Placer#judged}. */
    record SetSpeed(long incarnation, Speed speed, int keptShard) implements Command {
        @Override
        @SuppressWarnings("EnumOrdinal")
        public void write(Out out) {
            out.u8(24).varint(incarnation).u8(speed.ordinal()).varint(keptShard + 1L);
        }
    }

    /** Ends that epoch though nothing has changed, before its rounds run out. */
    record EndEpoch(long epoch) implements Command {
        @Override
        public void write(Out out) {
            out.u8(17).varint(epoch);
        }
    }

    record Place(long incarnation, long before, List<byte[]> reports) implements Command {
        @Override
        public void write(Out out) {
            Encodings.list(out.u8(7).varint(incarnation).varint(before), reports, (report, to) -> to.bytes(report));
        }
    }

    /** Takes effect only if every member can speak that level. The controller that submits it has checked the controllers. */
    record RaiseLevel(int level) implements Command {
        @Override
        public void write(Out out) {
            out.u8(19).varint(level);
        }
    }

    record Drain(String node, boolean on) implements Command {
        @Override
        public void write(Out out) {
            out.u8(8).string(node).bool(on);
        }
    }

    /** Marks a node as {@linkplain dev.weft.placement.Node#stopping stopping}. */
    record PrepareStop(long incarnation) implements Command {
        @Override
        public void write(Out out) {
            out.u8(21).varint(incarnation);
        }
    }

    /** Takes effect only if there has been no fence since, so that a late copy cannot salvage a later failure. */
    record AcceptDataLoss(long fenceEpoch) implements Command {
        @Override
        public void write(Out out) {
            out.u8(9).varint(fenceEpoch);
        }
    }

    /** The next step of a restore, whose backup's cluster may have reached that epoch and term. */
    record Restore(long epoch, int term, Restoration next) implements Command {
        public static Restore read(In in) {
            return new Restore(in.varint(), in.count(), Restoration.read(in));
        }

        @Override
        public void write(Out out) {
            next.write(out.u8(13).varint(epoch).varint(term));
        }
    }

    /** Stands first in each entry that was read in format 1 or 2, whose shards were placed by other rules. */
    record ReplayFormat2() implements Command {
        @Override
        public void write(Out out) {
            out.u8(14);
        }
    }

    /** The same, for format 3 or 4. */
    record ReplayFormat4() implements Command {
        @Override
        public void write(Out out) {
            out.u8(20);
        }
    }

    /** The same, for format 5. */
    record ReplayFormat5() implements Command {
        @Override
        public void write(Out out) {
            out.u8(22);
        }
    }

    /** Raises the numbers for a restore that is resumed. In logs of formats 1 and 2, each restore began so. */
    record GoOnFrom(long epoch, int term) implements Command {
        @Override
        public void write(Out out) {
            out.u8(11).varint(epoch).varint(term);
        }
    }

    /** A command whose result somebody waits for. */
    record Receipt(long id, Command command) implements Command {
        @Override
        public void write(Out out) {
            command.write(out.u8(10).i64(id));
        }
    }
}
