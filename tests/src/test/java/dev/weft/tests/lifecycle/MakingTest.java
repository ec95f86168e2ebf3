package dev.weft.tests.lifecycle;

import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import dev.weft.tests.harness.Promises;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The rules between an object's maker, its holder and its deleter. */
@OnCluster(nodes = 3)
class MakingTest {
    private static final Duration LIMIT = Duration.ofSeconds(20);

    /** How long a thread is watched, which must not get on. */
    private static final Duration A_WHILE = Duration.ofMillis(300);

    private static <T> T fresh(Class<T> type) {
        return Weft.get(type, UUID.randomUUID().toString());
    }

    /** A counter by which an object's code and its test take turns. */
    static Box gate(Object object) {
        return Weft.get(Box.class, "gate of " + Weft.keyOf(object));
    }

    private static <T> T inTime(Callable<T> code) throws Exception {
        return Weft.start(code).join(LIMIT);
    }

    private static void isHeldUp(LogicalThread<?> thread) {
        assertThatThrownBy(() -> thread.join(A_WHILE)).isInstanceOf(TimeoutException.class);
    }

    /** An undoing makes an object with a cache load afresh. */
    abstract static class Reloadable {
        transient boolean cached = true;

        @Nullable
        Object spoiler;

        synchronized void spoil() {
            spoiler = Thread.currentThread();
        }

        String node() {
            return Weft.nodeName();
        }
    }

    private static void unload(Reloadable object) {
        assertThatThrownBy(object::spoil).isInstanceOf(RefusedError.class);
    }

    // Hooks

    @Shared
    static class Counting extends Reloadable {
        int loads;
        final Queue<Integer> byTask = new ConcurrentLinkedQueue<>();

        @OnLoad
        void count() {
            loads++;
            CompletableFuture.runAsync(() -> byTask.add(loads)).join();
        }

        synchronized String show() {
            return loads + " " + byTask.size();
        }
    }

    @Shared
    static class Outbox extends Reloadable {
        final List<Integer> owed = new ArrayList<>();

        @OnLoad
        synchronized void deliver() {
            for (int amount : owed) {
                gate(this).add(amount);
            }
            owed.clear();
        }

        synchronized void owe(int amount) {
            owed.add(amount);
        }

        synchronized int pending() {
            return owed.size();
        }
    }

    @Test
    void whatAHookWritesIsSaved() {
        Counting counting = fresh(Counting.class);
        Outbox outbox = fresh(Outbox.class);
        outbox.owe(10);
        for (int loads = 1; loads < 4; loads++) {
            assertThat(counting.show()).isEqualTo(loads + " " + loads);
            unload(counting);
            unload(outbox);
            assertThat(outbox.pending()).isZero();
        }
        assertThat(gate(outbox).count()).isEqualTo(10);
    }

    /** Its hook stops halfway, once the test has asked for that. */
    @Shared
    static class Catalog extends Reloadable {
        transient int price;

        @OnLoad
        void index() throws InterruptedException {
            if (gate(this).count() == 1) {
                gate(this).add(1);
                gate(this).awaitCount(3);
            }
            price = 300;
        }

        synchronized int price() {
            return price;
        }
    }

    @Shared
    static class Order extends Reloadable {
        transient int total;

        @OnLoad
        void price() {
            total = 2 * Weft.get(Catalog.class, Weft.keyOf(this)).price();
        }

        int total() {
            return total;
        }
    }

    @Test
    void aHookWaitsForAnotherThatDoesNotWaitForIt() throws Exception {
        Order order = fresh(Order.class);
        Catalog catalog = Weft.get(Catalog.class, Weft.keyOf(order));
        unload(order);
        unload(catalog);
        gate(catalog).add(1);
        LogicalThread<Integer> price = Weft.start(catalog::price);
        gate(catalog).awaitCount(2);
        LogicalThread<Integer> total = Weft.start(order::total);
        isHeldUp(total);
        gate(catalog).add(1);
        assertThat(List.of(price.join(LIMIT), total.join(LIMIT))).containsExactly(300, 600);
    }

    /** Each of a ring calls the next from its hook, once all their hooks have begun. */
    @Shared
    static class Link extends Reloadable {
        @Nullable
        Link next;

        int visits;

        @OnLoad
        void visitNext() throws InterruptedException {
            if (next != null) {
                Box all = Weft.get(Box.class, "ring");
                all.add(1);
                all.awaitCount(3);
                next.visit();
            }
        }

        void link(Link to) {
            next = to;
        }

        synchronized int visit() {
            return ++visits;
        }
    }

    @Test
    void hooksThatWaitForEachOtherAreLetInAndTheirWritesAreSaved() throws Exception {
        List<Link> ring = List.of(fresh(Link.class), fresh(Link.class), fresh(Link.class));
        IntStream.range(0, 3).forEach(i -> ring.get(i).link(ring.get((i + 1) % 3)));
        ring.forEach(MakingTest::unload);
        for (var thread : ring.stream().map(link -> Weft.start(link::node)).toList()) {
            thread.join(LIMIT);
        }
        unload(ring.get(0));
        assertThat(ring.get(0).visit()).isEqualTo(2);
    }

    /** Two of them ask each other from their hooks, each by way of an executor. */
    @Shared
    static class Twin extends Reloadable {
        @Nullable
        Twin other;

        @OnLoad
        void greet() throws Exception {
            Twin greeted = other;
            if (greeted != null) {
                Box both = Weft.get(Box.class, "twins");
                both.add(1);
                both.awaitCount(2);
                try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
                    executor.submit(greeted::node).get();
                }
            }
        }

        void pair(Twin with) {
            other = with;
        }
    }

    /** constructor-deadlock */
    @Test
    void soAreHooksThatWaitForEachOtherThroughAnExecutor() throws Exception {
        List<Twin> twins = List.of(fresh(Twin.class), fresh(Twin.class));
        twins.get(0).pair(twins.get(1));
        twins.get(1).pair(twins.get(0));
        twins.forEach(MakingTest::unload);
        for (var thread : twins.stream().map(twin -> Weft.start(twin::node)).toList()) {
            assertThat(thread.join(LIMIT)).startsWith("node-");
        }
    }

    // Makers and holders of other objects

    /** Its constructor and its hook say that they have begun, and then need the depot's monitor. */
    @Shared
    static class Truck extends Reloadable {
        int cargo = 7;

        @OnLoad
        void register() {
            gate(this).add(1);
            depotOf(this).add(1);
        }

        int add(int more) {
            return cargo += more;
        }
    }

    private static Box depotOf(Truck truck) {
        return Weft.get(Box.class, "depot of " + Weft.keyOf(truck));
    }

    /** constructor-deadlock */
    @Test
    void aHolderThatTheMakerWaitsForIsLetIn() throws Exception {
        for (boolean joins : List.of(false, true)) {
            Truck truck = fresh(Truck.class);
            for (int round = 1; round <= 2; round++) {
                int made = round;
                LogicalThread<Integer> maker = inTime(() -> {
                    synchronized (depotOf(truck)) {
                        LogicalThread<Integer> first = Weft.start(() -> truck.add(0));
                        gate(truck).awaitCount(made);
                        int cargo = joins ? Weft.start(() -> truck.add(1)).join() : truck.add(1);
                        assertThat(cargo).isEqualTo(7 + made);
                        return first;
                    }
                });
                assertThat(maker.join(LIMIT)).isEqualTo(7 + made);
                unload(truck);
            }
        }
    }

    /** Calls a lorry under a private lock, which the lorry's constructor needs. */
    @Shared
    static class Yard {
        final Lock lock = new ReentrantLock();
        final Object monitor = new Object();
        final Barrier barrier = new Barrier();

        static class Barrier {
            synchronized <T> T pass(Box.Code<T> code) throws Exception {
                return code.run();
            }
        }

        <T> T unlocked(Box.Code<T> code) throws Exception {
            return code.run();
        }

        <T> T locked(Box.Code<T> code) throws Exception {
            if (Weft.keyOf(this).equals("method")) {
                return barrier.pass(code);
            }
            if (Weft.keyOf(this).startsWith("monitor")) {
                synchronized (monitor) {
                    return code.run();
                }
            }
            lock.lock();
            try {
                return code.run();
            } finally {
                lock.unlock();
            }
        }
    }

    @Shared
    static class Lorry {
        final int cargo;

        Lorry() throws Exception {
            cargo = 7;
            gate(this).add(1);
            Weft.get(Yard.class, Weft.keyOf(this)).locked(() -> null);
        }

        int cargo() {
            return cargo;
        }
    }

    private static int weighWhileItIsMade(String key, Duration limit) throws Exception {
        Lorry lorry = Weft.get(Lorry.class, key);
        return Weft.start(() -> Weft.get(Yard.class, key).locked(() -> {
                    Weft.start(lorry::cargo);
                    gate(lorry).awaitCount(1);
                    return lorry.cargo();
                }))
                .join(limit);
    }

    @Test
    void soIsTheHolderOfAReentrantLock() throws Exception {
        assertThat(weighWhileItIsMade("lock", LIMIT)).isEqualTo(7);
    }

    /** constructor-deadlock */
    @Test
    void soIsTheHolderOfAPlainObjectsMonitor() throws Exception {
        assertThat(weighWhileItIsMade("monitor", LIMIT)).isEqualTo(7);
    }

    @Test
    void alsoIfTheMakerNeedsItForASynchronizedMethod() throws Exception {
        assertThat(weighWhileItIsMade("method", Duration.ofSeconds(3))).isEqualTo(7);
    }

    @Shared
    static class Ramp {
        @PerProcess
        static final CountDownLatch LOWERED = new CountDownLatch(1);

        Ramp() throws InterruptedException {
            gate(this).add(1);
            LOWERED.await();
        }

        int width() {
            return 3;
        }
    }

    @Test
    @Tag("long")
    @KnownBug(value = "constructor-deadlock", failsWith = "TimeoutException: thread .* has not ended")
    void alsoTheThreadThatWouldOpenTheMakersLatch() throws Exception {
        Ramp ramp = Weft.get(Ramp.class, "{ramp}");
        Weft.start(ramp::width);
        gate(ramp).awaitCount(1);
        LogicalThread<Integer> opener =
                Weft.start(() -> Weft.get(Box.class, "{ramp}").call(() -> {
                    try {
                        return ramp.width();
                    } finally {
                        Ramp.LOWERED.countDown();
                    }
                }));
        assertThat(opener.join(Promises.FAILURE_LIMIT)).isEqualTo(3);
    }

    /** As a ramp, with a latch or a future of its own. */
    @Shared
    static class Bridge {
        @PerProcess
        static final CountDownLatch LATCH = new CountDownLatch(1);

        @PerProcess
        static final CompletableFuture<Boolean> FUTURE = new CompletableFuture<>();

        private final int width;

        Bridge() throws InterruptedException {
            gate(this).add(1);
            if (Weft.keyOf(this).endsWith("latch")) {
                LATCH.await();
            } else {
                FUTURE.join();
            }
            width = 3;
        }

        int width() {
            return width;
        }
    }

    @Test
    @Tag("long")
    void itIsRefusedInTheEndAndTheMakerGoesOn() throws Exception {
        List<LogicalThread<Integer>> makers = new ArrayList<>();
        List<LogicalThread<Integer>> openers = new ArrayList<>();
        for (String key : List.of("{bridge}latch", "{bridge}future")) {
            Bridge bridge = Weft.get(Bridge.class, key);
            makers.add(Weft.start(bridge::width));
            gate(bridge).awaitCount(1);
            openers.add(Weft.start(() -> Weft.get(Box.class, key).call(() -> {
                assertThatThrownBy(bridge::width)
                        .isInstanceOf(RefusedError.class)
                        .hasMessageContaining("has not begun");
                if (key.endsWith("latch")) {
                    Bridge.LATCH.countDown();
                } else {
                    Bridge.FUTURE.complete(true);
                }
                return bridge.width();
            })));
        }
        for (LogicalThread<Integer> thread :
                Stream.concat(openers.stream(), makers.stream()).toList()) {
            assertThat(thread.join(Duration.ofSeconds(90))).isEqualTo(3);
        }
    }

    @Test
    void butNobodyWhileAnotherThreadHasThatMonitor() throws Exception {
        Yard yard = Weft.get(Yard.class, "monitor of another");
        Lorry lorry = Weft.get(Lorry.class, Weft.keyOf(yard));
        Box turn = Box.fresh();
        Weft.start(() -> yard.locked(() -> turn.add(1) + turn.awaitCount(2)));
        turn.awaitCount(1);
        Weft.start(lorry::cargo);
        gate(lorry).awaitCount(1);
        LogicalThread<Integer> visitor = Weft.start(() -> yard.unlocked(lorry::cargo));
        isHeldUp(visitor);
        turn.add(1);
        assertThat(visitor.join(LIMIT)).isEqualTo(7);
    }

    /** Leaves a block by an exception, and then queues at another plain object. */
    @Shared
    static class Weighbridge {
        final Object monitor = new Object();
        final Yard.Barrier barrier = new Yard.Barrier();

        <T> T locked(Box.Code<T> code) throws Exception {
            synchronized (monitor) {
                return code.run();
            }
        }

        <T> T barred(Box.Code<T> code) throws Exception {
            return barrier.pass(code);
        }

        void stumble(Box gate) throws Exception {
            try {
                synchronized (monitor) {
                    throw new IllegalStateException("stumbled");
                }
            } catch (IllegalStateException _) {
                gate.add(1);
            }
            barrier.pass(() -> null);
        }
    }

    @Shared
    static class Tanker {
        final int cargo;

        Tanker() throws Exception {
            Weft.get(Weighbridge.class, Weft.keyOf(this)).stumble(gate(this));
            cargo = 7;
        }

        int cargo() {
            return cargo;
        }
    }

    @Test
    void norTheHolderOfAMonitorThatTheMakerHasLeftByAnException() throws Exception {
        Weighbridge bridge = fresh(Weighbridge.class);
        Tanker tanker = Weft.get(Tanker.class, Weft.keyOf(bridge));
        Box turn = Box.fresh();
        Weft.start(() -> bridge.barred(() -> turn.add(1) + turn.awaitCount(2)));
        turn.awaitCount(1);
        Weft.start(tanker::cargo);
        gate(tanker).awaitCount(1);
        LogicalThread<Integer> visitor = Weft.start(() -> bridge.locked(tanker::cargo));
        isHeldUp(visitor);
        turn.add(1);
        assertThat(visitor.join(LIMIT)).isEqualTo(7);
    }

    @Shared
    static class Fleet {
        final List<Van> vans = new ArrayList<>();

        synchronized void add(Van van) {
            van.number(vans.size() + 1);
            vans.add(van);
        }

        synchronized int size() {
            return vans.size();
        }
    }

    @Shared
    static class Van {
        int number;

        Van() throws InterruptedException {
            Weft.get(Fleet.class, Weft.keyOf(this)).add(this);
            if (Weft.keyOf(this).equals("faulty")) {
                throw new IllegalStateException("no wheels");
            }
            if (gate(this).add(1) == 1) {
                Thread.sleep(Long.MAX_VALUE);
            }
        }

        synchronized void number(int given) {
            number = given;
        }

        synchronized int number() {
            return number;
        }
    }

    static void useVan() {
        Weft.get(Van.class, "van").number();
    }

    @Test
    void aConstructorDoesNotRunAgainOnceAnotherObjectHasWrittenToItsObject() throws Exception {
        Van van = Weft.get(Van.class, "van");
        Faults.spawn("first-user", MakingTest.class, "useVan");
        gate(van).awaitCount(1);
        Faults.killClient("first-user");
        int number = retrying(van::number);
        assertThat(number).isEqualTo(1);
        assertThat(Weft.get(Fleet.class, "van").size()).isEqualTo(1);

        assertThatThrownBy(Weft.get(Van.class, "faulty")::number).hasMessage("no wheels");
        assertThat(Weft.exists(Van.class, "faulty")).isFalse();
    }

    @Shared
    static class Trailer {
        final List<String> loads = new ArrayList<>(List.of("rope"));
        final String plate;

        Trailer() throws Exception {
            Trailer self = this;
            Box.fresh().call(Weft.keyOf(this).equals("read") ? self::weigh : self::stow);
            if (gate(this).add(1) == 1) {
                Thread.sleep(Long.MAX_VALUE);
            }
            plate = Weft.keyOf(this);
        }

        synchronized int weigh() {
            return loads.stream().mapToInt(String::length).sum();
        }

        synchronized boolean stow() {
            return loads.add("tarp");
        }

        String plate() {
            return plate;
        }
    }

    static void useTrailers() {
        Weft.start(Weft.get(Trailer.class, "written")::plate);
        Weft.get(Trailer.class, "read").plate();
    }

    @Test
    void aCallbackThatOnlyReadsLeavesNoHalfConstructedObject() throws Exception {
        Trailer read = Weft.get(Trailer.class, "read");
        Trailer written = Weft.get(Trailer.class, "written");
        Faults.spawn("trailers-user", MakingTest.class, "useTrailers");
        gate(read).awaitCount(1);
        gate(written).awaitCount(1);
        Faults.killClient("trailers-user");
        assertThat(retrying(read::plate)).isEqualTo("read");
        int weight = retrying(written::weigh);
        assertThat(weight).isEqualTo(8);
        assertThat(gate(written).count()).as("runs of its constructor").isOne();
    }

    @Shared
    static class Kiosk {
        int sales;

        int sellWhenTheMonitorIsTaken() throws InterruptedException {
            gate(this).add(1);
            gate(this).awaitCount(2);
            synchronized (this) {
                return ++sales;
            }
        }
    }

    @Test
    void aDeleterDoesNotKeepTheMonitorFromTheCallThatItWaitsFor() throws Exception {
        Kiosk kiosk = fresh(Kiosk.class);
        LogicalThread<Integer> sale = Weft.start(kiosk::sellWhenTheMonitorIsTaken);
        gate(kiosk).awaitCount(1);
        LogicalThread<Boolean> deleter = Weft.start(() -> Weft.delete(Kiosk.class, Weft.keyOf(kiosk)));
        isHeldUp(deleter);
        gate(kiosk).add(1);
        assertThat(sale.join(LIMIT)).isOne();
        assertThat(deleter.join(LIMIT)).isTrue();
        assertThat(Weft.exists(Kiosk.class, Weft.keyOf(kiosk))).isFalse();
    }

    @Shared
    static class Voucher {
        int value;

        synchronized void set(int given) {
            value = given;
        }

        synchronized void redeemBadly() {
            Weft.delete(Voucher.class, Weft.keyOf(this));
            value = 7;
            throw new IllegalStateException("redeemed");
        }

        synchronized int value() {
            return value;
        }
    }

    @Test
    void aChangeAfterItsOwnDeleteIsRefusedAlsoIfTheMethodThrows() {
        Voucher voucher = Weft.get(Voucher.class, "thrown");
        voucher.set(5);
        assertThatThrownBy(voucher::redeemBadly).isInstanceOf(RefusedError.class);
        assertThat(voucher.value()).isEqualTo(5);
    }

    @Shared
    static class Ticket {
        Ticket() throws InterruptedException {
            if (gate(this).add(1) == 1) {
                Thread.sleep(Long.MAX_VALUE);
            }
        }

        boolean isReady() {
            return true;
        }
    }

    static void useTicket() {
        Weft.get(Ticket.class, "ticket").isReady();
    }

    @Test
    @KnownBug(value = "constructor-runs-twice", failsWith = "the calls that its constructor has made.*but was: 2L")
    void aConstructorWhoseThreadFailsDoesNotRepeatItsCalls() throws Exception {
        Ticket ticket = Weft.get(Ticket.class, "ticket");
        Faults.spawn("buyer", MakingTest.class, "useTicket");
        gate(ticket).awaitCount(1);
        Faults.killClient("buyer");
        assertThat(retrying(ticket::isReady)).isTrue();
        assertThat(gate(ticket).count())
                .as("the calls that its constructor has made")
                .isEqualTo(1);
    }

    @Shared
    static class Network {
        Network() {
            Logger.getLogger("network").fine("building"); // from here on it waits for each save
            Box stop = Weft.get(Box.class, Weft.keyOf(this));
            long start = System.nanoTime();
            while (Promises.since(start).compareTo(Promises.FAILURE_LIMIT.plusSeconds(2)) < 0) {
                stop.add(1);
            }
        }

        boolean isReady() {
            return true;
        }
    }

    @Test
    void aCallerWaitsForAConstructorThatMakesManySaves() throws Exception {
        Network network = Weft.get(Network.class, "{network}");
        assertThat(Promises.joinAll(Promises.startMany(3, network::isReady))).containsOnly(true);
    }

    // Shared keys

    /** Its name is in a field that is read after its neighbours. */
    @Shared
    static class Town {
        final Set<Town> near = new HashSet<>();
        final Set<Road> roads = new HashSet<>();
        final Map<String, String> tags = new HashMap<>();

        record Road(Town to) {
            @Override
            public int hashCode() {
                return to.name().hashCode();
            }

            @Override
            public boolean equals(Object other) {
                return other instanceof Road road && road.to.equals(to);
            }
        }

        synchronized String name() {
            return Objects.requireNonNull(tags.get("name"));
        }

        synchronized void setName(String name) {
            tags.put("name", name);
        }

        synchronized void connect(Town other) {
            near.add(other);
            roads.add(new Road(other));
        }

        synchronized boolean isNear(Town other) {
            return near.contains(other) && roads.contains(new Road(other));
        }

        String node() {
            return Weft.nodeName();
        }

        @Override
        public int hashCode() {
            return Objects.hashCode(tags.get("name"));
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Town town && town.name().equals(name());
        }
    }

    @Shared
    static class Shipment {
        final Timers timers = new Timers();
        boolean open;
        int begun;

        synchronized void place() {
            timers.set("ship", Duration.ZERO);
        }

        @OnTimer
        void ship(String name) throws InterruptedException {
            begun++;
            notifyAll();
            while (!open) {
                wait();
            }
        }

        synchronized void awaitBegun() throws InterruptedException {
            while (begun == 0) {
                wait();
            }
        }

        synchronized int open() {
            open = true;
            notifyAll();
            return begun;
        }
    }

    @Test
    void aLongRingOfKeysLoadsAndEachIsFound() throws Exception {
        List<Town> ring = IntStream.range(0, 2100)
                .mapToObj(i -> Weft.get(Town.class, "{ring}" + i))
                .toList();
        Promises.joinAll(ring.stream()
                .map(town -> Weft.start(() -> {
                    town.setName(Weft.keyOf(town));
                    return null;
                }))
                .toList());
        for (int i = ring.size() - 1; i >= 0; i--) {
            ring.get(i).connect(ring.get((i + 1) % ring.size()));
        }
        ring.get(1).connect(ring.get(0));
        Faults.kill(ring.get(0).node());
        boolean found = retrying(() -> ring.get(0).isNear(ring.get(1)));
        assertThat(found).isTrue();
        assertThat(ring.get(1).isNear(ring.get(0))).isTrue();
        assertThat(ring.get(1000).isNear(ring.get(1001))).isTrue();
    }

    @Test
    void aTimerThatWaitsIsNotFiredAgainWhenItsShardMoves() throws Exception {
        Faults.kill("node-1");
        List<Shipment> shipments = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            shipments.add(retrying(() -> {
                Shipment shipment = fresh(Shipment.class);
                shipment.place();
                shipment.awaitBegun();
                return shipment;
            }));
        }
        Faults.start("node-1");
        Faults.awaitBalance();
        Thread.sleep(2_000); // for the new primary to find the wake-ups, and do wrong
        assertThat(shipments).allMatch(shipment -> shipment.open() == 1);
    }

    // Deleters

    @Shared
    static class Cart {
        final Timers timers = new Timers();
        final Queue<String> lines = new ConcurrentLinkedQueue<>();
        String note = "";

        @Nullable
        Object spoiler;

        synchronized String add(String line) {
            lines.add(line);
            return show();
        }

        void put(String line) {
            lines.add(line);
        }

        String show() {
            return lines + note;
        }

        synchronized void spoil() {
            spoiler = Thread.currentThread();
        }

        synchronized String renew(String line) {
            delete(this);
            Cart next = Weft.get(getClass(), Weft.keyOf(this));
            next.note = "!";
            return next.add(line) + next.note;
        }

        synchronized void refill(String line) {
            delete(this);
            add(line);
        }

        synchronized void expire() {
            timers.set("renewed", Duration.ZERO);
        }

        @OnTimer
        void expired(String name) {
            renew(name);
            gate(this).add(1);
        }
    }

    /** Its constructor takes its monitor. */
    @Shared
    static class LockingCart extends Cart {
        LockingCart() {
            clear();
        }

        final synchronized void clear() {
            lines.clear();
        }
    }

    static boolean delete(Cart cart) {
        return Weft.delete(cart.getClass(), Weft.keyOf(cart));
    }

    private static boolean exists(Cart cart) {
        return Weft.exists(cart.getClass(), Weft.keyOf(cart));
    }

    private static Cart filled(Class<? extends Cart> type) {
        Cart cart = fresh(type);
        cart.add("old");
        return cart;
    }

    @Test
    void aMethodThatHasDeletedItsObjectReachesTheNewOne() throws Exception {
        Cart cart = filled(Cart.class);
        assertThat(cart.renew("new")).isEqualTo("[new]!!");
        assertThat(cart.show()).isEqualTo("[new]!");
        assertThatThrownBy(() -> cart.refill("lost"))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("lines");
        assertThat(cart.show()).isEqualTo("[new]!");
        cart.expire();
        gate(cart).awaitCount(1);
        assertThat(cart.add("last")).isEqualTo("[renewed, last]!");
    }

    static void deleteAndHang() throws InterruptedException {
        Cart emptied = Weft.get(Cart.class, "emptied");
        Cart refilled = Weft.get(LockingCart.class, "refilled");
        synchronized (emptied) {
            synchronized (refilled) {
                delete(emptied);
                delete(refilled);
                refilled.add("new");
                gate(emptied).add(1);
                Thread.sleep(Long.MAX_VALUE);
            }
        }
    }

    @Test
    void aDeleteIsUndoneWithItsHold() throws Exception {
        Cart emptied = Weft.get(Cart.class, "emptied");
        Cart refilled = Weft.get(LockingCart.class, "refilled");
        emptied.add("old");
        refilled.add("old");
        Faults.spawn("deleter", MakingTest.class, "deleteAndHang");
        gate(emptied).awaitCount(1);
        assertThat(exists(emptied)).isFalse();
        assertThat(refilled.show()).isEqualTo("[new]");
        Faults.killClient("deleter");
        assertThat(retrying(() -> emptied.add("a") + refilled.add("b"))).isEqualTo("[old, a][old, b]");

        assertThatThrownBy(() -> {
                    synchronized (refilled) {
                        delete(refilled);
                        refilled.spoil();
                    }
                })
                .isInstanceOf(RefusedError.class);
        assertThat(refilled.show()).isEqualTo("[old, b]");
    }

    @Test
    void aDeleteIsSavedWithItsHold() throws Exception {
        Cart cart = filled(Cart.class);
        synchronized (cart) {
            assertThat(List.of(delete(cart), exists(cart), delete(cart))).containsExactly(true, false, false);
            assertThat(Weft.keys(Cart.class)).doesNotContain(Weft.keyOf(cart));
            cart.add("new");
            assertThat(List.of(exists(cart), delete(cart))).containsExactly(true, true);
        }
        assertThat(exists(cart)).isFalse();

        cart.add("old");
        inTime(() -> {
            synchronized (cart) {
                delete(cart);
                IntStream.range(0, 50).parallel().forEach(_ -> cart.put("x"));
                return null;
            }
        });
        assertThat(cart.lines.size()).isEqualTo(50);
    }

    @Test
    void aCallWithoutTheMonitorGoesOnBesideADeletingHoldAndItsWriteStays() throws Exception {
        for (boolean writes : List.of(false, true)) {
            Cart cart = filled(Cart.class);
            LogicalThread<String> other = Weft.start(() -> {
                gate(cart).awaitCount(1);
                if (writes) {
                    cart.put("other");
                }
                return cart.show();
            });
            assertThatThrownBy(() -> {
                        synchronized (cart) {
                            delete(cart);
                            gate(cart).add(1);
                            assertThat(other.join(LIMIT)).isEqualTo(writes ? "[other]" : "[]");
                            cart.spoil();
                        }
                    })
                    .isInstanceOf(RefusedError.class);
            assertThat(cart.show()).isEqualTo(writes ? "[other]" : "[old]");
        }
    }

    @Test
    void theHolderThatHasDeletedAnObjectMakesItAnew() throws Exception {
        Cart cart = filled(LockingCart.class);
        List<LogicalThread<String>> others = List.of(
                Weft.start(() -> gate(cart).awaitCount(1) + cart.add("other")),
                Weft.start(() -> gate(cart).awaitCount(1) + cart.show()));
        inTime(() -> {
            synchronized (cart) {
                delete(cart);
                gate(cart).add(1);
                others.forEach(MakingTest::isHeldUp);
                return cart.add("holder");
            }
        });
        assertThat(others.get(0).join(LIMIT)).isEqualTo("1[holder, other]");
        assertThat(others.get(1).join(LIMIT)).startsWith("1[holder");
    }

    @Test
    void deletesAmongManyCallersEnd() throws Exception {
        Cart cart = filled(LockingCart.class);
        AtomicBoolean over = new AtomicBoolean();
        List<LogicalThread<Object>> callers = IntStream.range(0, 24)
                .mapToObj(i -> Weft.start(() -> {
                    while (!over.get()) {
                        if (i % 2 == 0) {
                            assertThat(cart.add("x")).contains("x");
                        } else {
                            synchronized (cart) {
                                assertThat(cart.add("x")).isEqualTo(cart.show());
                            }
                        }
                        Thread.sleep(i % 3);
                    }
                    return null;
                }))
                .toList();
        try {
            for (int i = 0; i < 100; i++) {
                inTime(() -> delete(cart));
            }
        } finally {
            over.set(true);
        }
        for (LogicalThread<Object> caller : callers) {
            caller.join(LIMIT);
        }
    }
}
