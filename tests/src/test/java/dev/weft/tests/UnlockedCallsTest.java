package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Strangers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A call without the monitor must save all that it has told of, and none of another thread's hold. */
@OnCluster
class UnlockedCallsTest {
    @Shared
    static class Ledger {
        private final Map<String, Integer> balances = new ConcurrentHashMap<>(Map.of("a", 100, "b", 100));

        synchronized void move(Box approval) throws InterruptedException {
            balances.merge("a", -30, Integer::sum);
            approval.awaitCount(approval.add(1) + 1);
            balances.merge("b", 30, Integer::sum);
        }

        void open(String account) {
            balances.putIfAbsent(account, 0);
        }

        synchronized String show() {
            return new TreeMap<>(balances).toString();
        }
    }

    void move() throws InterruptedException {
        Weft.get(Ledger.class, "ledger").move(Weft.get(Box.class, "approval"));
    }

    @Test
    @KnownBug(value = "half-a-hold", failsWith = "but was: \"\\{a=70, b=100}\"")
    void aCallThatChangesNothingSavesNoPartOfADeadClientsHold() throws Exception {
        Ledger ledger = Weft.get(Ledger.class, "ledger");
        Faults.spawn("mover", UnlockedCallsTest.class, "move");
        Weft.get(Box.class, "approval").awaitCount(1);
        LogicalThread<?> stranger = Strangers.call(() -> ledger.open("b"));
        Faults.killClient("mover");
        stranger.join(EVENTUALLY);
        assertThat(retrying(ledger::show)).isEqualTo("{a=100, b=100}");
    }

    /** Its hash code is drawn at the first use, so the field is no cache. */
    static final class Ticket {
        private int hash;

        @Override
        public boolean equals(Object other) {
            return other == this;
        }

        @Override
        public int hashCode() {
            if (hash == 0) {
                hash = ThreadLocalRandom.current().nextInt();
            }
            return hash;
        }
    }

    @Shared
    static class Desk {
        private final Ticket ticket = new Ticket();
        private int visits;

        int code() {
            return ticket.hashCode();
        }

        synchronized int visit() {
            return ++visits;
        }
    }

    @Test
    void aHashCodeThatACallHasDrawnOutlastsAnUndoneTransaction() throws Exception {
        Desk desk = Weft.get(Desk.class, "desk");
        desk.visit();
        Semaphore holds = new Semaphore(0);
        Semaphore mayEnd = new Semaphore(0);
        LogicalThread<?> holder = Weft.start(() -> Weft.atomically(() -> {
            desk.visit();
            holds.release();
            mayEnd.acquire();
            throw new ArithmeticException("no funds");
        }));
        holds.acquire();
        LogicalThread<Integer> first = Weft.start(desk::code);
        Strangers.giveTime(first);
        mayEnd.release();
        assertThatThrownBy(() -> holder.join(EVENTUALLY)).hasCauseInstanceOf(ArithmeticException.class);
        int drawn = first.join(EVENTUALLY);
        desk.visit(); // The monitor is free only once the undoing is over.
        assertThat(desk.code()).as("the ticket's second code").isEqualTo(drawn);
    }

    enum Signal {
        VOLATILE,
        MAP,
        FUTURE,
        LATCH,
        QUEUE,
        STATIC,
        UNREAD_LATCH,
        LOCK
    }

    /** These belong to the solvers' process. */
    private static final class Local {
        static final CompletableFuture<Integer> FUTURE = new CompletableFuture<>();
        static final CountDownLatch LATCH = new CountDownLatch(1);
        static final Queue<Integer> QUEUE = new LinkedBlockingQueue<>();
        static final CountDownLatch UNREAD_LATCH = new CountDownLatch(1);
        static final Queue<Integer> FED = new LinkedBlockingQueue<>();
        static volatile boolean done;
        static volatile boolean relayed;
        static volatile boolean holderPolls;
        static volatile boolean isSearching = true;
        static volatile int round;
        static final AtomicInteger COUNTED = new AtomicInteger();
    }

    @Shared
    static class Solver {
        private final List<Integer> lines = new ArrayList<>();
        private final Map<String, Integer> results = new ConcurrentHashMap<>();
        private final Lock lock = new ReentrantLock();
        private volatile boolean found;
        private int best;

        int solve(Signal signal) throws InterruptedException {
            best = 42;
            switch (signal) {
                case VOLATILE -> found = true;
                case MAP -> results.put("route", 42);
                case FUTURE -> Local.FUTURE.complete(42);
                case LATCH -> Local.LATCH.countDown();
                case QUEUE -> Local.QUEUE.add(42);
                case STATIC -> Local.done = true;
                case UNREAD_LATCH -> Local.UNREAD_LATCH.countDown();
                case LOCK -> {
                    lock.lock();
                    try {
                        found = true;
                    } finally {
                        lock.unlock();
                    }
                }
            }
            Thread.sleep(600_000);
            return best;
        }

        int bestIfSignalled(Signal signal) {
            boolean signalled = switch (signal) {
                case MAP -> results.containsKey("route");
                case FUTURE -> Local.FUTURE.isDone();
                case LATCH -> Local.LATCH.getCount() == 0;
                case QUEUE -> Local.QUEUE.poll() != null;
                case STATIC -> Local.done;
                case UNREAD_LATCH -> Local.UNREAD_LATCH.getCount() == 0;
                case VOLATILE, LOCK -> found;
            };
            return signalled ? best : -1;
        }

        void improve(int rounds) throws InterruptedException {
            while (best < rounds) {
                Local.round = ++best;
            }
            Thread.sleep(600_000);
        }

        void improveAndCount(int rounds) throws InterruptedException {
            while (best < rounds) {
                best++;
                Local.COUNTED.incrementAndGet();
            }
            Thread.sleep(600_000);
        }

        int counted() {
            return Local.COUNTED.get();
        }

        /** The last round takes far longer than all before it, with their saves. */
        void improveEverMoreSlowly(int rounds) throws InterruptedException {
            long began = System.nanoTime();
            while (best < rounds - 1) {
                Local.round = ++best;
            }
            Thread.sleep(Duration.ofNanos(System.nanoTime() - began).multipliedBy(11));
            improve(rounds);
        }

        /** Returns how many of its lines it has queued. Only the first signal has a change to tell of. */
        int feed(int count) {
            List<Integer> own = lines;
            for (int i = 0; i < count; i++) {
                own.add(i);
            }
            Local.FED.clear();
            own.forEach(Local.FED::add);
            return Local.FED.size();
        }

        int round() {
            return Local.round;
        }

        int best() {
            return best;
        }
    }

    private static Solver solver(Signal signal) {
        return Weft.get(Solver.class, "{solvers}" + signal);
    }

    @Test
    void aWriteThatARunningCallHasSignalledOutlivesTheNode() throws Exception {
        for (Signal signal : Signal.values()) {
            Weft.start(() -> solver(signal).solve(signal));
            // These two are heard in another object, so no reader saves for the solver.
            Solver listener = signal == Signal.STATIC || signal == Signal.UNREAD_LATCH
                    ? Weft.get(Solver.class, "{solvers}listener")
                    : solver(signal);
            while (listener.bestIfSignalled(signal) < 0) {
                Thread.sleep(20);
            }
        }
        Faults.kill(Weft.get(Box.class, "{solvers}").node());
        List<Signal> lost = new ArrayList<>();
        for (Signal signal : Signal.values()) {
            if (retrying(solver(signal)::best) != 42) {
                lost.add(signal);
            }
        }
        assertThat(lost).as("signals whose write was lost").isEmpty();
    }

    /** How the result of a task that computes on comes to be known. */
    enum Way {
        A_HOLDER_RETURNS_IT,
        A_CALL_POSTS_IT,
        A_CALL_PUTS_IT_IN_A_STATIC,
        AN_INTERRUPT,
        A_WRAPPED_SET
    }

    @Shared
    static class Searcher {
        private volatile int best;
        private int plain;

        /** It never blocks, which would save. */
        private static void computeOn() {
            while (Local.isSearching) {
                Thread.onSpinWait();
            }
        }

        private void startAndPoll() throws InterruptedException {
            Thread.ofPlatform().start(() -> {
                best = 42;
                computeOn();
            });
            while (best == 0) {
                Thread.sleep(1);
            }
        }

        void startForAHolder() {
            Thread.ofPlatform().start(() -> {
                while (!Local.holderPolls) {
                    LockSupport.parkNanos(1_000_000);
                }
                best = 42;
                computeOn();
            });
        }

        synchronized void pollAsHolder() throws InterruptedException {
            Local.holderPolls = true;
            while (best == 0) {
                Thread.sleep(1);
            }
        }

        void post(Box board) throws InterruptedException {
            startAndPoll();
            board.add(best);
            Thread.sleep(600_000);
        }

        void putInAStatic() throws InterruptedException {
            startAndPoll();
            Local.relayed = true;
            Thread.sleep(600_000);
        }

        void awaitSignal(boolean byInterrupt) {
            LogicalThread<?> caller = Weft.currentThread();
            Set<String> done = Collections.newSetFromMap(new ConcurrentHashMap<>());
            Thread.ofPlatform().start(() -> {
                plain = 42;
                if (byInterrupt) {
                    caller.interrupt();
                } else {
                    done.add("first");
                }
                computeOn();
            });
            while (!Thread.interrupted() && done.isEmpty()) {
                LockSupport.parkNanos(1_000_000);
            }
        }

        int result() {
            return best + plain;
        }
    }

    private static Searcher searcher(Way way) {
        return Weft.get(Searcher.class, "{searchers}" + way);
    }

    @Test
    void soDoesATasksWriteThatHasBeenPassedOn() throws Exception {
        Box board = Weft.get(Box.class, "{searchers}");
        searcher(Way.A_HOLDER_RETURNS_IT).startForAHolder();
        searcher(Way.A_HOLDER_RETURNS_IT).pollAsHolder();
        Weft.start(() -> {
            searcher(Way.A_CALL_POSTS_IT).post(board);
            return null;
        });
        board.awaitCount(42);
        Weft.start(() -> {
            searcher(Way.A_CALL_PUTS_IT_IN_A_STATIC).putInAStatic();
            return null;
        });
        while (!board.call(() -> Local.relayed)) {
            Thread.sleep(20);
        }
        searcher(Way.AN_INTERRUPT).awaitSignal(true);
        searcher(Way.A_WRAPPED_SET).awaitSignal(false);
        Faults.kill(board.node());
        List<Way> lost = new ArrayList<>();
        for (Way way : Way.values()) {
            if (retrying(searcher(way)::result) != 42) {
                lost.add(way);
            }
        }
        assertThat(lost).as("ways whose write was lost").isEmpty();
    }

    @Test
    void aCallThatOnlyGoesOnSignallingDoesNotSaveEachTime() throws Exception {
        Solver solver = Weft.get(Solver.class, "feeder");
        assertThat(Weft.start(() -> solver.feed(200_000)).join(EVENTUALLY)).isEqualTo(200_000);
    }

    @Test
    void aCallThatHasSignalledOftenSavesAgainOnceItHasTheTime() throws Exception {
        String key = "{slow}solver";
        Solver solver = Weft.get(Solver.class, key);
        LogicalThread<?> caller = Weft.start(() -> {
            solver.improveEverMoreSlowly(70);
            return null;
        });
        while (Weft.get(Solver.class, "{slow}listener").round() != 70) {
            Thread.sleep(20);
        }
        List<Integer> saved = Weft.scan(Solver.class, it -> Weft.keyOf(it).equals(key), it -> it.best)
                .toList();
        caller.interrupt();
        assertThat(saved).containsExactly(70);
    }

    @Test
    @Tag("long")
    void soDoesOneThatItHasToldOfInAStaticAfterManyOthers() throws Exception {
        Solver solver = Weft.get(Solver.class, "{rounds}solver");
        Weft.start(() -> {
            solver.improve(100);
            return null;
        });
        while (Weft.get(Solver.class, "{rounds}listener").round() != 100) {
            Thread.sleep(20);
        }
        Faults.kill(Weft.get(Box.class, "{rounds}").node());
        assertThat(retrying(solver::best))
                .as("the last round that was heard of")
                .isEqualTo(100);
    }

    @Test
    @Tag("long")
    @KnownBug(value = "call-signals-before-its-save", failsWith = "the last round that was heard of")
    void orByACounterAfterManyOthers() throws Exception {
        Solver solver = Weft.get(Solver.class, "{counts}solver");
        Weft.start(() -> {
            solver.improveAndCount(100);
            return null;
        });
        while (Weft.get(Solver.class, "{counts}listener").counted() != 100) {
            Thread.sleep(20);
        }
        Faults.kill(Weft.get(Box.class, "{counts}").node());
        assertThat(retrying(solver::best))
                .as("the last round that was heard of")
                .isEqualTo(100);
    }
}
