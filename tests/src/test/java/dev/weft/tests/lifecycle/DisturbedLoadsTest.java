package dev.weft.tests.lifecycle;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Watch.assertHeldUp;
import static dev.weft.tests.harness.Watch.endsWithin;
import static dev.weft.tests.harness.Watch.eventually;
import static dev.weft.tests.harness.Watch.outcomeOf;
import static dev.weft.tests.lifecycle.MakingTest.gate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.OnLoad;
import dev.weft.OnTimer;
import dev.weft.RefusedError;
import dev.weft.Retry;
import dev.weft.Shared;
import dev.weft.Timers;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What becomes of a constructor or a load that meets a signal, a transaction, a timer, a deletion or a crash. */
@OnCluster(nodes = 1)
class DisturbedLoadsTest {
    private static <T> T fresh(Class<T> type) {
        return Weft.get(type, UUID.randomUUID().toString());
    }

    /** Undoes the change. Its object has a transient field, so the next use loads it afresh. */
    private static void unload(Runnable change) {
        assertThatThrownBy(() -> Weft.atomically(() -> {
                    change.run();
                    throw new ArithmeticException();
                }))
                .isInstanceOf(ArithmeticException.class);
    }

    /** Its hook hands its takings in to a ledger. */
    @Shared
    static class Till {
        int takings;
        transient int uses;

        @OnLoad
        synchronized void handIn() {
            int amount = takings;
            if (amount > 0) {
                gate(this).add(1);
                takings = 0;
                Weft.get(Box.class, "ledger").add(amount);
            }
        }

        synchronized int take(int amount) {
            uses++;
            return takings += amount;
        }
    }

    @Test
    void aDeadlockOfTwoTransactionsSavesNoHalfOfAHook() throws Exception {
        Box ledger = Weft.get(Box.class, "ledger");
        Till till = fresh(Till.class);
        ledger.add(0);
        till.take(100);
        unload(() -> till.take(1));
        CountDownLatch hasLedger = new CountDownLatch(1);
        CountDownLatch hookWaits = new CountDownLatch(1);
        LogicalThread<Integer> older = Weft.start(() -> Weft.atomically(() -> {
            ledger.count();
            hasLedger.countDown();
            hookWaits.await();
            return till.take(0);
        }));
        hasLedger.await();
        LogicalThread<Integer> younger = Weft.start(() -> Weft.atomically(() -> till.take(0)));
        gate(till).awaitCount(1);
        assertHeldUp(older);
        hookWaits.countDown();
        older.join(EVENTUALLY);
        younger.join(EVENTUALLY);
        assertThat(till.take(0) + ledger.count())
                .as("the money in the till and the ledger")
                .isEqualTo(100);
    }

    /** Its hook hands its takings in to the ledger of its name, once the test lets it. */
    @Shared
    static class Stall {
        int takings;
        transient int uses;

        @OnLoad
        synchronized void handIn() throws InterruptedException {
            int amount = takings;
            if (amount > 0) {
                gate(this).add(1);
                gate(this).awaitCount(2);
                takings = 0;
                ledger().add(amount);
            }
        }

        private Box ledger() {
            return Weft.get(Box.class, "ledger of " + Weft.keyOf(this));
        }

        synchronized int take(int amount) {
            uses++;
            return takings += amount;
        }
    }

    @Test
    void ifBothAreInHooksTheOneWhoseHookIsCutIsTold() throws Exception {
        List<Stall> stalls = List.of(fresh(Stall.class), fresh(Stall.class));
        List<Box> ledgers = stalls.stream().map(Stall::ledger).toList();
        List<LogicalThread<Integer>> threads = new ArrayList<>();
        for (int i = 0; i < 2; i++) {
            Stall stall = stalls.get(i);
            Box othersLedger = ledgers.get(1 - i);
            stall.take(100);
            unload(() -> stall.take(1));
            threads.add(Weft.start(() -> Weft.atomically(() -> {
                othersLedger.count();
                return stall.take(0);
            })));
            gate(stall).awaitCount(1);
        }
        stalls.forEach(stall -> gate(stall).add(1));
        assertThat(outcomeOf(threads.getFirst())).isEqualTo(0);
        assertThat(ledgers.getFirst().count()).isEqualTo(100);
        assertThat(outcomeOf(threads.getLast()))
                .as("the outcome of the transaction whose hook was cut")
                .isInstanceOfSatisfying(
                        RefusedError.class, refusal -> assertThat(refusal).hasMessageContaining("@OnLoad"));
    }

    /** It stops if its thread is interrupted, as solvers do. */
    static final class Solver {
        static volatile boolean isSlow;
        static volatile boolean hasBegun;

        private Solver() {}

        record Route(int length) {}

        static Route solve(List<Integer> legs) {
            while (isSlow && !legs.isEmpty()) {
                hasBegun = true;
                if (Thread.interrupted()) {
                    throw legs.getFirst() == 100 ? new CancellationException() : new IllegalStateException("stopped");
                }
            }
            return new Route(legs.stream().mapToInt(leg -> leg).sum());
        }
    }

    @Shared
    static class Tour {
        private final List<Integer> legs = new ArrayList<>();
        private transient Solver.Route route = Solver.solve(legs);

        synchronized void add(int leg) {
            legs.add(leg);
            route = Solver.solve(legs);
        }

        synchronized int length() {
            return route.length();
        }
    }

    @Test
    void aCancelDuringALoadLeavesNoWrongTransientField() throws Exception {
        Tour tour = fresh(Tour.class);
        Box node = Box.fresh();
        Box bookings = Box.fresh();
        tour.add(100);
        unload(() -> tour.add(1));
        node.call(() -> Solver.isSlow = true);
        LogicalThread<Long> plan = Weft.start(() -> tour.length() + bookings.add(1));
        eventually(() -> node.call(() -> Solver.hasBegun));
        plan.cancel();
        endsWithin(FAILURE_LIMIT, plan);
        node.call(() -> Solver.isSlow = false);
        outcomeOf(plan);
        assertThat(tour.length()).as("the length that a later caller reads").isEqualTo(100);
        assertThat(bookings.count()).isZero();
    }

    @Test
    void norDoesAnInterruptOrADeadlineWhateverTheInitialiserThrows() throws Exception {
        for (boolean byDeadline : List.of(false, true)) {
            Tour tour = fresh(Tour.class);
            Box node = Box.fresh();
            tour.add(7);
            unload(() -> tour.add(1));
            node.call(() -> Solver.hasBegun = false);
            node.call(() -> Solver.isSlow = true);
            LogicalThread<Integer> plan =
                    Weft.start(() -> byDeadline ? Weft.within(Duration.ofSeconds(1), tour::length) : tour.length());
            if (!byDeadline) {
                eventually(() -> node.call(() -> Solver.hasBegun));
                plan.interrupt();
            }
            endsWithin(FAILURE_LIMIT, plan);
            node.call(() -> Solver.isSlow = false);
            assertThat(outcomeOf(plan)).isInstanceOfAny(IllegalStateException.class, TimeoutException.class);
            assertThat(tour.length()).as("the length that a later caller reads").isEqualTo(7);
        }
    }

    /** Its constructor has another object give it a number, and then waits before it sets its capacity. */
    @Shared
    static class Dock {
        private final int capacity;
        int number;
        int ships = 0;
        transient int uses;

        Dock() throws Exception {
            Dock self = this;
            Box.fresh().locked(() -> self.number(1));
            gate(this).add(1);
            gate(this).awaitCount(2);
            capacity = 4;
        }

        synchronized int number(int given) {
            number = given;
            return number;
        }

        synchronized int berth() {
            uses++;
            return number + ships++;
        }

        int capacity() {
            return capacity;
        }
    }

    static void useDock() {
        Weft.get(Dock.class, "north").capacity();
    }

    @Test
    void aFieldThatAFailedConstructorHadYetToSetIsNotServed() throws Exception {
        Dock dock = Weft.get(Dock.class, "north");
        Faults.spawn("first-user", DisturbedLoadsTest.class, "useDock");
        gate(dock).awaitCount(1);
        Faults.killClient("first-user");
        LogicalThread<Integer> reader = Weft.start(Retry.DEFAULT, dock::capacity);
        Object outcome = outcomeOf(reader);
        if (outcome instanceof RefusedError || outcome instanceof IllegalStateException) {
            assertThat((Throwable) outcome).hasMessageFindingMatch("capacity|construct");
        } else {
            assertThat(outcome).as("the final field").isEqualTo(4);
        }
        assertThat(dock.berth()).as("the fields that are as they should be").isOne();
        unload(dock::berth);
        assertThatThrownBy(() -> dock.number(dock.capacity)).hasMessageContaining("Dock.capacity");
        gate(dock).add(1);
        Weft.delete(Dock.class, "north");
        assertThat(dock.capacity()).isEqualTo(4);
    }

    interface Sized {
        int size();
    }

    /** As a dock, but its code comes to the unset field in other ways. */
    @Shared
    static class Shed implements Sized {
        private int capacity;
        private final List<String> goods = new ArrayList<>();

        @SuppressWarnings("UnnecessaryLambda")
        private final IntSupplier lambda = () -> capacity;

        private final Sized inner = new Sized() {
            @Override
            public int size() {
                return capacity;
            }
        };
        private final transient int twice = 2 * capacity;

        Shed() throws Exception {
            Shed self = this;
            Box.fresh().locked(self::store);
            gate(this).add(1);
            gate(this).awaitCount(2);
            capacity = 4;
        }

        synchronized int store() {
            goods.add("crate");
            return goods.size();
        }

        @Override
        public int size() {
            return capacity;
        }

        int byInterface() {
            return ((Sized) this).size();
        }

        int byLambda() {
            return lambda.getAsInt();
        }

        int byInnerObject() {
            return inner.size();
        }

        int byTransient() {
            return twice;
        }

        int byReflection() throws ReflectiveOperationException {
            return Shed.class.getDeclaredField("capacity").getInt(this);
        }
    }

    static void useShed() {
        Weft.get(Shed.class, "shed").size();
    }

    @Test
    void norInAnyOtherWay() throws Exception {
        Shed shed = Weft.get(Shed.class, "shed");
        Faults.spawn("first-user", DisturbedLoadsTest.class, "useShed");
        gate(shed).awaitCount(1);
        Faults.killClient("first-user");
        assertThat(Weft.start(Retry.DEFAULT, shed::store).join()).isEqualTo(2);
        List<Callable<?>> reads = List.of(
                shed::byInterface,
                shed::byLambda,
                shed::byInnerObject,
                shed::byTransient,
                shed::byReflection,
                () -> Weft.scan(Shed.class, _ -> true, Shed::size).toList());
        assertThat(reads).allSatisfy(read -> assertThatThrownBy(read::call).hasMessageContaining("Shed.capacity"));
        assertThat(Weft.scan(Shed.class, _ -> true, Shed::store)).containsExactly(3);
    }

    /** As a dock, but its constructor ends, and gives its field zero. */
    @Shared
    static class Slip {
        private final int depth;
        int number;
        transient int uses;

        Slip() throws Exception {
            Slip self = this;
            Box.fresh().locked(() -> self.number(1));
            depth = number - 1;
        }

        synchronized int number(int given) {
            uses++;
            number = given;
            return number + depth;
        }
    }

    @Test
    void aConstructorThatEndsLeavesNoSuchField() {
        Slip slip = fresh(Slip.class);
        slip.number(2);
        unload(() -> slip.number(3));
        assertThat(slip.number(4)).isEqualTo(4);
    }

    /** Its hook throws once, at its second load. */
    @Shared
    static class Auction {
        private final Timers timers = new Timers();
        private final List<String> steps = new ArrayList<>();
        transient long loads;

        @OnLoad
        void count() {
            loads = gate(this).add(1);
            if (loads == 2) {
                throw new IllegalStateException("try again");
            }
        }

        synchronized void plan() {
            timers.set("open", Duration.ofSeconds(3));
            timers.set("close", Duration.ofMillis(3_300));
        }

        @OnTimer
        synchronized void step(String name) {
            steps.add(name);
        }

        synchronized List<String> steps() {
            return List.copyOf(steps);
        }
    }

    @Test
    void timersKeepTheirOrderAfterALoadThatThrew() throws Exception {
        Auction auction = fresh(Auction.class);
        unload(() -> fresh(Auction.class).step("warms the code"));
        auction.plan();
        unload(() -> auction.step("undone"));
        gate(auction).awaitCount(3);
        eventually(() -> auction.steps().size() == 2);
        assertThat(auction.steps())
                .containsOnly("open", "close")
                .as("the order of the firings")
                .startsWith("open");
    }

    @Shared
    static class Login {
        private boolean expired;
        transient int uses;

        @OnLoad
        void sweep() {
            if (expired) {
                Weft.delete(Login.class, Weft.keyOf(this));
            }
        }

        synchronized void expire() {
            uses++;
            expired = true;
        }

        synchronized String use() {
            uses++;
            return expired ? "expired" : "new";
        }
    }

    @Test
    void aHookDeletesItsObjectOrIsToldWhyNot() throws Exception {
        Login login = fresh(Login.class);
        login.expire();
        unload(login::use);
        Object outcome = outcomeOf(Weft.start(login::use));
        if (outcome instanceof RefusedError refusal) {
            assertThat(refusal.getMessage())
                    .as("the reason")
                    .doesNotContain("another thread")
                    .containsPattern("hook|OnLoad");
        } else {
            assertThat(outcome).isEqualTo("new");
        }
    }

    @Shared
    static class Rates {
        @OnLoad
        void load() throws InterruptedException {
            if (Weft.keyOf(this).startsWith("locked")) {
                synchronized (this) {
                    fetch();
                }
            } else {
                fetch();
            }
        }

        private void fetch() throws InterruptedException {
            gate(this).add(1);
            gate(this).awaitCount(2);
        }

        int use() {
            return 1;
        }
    }

    @Test
    void tryLockKeepsItsLimitWhileTheHolderIsInTheHook() throws Exception {
        assertTryLockEnds("locked", false);
    }

    @Test
    void alsoBehindAHookWithoutTheMonitorAndInATransaction() throws Exception {
        assertTryLockEnds("free", false);
        assertTryLockEnds("free, in a transaction", true);
    }

    private static boolean tryFor(Rates rates) throws InterruptedException {
        return Weft.tryLock(rates, Duration.ofMillis(200), () -> {});
    }

    private static void assertTryLockEnds(String key, boolean inTransaction) throws Exception {
        Rates rates = Weft.get(Rates.class, key);
        Weft.start(rates::use);
        gate(rates).awaitCount(1);
        LogicalThread<Boolean> trying =
                Weft.start(() -> inTransaction ? Weft.atomically(() -> tryFor(rates)) : tryFor(rates));
        boolean hasEnded = endsWithin(Duration.ofMillis(1_500), trying);
        gate(rates).add(1);
        assertThat(hasEnded).as("whether tryLock has ended").isTrue();
        assertThat(trying.join()).isFalse();
    }

    @Shared
    static class Cart {
        private int items;

        Cart() {
            clear();
        }

        final synchronized void clear() {
            items = 0;
        }

        synchronized int add() {
            return ++items;
        }
    }

    /** Meets another thread at each of many new carts. */
    private static void fillCarts(AtomicInteger arrivals, long endNanos, Consumer<Cart> use) {
        for (int i = 0; i < 20_000; i++) {
            Cart cart = Weft.get(Cart.class, "{shop}" + i);
            arrivals.incrementAndGet();
            long due = System.nanoTime();
            while (arrivals.get() < 2 * i + 2 && due - endNanos < 0) {
                due = System.nanoTime();
            }
            if (due - endNanos >= 0) {
                return;
            }
            due += ThreadLocalRandom.current().nextInt(20_000);
            while (System.nanoTime() - due < 0) {
                Thread.onSpinWait();
            }
            use.accept(cart);
        }
    }

    /** Returns the last cart that both threads came to. */
    private static Cart raceForNewCarts() throws InterruptedException {
        AtomicInteger arrivals = new AtomicInteger();
        long end = System.nanoTime() + Duration.ofSeconds(25).toNanos();
        Thread.ofPlatform().daemon().start(() -> fillCarts(arrivals, end, cart -> Weft.atomically(cart::add)));
        Thread.ofPlatform().daemon().start(() -> fillCarts(arrivals, end, Cart::add));
        for (int seen = -1; seen != arrivals.get(); Thread.sleep(3_000)) {
            seen = arrivals.get();
        }
        return Weft.get(Cart.class, "{shop}" + (arrivals.get() / 2 - 1));
    }

    @Test
    @Tag("long")
    void aTransactionAndAPlainCallCanMakeAnObjectAtOnce() throws Exception {
        Cart last = Weft.get(Box.class, "{shop}").call(DisturbedLoadsTest::raceForNewCarts);
        LogicalThread<Integer> later = Weft.start(last::add);
        assertThat(endsWithin(Duration.ofSeconds(20), later))
                .as("whether a later call has ended")
                .isTrue();
        assertThat(later.join()).isPositive();
    }
}
