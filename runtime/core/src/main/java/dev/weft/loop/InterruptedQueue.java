package dev.weft.loop;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The threads that have just been interrupted. Each sender has a line of its own, and the line that has had the least time goes
 * next. So a mass cancel delays only its own threads.
 *
 * <p>Any thread may add, and ask whether it is empty. All else is for the leader.
 */
final class InterruptedQueue {
    private static final class Line {
        final long sender;
        final Queue<Task> tasks = new ArrayDeque<>();
        long spentNanos;

        Line(long sender, long spentNanos) {
            this.sender = sender;
            this.spentNanos = spentNanos;
        }
    }

    private final Queue<Task> added = new ConcurrentLinkedQueue<>();
    private final Map<Long, Line> lines = new HashMap<>();

    /** All lines but the {@link #running} one. */
    private final Queue<Line> byTime = new PriorityQueue<>(Comparator.comparingLong(line -> line.spentNanos));

    /** The line of the last task taken, until its time has been counted. */
    private @Nullable Line running;

    private volatile boolean hasLines;

    void add(Task task) {
        added.add(task);
    }

    boolean isEmpty() {
        return added.isEmpty() && !hasLines;
    }

    /** The queue must not be empty. */
    Task take() {
        ran(0); // a leader that lost its role has counted nothing
        hasLines = true;
        for (Task task = added.poll(); task != null; task = added.poll()) {
            lines.computeIfAbsent(task.gate.interrupter(), this::open).tasks.add(task);
        }
        Line line = byTime.remove();
        running = line;
        Task task = line.tasks.remove();
        hasLines = !byTime.isEmpty() || !line.tasks.isEmpty();
        return task;
    }

    /** A new line goes next, but has no credit for the time that it was idle. */
    private Line open(long sender) {
        Line line = new Line(sender, byTime.isEmpty() ? 0 : byTime.element().spentNanos - 1);
        byTime.add(line);
        return line;
    }

    /** The last task taken has run for that long. */
    void ran(long nanos) {
        Line line = running;
        running = null;
        if (line != null && line.tasks.isEmpty()) {
            lines.remove(line.sender);
        } else if (line != null) {
            line.spentNanos += nanos;
            byTime.add(line);
        }
    }

    /** One of those that have waited longest. */
    @Nullable
    Task peek() {
        return byTime.isEmpty() ? added.peek() : byTime.element().tasks.peek();
    }
}
