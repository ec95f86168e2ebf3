package dev.weft.tests.transactions;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.since;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Action;
import dev.weft.Atomic;
import dev.weft.LogicalThread;
import dev.weft.OnLoad;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Promises;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@OnCluster(nodes = 3)
class TransactionsTest {
    @Shared
    static class Cached {
        private transient int hits;
        private int loads;

        @OnLoad
        void loaded() {
            loads++;
            Weft.get(Purse.class, Weft.keyOf(this)).add(1);
        }

        synchronized int hit() {
            return ++hits;
        }

        synchronized int loads() {
            return loads;
        }
    }

    @Shared
    static class Unmakeable {
        Unmakeable() {
            throw new IllegalStateException();
        }

        @Atomic
        void use() {}
    }

    @Shared
    static class Blob {
        private byte[] bytes = {};

        int resize(int length) {
            int before = bytes.length;
            bytes = new byte[length];
            return before;
        }
    }

    @Shared
    static class Gate {
        @SuppressWarnings("serial")
        static class OwnLock extends ReentrantLock {}

        private final ReentrantLock own = new OwnLock();
        private final ReentrantLock plain = new ReentrantLock();
        private final ReentrantReadWriteLock both = new ReentrantReadWriteLock();
        private final StampedLock stamped = new StampedLock();
        private final Semaphore permits = new Semaphore(1);

        private Lock lock(int kind) {
            return List.of(plain, both.readLock(), both.writeLock(), stamped.asReadLock(), stamped.asWriteLock(), own)
                    .get(kind);
        }

        boolean take(int kind) {
            return lock(kind).tryLock();
        }

        boolean give(int kind) {
            lock(kind).unlock();
            return true;
        }

        long stamp() {
            return stamped.writeLock();
        }

        boolean permit() {
            return permits.tryAcquire();
        }

        boolean isFree() {
            return !(own.isLocked()
                            || plain.isLocked()
                            || both.isWriteLocked()
                            || stamped.isReadLocked()
                            || stamped.isWriteLocked())
                    && both.getReadLockCount() == 0
                    && permits.availablePermits() == 1;
        }
    }

    /** A transaction that has done its first part, and does the second once it is let go. */
    private static final class Open {
        private final CountDownLatch go = new CountDownLatch(1);
        private final LogicalThread<?> thread;

        Open(Callable<?> first, Callable<?> second) throws InterruptedException {
            CountDownLatch begun = new CountDownLatch(1);
            thread = Weft.start(() -> Weft.atomically(() -> {
                first.call();
                begun.countDown();
                go.await();
                return second.call();
            }));
            begun.await();
        }

        void commit() throws Exception {
            go.countDown();
            thread.join(EVENTUALLY);
        }

        void undo() {
            thread.interrupt();
            assertThatThrownBy(() -> thread.join(EVENTUALLY)).hasCauseInstanceOf(InterruptedException.class);
        }
    }

    private static void undone(Callable<?> body) {
        IOException thrown = new IOException();
        assertThatThrownBy(() -> Weft.atomically(() -> {
                    body.call();
                    throw thrown;
                }))
                .isSameAs(thrown);
    }

    private static void refused(String words, Callable<?> code) {
        assertThatThrownBy(code::call).isInstanceOf(RefusedError.class).hasMessageContaining(words);
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        for (long start = System.nanoTime(); !condition.call(); Thread.sleep(5)) {
            assertThat(since(start)).isLessThan(EVENTUALLY);
        }
    }

    private static boolean exists(Purse purse) {
        return Weft.exists(Purse.class, Weft.keyOf(purse));
    }

    @Test
    void writesMakingAndDeletingAreSavedOrUndoneTogether() throws Exception {
        List<Purse> purses = Purse.apart(3);
        Purse a = purses.get(0);
        Purse b = purses.get(1);
        Purse deleted = purses.get(2);
        Purse made = Purse.fresh();
        Purse brief = Purse.fresh();
        Purse anew = Purse.fresh();
        anew.add(7);
        Action<Boolean, Exception> work = () -> {
            a.call(() -> b.call(() -> a.add(1) + b.add(2)));
            synchronized (made) {
                made.add(3);
            }
            brief.add(1);
            for (Purse purse : List.of(deleted, brief, anew)) {
                assertThat(Weft.delete(Purse.class, Weft.keyOf(purse))).isTrue();
            }
            anew.add(4);
            return Thread.holdsLock(b) && Thread.holdsLock(made) && exists(made) && !exists(deleted);
        };

        undone(work::run);
        assertThat(List.of(a.peek(), b.peek(), anew.peek())).containsExactly(0L, 0L, 7L);
        assertThat(List.of(exists(made), exists(brief), exists(deleted))).containsExactly(false, false, true);

        assertThat(Weft.atomically(work)).isTrue();
        assertThat(Thread.holdsLock(b)).isFalse();
        assertThat(List.of(exists(made), exists(brief), exists(deleted))).containsExactly(true, false, false);
        assertThat(List.of(a.balance(), b.balance(), made.balance(), anew.balance()))
                .containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void anUndoingRestartsTransientsAndSparesOtherThreadsAndLoads() throws Exception {
        String key = UUID.randomUUID().toString();
        Cached cached = Weft.get(Cached.class, key);
        undone(cached::hit);
        assertThat(Weft.exists(Purse.class, key))
                .as("a constructor's call is undone")
                .isFalse();

        cached.hit();
        Purse purse = Purse.fresh();
        LogicalThread<List<String>> waiter = Weft.start(purse::awaitLabel);
        await(() -> purse.visits() == 1);
        Open open = new Open(() -> cached.hit() + purse.add(1), () -> 0);
        LogicalThread<Integer> queued = Weft.start(cached::hit);
        assertThatThrownBy(() -> queued.join(Duration.ofMillis(200))).isInstanceOf(TimeoutException.class);
        open.undo();
        assertThat(queued.join(EVENTUALLY)).isEqualTo(1);
        Weft.atomically(() -> purse.label("woken"));
        assertThat(waiter.join(EVENTUALLY)).containsExactly("woken");

        undone(cached::hit);
        undone(cached::hit); // this one loads it
        assertThat(cached.loads()).isEqualTo(4);
        assertThat(Weft.get(Purse.class, key).balance()).isEqualTo(4);
    }

    @Test
    void aCallWithoutTheMonitorSavesNothingOfATransaction() throws Exception {
        Purse purse = Purse.apart(1).getFirst();
        Open open = new Open(() -> purse.add(10), () -> 0);
        assertThat(purse.visit()).isEqualTo(1);
        LogicalThread<Long> loser = Weft.start(() -> purse.add(1));
        await(() -> purse.peek() == 11);
        open.undo();
        assertThatThrownBy(() -> loser.join(EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(List.of(purse.balance(), purse.visits())).containsExactly(0L, 1L);

        open = new Open(() -> purse.addUnderPrivateLock(10), () -> purse.addUnderPrivateLock(100));
        purse.visit();
        LogicalThread<Long> patient = Weft.start(() -> purse.addUnderPrivateLock(1));
        await(() -> purse.peek() == 11);
        assertThatThrownBy(() -> patient.join(Duration.ofMillis(100))).isInstanceOf(TimeoutException.class);
        open.commit();
        assertThat(patient.join(EVENTUALLY)).isEqualTo(11);
        assertThat(List.of(purse.balance(), purse.visits())).containsExactly(111L, 2L);

        open = new Open(() -> purse.add(1), () -> {
            refused("cannot be deleted", () -> Weft.delete(Purse.class, Weft.keyOf(purse)));
            return 0;
        });
        LogicalThread<Long> inside = Weft.start(() -> purse.add(1));
        await(() -> purse.peek() == 113);
        open.commit();
        assertThat(inside.join(EVENTUALLY)).isEqualTo(113);

        Purse absent = Purse.fresh();
        open = new Open(() -> exists(absent), () -> assertThat(exists(absent)).isFalse());
        LogicalThread<Long> maker = Weft.start(absent::visit);
        assertThatThrownBy(() -> maker.join(Promises.FAILURE_LIMIT)).isInstanceOf(TimeoutException.class);
        open.commit();
        assertThat(maker.join(EVENTUALLY)).isEqualTo(1);
    }

    @Test
    void theYoungestOfACycleRunsAgainWhateverItCatches() throws Exception {
        int size = 40;
        List<Purse> ring = Stream.generate(Purse::fresh).limit(size).toList();
        AtomicIntegerArray runs = new AtomicIntegerArray(size);
        List<Open> all = new ArrayList<>();
        for (int i = 0; i < size; i++) {
            int own = i;
            all.add(new Open(() -> runs.incrementAndGet(own) + ring.get(own).add(1), () -> {
                try {
                    return ring.get((own + 1) % size).add(1);
                } catch (Throwable _) {
                    return 0;
                }
            }));
        }
        all.forEach(open -> open.go.countDown());
        for (Open open : all) {
            open.commit();
        }
        assertThat(ring).allMatch(purse -> purse.balance() == 2);
        assertThat(IntStream.range(0, size).filter(i -> runs.get(i) > 1)).containsExactly(size - 1);

        Purse first = ring.get(0);
        Purse second = ring.get(1);
        Open open = new Open(() -> first.add(1), () -> second.add(1));
        synchronized (second) {
            open.go.countDown();
            assertThat(first.balance()).as("an ordinary thread wins").isEqualTo(2);
        }
        open.commit();
        assertThat(List.of(first.balance(), second.balance())).containsExactly(3L, 3L);
    }

    @Test
    void anUndoingLeavesNoLockOrPermitTaken() throws Exception {
        Gate gate = Weft.get(Gate.class, UUID.randomUUID().toString());
        assertThat(gate.isFree()).isTrue();
        for (int kind : List.of(0, 1, 2, 3, 4, 5)) {
            undone(() -> gate.take(kind));
            assertThat(gate.isFree()).as("kind " + kind).isTrue();
            refused("Lock still held", () -> Weft.atomically(() -> gate.take(kind)));
            assertThat(gate.isFree()).isTrue();
        }
        undone(gate::stamp);
        assertThat(gate.isFree()).isTrue();
        undone(gate::permit);
        assertThat(gate.isFree()).isTrue();

        gate.take(0);
        undone(() -> gate.take(0));
        assertThat(gate.isFree()).as("the hold from before stays").isFalse();
        Weft.atomically(() -> gate.give(0));
        assertThat(gate.isFree()).isTrue();
    }

    @Test
    void anIdTakesEffectOnce() throws Exception {
        Purse purse = Purse.fresh();
        String id = UUID.randomUUID().toString();
        assertThatThrownBy(() -> Weft.atomically(id, () -> purse.add(1) / (purse.peek() - 1)))
                .isInstanceOf(ArithmeticException.class);
        refused("Thread", () -> Weft.atomically(id, () -> List.of(purse.add(1), new Thread())));
        assertThat(joinAll(startMany(8, () -> Weft.atomically(id, () -> List.of(purse.add(5))))))
                .containsOnly(List.of(5L));
        assertThat(purse.call(() -> Weft.start(() -> Weft.atomically(id, () -> List.of(purse.add(5))))
                        .join()))
                .containsExactly(5L);
        assertThat(purse.balance()).isEqualTo(5);
    }

    @Test
    void whatCouldNotBeUndoneIsRefused() throws Exception {
        Purse purse = Purse.apart(1).getFirst();
        Purse other = Purse.fresh();
        refused("cannot begin", () -> purse.call(() -> Weft.atomically(() -> 1)));
        refused("cannot begin", () -> purse.tryToPay(other, 0));
        synchronized (purse) {
            refused("cannot begin", () -> Weft.atomically(() -> 1));
        }
        refused("left a transaction inside", () -> Weft.atomically(() -> purse.tryToPay(other, 1)));
        refused(
                "left a transaction inside",
                () -> Weft.atomically(() -> assertThatThrownBy(Weft.get(Unmakeable.class, "")::use)));
        CountDownLatch over = new CountDownLatch(1);
        try (ExecutorService pool = Executors.newSingleThreadExecutor()) {
            Future<Long> late = Weft.atomically(() -> {
                refused("cannot have an ID", () -> Weft.atomically("inner", () -> 1));
                refused("cannot wait", purse::awaitLabel);
                refused("Weft.start", () -> purse.call(() -> Weft.start(() -> 1)));
                refused("Weft.keys", () -> Weft.keys(Purse.class));
                assertThatThrownBy(purse::labelInATask).hasCauseInstanceOf(RefusedError.class);
                assertThat(pool.submit(() -> 6 * 7).get()).isEqualTo(42);
                long sum = LongStream.range(0, 100).parallel().map(Math::abs).sum();
                Stream.of(purse).forEach(each -> each.add(sum));
                purse.call(() -> Weft.atomically(() -> other.add(1)));
                return pool.submit(() -> {
                    over.await();
                    return other.add(1);
                });
            });
            over.countDown();
            assertThatThrownBy(late::get).hasCauseInstanceOf(RefusedError.class);
            assertThat(pool.submit(other::balance).get()).isEqualTo(1);
        }
        assertThat(purse.balance()).isEqualTo(4950);
    }

    @Test
    void anAtomicMethodOrTimerIsATransaction() throws Exception {
        List<Purse> purses = Purse.apart(2);
        Purse from = purses.get(0);
        Purse to = purses.get(1);
        from.add(3);
        assertThatThrownBy(() -> from.pay(to, 4)).hasMessage("overdrawn");
        from.pay(to, 1);
        assertThat(List.of(from.balance(), to.balance())).containsExactly(2L, 1L);

        Weft.atomically(() -> from.paySoon(to));
        Thread.sleep(300); // the timer overdraws, and is put off
        assertThat(List.of(from.balance(), to.balance())).containsExactly(2L, 1L);
        Weft.atomically(() -> from.add(20));
        await(() -> to.balance() == 6);
        undone(() -> from.paySoon(to));
        Thread.sleep(300);
        assertThat(List.of(from.balance(), to.balance())).containsExactly(17L, 6L);
    }

    @Test
    void aTransactionPastALimitIsUndone() throws Exception {
        Purse home = Purse.fresh();
        String prefix = UUID.randomUUID().toString();
        Box.Code<Long> fill = () -> IntStream.range(1, 10_000)
                .mapToLong(i -> Weft.get(Purse.class, prefix + i).add(1))
                .sum();
        refused(
                "at most 10000",
                () -> Weft.atomically(() -> home.call(fill) + Purse.fresh().add(1)));
        assertThat(Weft.atomically(() -> home.call(fill))).isEqualTo(9_999);

        List<Blob> blobs = IntStream.range(0, 9)
                .mapToObj(i -> Weft.get(Blob.class, prefix + i))
                .toList();
        refused(
                "at most 64 MB",
                () -> Weft.atomically(() ->
                        blobs.stream().mapToInt(blob -> blob.resize(8 << 20)).sum()));
        assertThat(Weft.keys(Blob.class)).isEmpty();
    }

    @Test
    void noMoneyIsMadeOrLostWhenANodeIsKilled() throws Exception {
        List<Purse> purses = Stream.generate(() -> Purse.apart(3))
                .limit(3)
                .flatMap(List::stream)
                .toList();
        AtomicBoolean stops = new AtomicBoolean();
        AtomicLong transfers = new AtomicLong();
        List<LogicalThread<Boolean>> tellers = startMany(8, () -> {
            while (!stops.get()) {
                Purse from = purses.get(ThreadLocalRandom.current().nextInt(purses.size()));
                Purse to = purses.get(ThreadLocalRandom.current().nextInt(purses.size()));
                String id = UUID.randomUUID().toString();
                retrying(() -> Weft.atomically(id, () -> from.call(() -> from.add(-1) + to.add(1) + to.visit())));
                transfers.incrementAndGet();
            }
            return true;
        });
        Callable<Long> audit = () ->
                Weft.atomically(() -> purses.stream().mapToLong(Purse::peek).sum());
        for (int round = 0; round < 2; round++) {
            long enough = transfers.get() + 100;
            await(() -> {
                assertThat(retrying(audit)).isZero();
                return transfers.get() > enough;
            });
            if (round == 0) {
                Faults.kill(purses.getFirst().node());
            }
        }
        stops.set(true);
        joinAll(tellers);
        assertThat(retrying(audit)).isZero();
        assertThat(purses.stream().mapToLong(Purse::visits).sum()).isEqualTo(transfers.get());
    }
}
