package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.OnTimer;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Timers;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Unwoven;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a task or a timer has told of is saved. If it cannot be, whoever waits gets an error. */
@OnCluster
class TaskOutcomesTest {
    private static final ExecutorService POOL =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private static final Semaphore ARRIVED = new Semaphore(0);
    private static final Semaphore GO_ON = new Semaphore(0);

    /** How a call learns that its task is done. */
    enum Signal {
        FUTURE,
        THREADS_END,
        EXECUTORS_END,
        LATCH,
        SEMAPHORE,
        PRIVATE_MONITOR
    }

    static final class Invoice {
        boolean paid;
    }

    @Shared
    static class Journal {
        private final Queue<Object> entries = new ConcurrentLinkedQueue<>();
        private final List<Invoice> invoices = new ArrayList<>(List.of(new Invoice()));
        private final Timers timers = new Timers();
        private Object note;

        synchronized void add(Object entry) {
            entries.add(entry);
        }

        void addUnderALock(Object entry) {
            synchronized (entries) {
                entries.add(entry);
            }
        }

        void addUnderALockByTask(Object entry) throws Exception {
            POOL.submit(() -> addUnderALock(entry)).get();
        }

        void addByTask(Signal signal, boolean savable) throws Exception {
            Object entry = savable ? "task" : new ThreadLocal<>();
            switch (signal) {
                case FUTURE -> {
                    CompletableFuture<Void> done = new CompletableFuture<>();
                    POOL.execute(() -> {
                        entries.add(entry);
                        done.complete(null);
                    });
                    done.get();
                }
                case THREADS_END ->
                    Thread.startVirtualThread(() -> entries.add(entry)).join();
                case EXECUTORS_END -> {
                    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
                        executor.execute(() -> entries.add(entry));
                    }
                }
                case LATCH -> {
                    CountDownLatch done = new CountDownLatch(1);
                    POOL.execute(() -> {
                        try {
                            entries.add(entry);
                        } finally {
                            done.countDown();
                        }
                    });
                    done.await();
                }
                case SEMAPHORE -> {
                    Semaphore done = new Semaphore(0);
                    var _ = POOL.submit(() -> {
                        try {
                            entries.add(entry);
                        } finally {
                            done.release();
                        }
                    });
                    done.acquireUninterruptibly();
                }
                case PRIVATE_MONITOR -> {
                    boolean[] done = {false};
                    POOL.execute(() -> {
                        entries.add(entry);
                        synchronized (done) {
                            done[0] = true;
                            done.notifyAll();
                        }
                    });
                    synchronized (done) {
                        while (!done[0]) {
                            done.wait();
                        }
                    }
                }
            }
        }

        /** Only its failure ends the task, which has no reason to save before. */
        void addByBusyTask() throws InterruptedException {
            CountDownLatch done = new CountDownLatch(1);
            var _ = POOL.submit(() -> {
                try {
                    entries.add("task");
                    while (note == null) {}
                } finally {
                    done.countDown();
                }
            });
            done.await();
        }

        void addByFuture() throws Exception {
            POOL.submit(() -> entries.add(new ThreadLocal<>())).get();
        }

        @SuppressWarnings("unchecked")
        void addUnseen() throws Exception {
            MethodHandle add = MethodHandles.lookup().unreflect(Queue.class.getMethod("add", Object.class));
            Consumer<Object> adder = Unwoven.proxy(Consumer.class, add.bindTo(entries));
            ARRIVED.release();
            GO_ON.acquire();
            adder.accept("task");
        }

        void addAndAwaitAnother() throws InterruptedException {
            entries.add("paid");
            ARRIVED.release();
            while (entries.size() < 2) {
                Thread.sleep(1);
            }
        }

        void spoilForAWhile() throws InterruptedException {
            entries.add(new ThreadLocal<>());
            ARRIVED.release();
            GO_ON.acquire();
        }

        void awaitArrival() throws InterruptedException {
            ARRIVED.acquire();
        }

        void letGoOn() {
            GO_ON.release();
        }

        void closeGates() {
            ARRIVED.drainPermits();
            GO_ON.drainPermits();
        }

        void setNote(String text) {
            note = text;
        }

        synchronized void restart(boolean savable) {
            note = savable ? null : new ThreadLocal<>();
            Weft.delete(Journal.class, Weft.keyOf(this));
            note = "new";
        }

        LogicalThread<?> restartByTask() {
            return Weft.start(() -> {
                restart(true);
                return null;
            });
        }

        synchronized void setTimer() {
            timers.set("round", Duration.ZERO);
        }

        @OnTimer
        void nextRound(String name) {
            if (Weft.get(Box.class, Weft.keyOf(this)).add(1) == 1) {
                Weft.delete(Journal.class, Weft.keyOf(this));
                setTimer();
            }
        }

        synchronized LogicalThread<?> payByTask(boolean commits) {
            List<Invoice> unpaid = List.copyOf(invoices);
            return Weft.start(() -> transact(commits, () -> unpaid.getFirst().paid = true));
        }

        boolean isPaid() {
            return invoices.getFirst().paid;
        }

        String show() {
            return entries + " " + note;
        }
    }

    private static Void transact(boolean commits, Box.Code<?> body) throws Exception {
        try {
            Weft.atomically(() -> {
                body.run();
                if (!commits) {
                    throw new ArithmeticException("declined");
                }
                return null;
            });
        } catch (ArithmeticException _) {
            // It is undone.
        }
        return null;
    }

    private static Journal fresh() {
        return Weft.get(Journal.class, UUID.randomUUID().toString());
    }

    /** Made outside a transaction, so that it is none of its tasks, even if that starts it. */
    private static FutureTask<Void> adding(Journal journal, Signal signal, boolean savable) {
        return new FutureTask<>(() -> {
            journal.addByTask(signal, savable);
            return null;
        });
    }

    private static void awaitTasksEntry(Journal journal) throws InterruptedException {
        while (!journal.show().contains("task")) {
            Thread.sleep(1);
        }
    }

    private static void assertFails(Future<?> call, Object scene, Class<? extends Error> error) {
        assertThat(call)
                .as("%s", scene)
                .failsWithin(EVENTUALLY)
                .withThrowableThat()
                .withCauseInstanceOf(error);
    }

    @Test
    void aTaskTellsOfAWriteBesideATransactionOnlyOnceThatHasCommitted() throws Exception {
        for (Signal signal : Signal.values()) {
            for (boolean commits : new boolean[] {false, true}) {
                Journal journal = fresh();
                journal.add("first");
                FutureTask<Void> call = adding(journal, signal, true);
                transact(commits, () -> {
                    journal.add("transaction");
                    POOL.execute(call);
                    awaitTasksEntry(journal);
                    return assertThatThrownBy(() -> call.get(100, TimeUnit.MILLISECONDS), "%s", signal)
                            .isInstanceOf(TimeoutException.class);
                });
                if (commits) {
                    assertThat(call).succeedsWithin(EVENTUALLY);
                    assertThat(journal.show()).isEqualTo("[first, transaction, task] null");
                } else {
                    assertFails(call, signal, ThreadFailedError.class);
                }
            }
        }
    }

    @Test
    void suchATaskLetsTheTransactionHaveItsPrivateLock() throws Exception {
        Journal journal = fresh();
        journal.add("first");
        FutureTask<Void> call = new FutureTask<>(() -> {
            journal.addUnderALockByTask("task");
            return null;
        });
        Weft.atomically(() -> {
            journal.addUnderALock("one");
            POOL.execute(call);
            awaitTasksEntry(journal);
            journal.addUnderALock("two");
            return null;
        });
        assertThat(call).succeedsWithin(EVENTUALLY);
        assertThat(journal.show()).isEqualTo("[first, one, task, two] null");
    }

    @Test
    void aCallFailsIfItsTasksSaveIsRefusedAndNoFutureSaysSo() {
        for (Signal signal : List.of(Signal.values()).reversed()) {
            FutureTask<Void> call = adding(fresh(), signal, false);
            POOL.execute(call);
            assertFails(call, signal, ThreadFailedError.class);
        }
    }

    @Test
    void aCallIsNotRefusedForWhatAnotherHasChanged() throws Exception {
        Journal journal = fresh();
        Future<?> spoiler = POOL.submit(() -> {
            journal.spoilForAWhile();
            return null;
        });
        journal.awaitArrival();
        try {
            journal.setNote("paid");
        } finally {
            journal.letGoOn();
        }
        assertFails(spoiler, "the spoiler", RefusedError.class);
        assertThat(journal.show()).isEqualTo("[] paid");
    }

    @Test
    void aCallThatIsRefusedForAnothersChangeToItsOwnFieldLeavesNoWrite() throws Exception {
        Journal journal = fresh();
        Future<Throwable> payer = POOL.submit(() -> catchThrowable(journal::addAndAwaitAnother));
        journal.awaitArrival();
        journal.setNote("saved");
        Future<Throwable> spoiler = POOL.submit(() -> catchThrowable(journal::spoilForAWhile));
        Throwable outcome = payer.get();
        journal.letGoOn();
        var _ = spoiler.get();
        journal.closeGates();
        assertThat(outcome instanceof RefusedError && journal.show().contains("paid"))
                .as("the entry of a refused call")
                .isFalse();
    }

    @Test
    void aCallFailsIfAnUndoingTakesItsTasksWriteBack() throws Exception {
        Journal journal = fresh();
        journal.add("first");
        FutureTask<Void> call = new FutureTask<>(() -> {
            journal.addByBusyTask();
            return null;
        });
        transact(false, () -> {
            journal.add("transaction");
            POOL.execute(call);
            awaitTasksEntry(journal);
            return null;
        });
        assertFails(call, "the call", ThreadFailedError.class);
    }

    @Test
    void aFutureTakesItsTasksRefusalAndTheCallLives() {
        assertThatThrownBy(fresh()::addByFuture)
                .isInstanceOf(ExecutionException.class)
                .hasCauseInstanceOf(RefusedError.class);
    }

    @Test
    void anUnseenChangeToATransactionsFieldFailsWithThatTransaction() throws Exception {
        Journal journal = fresh();
        journal.add("first");
        FutureTask<Void> call = new FutureTask<>(() -> {
            journal.addUnseen();
            return null;
        });
        transact(false, () -> {
            journal.setNote("held");
            POOL.execute(call);
            journal.awaitArrival();
            journal.add("transaction");
            journal.letGoOn();
            return assertThatThrownBy(() -> call.get(500, TimeUnit.MILLISECONDS))
                    .isInstanceOf(TimeoutException.class);
        });
        assertThat(catchThrowable(call::get) != null || journal.show().contains("task"))
                .as("an error, or the entry")
                .isTrue();
    }

    @Test
    void aTasksWriteAfterItsDeletionIsRefusedAndUndoesThat() {
        Journal journal = fresh();
        journal.add("old");
        assertThatThrownBy(journal.restartByTask()::join).hasMessageContaining("deleted by its own method");
        assertThat(journal.show()).isEqualTo("[old] null");
    }

    @Test
    void soIsAWriteAfterTheDeletionOfAStateThatCannotBeSaved() {
        Journal journal = fresh();
        journal.add("old");
        assertThatThrownBy(() -> journal.restart(false)).hasMessageContaining("deleted by its own method");
        assertThat(journal.show()).isEqualTo("[old] null");
    }

    @Test
    void aFiringThatSetsATimerAfterItsDeletionIsTriedAgain() {
        Journal journal = fresh();
        journal.setTimer();
        assertThat(POOL.submit(() -> Weft.get(Box.class, Weft.keyOf(journal)).awaitCount(2)))
                .succeedsWithin(EVENTUALLY);
    }

    @Test
    void aTransactionInAnObjectsTaskHasItsChangesToThatObjectsParts() throws Exception {
        for (boolean commits : new boolean[] {false, true}) {
            Journal journal = fresh();
            journal.payByTask(commits).join();
            assertThat(journal.isPaid()).isEqualTo(commits);
        }
    }
}
