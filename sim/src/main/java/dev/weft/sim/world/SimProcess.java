package dev.weft.sim.world;

import dev.weft.loop.Loop;
import dev.weft.loop.VirtualThreads;
import dev.weft.membership.LeasePath;
import dev.weft.membership.process.ProcessId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a process: its loop, with a clock of its own. It can be paused or killed between any two events. */
public final class SimProcess implements Loop {
    /** Leases allow two clocks to differ by a tenth. */
    private static final double DRIFT = 0.04;

    /** Each source keeps its own order, but after a pause any may be served first. */
    public enum Source {
        TIMER,
        NETWORK,
        SCHEDULER
    }

    public final Host host;
    public final ProcessId id;
    public final Sockets network;

    /** The process's main loop, which may be this one. */
    private final SimProcess main;

    /** Its lease loop, which has the same clock and the same life. Null in that one. */
    private final @Nullable SimProcess beside;

    private final Timeline timeline;
    private final Thread carrier = Thread.currentThread();
    private final long clockOrigin;
    private final double clockRate;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> threads = new ArrayDeque<>();
    private final ArrayDeque<Runnable> batchEnd = new ArrayDeque<>();
    private final Map<Source, ArrayDeque<Runnable>> backlog = new java.util.EnumMap<>(Source.class);
    private final Runnable turn = this::turn;
    private final List<Thread> made = new ArrayList<>();
    private boolean turnDue;
    private boolean alive = true;
    private long diedAt;
    private int pauses;
    private boolean overloaded;

    SimProcess(Timeline timeline, Host host, Wires wires, ProcessId id) {
        this.timeline = timeline;
        this.host = host;
        this.id = id;
        this.network = new Sockets(this, timeline, wires);
        this.clockOrigin = timeline.random.nextLong();
        this.clockRate = timeline.random.nextDouble(1 - DRIFT, 1 + DRIFT);
        main = this;
        beside = new SimProcess(this, wires);
    }

    private SimProcess(SimProcess main, Wires wires) {
        this.main = main;
        timeline = main.timeline;
        host = main.host;
        id = main.id;
        clockOrigin = main.clockOrigin;
        clockRate = main.clockRate;
        network = new Sockets(this, timeline, wires);
        beside = null;
    }

    public LeasePath leasePath() {
        SimProcess loop = Objects.requireNonNull(beside);
        return new LeasePath(loop, loop.network);
    }

    /** The connections of the loop that has the process's port, if one has. */
    @Nullable
    Sockets listener() {
        return network.listens() ? network : beside == null ? null : beside.listener();
    }

    /** See {@link Sockets#reset}. */
    public void resetConnections(double probability) {
        network.reset(probability);
        if (beside != null) {
            beside.resetConnections(probability);
        }
    }

    public boolean isAlive() {
        return alive;
    }

    /** On the timeline. Only for a process that is not alive. */
    public long diedAt() {
        return diedAt;
    }

    public boolean isRunning() {
        return alive && pauses == 0;
    }

    /** Pauses may overlap. */
    public void pause() {
        stall();
        if (beside != null) {
            beside.pause();
        }
    }

    public void resume() {
        endStall();
        if (beside != null) {
            beside.resume();
        }
    }

    /** Only the main loop stands still, as in one long turn. */
    public void stall() {
        pauses++;
    }

    public void endStall() {
        if (--pauses == 0) {
            List<Source> sources = new ArrayList<>(backlog.keySet());
            Collections.shuffle(sources, timeline.random);
            sources.forEach(
                    source -> Objects.requireNonNull(backlog.remove(source)).forEach(task -> deliver(source, task)));
        }
    }

    /** From now on it seems short of CPU to itself, though nothing takes longer. */
    public void overload() {
        overloaded = true;
    }

    public void endOverload() {
        overloaded = false;
    }

    @Override
    public boolean isOverloaded() {
        return overloaded;
    }

    /** Simulated loads are small, so in half of the processes the groups are too. */
    @Override
    public int jobsInAGroup() {
        return clockOrigin % 2 == 0 ? 1 : Loop.super.jobsInAGroup();
    }

    void die() {
        alive = false;
        diedAt = timeline.now();
        network.die();
        if (beside != null) {
            beside.die();
        }
    }

    /** Runs the task under the lock: now, when the pause ends, or never. */
    public void deliver(Source source, Runnable task) {
        if (isRunning()) {
            run(task);
        } else if (alive) {
            backlog.computeIfAbsent(source, _ -> new ArrayDeque<>()).add(task);
        }
    }

    void run(Runnable task) {
        timeline.running = main;
        task.run();
    }

    /** Only one thread ever runs. */
    @Override
    public Held lock() {
        return () -> {};
    }

    @Override
    public long nanoTime() {
        return clockOrigin + (long) (timeline.now() * clockRate);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        wake();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        Alarm alarm = new Alarm(task);
        long delay = (long) (Math.clamp(delayNanos, 0, Long.MAX_VALUE / 4) / clockRate) + Timeline.MICRO;
        timeline.after(delay, () -> deliver(Source.TIMER, alarm));
        return alarm;
    }

    @Override
    public void atBatchEnd(Runnable task) {
        batchEnd.add(task);
        wake();
    }

    @Override
    public Thread newThread(Runnable body, Gate gate) {
        Thread thread = new VirtualThreads.Scheduled(body, gate) {
            @Override
            protected void submit() {
                SimProcess.this.submit(this::resume, gate);
            }
        }.thread;
        thread.setUncaughtExceptionHandler((_, thrown) -> timeline.crashed(thrown));
        if (timeline.traces()) {
            made.add(thread);
        }
        return thread;
    }

    /** Shows where each of its threads stands, for a run that hangs. */
    public void traceThreads() {
        for (Thread thread : made) {
            if (thread.isAlive()) {
                Stream<String> frames = Arrays.stream(thread.getStackTrace())
                        .filter(frame -> frame.getClassName().startsWith("dev.weft.thread"))
                        .map(frame -> frame.getFileName() + ":" + frame.getLineNumber());
                timeline.trace(() -> host + " has a thread at " + frames.toList());
            }
        }
    }

    private void submit(Runnable continuation, Gate gate) {
        if (Thread.currentThread() != carrier && !Thread.currentThread().isVirtual()) {
            timeline.fail(
                    "Determinism",
                    "a thread was woken from outside, by "
                            + Thread.currentThread().getName());
            return;
        }
        threads.add(() -> {
            if (gate.tryMount()) {
                continuation.run();
                gate.unmounted();
            } else {
                submit(continuation, gate);
            }
        });
        wake();
    }

    private void wake() {
        if (!turnDue && alive) {
            turnDue = true;
            timeline.after(timeline.between(2 * Timeline.MICRO, 40 * Timeline.MICRO), turn);
        }
    }

    /** One task, one thread's stretch, or the end of a batch. */
    private void turn() {
        turnDue = false;
        if (!isRunning()) {
            turnDue = true;
            deliver(Source.SCHEDULER, () -> timeline.after(0, turn));
            return;
        }
        timeline.running = main;
        if (!tasks.isEmpty() && (threads.isEmpty() || timeline.chance(0.5))) {
            run(tasks.remove());
        } else if (!threads.isEmpty() && (batchEnd.isEmpty() || timeline.chance(0.8))) {
            threads.remove().run();
        } else {
            while (!batchEnd.isEmpty()) {
                run(batchEnd.remove());
            }
        }
        if (!tasks.isEmpty() || !threads.isEmpty() || !batchEnd.isEmpty()) {
            wake();
        }
    }

    private static final class Alarm implements Timer, Runnable {
        private @Nullable Runnable task;

        Alarm(Runnable task) {
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }
    }
}
