package dev.weft.thread.call;

import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.fencing.PointerReleases;
import dev.weft.thread.head.Journey;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.interrupt.Interrupts;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Passed;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * Frees a thread of the members that a travelling call has {@link Passed}, once that call stays somewhere. Its member tells the base,
 * which points straight at it from then on, says so, and releases the pointers in between. No promise rests on when that happens.
 */
public final class Settling {
    /** A call that has been here for this long is likely to stay. */
    private static final long REST_NANOS = 60 * Limits.MILLI;

    /** But one that only waits for its turn or a save is not, and under load all do. It is given this long. */
    private static final long LONGEST_NANOS = 500 * Limits.MILLI;

    /** To the base: the call of that depth has come to the sender with that hop, past those members. */
    public record Settled(ThreadId thread, int depth, long hop, Passed passed) implements Message {
        public static final int TAG = 76;

        static Settled read(In in) {
            return new Settled(ThreadId.read(in), in.count(), in.varint(), Passed.read(in));
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            passed.write(out.varint(depth).varint(hop));
        }
    }

    /**
     * Answers {@link Settled}. The segments further in have copies of what was passed, so it follows the calls to them.
     *
     * @param reached the depth of the call that it has last followed
     */
    public record Known(ThreadId thread, int depth, long hop, int reached) implements Message {
        public static final int TAG = 77;

        static Known read(In in) {
            return new Known(ThreadId.read(in), in.count(), in.varint(), in.count());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.varint(depth).varint(hop).varint(reached);
        }
    }

    /** A journey from another member. Nearly all go on within microseconds, so they are linked, and need no timer of their own. */
    private static final class Arrival extends Journey {
        final ThreadSegment segment;
        final long arrivedNanos;
        long dueNanos;

        @Nullable
        Arrival older;

        @Nullable
        Arrival newer;

        Arrival(ThreadSegment segment, Journey brought, long arrivedNanos) {
            super(brought, segment.journey());
            this.segment = segment;
            this.arrivedNanos = arrivedNanos;
        }
    }

    private final LocalMember local;
    private final ThreadSegments segments;
    private final Interrupts interrupts;
    private final PointerReleases releases;
    private final Runnable check = this::check;

    // The ends of the list of those that their bases have not been told of.
    private @Nullable Arrival oldest;
    private @Nullable Arrival newest;

    private boolean timerIsSet;

    public Settling(LocalMember local, ThreadSegments segments, Interrupts interrupts, PointerReleases releases) {
        this.local = local;
        this.segments = segments;
        this.interrupts = interrupts;
        this.releases = releases;
    }

    public void register(Inbox inbox) {
        inbox.on(Settled.TAG, (from, in) -> settled(from, Settled.read(in)));
        inbox.on(Known.TAG, (_, in) -> known(Known.read(in)));
    }

    // The member that has the call

    /** A call that has travelled here has got a segment. Gives its journey as that segment's. */
    Journey arrived(ThreadSegment segment, Journey brought) {
        long now = local.loop.heldNanos();
        Arrival arrival = new Arrival(segment, brought, now);
        append(arrival, now);
        checkAfter(REST_NANOS);
        return arrival;
    }

    /** Whether the journey has begun on another member. */
    static boolean hasTravelled(@Nullable Journey journey) {
        return journey instanceof Arrival;
    }

    /** The head takes the call away. */
    void left(Journey journey) {
        if (journey instanceof Arrival arrival && (arrival.older != null || arrival == oldest)) {
            unlink(arrival);
        }
    }

    private void append(Arrival arrival, long now) {
        arrival.dueNanos = now + REST_NANOS;
        arrival.older = newest;
        if (newest == null) {
            oldest = arrival;
        } else {
            newest.newer = arrival;
        }
        newest = arrival;
    }

    private void unlink(Arrival arrival) {
        if (arrival.older == null) {
            oldest = arrival.newer;
        } else {
            arrival.older.newer = arrival.newer;
        }
        if (arrival.newer == null) {
            newest = arrival.older;
        } else {
            arrival.newer.older = arrival.older;
        }
        arrival.older = null;
        arrival.newer = null;
    }

    private void checkAfter(long nanos) {
        if (!timerIsSet) {
            timerIsSet = true;
            local.loop.scheduleChore(nanos, check);
        }
    }

    private void check() {
        timerIsSet = false;
        long now = local.loop.nanoTime();
        int checked = 0;
        for (Arrival next = oldest; next != null; next = oldest) {
            if (next.dueNanos - now > 0) {
                checkAfter(next.dueNanos - now);
                return;
            }
            if (checked++ == SlicedScan.SIZE) {
                timerIsSet = true;
                local.loop.schedule(Limits.MILLI, check);
                return;
            }
            unlink(next);
            tellOrWait(next, now);
        }
    }

    private void tellOrWait(Arrival arrival, long now) {
        ThreadSegment segment = arrival.segment;
        if (segment.death() != null) {
            return;
        }
        boolean onlyWaits = !segment.isInApplication() || segment.isInLobby();
        if (segment.hasHead() && onlyWaits && now - arrival.arrivedNanos < LONGEST_NANOS) {
            append(arrival, now);
        } else {
            local.send(arrival.base, new Settled(segment.id, arrival.baseDepth, arrival.hop, segment.passed()));
        }
    }

    private void known(Known answer) {
        ThreadSegment segment = segments.get(answer.thread());
        if (segment == null || segment.death() != null) {
            return;
        }
        segment.setPassed(segment.passed().without(answer.depth(), answer.hop()));
        Outcall next = null;
        for (Outcall call = segment.outcall(); call != null && call.depth() > answer.reached(); ) {
            next = call;
            call = call.outerOutcall();
        }
        if (next != null && next.reply() == null) {
            Known onward = new Known(segment.id, answer.depth(), answer.hop(), next.depth());
            local.send(next.target(), next.following(segment.id, onward));
        }
    }

    // The base

    private void settled(long from, Settled news) {
        ThreadSegment segment = segments.get(news.thread());
        Outcall call = segment == null ? null : segment.travellingBefore(news.depth(), news.hop());
        if (segment != null && call != null) {
            call.retarget(from, news.hop());
            local.send(from, call.following(segment.id, new Known(segment.id, news.depth(), news.hop(), news.depth())));
            interrupts.retargeted(segment, call);
            releases.add(segment.id, news.depth(), news.hop(), news.passed());
        }
    }
}
