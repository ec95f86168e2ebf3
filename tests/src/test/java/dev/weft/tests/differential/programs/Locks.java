package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.IntStream;

/** The locking that real code has, besides an object's own monitor. */
public final class Locks {
    private Locks() {}

    /** Makes a race lose updates, unless a lock prevents it. */
    private static int slowly(int value) throws InterruptedException {
        Thread.sleep(1);
        return value;
    }

    @Shared
    static class Guarded {
        private final Object lock = new Object();
        private final ReentrantLock reentrant = new ReentrantLock();
        private final Condition changed = reentrant.newCondition();
        private final ReadWriteLock table = new ReentrantReadWriteLock();
        private final StampedLock stamped = new StampedLock();
        private final Semaphore permits = new Semaphore(1);
        private final Map<String, Object> stripes = new ConcurrentHashMap<>();
        private final List<Integer> list = Collections.synchronizedList(new ArrayList<>());
        int value;

        void underPrivateLock(Box via, int depth) throws Exception {
            synchronized (lock) {
                value = slowly(value) + 1;
                if (depth > 0) {
                    via.call(() -> Run.thrownBy(() -> underPrivateLock(via, depth - 1)));
                }
                lock.notifyAll();
            }
        }

        int awaitOnPrivateLock(int least) throws InterruptedException {
            synchronized (lock) {
                while (value < least) {
                    lock.wait();
                }
                return value;
            }
        }

        void underReentrantLock(Box via, int depth) throws Exception {
            reentrant.lock();
            try {
                value = slowly(value) + reentrant.getHoldCount();
                if (depth > 0) {
                    via.call(() -> Run.thrownBy(() -> underReentrantLock(via, depth - 1)));
                }
                changed.signalAll();
            } finally {
                reentrant.unlock();
            }
        }

        int awaitCondition(int least) throws InterruptedException {
            reentrant.lockInterruptibly();
            try {
                while (value < least) {
                    changed.await();
                }
                return value;
            } finally {
                reentrant.unlock();
            }
        }

        void underStripe() throws InterruptedException {
            synchronized (stripes.computeIfAbsent("k", _ -> new Object())) {
                value = slowly(value) + 1;
            }
        }

        void underList() throws InterruptedException {
            synchronized (list) {
                list.add(slowly(list.size()));
                value = list.stream().distinct().mapToInt(i -> 1).sum();
            }
        }

        void lock() {
            reentrant.lock();
        }

        boolean tryLock() {
            return reentrant.tryLock();
        }

        void unlock() {
            reentrant.unlock();
        }

        void begin(boolean writing) {
            (writing ? table.writeLock() : table.readLock()).lock();
        }

        void end(boolean writing) {
            (writing ? table.writeLock() : table.readLock()).unlock();
        }

        long stamp() {
            return stamped.writeLock();
        }

        void unstamp(long stamp) {
            stamped.unlockWrite(stamp);
        }

        void acquire() throws InterruptedException {
            permits.acquire();
        }

        void release() {
            permits.release();
        }
    }

    public static Object aPrivateLockExcludesReentersAndWaits(Run run) throws Exception {
        Guarded guarded = run.get(Guarded.class);
        var waiter = Weft.start(() -> guarded.awaitOnPrivateLock(24 * (run.round() + 1)));
        Run.together(8, () -> guarded.underPrivateLock(run.box(1), 2));
        return waiter.join();
    }

    public static Object aReentrantLockExcludesReentersAndSignals(Run run) throws Exception {
        Guarded guarded = run.get(Guarded.class);
        var waiter = Weft.start(() -> guarded.awaitCondition(48 * (run.round() + 1)));
        var cancelled = Weft.start(() -> Run.thrownBy(() -> guarded.awaitCondition(1000)));
        Run.together(8, () -> guarded.underReentrantLock(run.box(1), 2));
        cancelled.interrupt();
        return waiter.join() + cancelled.join();
    }

    public static Object locksInsideTheState(Run run) throws Exception {
        Run.together(8, run.get(Guarded.class, 0)::underStripe);
        Run.together(8, run.get(Guarded.class, 3)::underList);
        return run.get(Guarded.class, 0).value + " " + run.get(Guarded.class, 3).value;
    }

    public static Object aReentrantLockIsHeldAcrossCalls(Run run) throws Exception {
        Guarded guarded = run.get(Guarded.class);
        Run.together(6, () -> {
            guarded.lock();
            run.box(1).call(guarded::tryLock);
            guarded.value = slowly(guarded.value) + 1;
            guarded.unlock();
            guarded.value = slowly(guarded.value) + 1;
            run.box(3).call(() -> Run.thrownBy(guarded::unlock));
        });
        guarded.lock();
        var others = Weft.start(() -> guarded.tryLock() + Run.thrownBy(guarded::unlock))
                .join();
        guarded.unlock();
        return guarded.value + others + Run.thrownBy(guarded::unlock);
    }

    public static Object handOverHandLocking(Run run) throws Exception {
        Run.together(5, () -> {
            run.get(Guarded.class, 0).lock();
            for (int i = 0; i < 5; i++) {
                Guarded here = run.get(Guarded.class, i);
                here.value = slowly(here.value) + 1;
                run.get(Guarded.class, i + 1).lock();
                here.unlock();
            }
            run.get(Guarded.class, 5).unlock();
        });
        return IntStream.range(0, 5)
                .mapToObj(i -> run.get(Guarded.class, i).value)
                .toList();
    }

    public static Object aReadWriteLockIsHeldAcrossCalls(Run run) throws Exception {
        Guarded guarded = run.get(Guarded.class);
        Run.together(3, () -> {
            guarded.begin(false);
            run.box(1).add(1);
            run.box(1).awaitCount(3);
            guarded.end(false);
            guarded.begin(true);
            guarded.value = slowly(guarded.value) + 1;
            guarded.end(true);
        });
        return guarded.value;
    }

    public static Object aStampedLockIsHeldAcrossCalls(Run run) throws Exception {
        Guarded guarded = run.get(Guarded.class);
        for (int threads : List.of(1, 5)) {
            Run.together(threads, () -> {
                long stamp = guarded.stamp();
                guarded.value = slowly(guarded.value) + 1;
                guarded.unstamp(stamp);
            });
        }
        return guarded.value;
    }

    @Shared
    static class Stripes {
        private final Map<String, StampedLock> locks = new ConcurrentHashMap<>();

        long tryLock(String name) {
            return locks.computeIfAbsent(name, _ -> new StampedLock()).tryWriteLock();
        }

        void unlock(String name, long stamp) {
            locks.get(name).unlockWrite(stamp);
        }
    }

    public static Object aStampedLockInAPartExcludesWhileItsObjectIsIdle(Run run) {
        Stripes stripes = run.get(Stripes.class);
        long stamp = stripes.tryLock("north");
        long second = stripes.tryLock("north");
        stripes.unlock("north", stamp);
        return List.of(stamp != 0, second);
    }

    public static Object aSemaphoreIsReleasedByAnotherThread(Run run) throws Exception {
        Guarded guarded = run.get(Guarded.class);
        Run.together(6, () -> {
            guarded.acquire();
            guarded.value = slowly(guarded.value) + 1;
            Run.together(1, guarded::release);
        });
        return guarded.value;
    }

    @Shared
    static class Meeting {
        private int trips;
        private final CyclicBarrier barrier = new CyclicBarrier(3, () -> trips++);
        private final BlockingQueue<Integer> queue = new ArrayBlockingQueue<>(1);
        private final AtomicInteger received = new AtomicInteger();
        private final CountDownLatch rounds = new CountDownLatch(2);

        void meet() throws Exception {
            if (barrier.await() == 0) {
                received.addAndGet(queue.take() + queue.take());
                rounds.countDown();
            } else {
                queue.put(7);
            }
        }

        @Override
        public String toString() {
            return trips + " " + received + queue + rounds.getCount();
        }
    }

    public static Object barriersLatchesAndQueues(Run run) throws Exception {
        Run.together(3, run.get(Meeting.class)::meet);
        return run.get(Meeting.class);
    }

    @Shared
    static class Account {
        long balance;
        volatile boolean cancelled;
        final AtomicInteger cancels = new AtomicInteger();
        final List<Long> history = new ArrayList<>();

        synchronized void transfer(Account to, long amount) {
            balance -= amount;
            synchronized (to) {
                to.balance += amount;
            }
        }

        /** The caller holds the bank's monitor. */
        void post(long amount) throws InterruptedException {
            history.add(balance = slowly((int) balance) + amount);
        }

        synchronized int spinUntilCancelled(Box started) {
            balance++;
            started.add(1);
            while (!cancelled) {
                Thread.onSpinWait();
            }
            cancelled = false;
            return cancels.get();
        }

        void cancel() {
            cancels.incrementAndGet();
            cancelled = true;
        }
    }

    public static Object fieldsOfAnotherObjectUnderItsMonitor(Run run) throws Exception {
        Run.together(6, () -> {
            for (int i = 0; i < 3; i++) {
                run.get(Account.class, i).transfer(run.get(Account.class, 3), i + 1);
            }
        });
        return IntStream.range(0, 4)
                .mapToObj(i -> run.get(Account.class, i).balance)
                .toList();
    }

    public static Object anObjectGuardedByAnothersLock(Run run) throws Exception {
        Account account = run.get(Account.class);
        Run.together(6, () -> {
            synchronized (run.box(1)) {
                account.post(2);
            }
        });
        return account.history.toString();
    }

    public static Object aFlagAndAnAtomicAreSetBesideTheHolder(Run run) throws Exception {
        Account account = run.get(Account.class);
        var spinner = Weft.start(() -> account.spinUntilCancelled(run.box(1)));
        run.box(1).awaitCount(1);
        account.cancel();
        return spinner.join() + " " + account.balance + account.cancelled;
    }

    @Shared
    static class LockFree {
        private record Link(int value, Link next) {}

        private final AtomicReference<Link> top = new AtomicReference<>();
        private final AtomicReference<Box> owner = new AtomicReference<>();
        private final AtomicReference<String> phase = new AtomicReference<>("idle");

        void push() throws InterruptedException {
            Link old;
            do {
                old = top.get();
            } while (!top.compareAndSet(old, new Link(slowly(old == null ? 1 : old.value + 1), old)));
        }

        int height() {
            return top.get().value;
        }

        boolean pass(Box from, Box to) {
            return owner.compareAndSet(from, to);
        }

        boolean start() {
            return phase.compareAndSet("idle", "running");
        }

        boolean stop() {
            return phase.compareAndSet("running", "idle");
        }
    }

    public static Object compareAndSet(Run run) throws Exception {
        LockFree free = run.get(LockFree.class);
        Run.together(6, free::push);
        return List.of(
                free.height(), free.pass(null, run.box(1)), free.pass(run.box(2), null), free.pass(run.box(1), null));
    }

    @Shared
    static class Sums {
        private final AtomicReference<BigDecimal> decimal = new AtomicReference<>(BigDecimal.ZERO);
        private final AtomicReference<BigInteger> integer = new AtomicReference<>(BigInteger.ONE);

        List<Boolean> swap() {
            return List.of(
                    decimal.compareAndSet(BigDecimal.ZERO, BigDecimal.ZERO),
                    integer.compareAndSet(BigInteger.ONE, BigInteger.ONE));
        }
    }

    public static Object compareAndSetOnNumericConstants(Run run) {
        return run.get(Sums.class).swap();
    }

    public static Object compareAndSetOnStringLiterals(Run run) {
        LockFree free = run.get(LockFree.class);
        return List.of(free.start(), free.start(), free.stop());
    }
}
