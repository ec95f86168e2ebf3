package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Watch.assertHeldUp;
import static dev.weft.tests.harness.Watch.endsWithin;
import static dev.weft.tests.harness.Watch.eventually;
import static dev.weft.tests.harness.Watch.outcomeOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.ObjectFailoverTest.Library;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Promises;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** After a crash, a private lock or a permit gets no new holder while the old one still works under it. */
@OnCluster
class PrivateLockFencingTest {
    /** A lock that is freed too soon has its next holder well within this time. */
    private static final Duration WATCHED = FAILURE_LIMIT.multipliedBy(3);

    enum Guard {
        REENTRANT_LOCK,
        PLAIN_MONITOR,
        PERMIT
    }

    @Shared
    static class Dock {
        private final ReentrantLock lock = new ReentrantLock();
        private final Object monitor = new Object();
        private final Semaphore permit = new Semaphore(1);

        String node() {
            return Weft.nodeName();
        }

        void lock() {
            lock.lock();
        }

        void unlock() {
            lock.unlock();
        }

        <T> T under(Guard guard, Box.Code<T> work) throws Exception {
            if (guard == Guard.PLAIN_MONITOR) {
                synchronized (monitor) {
                    return work.run();
                }
            }
            if (guard == Guard.PERMIT) {
                permit.acquire();
                try {
                    return work.run();
                } finally {
                    permit.release();
                }
            }
            lock.lock();
            try {
                return work.run();
            } finally {
                lock.unlock();
            }
        }
    }

    /** A dock's lock guards library code that runs in a crane, on another node. */
    private record Yard(Guard guard, Dock dock, Box crane, Library library) {
        /** Every client gets the same yard for the same arguments. */
        static Yard of(String name, Guard guard) {
            String key = name + " " + guard;
            Dock dock = Weft.get(Dock.class, key);
            Box crane = Stream.iterate(0, i -> i + 1)
                    .map(i -> Weft.get(Box.class, key + i))
                    .filter(box -> !box.node().equals(dock.node()))
                    .findFirst()
                    .orElseThrow();
            return new Yard(guard, dock, crane, new Library(key));
        }

        String getStuck() throws Exception {
            return dock.under(guard, () -> crane.call(library::fetch));
        }

        void assertOneHolderAfter(Runnable fault) throws Exception {
            eventually(() -> crane.call(library::isInUseHere));
            LogicalThread<Boolean> second =
                    Weft.start(() -> retrying(() -> dock.under(guard, () -> crane.call(library::isInUseHere))));
            assertHeldUp(second);
            fault.run();
            endsWithin(WATCHED, second);
            retrying(() -> crane.call(library::openHere));
            assertThat(second.join(EVENTUALLY))
                    .as("whether the first holder was still at work")
                    .isFalse();
        }
    }

    static void holdAReentrantLock() throws Exception {
        Yard.of("client", Guard.REENTRANT_LOCK).getStuck();
    }

    static void holdAPlainMonitor() throws Exception {
        Yard.of("client", Guard.PLAIN_MONITOR).getStuck();
    }

    @Test
    void aReentrantLockStaysWithAStuckHolderWhoseClientDies() throws Exception {
        Faults.spawn("holder", PrivateLockFencingTest.class, "holdAReentrantLock");
        Yard.of("client", Guard.REENTRANT_LOCK).assertOneHolderAfter(() -> Faults.killClient("holder"));
    }

    @Test
    @Tag("long")
    void aPlainMonitorStaysWithAStuckHolderWhoseClientDies() throws Exception {
        Faults.spawn("holder", PrivateLockFencingTest.class, "holdAPlainMonitor");
        Yard.of("client", Guard.PLAIN_MONITOR).assertOneHolderAfter(() -> Faults.killClient("holder"));
    }

    @Test
    @Tag("long")
    void anUnlockInAFinallyDoesNotHideThatItsThreadHasFailed() {
        List<Box> boxes = Box.apart(2);
        Dock dock = dockBeside(boxes.getFirst());
        Box truck = boxes.getLast();
        String node = truck.node();
        assertThatThrownBy(() -> {
                    dock.lock();
                    try {
                        Weft.start(() -> {
                            truck.awaitCount(1);
                            Faults.kill(node);
                            return null;
                        });
                        truck.call(() -> truck.awaitCount(truck.add(1) + 1));
                    } finally {
                        dock.unlock();
                    }
                })
                .isInstanceOf(ThreadFailedError.class);
    }

    private static Dock dockBeside(Box box) {
        return Stream.generate(() -> Weft.get(Dock.class, UUID.randomUUID().toString()))
                .filter(dock -> dock.node().equals(box.node()))
                .findFirst()
                .orElseThrow();
    }

    /** The holder goes from the dock through the boxes, and is stuck in the last. Its caller's error must not wait for that. */
    private static void assertOneHolder(Guard guard, Dock dock, List<Box> way, Box from, Consumer<Victim> fault)
            throws Exception {
        Library library = new Library();
        Box crane = way.getLast();
        Victim first = Victim.start(() -> from.call(() -> dock.under(guard, () -> Box.through(way, library::fetch))));
        eventually(() -> crane.call(library::isInUseHere));
        LogicalThread<Boolean> second =
                Weft.start(() -> retrying(() -> dock.under(guard, () -> crane.call(library::isInUseHere))));
        fault.accept(first);
        assertThat(endsWithin(FAILURE_LIMIT, first.thread())).isTrue();
        endsWithin(Duration.ofSeconds(1), second);
        retrying(() -> crane.call(library::openHere));
        assertThat(second.join(EVENTUALLY))
                .as("whether the first holder was still at work")
                .isFalse();
    }

    @Test
    void aPermitStaysWithAHolderThatIsStuckTwoNodesFurther() throws Exception {
        List<Box> boxes = Box.apart(3);
        Box home = boxes.getFirst();
        assertOneHolder(Guard.PERMIT, dockBeside(home), List.copyOf(boxes.subList(1, 3)), home, Victim::kill);
    }

    @Test
    void aLockStaysWithAHolderThatIsStuckOnANodeThatItCameFrom() throws Exception {
        List<Box> boxes = Box.apart(2);
        Box first = boxes.getFirst();
        assertOneHolder(Guard.PLAIN_MONITOR, dockBeside(boxes.getLast()), List.of(first), first, Victim::kill);
    }

    @Test
    @Tag("long")
    void aLockStaysWithAHolderThatIsStuckBehindALostNode() throws Exception {
        List<Box> boxes = Box.apart(3);
        Box home = boxes.getFirst();
        String doomed = boxes.get(1).node();
        assertOneHolder(
                Guard.REENTRANT_LOCK,
                dockBeside(home),
                List.copyOf(boxes.subList(1, 3)),
                home,
                _ -> Faults.kill(doomed));
    }

    /** The barrier would otherwise wait 2 s for the holder, which waits for the barrier. */
    @Test
    @Tag("long")
    void aHolderTwoNodesFromALostOneDoesNotDelayTheFailover() throws Exception {
        List<Box> boxes = Box.apart(3);
        Dock dock = dockBeside(boxes.getFirst());
        Box middle = boxes.get(1);
        Box last = boxes.getLast();
        String doomed = last.node();
        Weft.start(() -> dock.under(Guard.REENTRANT_LOCK, () -> middle.call(() -> last.awaitCount(last.add(1) + 1))));
        last.awaitCount(1);
        long start = System.nanoTime();
        Faults.kill(doomed);
        retrying(last::count);
        assertThat(Promises.since(start)).isLessThan(Duration.ofSeconds(2));
    }

    private static long lockBoth(Dock first, Dock second, Box met) throws Exception {
        return first.under(Guard.PLAIN_MONITOR, () -> {
            met.add(1);
            met.awaitCount(2);
            return second.under(Guard.PLAIN_MONITOR, () -> 1L);
        });
    }

    @Test
    void aFailureBreaksADeadlockOfPlainMonitorsOnTwoNodes() throws Exception {
        List<Box> boxes = Box.apart(2);
        Dock north = dockBeside(boxes.getFirst());
        Dock south = dockBeside(boxes.getLast());
        Box met = Box.fresh();
        Victim victim = Victim.start(() -> lockBoth(north, south, met));
        LogicalThread<Long> other = Weft.start(() -> lockBoth(south, north, met));
        met.awaitCount(2);
        assertHeldUp(other);
        victim.kill();
        assertThat(other.join(EVENTUALLY)).isOne();
    }

    private static void killTheNodeOf(Guard guard) throws Exception {
        Yard yard = Yard.of("node", guard);
        String doomed = yard.dock().node();
        Weft.start(yard::getStuck);
        yard.assertOneHolderAfter(() -> Faults.kill(doomed));
    }

    @Test
    @Tag("long")
    void aReentrantLockStaysWithAStuckHolderThroughAFailover() throws Exception {
        killTheNodeOf(Guard.REENTRANT_LOCK);
    }

    @Test
    @Tag("long")
    void aPlainMonitorStaysWithAStuckHolderThroughAFailover() throws Exception {
        killTheNodeOf(Guard.PLAIN_MONITOR);
    }

    @Test
    @Tag("long")
    void aLockThatIsHeldBetweenCallsStaysWithAHolderThatIsCleaningUp() throws Exception {
        Dock dock = Weft.get(Dock.class, "between calls");
        String doomed = dock.node();
        AtomicInteger steps = new AtomicInteger();
        Thread first = Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
            dock.lock();
            try {
                workAndCleanUp(steps);
                return 0;
            } finally {
                dock.unlock();
            }
        }));
        eventually(() -> steps.get() > 0);
        LogicalThread<Integer> second = Weft.start(() -> retrying(() -> {
            dock.lock();
            try {
                return steps.get();
            } finally {
                dock.unlock();
            }
        }));
        assertHeldUp(second);
        Faults.kill(doomed);
        int seen = second.join(EVENTUALLY);
        first.join();
        assertThat(steps.get() > seen)
                .as("whether the first holder was still at work")
                .isFalse();
    }

    /** The call that is lost could be the one that unlocks, after which the thread need never call again. */
    @Test
    @Tag("long")
    void butNotForEverWithOneWhoseCallHasFailed() throws Exception {
        Dock dock = Weft.get(Dock.class, "lost in a call");
        String doomed = dock.node();
        Box gate = Box.fresh();
        ExecutorService pool = Executors.newSingleThreadExecutor();
        Future<Long> holder = pool.submit(() -> {
            dock.lock();
            return dock.under(Guard.REENTRANT_LOCK, () -> gate.awaitCount(gate.add(1) + 1));
        });
        gate.awaitCount(1);
        Faults.kill(doomed);
        assertThatThrownBy(holder::get).hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(retrying(() -> dock.under(Guard.REENTRANT_LOCK, () -> 1))).isOne();
        pool.shutdown();
    }

    @Test
    @Tag("long")
    void itStaysWhileSuchAThreadCleansUp() throws Exception {
        assertCleanUpIsAlone(false);
    }

    @Test
    void aCallInItsCleanUpFailsAndFreesNoLock() throws Exception {
        assertCleanUpIsAlone(true);
    }

    /** The holder's error comes out of a call. Its clean-up outlasts every limit, or else makes a call first. */
    private static void assertCleanUpIsAlone(boolean calls) throws Exception {
        List<Box> boxes = Box.apart(2);
        Dock dock = dockBeside(boxes.getFirst());
        Box gate = boxes.getLast();
        String doomed = dock.node();
        AtomicInteger steps = new AtomicInteger();
        FutureTask<Long> first = new FutureTask<>(() -> {
            dock.lock();
            try {
                try {
                    return dock.under(Guard.REENTRANT_LOCK, () -> gate.awaitCount(gate.add(1) + 1));
                } catch (ThreadFailedError failed) {
                    if (calls) {
                        assertThatThrownBy(gate::count).isInstanceOf(ThreadFailedError.class);
                    }
                    while (steps.incrementAndGet() < (calls ? 40 : 100)) {
                        Thread.sleep(100);
                    }
                    throw failed;
                }
            } finally {
                dock.unlock();
            }
        });
        Thread.ofPlatform().daemon().start(first);
        gate.awaitCount(1);
        Faults.kill(doomed);
        retrying(() -> dock.under(Guard.REENTRANT_LOCK, () -> 1));
        int seen = steps.get();
        assertThatThrownBy(first::get).hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(seen).as("the steps that the first holder had made").isEqualTo(steps.get());
    }

    private static void workAndCleanUp(AtomicInteger steps) throws InterruptedException {
        try {
            steps.incrementAndGet();
            Thread.sleep(EVENTUALLY);
        } finally {
            while (steps.incrementAndGet() < 80) {
                Thread.sleep(100);
            }
        }
    }

    @Shared
    static class Depot {
        private final Semaphore cranes = new Semaphore(2);

        String node() {
            return Weft.nodeName();
        }

        /** Each job takes a permit along, which it gives back by {@link #jobEnded}. */
        int dispatch(int jobs, Box begun) throws InterruptedException {
            for (int i = 0; i < jobs; i++) {
                cranes.acquire();
                begun.add(1);
            }
            return jobs;
        }

        int jobEnded() {
            cranes.release();
            return free();
        }

        int free() {
            return cranes.availablePermits();
        }
    }

    @Test
    @Tag("long")
    void permitsThatADispatcherHasHandedOnStayTakenThroughAFailover() throws Exception {
        Depot depot = Weft.get(Depot.class, "north");
        Box begun = Box.fresh();
        LogicalThread<Integer> dispatcher = Weft.start(() -> depot.dispatch(3, begun));
        begun.awaitCount(2);
        assertHeldUp(dispatcher);
        Faults.kill(depot.node());
        assertThat(outcomeOf(dispatcher)).isInstanceOf(ThreadFailedError.class);
        retrying(depot::free);
        for (int job = 0; job < 2; job++) {
            assertThat(outcomeOf(Weft.start(depot::jobEnded))).isInstanceOfAny(Integer.class, RefusedError.class);
        }
        assertThat(depot.free()).as("the free permits").isEqualTo(2);
    }
}
