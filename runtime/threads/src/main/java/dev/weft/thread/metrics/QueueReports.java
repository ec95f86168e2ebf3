package dev.weft.thread.metrics;

import dev.weft.loop.Loop;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.state.Monitor;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.function.BiConsumer;

/**
 * Tells origins how long their threads have queued here, for a carrier or a monitor; see {@code Admission}. A wait
 * counts when it ends, so a queue that stands still, which fewer starts would not shorten, holds nobody back.
 */
public final class QueueReports {
    /** Shorter waits are ordinary scatter. */
    private static final long LONG_NANOS = 50 * Limits.MILLI;

    private static final long MOST_COUNTED_NANOS = 1_000 * Limits.MILLI;
    private static final long GATHER_NANOS = 10 * Limits.MILLI;

    /** A hold that lasts this long sleeps or waits for something, and would take as long with no queue. */
    private static final long STILL_NANOS = 200 * Limits.MILLI;

    private static final long MOST_FOR_EACH_BEHIND_NANOS = 5 * Limits.MILLI;

    private final Loop loop;
    private final BiConsumer<Long, Long> sender;
    private final Long2LongLinkedOpenHashMap millisByOrigin = new Long2LongLinkedOpenHashMap();

    /** @param sender takes an origin, and the milliseconds to report to it */
    public QueueReports(Loop loop, BiConsumer<Long, Long> sender) {
        this.loop = loop;
        this.sender = sender;
    }

    /** A monitor has fallen behind its callers only if its queue moves and yet stays long. Only that much of a wait counts. */
    void waitedFor(Monitor monitor, ThreadId thread, long nanos) {
        long moving = monitor.notePassedOn(loop.heldNanos(), STILL_NANOS);
        waited(thread, Math.min(Math.min(nanos, moving), monitor.queueLength() * MOST_FOR_EACH_BEHIND_NANOS));
    }

    public void waited(ThreadId thread, long nanos) {
        if (nanos > LONG_NANOS) {
            if (millisByOrigin.isEmpty()) {
                loop.schedule(GATHER_NANOS, this::send);
            }
            millisByOrigin.addTo(thread.origin(), Math.min(nanos, MOST_COUNTED_NANOS) / Limits.MILLI);
        }
    }

    private void send() {
        while (!millisByOrigin.isEmpty()) {
            sender.accept(millisByOrigin.firstLongKey(), millisByOrigin.removeFirstLong());
        }
    }
}
