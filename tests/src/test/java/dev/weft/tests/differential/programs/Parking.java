package dev.weft.tests.differential.programs;

import dev.weft.Weft;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A {@code Thread}'s permit, state and interrupt status, while it calls shared objects. */
public final class Parking {
    private static final Duration LONG = Duration.ofSeconds(5);

    private Parking() {}

    private static boolean hasPermit() {
        long start = System.nanoTime();
        LockSupport.parkNanos(LONG.toNanos());
        return System.nanoTime() - start < LONG.toNanos();
    }

    private static List<Boolean> permitsAfterEachKindOfWait(Box box) throws Exception {
        List<Run.Action> waits = List.of(
                box::count,
                () -> {
                    synchronized (box) {
                        box.wait(5);
                    }
                },
                () -> Weft.start(box::count).join(),
                () -> box.call(() -> Weft.start(box::count)).join(),
                () -> box.call(() -> Weft.start(box::count)).interrupt());
        Consumer<Thread> unpark = LockSupport::unpark;
        List<Boolean> kept = new ArrayList<>();
        for (Run.Action wait : waits) {
            unpark.accept(Thread.currentThread());
            wait.run();
            kept.add(hasPermit());
        }
        return kept;
    }

    public static Object aPermitOutlastsTheRuntimesWaits(Run run) throws Exception {
        Box box = run.box(0);
        return List.of(
                permitsAfterEachKindOfWait(box),
                Weft.start(() -> permitsAfterEachKindOfWait(box)).join(),
                run.box(1).call(() -> permitsAfterEachKindOfWait(box)));
    }

    public static Object aPermitTravelsBothWays(Run run) throws Exception {
        List<Box> chain = List.of(run.box(0), run.box(1));
        LockSupport.unpark(Thread.currentThread());
        boolean there = Box.through(chain, Parking::hasPermit);
        Box.through(chain, () -> {
            LockSupport.unpark(Thread.currentThread());
            return null;
        });
        return there + " " + hasPermit();
    }

    public static Object anUnparkDuringACallIsNotLost(Run run) throws Exception {
        Box gate = run.box(0);
        FutureTask<Boolean> parksAfter = new FutureTask<>(() -> gate.awaitCount(gate.add(1) + 1) > 0 && hasPermit());
        Thread thread = Thread.ofPlatform().start(parksAfter);
        gate.awaitCount(1);
        LockSupport.unpark(thread);
        gate.add(1);
        boolean after = parksAfter.get();

        FutureTask<Boolean> parksThere = new FutureTask<>(
                () -> Box.through(List.of(run.box(1), run.box(2)), () -> gate.add(1) > 0 && hasPermit()));
        thread = Thread.ofPlatform().start(parksThere);
        gate.awaitCount(3);
        LockSupport.unpark(thread);
        return after + " " + parksThere.get();
    }

    /** The state, or whatever the thread shows instead for a long time. */
    private static Thread.State reach(Thread thread, Thread.State state) throws InterruptedException {
        long start = System.nanoTime();
        Thread.State seen = thread.getState();
        while (seen != state && System.nanoTime() - start < LONG.toNanos()) {
            Thread.sleep(2);
            seen = thread.getState();
        }
        return seen;
    }

    public static Object aThreadsStateIsItsHeads(Run run) throws Exception {
        Box box = run.box(0);
        Box stage = run.box(2);
        List<Box> chain = List.of(run.box(1), run.box(2));
        Thread thread = new Thread(() -> Run.thrownBy(() -> Box.through(chain, () -> {
            synchronized (box) {
                stage.add(1);
                box.wait(600_000);
                stage.add(1);
                box.wait();
            }
            stage.add(1);
            Run.thrownBy(() -> Thread.sleep(600_000));
            stage.add(1);
            while (!Thread.interrupted()) {
                Thread.onSpinWait();
            }
            return null;
        })));
        List<Thread.State> states = new ArrayList<>(List.of(thread.getState()));
        synchronized (box) {
            thread.start();
            states.add(reach(thread, Thread.State.BLOCKED));
        }
        stage.awaitCount(1);
        states.add(reach(thread, Thread.State.TIMED_WAITING));
        synchronized (box) {
            box.notify();
            states.add(reach(thread, Thread.State.BLOCKED));
        }
        stage.awaitCount(2);
        states.add(reach(thread, Thread.State.WAITING));
        box.add(1);
        stage.awaitCount(3);
        states.add(reach(thread, Thread.State.TIMED_WAITING));
        thread.interrupt();
        stage.awaitCount(4);
        states.add(reach(thread, Thread.State.RUNNABLE));
        thread.interrupt();
        thread.join();
        states.add(thread.getState());
        return states;
    }

    public static Object aThreadThatWeftStartedShowsItsStateToo(Run run) throws Exception {
        Box box = run.box(0);
        var started = new java.util.concurrent.CompletableFuture<Thread>();
        synchronized (box) {
            Weft.start(() -> started.complete(Thread.currentThread()) && box.count() == 0);
            return reach(started.get(), Thread.State.BLOCKED);
        }
    }

    /** So many threads make each other wait for the runtime's own lock. */
    public static Object aStatusShowsThroughoutAThreadsCalls(Run run) throws Exception {
        Box box = run.box(0);
        AtomicInteger misses = new AtomicInteger();
        Run.together(12, () -> {
            for (int i = 0; i < 20; i++) {
                Thread thread = new Thread(box::count);
                thread.start();
                thread.interrupt();
                while (thread.isAlive()) {
                    misses.addAndGet(thread.isInterrupted() ? 0 : 1);
                    Thread.yield();
                }
            }
        });
        return misses.get();
    }

    public static Object aThreadShowsItsHeadsInterruptStatus(Run run) throws Exception {
        Box held = run.box(0);
        Thread thread = new Thread(() -> Run.thrownBy(() -> run.box(1).call(held::count)));
        List<Boolean> seen = new ArrayList<>();
        synchronized (held) {
            thread.start();
            reach(thread, Thread.State.BLOCKED);
            seen.add(thread.isInterrupted());
            thread.interrupt();
            for (int i = 0; i < 20; i++) {
                seen.add(thread.isInterrupted());
                Thread.sleep(i % 2);
            }
        }
        thread.join();
        return seen;
    }
}
