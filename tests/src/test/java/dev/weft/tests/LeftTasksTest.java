package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Tasks and calls that run on once their object's shard has moved, or their call has failed. */
@OnCluster
class LeftTasksTest {
    /** What a task is handed. */
    enum Handed {
        MONITOR,
        LOCK,
        PART,
        LATCH,
        NOTHING
    }

    /** How a task is given to a pool. */
    enum Given {
        SUBMITTED,
        WITH_OTHERS,
        AS_A_STAGE,
        BY_A_TASK,
        DROPPED,
        SCHEDULED
    }

    private static final ScheduledExecutorService POOL =
            Executors.newScheduledThreadPool(4, Thread.ofPlatform().daemon().factory());

    record Restock(Depot depot, Lock lock, Box gate) implements Callable<Integer> {
        @Override
        public Integer call() throws InterruptedException {
            lock.lock();
            try {
                pass(gate);
                return depot.set(10);
            } finally {
                lock.unlock();
            }
        }
    }

    @Shared
    static class Depot {
        private final Object monitor = new Object();
        private final Lock lock = new ReentrantLock();
        private final CountDownLatch opened = new CountDownLatch(1);
        private final List<String> orders = new ArrayList<>();
        private volatile int stock;

        synchronized int set(int next) {
            stock = next;
            return next;
        }

        synchronized int stock() {
            return stock;
        }

        void plan(int millis) throws InterruptedException {
            stock = 1;
            Thread.sleep(millis);
        }

        synchronized boolean book() {
            return stock == 1 && set(2) == 2;
        }

        void stay(Box gate) throws InterruptedException {
            pass(gate);
        }

        boolean isLocked() {
            return ((ReentrantLock) lock).isLocked();
        }

        LogicalThread<?> restock(Box gate) {
            return Weft.start(new Restock(this, lock, gate));
        }

        /** The task begins once the gate's count is 1. The thread gives its outcome. */
        LogicalThread<String> queue(Handed handed, Box gate) {
            Object ownMonitor = monitor;
            Lock ownLock = lock;
            List<String> part = orders;
            CountDownLatch latch = opened;
            return runLater(
                    gate,
                    new FutureTask<>(
                            switch (handed) {
                                case MONITOR ->
                                    () -> {
                                        synchronized (ownMonitor) {
                                            var _ = catchThrowable(this::stock);
                                            return set(10);
                                        }
                                    };
                                case LOCK ->
                                    () -> {
                                        ownLock.lock();
                                        try {
                                            return set(10);
                                        } finally {
                                            ownLock.unlock();
                                        }
                                    };
                                case PART -> () -> set(part.size());
                                case LATCH ->
                                    () -> {
                                        latch.await();
                                        return 0;
                                    };
                                case NOTHING -> () -> set(10);
                            }));
        }

        void setByTask(Depot target, Box gate) throws Exception {
            Depot written = target.equals(this) ? this : target;
            LogicalThread<?> task = Weft.start(() -> {
                gate.awaitCount(2);
                return written.set(1);
            });
            Weft.start(() -> {
                var _ = catchThrowable(task::join);
                return gate.add(1);
            });
            gate.add(1);
            task.join();
        }

        /** The gate's count becomes 1 once the task runs, and 3 once it has ended. */
        @SuppressWarnings("FutureReturnValueIgnored")
        void setByAFuture(Given given, Depot target, Box gate) throws Exception {
            CountDownLatch ended = new CountDownLatch(1);
            Weft.start(() -> {
                ended.await();
                return gate.add(1);
            });
            Callable<Integer> task = () -> {
                try {
                    pass(gate);
                    return target.set(1);
                } finally {
                    ended.countDown();
                }
            };
            switch (given) {
                case SUBMITTED -> POOL.submit(task).get();
                case WITH_OTHERS -> POOL.invokeAll(List.of(task));
                case AS_A_STAGE ->
                    CompletableFuture.supplyAsync(() -> catchThrowable(task::call), POOL)
                            .join();
                case BY_A_TASK -> POOL.submit(() -> POOL.submit(task).get()).get();
                case DROPPED -> POOL.submit(task);
                case SCHEDULED -> POOL.schedule(task, 0, TimeUnit.SECONDS).get();
            }
            ended.await();
        }

        /** The task makes its calls only after the call has been in {@code wait} for longer than a voucher lasts. */
        int awaitInTheMonitor(Box box) throws Exception {
            Future<Integer> task = POOL.submit(() -> {
                box.add(1);
                Thread.sleep(6_000);
                box.add(1);
                synchronized (this) {
                    notifyAll();
                    return set(7);
                }
            });
            synchronized (this) {
                while (stock == 0) {
                    wait();
                }
            }
            return task.get();
        }

        /** The task is there so that the second step follows the first even if the caller dies. */
        void moveByTask(Box from, Box to, Box gate) throws Exception {
            Weft.start(() -> {
                        from.add(-1);
                        pass(gate);
                        return to.add(1);
                    })
                    .join();
        }

        String node() {
            return Weft.nodeName();
        }
    }

    private static LogicalThread<String> runLater(Box gate, FutureTask<Integer> task) {
        return Weft.start(() -> {
            gate.awaitCount(1);
            task.run();
            return task.state() == Future.State.SUCCESS
                    ? "done"
                    : task.exceptionNow().getClass().getSimpleName();
        });
    }

    private static void pass(Box gate) throws InterruptedException {
        gate.awaitCount(gate.add(1) + 1);
    }

    private final String tag = "{" + UUID.randomUUID() + "}";

    private Depot fresh() {
        return Weft.get(Depot.class, tag + UUID.randomUUID());
    }

    private static Box awayFrom(Depot depot) {
        return Box.apart(2).stream()
                .filter(box -> !box.node().equals(depot.node()))
                .findFirst()
                .orElseThrow();
    }

    private void onceTheShardHasMoved(Box.Code<?> scene) throws Exception {
        String node = fresh().node();
        LogicalThread<String> drain = Weft.start(() -> Faults.weft("drain " + node));
        while (fresh().node().equals(node)) {
            Thread.sleep(10);
        }
        try {
            scene.run();
        } finally {
            drain.join();
            Faults.weft("drain --cancel " + node);
            Faults.awaitBalance();
        }
    }

    @Test
    void aRunningTaskThatWasHandedALockKeepsItsObjectInPlace() throws Exception {
        Depot depot = fresh();
        Box gate = awayFrom(depot);
        LogicalThread<?> task = depot.restock(gate);
        gate.awaitCount(1);
        onceTheShardHasMoved(() -> {
            boolean isLocked = depot.isLocked();
            gate.add(1);
            task.join(EVENTUALLY);
            return assertThat(isLocked).isTrue();
        });
    }

    @Test
    void aQueuedTaskIsRefusedIfWhatItWasHandedHasBeenLeftBehind() throws Exception {
        Depot depot = fresh();
        Box gate = awayFrom(depot);
        List<LogicalThread<String>> tasks = List.of(Handed.values()).stream()
                .map(handed -> depot.queue(handed, gate))
                .toList();
        onceTheShardHasMoved(() -> {
            while (!depot.node().equals(fresh().node())) {
                Thread.sleep(10);
            }
            return gate.add(1);
        });
        for (Handed handed : Handed.values()) {
            assertThat(tasks.get(handed.ordinal()).join(EVENTUALLY))
                    .as("%s", handed)
                    .isEqualTo(handed == Handed.NOTHING ? "done" : "RefusedError");
        }
    }

    @Test
    @Tag("long")
    void anOlderAssignmentDoesNotOverwriteACommitOnLoan() throws Exception {
        Depot depot = fresh();
        String key = Weft.keyOf(depot);
        Box gate = awayFrom(depot);
        Weft.start(() -> {
            depot.stay(gate);
            return null;
        });
        gate.awaitCount(1);
        onceTheShardHasMoved(() -> {
            try {
                for (int round = 0; round < 200; round++) {
                    bookBesideAPlanner(depot, round % 15);
                    assertThat(Weft.scan(Depot.class, it -> Weft.keyOf(it).equals(key), it -> it.stock))
                            .containsExactly(2);
                }
                return null;
            } finally {
                gate.add(1);
            }
        });
    }

    private static void bookBesideAPlanner(Depot depot, int millis) throws Exception {
        CountDownLatch begun = new CountDownLatch(1);
        LogicalThread<?> planner = Weft.start(() -> {
            begun.await();
            depot.plan(millis);
            return null;
        });
        Weft.atomically(() -> {
            while (!depot.book()) {
                begun.countDown();
            }
            return null;
        });
        planner.join();
    }

    @Test
    void aFailedCallsTaskDoesNotOverwriteALaterWriteToItsObject() throws Exception {
        Depot depot = fresh();
        assertTheRetryStays(depot, depot);
    }

    @Test
    void norDoesOneWhoseFutureTheCallKeeps() throws Exception {
        for (Given given : EnumSet.range(Given.SUBMITTED, Given.BY_A_TASK)) {
            assertThat(stockAfterAFailedCall(given)).as("%s", given).isEqualTo(2);
        }
    }

    @Test
    void aTaskThatIsDroppedOrScheduledOutlivesItsCall() throws Exception {
        for (Given given : EnumSet.range(Given.DROPPED, Given.SCHEDULED)) {
            assertThat(stockAfterAFailedCall(given)).as("%s", given).isOne();
        }
    }

    @Test
    void aTaskIsNotHeldUpWhileItsCallRests() throws Exception {
        Depot depot = fresh();
        Box box = awayFrom(depot);
        assertThat(Weft.start(() -> depot.awaitInTheMonitor(box)).join(EVENTUALLY))
                .isEqualTo(7);
    }

    /** The caller sets 2 once it has its error, and the task would then set 1. */
    private int stockAfterAFailedCall(Given given) throws Exception {
        Depot depot = fresh();
        Depot target = Weft.get(Depot.class, UUID.randomUUID().toString());
        Box gate = Box.fresh();
        Victim caller = Victim.start(() -> {
            depot.setByAFuture(given, target, gate);
            return null;
        });
        gate.awaitCount(1);
        caller.kill();
        caller.awaitFailure();
        target.set(2);
        gate.add(1);
        gate.awaitCount(3);
        return target.stock();
    }

    @Test
    @KnownBug(value = "failed-calls-task-elsewhere", failsWith = "the write that followed the error")
    void norDoesAStartedThreadThatItJoins() throws Exception {
        assertTheRetryStays(fresh(), fresh());
    }

    /** These are the steps of the test above, in a program that needs the task's write. */
    @Test
    void aTaskThatItsFailedCallAwaitedStillFinishesItsWork() throws Exception {
        Depot depot = fresh();
        Box from = Box.fresh();
        Box to = Box.fresh();
        Box gate = Box.fresh();
        Victim caller = Victim.start(() -> {
            depot.moveByTask(from, to, gate);
            return null;
        });
        gate.awaitCount(1);
        caller.kill();
        caller.awaitFailure();
        to.add(10);
        gate.add(1);
        assertThat(Weft.start(() -> to.awaitCount(11)).join(EVENTUALLY)).isEqualTo(11);
    }

    private static void assertTheRetryStays(Depot depot, Depot target) throws Exception {
        Box gate = Box.fresh();
        Victim caller = Victim.start(() -> {
            depot.setByTask(target, gate);
            return null;
        });
        gate.awaitCount(1);
        caller.kill();
        caller.awaitFailure();
        target.set(2);
        pass(gate);
        assertThat(retrying(target::stock))
                .as("the write that followed the error")
                .isEqualTo(2);
    }
}
