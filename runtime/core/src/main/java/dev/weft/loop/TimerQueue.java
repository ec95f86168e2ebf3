package dev.weft.loop;

import java.util.TreeSet;

/** Timers in order of deadline, then of creation. Cancelling frees a timer at once. Guarded by the loop lock. */
public final class TimerQueue {
    /** About 70 years: longer delays are cut to this, so that differences between deadlines cannot overflow. */
    private static final long LONGEST_NANOS = Long.MAX_VALUE / 4;

    private final TreeSet<Entry> entries = new TreeSet<>();
    private long added;

    public Loop.Timer add(long now, long delayNanos, Runnable task) {
        Entry entry = new Entry(now + Math.clamp(delayNanos, 0, LONGEST_NANOS), added++, task);
        entries.add(entry);
        return entry;
    }

    /** How long until the first timer is due: 0 if one is, {@code Long.MAX_VALUE} if there is none. */
    public long nanosUntilNext(long now) {
        return entries.isEmpty() ? Long.MAX_VALUE : Math.max(0, entries.first().deadline - now);
    }

    /** Runs the timers that are due, but none that they add. */
    public void runDue(long now) {
        long before = added;
        while (nanosUntilNext(now) == 0 && entries.first().number < before) {
            entries.removeFirst().task.run();
        }
    }

    private final class Entry implements Loop.Timer, Comparable<Entry> {
        final long deadline;
        final long number;
        final Runnable task;

        Entry(long deadline, long number, Runnable task) {
            this.deadline = deadline;
            this.number = number;
            this.task = task;
        }

        @Override
        public void cancel() {
            entries.remove(this);
        }

        @Override
        public int compareTo(Entry other) {
            return Long.signum(deadline == other.deadline ? number - other.number : deadline - other.deadline);
        }
    }
}
