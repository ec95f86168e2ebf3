package dev.weft.tests.undoing;

import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.undoing.Undone.freshKey;
import static dev.weft.tests.undoing.Undone.outcome;
import static dev.weft.tests.undoing.Undone.undone;
import static dev.weft.tests.undoing.Undone.undoneAfter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

/** No undoing strands a thread that waits on a private lock, in whichever of its calls it has read the undone field. */
@OnCluster(nodes = 3)
class PrivateWaitersTest {
    @Shared
    static class Dock {
        private final ReentrantLock lock = new ReentrantLock();
        private final Condition room = lock.newCondition();
        private int free = 1;
        private int visits;

        int free() {
            return free;
        }

        void take() {
            free--;
        }

        int visit() {
            return ++visits;
        }

        void leave() {
            lock.lock();
            try {
                free++;
                room.signalAll();
            } finally {
                lock.unlock();
            }
        }

        boolean hasWaiter() {
            lock.lock();
            try {
                return lock.hasWaiters(room);
            } finally {
                lock.unlock();
            }
        }

        String readByACallback(Policy policy, boolean lingers) throws InterruptedException {
            lock.lock();
            try {
                while (!policy.admits(this, lingers)) {
                    room.await();
                }
                return "admitted";
            } finally {
                lock.unlock();
            }
        }

        String waitByACallback(Policy policy, boolean lingers) throws InterruptedException {
            lock.lock();
            try {
                while (free == 0) {
                    policy.delay(this, lingers);
                }
                return "admitted";
            } finally {
                lock.unlock();
            }
        }

        @SuppressWarnings("LockNotBeforeTry") // the caller unlocks
        void lock() {
            lock.lock();
        }

        @SuppressWarnings("WaitNotInLoop") // the caller loops
        void awaitRoom() throws InterruptedException {
            room.await();
        }

        void unlock() {
            lock.unlock();
        }
    }

    /** If it lingers, the undoing comes between the thread's read and its wait. */
    @Shared
    static class Policy {
        boolean admits(Dock dock, boolean lingers) throws InterruptedException {
            boolean admits = dock.free() > 0;
            if (lingers) {
                Turnstile.beside(dock).pass();
            }
            return admits;
        }

        void delay(Dock dock, boolean lingers) throws InterruptedException {
            if (lingers) {
                Turnstile.beside(dock).pass();
            }
            dock.awaitRoom();
        }
    }

    interface Waiter {
        String await(Dock dock, Policy policy, boolean lingers) throws InterruptedException;
    }

    private static String betweenCalls(Dock dock, Policy policy, boolean lingers) throws InterruptedException {
        dock.lock();
        try {
            while (!policy.admits(dock, lingers)) {
                dock.awaitRoom();
            }
            return "admitted";
        } finally {
            dock.unlock();
        }
    }

    private static Dock freshDock() {
        Faults.awaitBalance();
        Dock dock = Weft.get(Dock.class, freshKey());
        assertThat(dock.free()).isEqualTo(1);
        return dock;
    }

    private static Callable<LogicalThread<String>> starting(Waiter waiter, Dock dock, boolean lingers) {
        return () -> {
            var started = Weft.start(() -> waiter.await(dock, Weft.get(Policy.class, freshKey()), lingers));
            if (lingers) {
                Turnstile.beside(dock).awaitArrival();
            }
            while (!lingers && !dock.hasWaiter()) {
                Thread.sleep(10);
            }
            return started;
        };
    }

    private static void failsOnlyIfItHasReadAnUndoneField(Waiter waiter) throws Exception {
        for (boolean lingers : new boolean[] {false, true}) {
            Dock dock = freshDock();
            var misled = undoneAfter(dock::take, starting(waiter, dock, lingers));
            Turnstile.beside(dock).open();
            assertThat(outcome(misled) + " " + retrying(dock::free)).isIn("admitted 1", "failed 1");
        }
        Dock dock = freshDock();
        dock.take();
        var spared = starting(waiter, dock, false).call();
        undone(dock::visit);
        dock.leave();
        assertThat(outcome(spared)).isEqualTo("admitted");
    }

    @Test
    void oneThatHasReadInACallback() throws Exception {
        failsOnlyIfItHasReadAnUndoneField(Dock::readByACallback);
    }

    @Test
    void oneThatWaitsInACallback() throws Exception {
        failsOnlyIfItHasReadAnUndoneField(Dock::waitByACallback);
    }

    @Test
    void oneThatKeepsItsLockBetweenCalls() throws Exception {
        failsOnlyIfItHasReadAnUndoneField(PrivateWaitersTest::betweenCalls);
    }
}
