package dev.weft.tests.operations;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.OnLoad;
import dev.weft.OnTimer;
import dev.weft.PerProcess;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Timers;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@OnCluster(nodes = 4)
class ScanTest {
    @Shared
    static class Order {
        private final List<Integer> items = new ArrayList<>();
        private final Set<Depot> depots = new HashSet<>();
        private final Timers timers = new Timers();
        private transient int total;

        @OnLoad
        synchronized void addUp() {
            total = items.stream().mapToInt(item -> item).sum();
            timers.set("review", Duration.ofDays(1));
        }

        @OnTimer
        void review(String name) {}

        synchronized int add(int item) {
            items.add(item);
            total += item;
            return total;
        }

        synchronized void serveFrom(Depot depot) {
            depots.add(depot);
        }

        synchronized int total() {
            return total;
        }
    }

    @Shared
    static class RushOrder extends Order {}

    /** As a key, it must be asked for its hash. */
    @Shared
    static class Depot {
        private int zone = 7;

        @Override
        public int hashCode() {
            return zone;
        }

        @Override
        public boolean equals(Object other) {
            return this == other;
        }
    }

    @Shared
    static class Pallet {
        private int number;

        synchronized int label(int next) {
            number = next;
            return number;
        }
    }

    /** Its hook gives it to a static, as the manual advises. */
    @Shared
    static class Dock {
        @PerProcess
        static final Map<String, Dock> LOADED = new ConcurrentHashMap<>();

        private int bookings;

        @OnLoad
        void register() {
            LOADED.put(Weft.keyOf(this), this);
        }

        synchronized int book() {
            notifyAll();
            return Thread.holdsLock(this) ? ++bookings : -1;
        }

        int bookThroughTheStatic() throws Exception {
            String key = Weft.keyOf(this);
            return Weft.start(() -> LOADED.get(key).book()).join();
        }
    }

    /** Its hook gives a part to a static, and its own method changes that there. */
    @Shared
    static class Yard {
        @PerProcess
        static final AtomicReference<List<String>> TRUCKS = new AtomicReference<>();

        private final List<String> trucks = new ArrayList<>();

        @OnLoad
        void publish() {
            TRUCKS.set(trucks);
        }

        synchronized int parkAfterAScan() {
            var _ = Weft.scan(Yard.class, _ -> true, Weft::keyOf).toList();
            TRUCKS.get().add("truck");
            return trucks.size();
        }
    }

    /** Only its real body is in the static. */
    @Shared
    static class Crane {
        @PerProcess
        static final AtomicReference<Crane> LIVE = new AtomicReference<>();

        private int lifts;

        /** It keeps the body in the heap. */
        private transient Object motor;

        int lift() {
            motor = motor == null ? new Object() : motor;
            LIVE.set(this);
            return ++lifts;
        }
    }

    /** A thread of the application's own, which gets its jobs by a queue. */
    static class Worker {
        @PerProcess
        static final BlockingQueue<Runnable> JOBS = new LinkedBlockingQueue<>();

        static {
            Thread.ofPlatform().daemon().start(() -> {
                try {
                    while (true) {
                        JOBS.take().run();
                    }
                } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                }
            });
        }

        static int await(IntSupplier job) {
            CompletableFuture<Integer> result = new CompletableFuture<>();
            JOBS.add(() -> {
                try {
                    result.complete(job.getAsInt());
                } catch (Throwable e) {
                    result.completeExceptionally(e);
                }
            });
            return result.join();
        }
    }

    @Shared
    static class Meter {
        @PerProcess
        static final Map<String, BlockingQueue<IntSupplier>> PUT_OFF = new ConcurrentHashMap<>();

        private final Map<String, Integer> limits = new HashMap<>(Map.of("day", 1));
        private final int[] peaks = {1};
        private int ticks;

        boolean resetAPartLater(boolean array) {
            return putOff(Weft.keyOf(this), () -> {
                if (array) {
                    peaks[0] = 1;
                    return 1;
                }
                return limits.put("day", 1);
            });
        }

        boolean sumLater() {
            return putOff(Weft.keyOf(this), () -> {
                int sum = peaks[0] + limits.get("day") + new ArrayList<>(limits.values()).size();
                for (Map.Entry<String, Integer> limit : limits.entrySet()) {
                    sum += limit.getValue();
                }
                return sum;
            });
        }

        static boolean putOff(String key, IntSupplier job) {
            return PUT_OFF.computeIfAbsent(key, _ -> new LinkedBlockingQueue<>())
                    .add(job);
        }

        boolean tickLater() {
            return putOff(Weft.keyOf(this), () -> tick());
        }

        boolean setLater(int value) {
            return putOff(Weft.keyOf(this), () -> set(value));
        }

        synchronized int set(int value) {
            ticks = value;
            return ticks;
        }

        int runAndKeepPutOff() {
            return Worker.await(PUT_OFF.get(Weft.keyOf(this)).element());
        }

        boolean readLater() {
            return putOff(Weft.keyOf(this), () -> ticks);
        }

        int runPutOff() {
            return Worker.await(PUT_OFF.get(Weft.keyOf(this)).remove());
        }

        synchronized int tick() {
            return ++ticks;
        }

        synchronized int count() {
            return ticks;
        }

        int tickOnTheWorker() {
            Worker.await(() -> ++ticks);
            return Worker.await(() -> tick());
        }
    }

    /** The process's one instance is made at its first use, and ticks meters in the background. */
    static class Ticker {
        @PerProcess
        private static Ticker instance;

        final BlockingQueue<String> keys = new LinkedBlockingQueue<>();
        final CompletableFuture<Integer> first = new CompletableFuture<>();

        static synchronized Ticker get() {
            if (instance == null) {
                instance = new Ticker();
                var _ = Executors.newSingleThreadScheduledExecutor()
                        .scheduleWithFixedDelay(instance::flush, 50, 50, TimeUnit.MILLISECONDS);
            }
            return instance;
        }

        void flush() {
            String key = keys.poll();
            if (key != null) {
                first.complete(Weft.get(Meter.class, key).tick());
            }
        }
    }

    @Shared
    static class Turnstile {
        synchronized void open() {}

        int pass() throws Exception {
            Ticker.get().keys.add(Weft.keyOf(this));
            return Ticker.get().first.get(30, TimeUnit.SECONDS);
        }
    }

    /** An initialiser gives one of its parts to a static. */
    @Shared
    static class Berth {
        @PerProcess
        static final AtomicReference<List<String>> LISTED = new AtomicReference<>();

        private final List<String> ships = new ArrayList<>();
        final transient boolean isListed = list(ships);

        static boolean list(List<String> ships) {
            LISTED.set(ships);
            return true;
        }

        synchronized void moor(String ship) {
            LISTED.get().add(ship);
        }

        synchronized int count() {
            return ships.size();
        }
    }

    /** Its load fetches from another object in a task, which has ended when the load does. */
    @Shared
    static class Quay {
        private int ships;
        final transient CompletableFuture<Integer> rate = prefetch();

        static CompletableFuture<Integer> prefetch() {
            CompletableFuture<Integer> rate = CompletableFuture.supplyAsync(
                    () -> Weft.get(Meter.class, "rate").tick());
            rate.exceptionally(_ -> 0).join();
            return rate;
        }

        synchronized void moor() {
            ships++;
        }
    }

    private final String prefix = UUID.randomUUID() + "/";

    private Order order(String name) {
        return Weft.get(Order.class, prefix + name);
    }

    private <R> List<R> scan(Function<Order, R> view) {
        String start = prefix;
        return Weft.scan(Order.class, order -> Weft.keyOf(order).startsWith(start), view)
                .toList();
    }

    @Test
    void itShowsPrivateCopiesOfExactlyThatClassAfterTheirHook() throws Exception {
        order("a").add(1);
        order("a").serveFrom(Weft.get(Depot.class, prefix));
        order("b").add(2);
        order("gone").add(3);
        Weft.delete(Order.class, prefix + "gone");
        Weft.get(RushOrder.class, prefix + "rush").add(4);

        assertThat(scan(order -> order.add(10))).containsExactlyInAnyOrder(11, 12);
        assertThat(scan(Order::total)).containsExactlyInAnyOrder(1, 2);
        assertThat(scan(order -> order.depots.size())).containsExactlyInAnyOrder(1, 0);
        assertThat(scan(_ -> null)).containsExactly(null, null);
        assertThat(scan(Function.identity())).extracting(Order::total).containsExactlyInAnyOrder(1, 2);
        assertThat(Box.fresh()
                        .call(() -> Weft.scan(RushOrder.class, Predicate.not(_ -> false), Order::total)
                                .toList()))
                .containsExactly(4);
    }

    @Test
    void itTakesNoMonitorAndSeesNoOpenTransaction() throws Exception {
        order("a").add(1);
        CountDownLatch written = new CountDownLatch(1);
        CountDownLatch scanned = new CountDownLatch(1);
        LogicalThread<Integer> writer = Weft.start(() -> Weft.atomically(() -> {
            int sum = order("a").add(10) + order("new").add(20);
            written.countDown();
            scanned.await();
            return sum;
        }));
        written.await();
        assertThat(scan(Order::total)).containsExactly(1);
        String made = prefix + "new";
        assertThat(Weft.exists(Order.class, made)).isFalse();
        assertThat(Box.fresh().call(() -> Weft.keys(Order.class))).doesNotContain(made);

        scanned.countDown();
        writer.join(EVENTUALLY);
        assertThat(scan(Order::total)).containsExactlyInAnyOrder(11, 20);
    }

    @Test
    void itsCodeMayThrowAndMayUseNoOtherObject() {
        order("a").add(1);
        Order other = order("unmade");
        List<Function<Order, Object>> uses =
                List.of(_ -> other.total(), _ -> Weft.exists(Order.class, "any"), _ -> Weft.start(other::total), _ -> {
                    synchronized (other) {
                        return 0;
                    }
                });
        for (Function<Order, Object> use : uses) {
            assertThatThrownBy(() -> scan(use)).isInstanceOf(RefusedError.class).hasMessageContaining("only a copy");
        }
        assertThat(Weft.exists(Order.class, prefix + "unmade")).isFalse();
        assertThatThrownBy(() -> scan(order -> 1 / (order.total() - 1))).isInstanceOf(ArithmeticException.class);
        assertThatThrownBy(() -> Weft.atomically(() -> scan(Order::total))).isInstanceOf(RefusedError.class);
    }

    @Test
    void aCopyThatIsLeftInAStaticLeadsToTheRealObject() throws Exception {
        Dock dock = Weft.get(Dock.class, prefix);
        dock.book();
        assertThat(Weft.scan(Dock.class, _ -> true, Weft::keyOf)).contains(prefix);
        assertThat(dock.bookThroughTheStatic()).isEqualTo(2);
        assertThat(dock.book()).isEqualTo(3);
    }

    @Test
    void aChangeToAPartThatACopyHasLeftInAStaticIsRefused() {
        assertThatThrownBy(Weft.get(Yard.class, prefix)::parkAfterAScan).hasMessageContaining("a scan's copy");
    }

    @Test
    void aCopysJobOnTheApplicationsOwnWorkerChangesTheCopy() {
        String key = prefix;
        Weft.get(Meter.class, key).tick();
        assertThat(Weft.scan(Meter.class, meter -> Weft.keyOf(meter).equals(key), Meter::tickOnTheWorker))
                .containsExactly(3);
        assertThat(Weft.get(Meter.class, key).tick()).isEqualTo(2);
    }

    @Test
    void aJobThatAViewAwaitsNeverChangesTheRealObject() {
        String key = prefix;
        Weft.get(Dock.class, key).book();
        Throwable refusal = catchThrowable(() -> bookOnTheWorker(key));
        assertThat(Weft.get(Dock.class, key).book()).isEqualTo(2);
        if (refusal != null) {
            assertThat(refusal).hasMessageContaining("scan's copy");
        }
    }

    @Test
    @KnownBug(value = "scans-queued-job-is-refused", failsWith = "the scan is still using it")
    void aViewsOwnJobOnTheApplicationsWorkerChangesTheCopy() {
        Weft.get(Dock.class, prefix).book();
        assertThat(bookOnTheWorker(prefix)).containsExactly(2);
    }

    @Test
    void aJobThatAViewLeavesInAQueueDoesNotChangeTheRealObject() {
        String key = prefix;
        Meter real = Weft.get(Meter.class, key);
        real.tick();
        assertThat(Weft.scan(Meter.class, meter -> Weft.keyOf(meter).equals(key), Meter::tickLater))
                .containsExactly(true);
        assertThatThrownBy(real::runPutOff).hasMessageContaining("a scan's copy");
        assertThat(real.tick()).as("the real meter's next tick").isEqualTo(2);
    }

    @Test
    void aLateJobsRetryIsRefusedToo() {
        String key = prefix;
        Meter real = Weft.get(Meter.class, key);
        real.tick();
        assertThat(Weft.scan(Meter.class, meter -> Weft.keyOf(meter).equals(key), meter -> meter.setLater(0)))
                .containsExactly(true);
        assertThatThrownBy(real::runAndKeepPutOff).hasMessageContaining("a scan's copy");
        assertThatThrownBy(real::runPutOff).hasMessageContaining("a scan's copy");
    }

    @Test
    void aLateJobsStoreOfTheCopysOwnValueIsNotLost() {
        String key = prefix;
        Meter real = Weft.get(Meter.class, key);
        real.tick();
        assertThat(Weft.scan(Meter.class, meter -> Weft.keyOf(meter).equals(key), meter -> meter.setLater(1)))
                .containsExactly(true);
        real.tick();
        Throwable refusal = catchThrowable(real::runPutOff);
        if (refusal == null) {
            assertThat(real.tick())
                    .as("the tick after a store that was not refused")
                    .isEqualTo(2);
        } else {
            assertThat(refusal).hasMessageContaining("a scan's copy");
        }
    }

    @Test
    void norIsSuchAStoreIntoAPart() {
        String key = prefix;
        Meter real = Weft.get(Meter.class, key);
        real.tick();
        for (boolean array : new boolean[] {false, true}) {
            assertThat(Weft.scan(Meter.class, it -> Weft.keyOf(it).equals(key), it -> it.resetAPartLater(array)))
                    .containsExactly(true);
            assertThatThrownBy(real::runPutOff).hasMessageContaining("a scan's copy");
        }
        assertThat(Weft.scan(Meter.class, it -> Weft.keyOf(it).equals(key), Meter::sumLater))
                .containsExactly(true);
        assertThat(real.runPutOff()).isEqualTo(4);
    }

    @Test
    void aJobThatAViewLeavesInAQueueMayReadTheCopy() {
        String key = prefix;
        Meter real = Weft.get(Meter.class, key);
        real.tick();
        assertThat(Weft.scan(Meter.class, meter -> Weft.keyOf(meter).equals(key), Meter::readLater))
                .containsExactly(true);
        real.tick();
        assertThat(real.runPutOff()).isEqualTo(1);
    }

    @Test
    @KnownBug(value = "scans-late-job-reaches-the-object", failsWith = "the real meter's next tick")
    void aJobThatIsWrittenOutsideTheClassDoesNotChangeTheRealObject() {
        String key = prefix;
        Meter real = Weft.get(Meter.class, key);
        real.tick();
        assertThat(Weft.scan(
                        Meter.class, meter -> Weft.keyOf(meter).equals(key), meter -> Meter.putOff(key, meter::tick)))
                .containsExactly(true);
        var _ = catchThrowable(real::runPutOff);
        assertThat(real.tick()).as("the real meter's next tick").isEqualTo(2);
    }

    @Test
    void aCopyThatAViewHandsToOtherCodeShowsTheRealObject() {
        String key = prefix;
        Meter real = Weft.get(Meter.class, key);
        real.tick();
        assertThat(Weft.scan(Meter.class, it -> Weft.keyOf(it).equals(key), it -> Meter.putOff(key, it::count)))
                .containsExactly(true);
        real.tick();
        assertThat(real.runPutOff()).isEqualTo(2);
    }

    private static List<Integer> bookOnTheWorker(String key) {
        return Weft.scan(Dock.class, dock -> Weft.keyOf(dock).equals(key), dock -> Worker.await(dock::book))
                .toList();
    }

    @Test
    void aSingletonThatAScanIsFirstToUseServesEverybody() throws Exception {
        Turnstile turnstile = Weft.get(Turnstile.class, prefix);
        turnstile.open();
        assertThat(Weft.scan(Turnstile.class, _ -> true, _ -> Ticker.get().keys.size()))
                .containsExactly(0);
        assertThat(turnstile.pass()).isEqualTo(1);
    }

    @Test
    void noWriteIsLostInAPartThatACopysInitialiserLeftInAStatic() {
        Berth berth = Weft.get(Berth.class, prefix);
        berth.moor("Kestrel");
        assertThat(Weft.scan(Berth.class, _ -> true, Weft::keyOf)).containsExactly(prefix);
        Throwable refusal = catchThrowable(() -> berth.moor("Tern"));
        assertThat(berth.count()).isEqualTo(refusal instanceof RefusedError ? 1 : 2);
    }

    @Test
    void theRefusalOfAnInitialisersTaskGoesOnlyToThatTask() {
        Weft.get(Quay.class, prefix).moor();
        assertThat(Weft.scan(Quay.class, _ -> true, quay -> quay.ships)).containsExactly(1);
    }

    @Test
    void aCopyHasAMonitorOfItsOwn() {
        String key = prefix;
        Weft.get(Dock.class, key).book();
        assertThat(Weft.scan(Dock.class, dock -> Weft.keyOf(dock).equals(key), Dock::book))
                .containsExactly(2);
        assertThat(Weft.get(Dock.class, key).book()).isEqualTo(2);
    }

    @Test
    void itsCodeMayNotUseARealBodyFromAStatic() {
        Crane crane = Weft.get(Crane.class, prefix);
        crane.lift();
        assertThatThrownBy(() -> Weft.scan(
                                Crane.class,
                                _ -> true,
                                _ -> CompletableFuture.supplyAsync(
                                                () -> Crane.LIVE.get().lift())
                                        .join())
                        .toList())
                .hasMessageContaining("only a copy");
        assertThat(crane.lift()).isEqualTo(2);
    }

    @Test
    void itsTasksMayUseTheCopyAndNoOtherObject() {
        order("a").add(1);
        Order other = order("unmade");
        assertThat(scan(order ->
                        CompletableFuture.supplyAsync(() -> order.add(10)).join()))
                .containsExactly(11);
        assertThat(scan(order -> IntStream.range(0, 1_000)
                        .parallel()
                        .map(_ -> order.add(1))
                        .max()
                        .orElseThrow()))
                .containsExactly(1_001);
        assertThatThrownBy(() ->
                        scan(_ -> CompletableFuture.supplyAsync(() -> CompletableFuture.supplyAsync(() -> other.add(1))
                                        .join())
                                .join()))
                .hasMessageContaining("only a copy");
        assertThat(order("a").total()).isEqualTo(1);
        assertThat(Weft.exists(Order.class, prefix + "unmade")).isFalse();
    }

    @Test
    void itsCodeMayNotSignalAThread() throws Exception {
        order("a").add(1);
        CountDownLatch scanned = new CountDownLatch(1);
        LogicalThread<Boolean> waiter = Weft.start(() -> scanned.await(1, TimeUnit.MINUTES));
        for (boolean cancels : new boolean[] {true, false}) {
            assertThatThrownBy(() -> scan(_ -> {
                        if (cancels) {
                            waiter.cancel();
                        } else {
                            waiter.interrupt();
                        }
                        return 0;
                    }))
                    .hasMessageContaining("only a copy");
        }
        scanned.countDown();
        assertThat(waiter.join(EVENTUALLY)).isTrue();
    }

    /** Each result fills a good part of a page, so the scan stands in the middle of many shards when they move. */
    @Test
    void itGivesEachObjectOnceWhileShardsMove() throws Exception {
        List<Integer> numbers = IntStream.range(0, 1_500).boxed().toList();
        for (LogicalThread<Integer> maker : numbers.stream()
                .map(number ->
                        Weft.start(() -> Weft.get(Pallet.class, "" + number).label(number)))
                .toList()) {
            maker.join();
        }
        String node = Box.fresh().node();
        Faults.kill(node);
        Faults.awaitReady();

        Iterator<int[]> scan = Weft.scan(Pallet.class, _ -> true, pallet -> {
                    int[] large = new int[30_000];
                    Arrays.fill(large, Integer.MAX_VALUE);
                    large[0] = pallet.number;
                    return large;
                })
                .iterator();
        List<Integer> seen = new ArrayList<>();
        Stream.generate(scan::next).limit(100).forEach(large -> seen.add(large[0]));
        Faults.start(node);
        Faults.awaitBalance();
        scan.forEachRemaining(large -> seen.add(large[0]));

        assertThat(seen).containsExactlyInAnyOrderElementsOf(numbers);
    }
}
