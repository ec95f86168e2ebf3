package dev.weft.tests.differential.programs;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** Interrupts, sleep and join (JLS 17.2.3 and 17.3). */
public final class Interrupts {
    private Interrupts() {}

    private static List<Box> chain(Run run) {
        return List.of(run.box(0), run.box(1), run.box(2), run.box(3));
    }

    public static Object theStatusTravelsBothWays(Run run) throws Exception {
        Thread.currentThread().interrupt();
        List<Boolean> seen = new ArrayList<>();
        seen.add(Box.through(chain(run), () -> Thread.currentThread().isInterrupted()));
        seen.add(Thread.currentThread().isInterrupted());
        seen.add(Box.through(chain(run), Thread::interrupted));
        seen.add(Thread.interrupted());
        Run.thrownBy(() -> Box.through(chain(run), () -> {
            Thread.currentThread().interrupt();
            throw new IOException();
        }));
        seen.add(Thread.interrupted());
        return seen;
    }

    public static Object aSetStatusStopsWaitsButNotMonitors(Run run) throws Exception {
        Box box = run.box(0);
        Thread.currentThread().interrupt();
        synchronized (box) {
            box.add(1);
            String waited = Run.thrownBy(box::wait) + Thread.interrupted() + Thread.holdsLock(box);
            Weft.currentThread().interrupt();
            return waited + Run.thrownBy(() -> box.call(() -> sleep(60_000))) + Thread.interrupted();
        }
    }

    private static Object sleep(long millis) throws InterruptedException {
        Thread.sleep(millis);
        return null;
    }

    public static Object everyKindOfBlockingEnds(Run run) throws Exception {
        List<Box.Code<?>> blockers = List.of(
                () -> sleep(600_000),
                () -> run.box(1).awaitCount(1),
                () -> new LinkedBlockingQueue<>().take(),
                () -> new CompletableFuture<>().get(),
                () -> Weft.currentThread().join(),
                () -> {
                    Object lock = new Object();
                    synchronized (lock) {
                        lock.wait();
                    }
                    return null;
                },
                () -> {
                    while (!Thread.currentThread().isInterrupted()) {
                        LockSupport.park();
                    }
                    return null;
                },
                () -> {
                    while (!Thread.interrupted()) {}
                    return null;
                });
        List<String> outcomes = new ArrayList<>();
        Box arrivals = run.box(4);
        for (Box.Code<?> blocker : blockers) {
            Callable<String> task = () -> Run.thrownBy(() -> Box.through(chain(run), () -> {
                        arrivals.add(1);
                        return blocker.run();
                    }))
                    + Thread.interrupted();
            LogicalThread<String> logical = Weft.start(task);
            arrivals.awaitCount(outcomes.size() + 1);
            logical.interrupt();
            outcomes.add(logical.join());

            java.util.concurrent.FutureTask<String> future = new java.util.concurrent.FutureTask<>(task);
            Thread ordinary = Thread.ofPlatform().start(future);
            arrivals.awaitCount(outcomes.size() + 1);
            ordinary.interrupt();
            outcomes.add(future.get());
        }
        return outcomes;
    }

    public static Object aThreadThatQueuesForAMonitorFindsTheFlag(Run run) throws Exception {
        Box box = run.box(0);
        LogicalThread<Boolean> queued;
        synchronized (box) {
            queued = Weft.start(() -> box.locked(Thread::interrupted));
            queued.interrupt();
        }
        return queued.join();
    }

    public static Object cancellingAFutureReachesTheHead(Run run) throws Exception {
        Box box = run.box(0);
        try (ExecutorService pool = Executors.newSingleThreadExecutor()) {
            Future<?> plan = pool.submit(() -> run.box(1).locked(() -> {
                try {
                    return box.awaitCount(box.add(1) + 1000);
                } finally {
                    box.add(10);
                }
            }));
            box.awaitCount(1);
            plan.cancel(true);
            return pool.submit(() -> box.count() + " " + Thread.interrupted()).get();
        }
    }

    /** The interrupt has several hops to go, and the release only one. */
    public static Object whatFollowsAnInterruptFindsItRaised(Run run) throws Exception {
        Box held = run.box(0);
        Box arrivals = run.box(5);
        List<Box> chain = List.of(run.box(1), run.box(2), run.box(4));
        int missed = 0;
        for (int i = 1; i <= 30; i++) {
            var found = new java.util.concurrent.FutureTask<>(() -> Box.through(chain, () -> {
                arrivals.add(1);
                return held.locked(Thread::interrupted);
            }));
            synchronized (held) {
                Thread thread = Thread.ofPlatform().start(found);
                arrivals.awaitCount(i);
                thread.interrupt();
            }
            missed += found.get() ? 0 : 1;
        }
        return missed;
    }

    /** The pool clears the status between tasks, so an interrupt must not come home after its call. */
    public static Object cancellingAFutureSparesTheNextTask(Run run) throws Exception {
        List<Box> chain = chain(run);
        int strays = 0;
        try (ExecutorService pool = Executors.newSingleThreadExecutor()) {
            for (int i = 0; i < 400; i++) {
                Future<?> cancelled = pool.submit(() -> Box.through(chain.subList(0, 2), () -> 1));
                LockSupport.parkNanos(i * 3_000L);
                cancelled.cancel(true);
                strays += pool.submit(() -> chain.getFirst().count() + (Thread.interrupted() ? 1 : 0))
                        .get()
                        .intValue();
            }
        }
        return strays;
    }

    public static Object anOrdinaryThreadThatQueuesGetsItsInterrupt(Run run) throws Exception {
        Box held = run.box(0);
        Box arrivals = run.box(1);
        AtomicBoolean atHead = new AtomicBoolean();
        Thread thread = new Thread(() -> Run.thrownBy(() -> {
            arrivals.add(1);
            atHead.set(held.locked(() -> Run.thrownBy(() -> sleep(600_000))).equals("InterruptedException"));
        }));
        synchronized (held) {
            thread.start();
            arrivals.awaitCount(1);
            Thread.sleep(20);
            thread.interrupt();
        }
        thread.join();
        return atHead.get();
    }

    public static Object threadsAreFoundJoinedAndComparedAnywhere(Run run) throws Exception {
        Box box = run.box(0);
        LogicalThread<?> me = Weft.currentThread();
        LogicalThread<Long> started = run.box(1).call(() -> Weft.start(() -> box.awaitCount(1)));
        String id = started.id();
        List<Object> seen = new ArrayList<>();
        seen.add(Box.through(chain(run), () -> Weft.currentThread() == me && me.equals(Weft.thread(me.id()))));
        seen.add(started.isAlive());
        seen.add(Run.thrownBy(() -> started.join(Duration.ofMillis(5))));
        seen.add(Run.thrownBy(() -> started.join(Duration.ZERO)));
        box.add(7);
        seen.add(run.box(2).call(() -> Weft.thread(id).join()));
        started.interrupt();
        seen.add(started.isAlive());
        seen.add(started.join(Duration.ZERO));
        LogicalThread<?> failing = box.call(() -> Weft.start(() -> Integer.parseInt("x")));
        try {
            failing.join();
        } catch (ExecutionException e) {
            seen.add(e.getCause());
        }
        return seen;
    }
}
