package dev.weft.thread.lifecycle;

import dev.weft.link.Links;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.lifecycle.LifecycleMessages.AskCount;
import dev.weft.thread.lifecycle.LifecycleMessages.Counted;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Tells the origins that ask how many of their threads are <em>idle</em> here, which means that fewer starts would not help them on.
 *
 * <p>A head is idle while it waits, sleeps or is otherwise parked by the application. In a monitor's queue it is idle if the holder is,
 * or once it has stood there for long. So are all but a few of each queue, since only many queues together show overload.
 */
public final class Census {
    static final int COUNTED_PER_QUEUE = 16;

    /** A holder may be idle on another member, which only the time shows. */
    private static final long LONG_QUEUED_NANOS = 5_000 * Limits.MILLI;

    /** The pause between two scans keeps their cost to a few percent of the loop's time. */
    private static final long PAUSE_PER_SEGMENT_NANOS = 10_000;

    private static final long LONGEST_PAUSE_NANOS = 500 * Limits.MILLI;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final SlicedScan<ThreadSegment> scan;

    /** The origins that have asked. The first {@link #answered} of them did so before the present scan began. */
    private final LongArrayList askers = new LongArrayList();

    private int answered;
    private boolean due;

    // What the present scan has found.
    private final Long2IntOpenHashMap idleByOrigin = new Long2IntOpenHashMap();
    private final IdentityHashMap<ResidentObject, Integer> queued = new IdentityHashMap<>();
    private int ordinaryAway;
    private int scanned;

    public Census(LocalMember local, ThreadSegments segments) {
        this.local = local;
        this.segments = segments;
        scan = new SlicedScan<>(local.loop, this::count, this::answer);
    }

    public void register(Inbox inbox) {
        inbox.on(AskCount.TAG, (from, _) -> {
            askers.add(from);
            if (!due) {
                begin();
            }
        });
    }

    private void begin() {
        answered = askers.size();
        due = answered > 0;
        if (due) {
            List<ThreadSegment> candidates = segments.heads.listed();
            scanned = candidates.size();
            scan.run(candidates);
        }
    }

    private void count(ThreadSegment segment) {
        if (segment.death() != null) {
            return;
        }
        if (segment.lifetime() != null && segment.lifetime().ordinary) {
            ordinaryAway += segment.hasHead() ? 0 : 1;
        } else if (segment.hasHead() && (isParked(segment) || isIdleInQueue(segment))) {
            idleByOrigin.addTo(segment.id.origin(), 1);
        }
    }

    private static boolean isParked(ThreadSegment segment) {
        Thread thread = segment.thread();
        if (!segment.hasHead()) {
            return false;
        }
        if (thread == null || segment.isBlocked()) {
            boolean awaitsStart =
                    segment.lifetime() != null && segment.lifetime().awaitsStart();
            return awaitsStart
                    || segment.place().isWaiting()
                    || segment.awaitedBody() != null
                    || segment.awaitedHold() != null;
        }
        // One that is on a carrier shows that carrier's state, which this very question may block for a moment.
        if (segment.isMounted()) {
            return false;
        }
        return switch (thread.getState()) {
            case WAITING, TIMED_WAITING, BLOCKED -> !segment.isMounted();
            case NEW, RUNNABLE, TERMINATED -> false;
        };
    }

    private boolean isIdleInQueue(ThreadSegment segment) {
        ResidentObject monitor = segment.awaitedMonitor();
        return monitor != null
                && (local.loop.heldNanos() - segment.awaitingSinceNanos() > LONG_QUEUED_NANOS
                        || queued.merge(monitor, 1, Integer::sum) > COUNTED_PER_QUEUE
                        || (monitor.holder() != null && isParked(monitor.holder())));
    }

    private void answer() {
        for (int i = 0; i < answered; i++) {
            long origin = askers.getLong(i);
            int away = origin == local.self ? ordinaryAway : 0;
            int idle = idleByOrigin.get(origin) + segments.heads.waiting(origin);
            local.send(origin, Links.Lane.URGENT, new Counted(idle, away, local.loop.isOverloaded()));
        }
        askers.removeElements(0, answered);
        idleByOrigin.clear();
        queued.clear();
        ordinaryAway = 0;
        local.loop.schedule(Math.min(LONGEST_PAUSE_NANOS, scanned * PAUSE_PER_SEGMENT_NANOS), this::begin);
    }
}
