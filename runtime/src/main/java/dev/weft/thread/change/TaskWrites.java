package dev.weft.thread.change;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What a hold's tasks have written, as far as one process knows. Those writes must be saved before any of the tasks tells
 * anything outside the hold that it went on.
 */
public final class TaskWrites {
    /** Rises whenever a task may have written. */
    private final AtomicLong count = new AtomicLong();

    /** The count when the last finished save of those writes began. */
    private final AtomicLong saved = new AtomicLong();

    /** The threads that have had an error for the hold's undoing. */
    private final Set<Thread> warned = ConcurrentHashMap.newKeySet();

    // Of the frames that have ended. Only the object's owner has these, under its lock.
    private long tasksMarks;
    private long tasksChanges;
    private long holdersMarks;

    public void mayHaveWritten() {
        count.incrementAndGet();
    }

    public boolean anyUnsaved() {
        return count.get() != saved.get();
    }

    public void save(Runnable action) {
        long covered = count.get();
        action.run();
        saved.accumulateAndGet(covered, Math::max);
    }

    /** Returns whether this is the calling thread's first error for the undoing. */
    public boolean warn() {
        return warned.add(Thread.currentThread());
    }

    public void addTasks(long marks, long changes) {
        tasksMarks |= marks;
        tasksChanges |= changes;
    }

    public void addHolders(long marks) {
        holdersMarks |= marks;
    }

    public long tasksMarks() {
        return tasksMarks;
    }

    public long tasksChanges() {
        return tasksChanges;
    }

    public long holdersMarks() {
        return holdersMarks;
    }
}
