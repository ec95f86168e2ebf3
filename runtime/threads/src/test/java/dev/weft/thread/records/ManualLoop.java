package dev.weft.thread.records;

import dev.weft.loop.Loop;
import java.util.Comparator;
import java.util.PriorityQueue;

/** A loop that runs its tasks, and moves its clock, only when the test says so. */
final class ManualLoop implements Loop {
    private record Task(long nanos, long number, Runnable body) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::nanos).thenComparingLong(Task::number));
    private long now;
    private long tasksSoFar;

    void runFor(long millis) {
        long end = now + millis * 1_000_000;
        while (!tasks.isEmpty() && tasks.element().nanos <= end) {
            now = tasks.element().nanos;
            tasks.remove().body.run();
        }
        now = end;
    }

    @Override
    public Held lock() {
        return () -> {};
    }

    @Override
    public long nanoTime() {
        return now;
    }

    @Override
    public void execute(Runnable task) {
        var _ = schedule(0, task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable body) {
        Task task = new Task(now + delayNanos, tasksSoFar++, body);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    @Override
    public void atBatchEnd(Runnable task) {
        execute(task);
    }

    @Override
    public Thread newThread(Runnable body, Gate gate) {
        throw new UnsupportedOperationException();
    }
}
