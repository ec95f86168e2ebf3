package dev.weft.sim.world;

import dev.weft.store.disk.MemoryDisk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** A node's disk, with the time that its work takes. It outlives the node's processes. */
public final class Drive {
    private static final long STALL_POLL_NANOS = 100 * Timeline.MILLI;

    private final Timeline timeline;
    private final long latencyNanos;
    private final List<Worker> workers = new ArrayList<>();
    private MemoryDisk files = new MemoryDisk();
    private int stalls;
    private long addedNanos;

    public Drive(Timeline timeline) {
        this.timeline = timeline;
        this.latencyNanos = timeline.any(List.of(200L, 1_000L, 1_000L, 8_000L)) * Timeline.MICRO;
    }

    public MemoryDisk files() {
        return files;
    }

    /** Only while no process uses it. */
    public void replace(MemoryDisk other) {
        files = other;
    }

    /** Returns what ends the stall. */
    public Runnable stall() {
        stalls++;
        return () -> stalls--;
    }

    /** From now on each job takes that much longer than usual. */
    public void slowDown(long nanos) {
        addedNanos = nanos;
    }

    /** A thread of the process that does disk work. */
    public Executor newWorker(SimProcess process) {
        Worker worker = new Worker(process);
        workers.add(worker);
        return worker;
    }

    /** The process has died, perhaps between a write and its sync. */
    public void processDied() {
        for (Worker worker : workers) {
            Runnable job = worker.jobs.peek();
            if (job != null && stalls == 0 && timeline.chance(0.7)) {
                files.crashDuring(job);
            }
        }
        workers.clear();
    }

    private final class Worker implements Executor {
        private final SimProcess process;
        private final ArrayDeque<Runnable> jobs = new ArrayDeque<>();

        Worker(SimProcess process) {
            this.process = process;
        }

        @Override
        public void execute(Runnable job) {
            jobs.add(job);
            if (jobs.size() == 1) {
                begin();
            }
        }

        private void begin() {
            timeline.after(addedNanos + timeline.between(latencyNanos / 2, latencyNanos * 2), this::finish);
        }

        private void finish() {
            if (process.isRunning() && stalls == 0) {
                jobs.remove().run();
                if (!jobs.isEmpty()) {
                    begin();
                }
            } else if (process.isAlive()) {
                timeline.after(STALL_POLL_NANOS, this::finish);
            }
        }
    }
}
