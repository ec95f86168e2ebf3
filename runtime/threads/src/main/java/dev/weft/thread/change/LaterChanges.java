package dev.weft.thread.change;

import org.jspecify.annotations.Nullable;

/**
 * Which fields of one object living threads have changed since each of its failed calls failed. Failures are numbered, so
 * that noting a change costs the same however many calls have failed. Guarded by the loop lock.
 */
public final class LaterChanges {
    /** For each field, how many calls had failed when it was last changed. Null until one is, and most failed calls leave before that. */
    private long @Nullable [] changedAfter;

    private long failures;

    /** How many of those calls are still in the object. */
    private int inside;

    private volatile boolean anyWasRunning;

    /** A call fails. Returns its number. */
    public long addFailure(boolean running) {
        inside++;
        if (running) {
            anyWasRunning = true;
        }
        return ++failures;
    }

    /** A failed call leaves. Returns whether it was the last. */
    public boolean removeFailure() {
        return --inside == 0;
    }

    /** Whether a call failed while it ran the object's code without the monitor. Needs no lock. */
    public boolean anyWasRunning() {
        return anyWasRunning;
    }

    public void add(long fields) {
        if (fields == 0) {
            return;
        }
        if (changedAfter == null) {
            changedAfter = new long[Long.SIZE];
        }
        for (long rest = fields; rest != 0; rest &= rest - 1) {
            changedAfter[Long.numberOfTrailingZeros(rest)] = failures;
        }
    }

    /** The fields that have been changed since the failure of that number. */
    public long since(long failure) {
        if (changedAfter == null) {
            return 0;
        }
        long fields = 0;
        for (int bit = 0; bit < Long.SIZE; bit++) {
            fields |= changedAfter[bit] >= failure ? 1L << bit : 0;
        }
        return fields;
    }
}
