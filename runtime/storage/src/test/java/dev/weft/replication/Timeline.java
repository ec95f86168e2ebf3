package dev.weft.replication;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** The one clock and source of chance of a simulated cluster. */
final class Timeline {
    static final long MILLI = 1_000_000;

    final Random random;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private long now;
    private long scheduled;

    /** Makes every delay the same. */
    boolean steady;

    private record Event(long at, long order, Runnable action) {}

    Timeline(long seed) {
        random = new Random(seed);
    }

    long now() {
        return now;
    }

    void after(long nanos, Runnable action) {
        events.add(new Event(now + nanos, scheduled++, action));
    }

    /** Mostly short, now and then fifty times as long. */
    long delay() {
        return steady ? MILLI / 2 : random.nextLong(random.nextInt(20) == 0 ? 50 * MILLI : MILLI);
    }

    /** Returns whether the condition came true in time. */
    boolean runUntil(BooleanSupplier condition, long limitNanos) {
        long deadline = now + limitNanos;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().at > deadline) {
                now = deadline;
                return false;
            }
            Event event = events.remove();
            now = event.at;
            event.action.run();
        }
        return true;
    }

    void run(long nanos) {
        runUntil(() -> false, nanos);
    }

    /** Runs tasks after random delays, in order. */
    final class Stream {
        private long last;

        void add(Runnable task) {
            last = Math.max(last, now + delay());
            after(last - now, task);
        }

        void stall(long nanos) {
            last = Math.max(last, now + nanos);
        }
    }
}
