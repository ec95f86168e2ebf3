package dev.weft.loop;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Timers in order of deadline, then of creation. Cancelling frees a timer at once. Guarded by the loop lock.
 *
 * <p>It is a binary heap whose deadlines lie in one array. Most timers are later than all others and are cancelled young, so
 * they stay at its end and touch no other timer. The JDK's heap would search for a timer to cancel it.
 */
public final class TimerQueue {
    /** About 70 years: longer delays are cut to this, so that differences between deadlines cannot overflow. */
    private static final long LONGEST_NANOS = Long.MAX_VALUE / 4;

    private static final int FEWEST_SLOTS = 64;
    private static final int GONE = -1;

    // No slot comes before its parent, which is at (slot - 1) / 2.
    private long[] deadlines = new long[FEWEST_SLOTS];
    private @Nullable Entry[] entries = new Entry[FEWEST_SLOTS];
    private int size;
    private long added;

    public Loop.Timer add(long now, long delayNanos, Runnable task) {
        if (size == entries.length) {
            resize(2 * size);
        }
        Entry entry = new Entry(added++, task);
        settle(size++, now + Math.clamp(delayNanos, 0, LONGEST_NANOS), entry);
        return entry;
    }

    /** How long until the first timer is due: 0 if one is, {@code Long.MAX_VALUE} if there is none. */
    public long nanosUntilNext(long now) {
        return size == 0 ? Long.MAX_VALUE : Math.max(0, deadlines[0] - now);
    }

    /** Runs the timers that are due, but none that they add. */
    public void runDue(long now) {
        long before = added;
        while (nanosUntilNext(now) == 0 && at(0).number < before) {
            Entry first = at(0);
            first.cancel();
            first.task.run();
        }
    }

    private void free(int slot) {
        Entry last = at(--size);
        entries[size] = null;
        if (slot < size) {
            settle(slot, deadlines[size], last);
        }
        if (size < entries.length / 8 && entries.length > FEWEST_SLOTS) {
            resize(entries.length / 2);
        }
    }

    /** Moves the free slot up or down to where the timer belongs, and puts it there. */
    private void settle(int free, long deadline, Entry entry) {
        int slot = free;
        while (slot > 0 && isBefore(deadline, entry, (slot - 1) / 2)) {
            slot = fillFrom((slot - 1) / 2, slot);
        }
        for (int child = 2 * slot + 1; child < size; child = 2 * slot + 1) {
            if (child + 1 < size && isBefore(deadlines[child + 1], at(child + 1), child)) {
                child++;
            }
            if (isBefore(deadline, entry, child)) {
                break;
            }
            slot = fillFrom(child, slot);
        }
        put(slot, deadline, entry);
    }

    /** Returns the slot that is free now. */
    private int fillFrom(int source, int free) {
        put(free, deadlines[source], at(source));
        return source;
    }

    private void put(int slot, long deadline, Entry entry) {
        deadlines[slot] = deadline;
        entries[slot] = entry;
        entry.slot = slot;
    }

    private boolean isBefore(long deadline, Entry entry, int slot) {
        return deadline == deadlines[slot] ? entry.number < at(slot).number : deadline - deadlines[slot] < 0;
    }

    private Entry at(int slot) {
        return Objects.requireNonNull(entries[slot]);
    }

    private void resize(int slots) {
        deadlines = Arrays.copyOf(deadlines, slots);
        entries = Arrays.copyOf(entries, slots);
    }

    private final class Entry implements Loop.Timer {
        final long number;
        final Runnable task;
        int slot;

        Entry(long number, Runnable task) {
            this.number = number;
            this.task = task;
        }

        @Override
        public void cancel() {
            if (slot != GONE) {
                free(slot);
                slot = GONE;
            }
        }
    }
}
