package dev.weft.inspect;

import dev.weft.membership.protocol.Encodings;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A question to one member. The answer is a list of rows, and the member's threads go on while it is made. A name
 * contains a text whatever the case of their letters.
 *
 * <pre>
 * question:  MAGIC (4 bytes), VERSION (1), number, tag (1), fields
 * answer:    number, incarnation, whether it is the last frame, rows; in one or more frames
 * </pre>
 */
public sealed interface Query extends Writable {
    int MAGIC = 0x4B4F4F4C;
    int VERSION = 3;

    static Query read(In in) {
        int tag = in.u8();
        return switch (tag) {
            case 0 ->
                new Origins(
                        in.string(),
                        in.varint(),
                        in.bool() ? Encodings.numbers(in) : null,
                        in.string(),
                        Encodings.numbers(in),
                        in.count());
            case 1 -> new Matching(in.bool() ? ThreadState.read(in) : null, in.string());
            case 2 -> new Describe(Encodings.list(in, ThreadId::read), in.bool());
            case 3 -> new Locks(in.string(), in.count(), in.count());
            case 4 -> new Queues();
            case 5 -> new Measure();
            case 6 -> new Interrupt(ThreadId.read(in), in.bool());
            case 7 -> new Methods();
            case 8 -> new Recent(in.count(), CallTime.Rank.parse(in.string()));
            case 9 -> new Hottest(in.string(), in.count());
            case 10 -> new Migration(in.bool());
            case 20 -> new Attempts(Encodings.list(in, ThreadId::read));
            case 21 -> new Unattended(in.string(), in.string(), in.varint(), in.count());
            case 22 -> new Submission(in.string(), Submission.Action.values()[in.u8()]);
            default -> throw new IllegalArgumentException("unknown query " + tag);
        };
    }

    /**
     * One {@link Births} row, of the live threads that began on the member and pass every part. Both lists have threads'
     * numbers, in rising order.
     *
     * @param name what a thread's name must contain
     * @param among the threads to choose from, or null for all
     * @param search what a thread's name must contain too, unless the thread is one of {@code found}
     */
    record Origins(
            String name, long minAgeMillis, @Nullable List<Long> among, String search, List<Long> found, int limit)
            implements Query {
        @Override
        public void write(Out out) {
            out.u8(0).string(name).varint(minAgeMillis).bool(among != null);
            if (among != null) {
                Encodings.numbers(out, among);
            }
            Encodings.numbers(out.string(search), found);
            out.varint(limit);
        }
    }

    /**
     * A {@link ThreadId} for each thread that is in the state on the member, or, given a text in place of a state, that
     * runs in, holds or awaits an object whose name contains it. With neither, for each thread that is there at all.
     */
    record Matching(@Nullable ThreadState state, String object) implements Query {
        @Override
        public void write(Out out) {
            out.u8(1).bool(state != null);
            if (state != null) {
                state.write(out);
            }
            out.string(object);
        }
    }

    /** A {@link Presence} for each of the threads that the member has a part of. */
    record Describe(List<ThreadId> threads, boolean withStack) implements Query {
        @Override
        public void write(Out out) {
            Encodings.list(out.u8(2), threads);
            out.bool(withStack);
        }
    }

    /** A {@link LockState} for each of the most wanted monitors whose name contains the text. Each names that many of its lines. */
    record Locks(String object, int limit, int named) implements Query {
        @Override
        public void write(Out out) {
            out.u8(3).string(object).varint(limit).varint(named);
        }
    }

    /** A {@link HotObject} for each of the busiest objects whose name contains the text. */
    record Hottest(String object, int limit) implements Query {
        @Override
        public void write(Out out) {
            out.u8(9).string(object).varint(limit);
        }
    }

    /** A {@link Queued} for each live thread that queues behind a live holder. */
    record Queues() implements Query {
        @Override
        public void write(Out out) {
            out.u8(4);
        }
    }

    /** One {@link Vitals} row. */
    record Measure() implements Query {
        @Override
        public void write(Out out) {
            out.u8(5);
        }
    }

    /** A {@link MethodTotals} for each method that has been called on the member. */
    record Methods() implements Query {
        @Override
        public void write(Out out) {
            out.u8(7);
        }
    }

    /** A {@link RecentCalls} for each minute that reaches into the last so many. */
    record Recent(int minutes, CallTime.Rank by) implements Query {
        @Override
        public void write(Out out) {
            out.u8(8).varint(minutes).string(by.toString());
        }
    }

    /** One {@link MigrationProgress} row. With {@code acceptsApp}, the node first takes its application for the right one. */
    record Migration(boolean acceptsApp) implements Query {
        @Override
        public void write(Out out) {
            out.u8(10).bool(acceptsApp);
        }
    }

    /** An {@link AttemptOf} for each of the threads that has begun on the member as a submission's attempt. */
    record Attempts(List<ThreadId> threads) implements Query {
        @Override
        public void write(Out out) {
            Encodings.list(out.u8(20), threads);
        }
    }

    /** One {@link SubmissionState.Some} row, of the submissions in the member's shards that have no thread, and whose name contains both texts. */
    record Unattended(String name, String search, long minAgeMillis, int limit) implements Query {
        @Override
        public void write(Out out) {
            out.u8(21).string(name).string(search).varint(minAgeMillis).varint(limit);
        }
    }

    /** Any member has the action saved, and then gives a {@link SubmissionState}, or no row if the ID names nothing. An interrupt is only saved. */
    record Submission(String id, Action action) implements Query {
        /** The order is part of the wire format. */
        public enum Action {
            LOOK,
            INTERRUPT,
            CANCEL,
            KILL
        }

        @Override
        public void write(Out out) {
            out.u8(22).string(id).u8(action.ordinal());
        }
    }

    /** The member interrupts or cancels the thread. The one row, its ID, comes once that is raised or the thread is over. */
    record Interrupt(ThreadId thread, boolean cancels) implements Query {
        @Override
        public void write(Out out) {
            thread.write(out.u8(6));
            out.bool(cancels);
        }
    }
}
