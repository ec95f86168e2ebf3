package dev.weft.inspect;

import dev.weft.membership.protocol.Encodings;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A monitor that is held, queued for or waited on.
 *
 * @param inTransaction whether the holder keeps it until its transaction ends
 * @param queue the first of the {@code queued} threads, in order
 * @param waiters the first of the {@code waiting} threads
 * @param queuedMillis how long the head of the queue has been there
 */
public record LockState(
        String object,
        @Nullable ThreadId holder,
        boolean holderDead,
        boolean inTransaction,
        int queued,
        long queuedMillis,
        List<ThreadId> queue,
        int waiting,
        List<ThreadId> waiters)
        implements Writable {
    /** How many of a monitor's queue, and of its waiters, are usually named. */
    public static final int NAMED = 20;

    public static final int MOST_NAMED = 10_000;

    /** A monitor's place in a list. Members cut their lists in this order, and tools merge them in it. */
    public record Rank(boolean holderDead, int queued, int waiting, String object) {
        public static final Comparator<Rank> MOST_WANTED_FIRST = Comparator.comparing(Rank::holderDead)
                .thenComparingInt(Rank::queued)
                .thenComparingInt(Rank::waiting)
                .reversed()
                .thenComparing(Rank::object);
    }

    public Rank rank() {
        return new Rank(holderDead, queued, waiting, object);
    }

    public static LockState read(In in) {
        return new LockState(
                in.string(),
                readOptional(in),
                in.bool(),
                in.bool(),
                in.count(),
                in.varint(),
                Encodings.list(in, ThreadId::read),
                in.count(),
                Encodings.list(in, ThreadId::read));
    }

    @Override
    public void write(Out out) {
        writeOptional(out.string(object), holder);
        Encodings.list(out.bool(holderDead).bool(inTransaction).varint(queued).varint(queuedMillis), queue);
        Encodings.list(out.varint(waiting), waiters);
    }

    static @Nullable ThreadId readOptional(In in) {
        return in.bool() ? ThreadId.read(in) : null;
    }

    static void writeOptional(Out out, @Nullable ThreadId holder) {
        out.bool(holder != null);
        if (holder != null) {
            holder.write(out);
        }
    }
}
