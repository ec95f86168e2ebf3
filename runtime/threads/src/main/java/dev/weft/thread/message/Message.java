package dev.weft.thread.message;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import org.jspecify.annotations.Nullable;

/** Everything that the thread runtimes of two members say to each other. Each starts with its tag. */
public sealed interface Message extends Writable {
    static Message read(In in) {
        int tag = in.u8();
        return switch (tag) {
            case 0 ->
                new Call(
                        ThreadId.read(in),
                        in.count(),
                        in.count(),
                        CallChain.read(in),
                        Baggage.read(in),
                        Op.of(in.u8()),
                        Ref.read(in),
                        in.bytes());
            case 1 -> new Return(ThreadId.read(in), Baggage.read(in), Reply.read(in));
            case 2 ->
                new Interrupt(
                        ThreadId.read(in), in.varint(), in.varint(), Deps.read(in), Interrupt.Leg.values()[in.u8()]);
            case 3 -> new Raised(in.varint());
            case 4 -> new Dead(ThreadId.read(in), Dead.Answer.values()[in.u8()], in.count(), in.string());
            case 5 -> new Stopped(ThreadId.read(in), in.bool());
            case 6 -> new Join(in.varint(), ThreadId.read(in), in.bool(), in.bool());
            case 7 -> new Joined(in.varint(), Reply.read(in));
            case 8 -> new Unjoin(in.varint(), ThreadId.read(in));
            case 9 -> new AskSaved(Baggage.readNumbers(in));
            case 10 -> new TellSaved(Baggage.readNumbers(in));
            case 11 -> new LoanWrite(in.varint(), Ref.read(in), in.count(), in.bool(), in.bool() ? in.bytes() : null);
            case 12 -> new LoanWritten(in.varint(), in.varint());
            case 13 -> new AskBusy(in.varint(), in.bool());
            case 14 -> new Queued(in.varint());
            case 15 -> new LoanClaim(in.count(), in.count(), in.bytes());
            case 16 -> new LoanClaimed(in.count(), in.count(), in.bool());
            case 29 -> new Heartbeat(in.bool(), Baggage.readNumbers(in));
            case 30 -> new Ping();
            case 31 -> new Unserved(ThreadId.read(in), in.count(), OutageLength.values()[in.u8()]);
            case 32 -> new AskVouchers(in.i64(), Baggage.readNumbers(in));
            case 33 -> new Vouched(in.i64(), Baggage.readNumbers(in));
            case 40 -> new Report(ThreadId.read(in), in.count());
            case 41 -> new Retract(Baggage.readNumbers(in));
            case 42 -> new Redirect(in.varint(), in.varint());
            case 43 -> new ToHead(ThreadId.read(in), in.varint(), in.varint());
            case 44 -> new HeadStatus(in.varint(), Thread.State.values()[in.u8()], in.bool());
            case 50 -> new Probe(ThreadId.read(in), ThreadId.read(in), in.count(), in.i64(), in.i64());
            case 70 -> new Heard(ThreadId.read(in));
            case 71 -> new Reclaim(ThreadId.read(in), in.i64(), in.string());
            case 72 -> new Reclaimed(ThreadId.read(in), in.i64(), in.bool());
            case 60 -> new Piece(ThreadId.read(in), in.bool(), in.bytes());
            case 61 -> new PieceTaken();
            default -> throw new IllegalArgumentException("unknown thread message " + tag);
        };
    }

    /** Moves the head to the receiver. It needs no number: a thread's calls return in reverse order. */
    record Call(
            ThreadId thread,
            int depth,
            int delayMillis,
            CallChain callChain,
            Baggage baggage,
            Op op,
            Ref ref,
            byte[] payload)
            implements Message {
        @Override
        public void write(Out out) {
            thread.write(out.u8(0));
            callChain.write(out.varint(depth).varint(delayMillis));
            baggage.write(out);
            ref.write(out.u8(op.ordinal()));
            out.bytes(payload);
        }
    }

    /** To an origin: its threads have queued here for that long in all; see {@code QueueReports}. */
    record Queued(long millis) implements Message {
        @Override
        public void write(Out out) {
            out.u8(14).varint(millis);
        }
    }

    /**
     * To an origin; see {@code Heartbeats}.
     *
     * @param busy the sender is slow with that origin's threads because of its load
     * @param heads for each thread that is making progress: its number, the other members of its chain, and 0
     */
    record Heartbeat(boolean busy, long[] heads) implements Message {
        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(29).bool(busy), heads);
        }
    }

    /**
     * To an origin: the vouchers of these threads, by their numbers, are running out; see {@code Vouchers}.
     *
     * @param askedNanos by the sender's clock
     */
    record AskVouchers(long askedNanos, long[] threads) implements Message {
        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(32).i64(askedNanos), threads);
        }
    }

    /**
     * Answers {@link AskVouchers}.
     *
     * @param triples for each thread that is alive: its number, and its voucher's milliseconds left and cluster time
     */
    record Vouched(long askedNanos, long[] triples) implements Message {
        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(33).i64(askedNanos), triples);
        }
    }

    /** From an origin: asks for a {@link Heartbeat}, if only an empty one. */
    record Ping() implements Message {
        @Override
        public void write(Out out) {
            out.u8(30);
        }
    }

    /** To the thread's origin: it waits for a shard that is out of service. */
    record Unserved(ThreadId thread, int shard, OutageLength outage) implements Message {
        @Override
        public void write(Out out) {
            thread.write(out.u8(31));
            out.varint(shard).u8(outage.ordinal());
        }
    }

    /** Moves the head back. */
    record Return(ThreadId thread, Baggage baggage, Reply reply) implements Message {
        @Override
        public void write(Out out) {
            thread.write(out.u8(1));
            baggage.write(out);
            reply.write(out);
        }
    }

    /**
     * Part of a large value that goes ahead of its thread; see {@code LargeTransfers}. An empty one withdraws the
     * value.
     */
    record Piece(ThreadId thread, boolean first, byte[] bytes) implements Message {
        @Override
        public void write(Out out) {
            thread.write(out.u8(60));
            out.bool(first).bytes(bytes);
        }
    }

    /** The receiver has a piece, so the next may leave. */
    record PieceTaken() implements Message {
        @Override
        public void write(Out out) {
            out.u8(61);
        }
    }

    /** One copy of an interrupt, with its sender's unsaved records. A sender's numbers rise. */
    record Interrupt(ThreadId thread, long sender, long number, Deps deps, Leg leg) implements Message {
        /** Why the receiver gets it; see {@code Interrupts}. The order is part of the wire format. */
        public enum Leg {
            TO_TRACKER,
            TO_ORIGIN,
            /** The head was last known to be with the receiver. */
            TO_HEAD,
            /** It follows the thread's calls. */
            TO_CHAIN,
            /** To the tracker again, which is to answer with a {@link Redirect}. */
            SEARCH,
            /** From the sender to the member that the tracker has named, which is to say if it lacks the head. */
            TO_NAMED,
            TO_ALL
        }

        public Interrupt on(Leg next) {
            return new Interrupt(thread, sender, number, deps, next);
        }

        public boolean isCopyOf(Interrupt other) {
            return sender == other.sender && number == other.number;
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(2));
            deps.write(out.varint(sender).varint(number));
            out.u8(leg.ordinal());
        }
    }

    /** To a tracker: the head is at rest on the sender. A thread's numbers rise. */
    record Report(ThreadId thread, int number) implements Message {
        @Override
        public void write(Out out) {
            thread.write(out.u8(40));
            out.varint(number);
        }
    }

    /** To a tracker: reports that no longer hold, each as its thread's origin and number, and its own number. */
    record Retract(long[] triples) implements Message {
        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(41), triples);
        }
    }

    /** To an interrupt's sender: the head was last reported by that member. With 0, its place is not known. */
    record Redirect(long number, long member) implements Message {
        @Override
        public void write(Out out) {
            out.u8(42).varint(number).varint(member);
        }
    }

    /** Towards a thread's head: a question that {@link HeadStatus} answers, or with no asker an unpark. */
    record ToHead(ThreadId thread, long asker, long question) implements Message {
        public static ToHead unpark(ThreadId thread) {
            return new ToHead(thread, 0, 0);
        }

        public boolean isUnpark() {
            return asker == 0;
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(43));
            out.varint(asker).varint(question);
        }
    }

    record HeadStatus(long question, Thread.State state, boolean interrupted) implements Message {
        @Override
        public void write(Out out) {
            out.u8(44).varint(question).u8(state.ordinal()).bool(interrupted);
        }
    }

    /**
     * Towards the head of a thread that the waiter waits for, perhaps by way of others; see {@code BodyWaits}.
     *
     * @param path a hash of the waits that it has passed
     * @param expected the path of the probe whose return has sent this one, or 0
     */
    record Probe(ThreadId waiter, ThreadId thread, int steps, long path, long expected) implements Message {
        @Override
        public void write(Out out) {
            waiter.write(out.u8(50));
            thread.write(out);
            out.varint(steps).i64(path).i64(expected);
        }
    }

    /** To an interrupt's sender: it has been raised, or the thread is over. */
    record Raised(long number) implements Message {
        @Override
        public void write(Out out) {
            out.u8(3).varint(number);
        }
    }

    /** The thread is dead; see {@code TerminationEcho}, and {@code LostMonitors} for {@code reach}. */
    record Dead(ThreadId thread, Answer answer, int reach, String reason) implements Message {
        /** When the sender wants {@link Stopped}. The order is part of the wire format. */
        public enum Answer {
            NONE,
            AT_ONCE,
            WHEN_STOPPED_THERE,
            WHEN_STOPPED
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(4));
            out.u8(answer.ordinal()).varint(reach).string(reason);
        }
    }

    /** Answers {@link Dead}. It is {@code local} if that asked only about the part on the sender. */
    record Stopped(ThreadId thread, boolean local) implements Message {
        @Override
        public void write(Out out) {
            thread.write(out.u8(5));
            out.bool(local);
        }
    }

    /** The sender and all later members of the chain know that the thread is dead; see {@code NoticeEcho}. */
    record Heard(ThreadId thread) implements Message {
        @Override
        public void write(Out out) {
            thread.write(out.u8(70));
        }
    }

    /** To a monitor's owner: a dead thread is about to run handlers inside it; see {@code Reclaims}. */
    record Reclaim(ThreadId thread, long monitor, String reason) implements Message {
        @Override
        public void write(Out out) {
            thread.write(out.u8(71));
            out.i64(monitor).string(reason);
        }
    }

    /** Answers {@link Reclaim}. Unless {@code held}, the thread queues, and a second answer follows. */
    record Reclaimed(ThreadId thread, long monitor, boolean held) implements Message {
        @Override
        public void write(Out out) {
            thread.write(out.u8(72));
            out.i64(monitor).bool(held);
        }
    }

    /** Asks a thread's origin for its outcome, or only whether it is alive. */
    record Join(long query, ThreadId thread, boolean probe, boolean wantsResult) implements Message {
        @Override
        public void write(Out out) {
            thread.write(out.u8(6).varint(query));
            out.bool(probe).bool(wantsResult);
        }
    }

    record Joined(long query, Reply reply) implements Message {
        @Override
        public void write(Out out) {
            reply.write(out.u8(7).varint(query));
        }
    }

    record Unjoin(long query, ThreadId thread) implements Message {
        @Override
        public void write(Out out) {
            thread.write(out.u8(8).varint(query));
        }
    }

    /** Pairs of a shard and a stamp. The primary answers each once that record is saved or lost. */
    record AskSaved(long[] pairs) implements Message {
        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(9), pairs);
        }
    }

    /** Pairs of a shard, doubled and plus 1 if the stamp's term is over, and that term's highest saved stamp. */
    record TellSaved(long[] pairs) implements Message {
        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(10), pairs);
        }
    }

    /** From the borrower of an object to its shard's primary: write this value, or take the object back. */
    record LoanWrite(long request, Ref ref, int term, boolean giveBack, byte @Nullable [] value) implements Message {
        @Override
        public void write(Out out) {
            ref.write(out.u8(11).varint(request));
            out.varint(term).bool(giveBack).bool(value != null);
            if (value != null) {
                out.bytes(value);
            }
        }
    }

    /** The record's stamp, or 0 if the receiver does not serve the shard. */
    record LoanWritten(long request, long stamp) implements Message {
        @Override
        public void write(Out out) {
            out.u8(12).varint(request).varint(stamp);
        }
    }

    /**
     * From a borrower to the primary of a later generation: the objects that it still has, as in a hand-over's note.
     */
    record LoanClaim(int shard, int generation, byte[] note) implements Message {
        @Override
        public void write(Out out) {
            out.u8(15).varint(shard).varint(generation).bytes(note);
        }
    }

    /** The claim is not {@code taken} if the receiver does not serve that generation. */
    record LoanClaimed(int shard, int generation, boolean taken) implements Message {
        @Override
        public void write(Out out) {
            out.u8(16).varint(shard).varint(generation).bool(taken);
        }
    }

    /** Asks whether a thread would fail if the receiver left. {@link Joined} answers. */
    record AskBusy(long query, boolean failsThreads) implements Message {
        @Override
        public void write(Out out) {
            out.u8(13).varint(query).bool(failsThreads);
        }
    }
}
