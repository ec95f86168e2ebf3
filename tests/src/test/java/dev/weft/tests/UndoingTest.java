package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.OnLoad;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What an undoing leaves: the state of a fresh load, and no thread that goes on with something else or sleeps for ever. */
@OnCluster
class UndoingTest {
    private static final Duration SOON = Duration.ofSeconds(15);

    /** The objects of one test, all on one node, and a gate on another in which their holders fail. */
    private static final class Scene {
        private final String tag = freshTag();
        final Box home = get(Box.class);
        final List<Box> others = Box.apart(4).stream()
                .filter(box -> !box.node().equals(home.node()))
                .toList();
        final Box gate = others.getFirst();
        private final List<LogicalThread<?>> doomed = new ArrayList<>();

        private static String freshTag() {
            Faults.awaitBalance();
            return "{" + UUID.randomUUID() + "}";
        }

        <T> T get(Class<T> type) {
            return Weft.get(type, tag);
        }

        /** The code must end in {@link #stayIn}. */
        void doom(Runnable code) {
            doomed.add(Weft.start(() -> {
                code.run();
                return null;
            }));
        }

        void awaitDoomed() throws InterruptedException {
            gate.awaitCount(doomed.size());
        }

        void fail() throws InterruptedException {
            awaitDoomed();
            Faults.kill(gate.node());
            for (LogicalThread<?> thread : doomed) {
                assertThatThrownBy(() -> thread.join(EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
            }
        }
    }

    private static void stayIn(Box gate) {
        gate.add(1);
        try {
            gate.awaitCount(Long.MAX_VALUE);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static void until(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(10);
        }
    }

    private static String outcome(LogicalThread<?> thread) throws InterruptedException {
        try {
            return String.valueOf(thread.join(SOON));
        } catch (ExecutionException e) {
            return e.getCause() instanceof ThreadFailedError ? "failed" : e.toString();
        } catch (TimeoutException e) {
            return "still waits";
        }
    }

    @Shared
    static class Truck {
        private final List<String> loaded = new ArrayList<>();
        private final transient Set<String> index = new HashSet<>();

        @OnLoad
        void rebuild() {
            index.addAll(loaded);
        }

        synchronized void book(String id, Box gate) {
            if (index.add(id)) {
                if (gate != null) {
                    stayIn(gate);
                }
                loaded.add(id);
            }
        }

        synchronized String show() {
            return loaded.toString();
        }
    }

    /** Its holder leaves no mark at all. */
    @Shared
    static class Flag {
        private transient boolean taken;

        synchronized boolean take(Box gate) {
            boolean got = !taken;
            taken = true;
            if (gate != null) {
                stayIn(gate);
            }
            return got;
        }
    }

    @Test
    void aHoldThatChangedOnlyTransientFieldsIsUndone() throws Exception {
        Scene scene = new Scene();
        Truck truck = scene.get(Truck.class);
        Flag flag = scene.get(Flag.class);
        truck.book("a", null);
        scene.doom(() -> truck.book("b", scene.gate));
        scene.doom(() -> flag.take(scene.gate));
        scene.fail();
        assertThat(retrying(() -> {
                    truck.book("b", null);
                    return truck.show() + " " + flag.take(null);
                }))
                .isEqualTo("[a, b] true");
    }

    /** Its result cannot be sent, so the hold is undone. */
    abstract static class Spoilable {
        abstract void work();

        abstract String look();

        synchronized Object workInVain() {
            work();
            return new ThreadLocal<>();
        }

        synchronized String show() {
            return look();
        }
    }

    @Shared
    static class Total extends Spoilable {
        private final List<Integer> pallets = new ArrayList<>(List.of(400, 500));
        private transient int weight;

        @OnLoad
        void addUp() {
            weight = pallets.stream().mapToInt(pallet -> pallet).sum();
        }

        @Override
        void work() {
            pallets.clear();
            weight = 0;
        }

        @Override
        String look() {
            return pallets + " " + weight;
        }
    }

    @Shared
    static class Dock extends Spoilable {
        static final class Bay {
            final String name;
            transient int used;

            Bay(String name) {
                this.name = name;
            }
        }

        private final List<Bay> free = new ArrayList<>(List.of(new Bay("a")));
        private Object note;

        synchronized void workHeld() {
            work();
        }

        @Override
        void work() {
            free.removeFirst().used = 7;
            note = new Thread();
        }

        @Override
        String look() {
            return free.getFirst().name + " " + free.getFirst().used + " " + note;
        }
    }

    @Test
    void aRemovedPartComesBackWithoutTheHoldsTransientValues() {
        Dock dock = new Scene().get(Dock.class);
        assertThat(dock.show()).isEqualTo("a 0 null");
        assertThatThrownBy(dock::workHeld).isInstanceOf(RefusedError.class);
        assertThat(dock.show()).isEqualTo("a 0 null");
    }

    @Shared
    static class Tariff extends Spoilable {
        static final class Lane {
            transient Integer price;
        }

        /** It keeps the object in the heap. */
        private final transient Object guard = new Object();

        private final List<Lane> lanes = new ArrayList<>(List.of(new Lane()));
        private int rate = 2;

        @Override
        void work() {
            rate = 9;
            lanes.getFirst().price = 100 * rate;
        }

        @Override
        String look() {
            synchronized (guard) {
                return rate + " " + lanes.getFirst().price;
            }
        }
    }

    @Shared
    static class Manifest extends Spoilable {
        private final transient StringWriter printed = new StringWriter();
        private int lines;

        @Override
        void work() {
            printed.write("line " + ++lines);
        }

        @Override
        String look() {
            return lines + " [" + printed + "]";
        }
    }

    @Test
    void transientFieldsStartAgainWhateverTheHolderLeftInThem() throws Exception {
        Scene scene = new Scene();
        List<String> shown = new ArrayList<>();
        for (Spoilable object : List.of(scene.get(Total.class), scene.get(Tariff.class), scene.get(Manifest.class))) {
            assertThatThrownBy(object::workInVain).isInstanceOf(RefusedError.class);
            shown.add(retrying(object::show));
        }
        assertThat(shown).containsExactly("[400, 500] 900", "2 null", "0 []");
    }

    static final class Job {
        int pallets;
    }

    @Shared
    static class Yard {
        private final Deque<Job> pending = new ArrayDeque<>();
        private final List<Job> active = new ArrayList<>();
        private int free = 10;
        private boolean open;

        synchronized int load(int pallets, Box gate) {
            Job job = new Job();
            pending.add(job);
            try {
                while (!open) {
                    wait();
                }
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
            free -= pallets;
            job.pallets += pallets;
            if (gate != null) {
                stayIn(gate);
            }
            return job.pallets;
        }

        synchronized boolean assign() {
            return !pending.isEmpty() && active.add(pending.remove());
        }

        synchronized Object addInVain(int toTheFirst) {
            active.add(new Job());
            active.getFirst().pallets += toTheFirst;
            return new ThreadLocal<>();
        }

        synchronized void open() {
            open = true;
            notifyAll();
        }

        synchronized String show() {
            return free + " free, " + active.getFirst().pallets + " loaded";
        }
    }

    @Test
    void aWaiterKeepsItsMovedPartOrFails() throws Exception {
        List<String> found = new ArrayList<>();
        for (int change : new int[] {0, 1}) {
            Yard yard = new Scene().get(Yard.class);
            LogicalThread<Integer> loader = Weft.start(() -> yard.load(5, null));
            until(yard::assign);
            assertThatThrownBy(() -> yard.addInVain(change)).isInstanceOf(RefusedError.class);
            yard.open();
            found.add(outcome(loader) + ": " + yard.show());
        }
        assertThat(found).containsExactly("5: 5 free, 5 loaded", "failed: 10 free, 0 loaded");
    }

    @Test
    void aDeadHoldersWriteToAMovedPartIsUndone() throws Exception {
        Scene scene = new Scene();
        Yard yard = scene.get(Yard.class);
        scene.doom(() -> yard.load(4, scene.gate));
        until(yard::assign);
        yard.open();
        scene.awaitDoomed();
        LogicalThread<String> next = Weft.start(yard::show); // it queues, and so keeps the object in the heap
        scene.fail();
        assertThat(outcome(next)).isEqualTo("10 free, 0 loaded");
    }

    record Ticket(String truck) {}

    @Shared
    static class Line {
        private final Deque<Ticket> line = new ArrayDeque<>();
        private Ticket next = new Ticket("first");
        private boolean open;

        @SuppressWarnings("ReferenceEquality") // that is the point
        synchronized String enter() throws InterruptedException {
            Ticket mine = new Ticket("T-1");
            Ticket generation = next;
            line.add(mine);
            while (!open || line.peek() != mine) {
                wait();
            }
            return next == generation ? "entered" : "entered in another generation";
        }

        synchronized Object prebookInVain(String generation) {
            line.add(new Ticket("T-2"));
            next = new Ticket(generation);
            return new ThreadLocal<>();
        }

        synchronized boolean isEmpty() {
            return line.isEmpty();
        }

        synchronized void open() {
            open = true;
            notifyAll();
        }
    }

    /** A generation that looks like the old one is another object all the same. */
    @Test
    void immutableObjectsKeepTheirIdentity() throws Exception {
        for (String generation : List.of("second", "first")) {
            Line line = new Scene().get(Line.class);
            LogicalThread<String> waiter = Weft.start(line::enter);
            until(() -> !line.isEmpty());
            assertThatThrownBy(() -> line.prebookInVain(generation)).isInstanceOf(RefusedError.class);
            line.open();
            assertThat(outcome(waiter)).as(generation).isEqualTo("entered");
        }
    }

    @Shared
    static class Berths {
        private final Object monitor = new Object();
        private final ReentrantLock lock = new ReentrantLock();
        private final Condition freed = lock.newCondition();
        private int free = 1;

        synchronized void take(Box gate) {
            free--;
            stayIn(gate);
        }

        String awaitOnMonitor(Box arrived) throws InterruptedException {
            synchronized (monitor) {
                while (free == 0) {
                    arrived.add(1);
                    monitor.wait();
                }
                return "served";
            }
        }

        String awaitOnCondition(Box arrived) throws InterruptedException {
            lock.lock();
            try {
                while (free == 0) {
                    arrived.add(1);
                    freed.await();
                }
                return "served";
            } finally {
                lock.unlock();
            }
        }
    }

    @Test
    void aPrivateWaiterDoesNotSleepOnAnUndoneValue() throws Exception {
        Scene scene = new Scene();
        Berths berths = scene.get(Berths.class);
        Box arrived = scene.home;
        scene.doom(() -> berths.take(scene.gate));
        scene.awaitDoomed();
        LogicalThread<String> one = Weft.start(() -> berths.awaitOnMonitor(arrived));
        LogicalThread<String> other = Weft.start(() -> berths.awaitOnCondition(arrived));
        arrived.awaitCount(2);
        scene.fail();
        assertThat(List.of(outcome(one), outcome(other))).isSubsetOf("served", "failed");
    }

    @Shared
    static class Jobs {
        private final Deque<Object> jobs = new ArrayDeque<>();
        private Object note;
        private int waiting;

        synchronized void put(String job) {
            jobs.add(job);
            notify();
        }

        synchronized Object take(String spoilt) throws InterruptedException {
            waiting++;
            while (jobs.isEmpty()) {
                wait();
            }
            Object job = jobs.remove();
            note = spoilt.equals("state") ? new ThreadLocal<>() : note;
            return spoilt.equals("result") ? new ThreadLocal<>() : job;
        }

        synchronized int waiting() {
            return waiting;
        }
    }

    @Test
    void aRefusedWaiterPassesItsNotificationOn() throws Exception {
        for (String spoilt : List.of("result", "state")) {
            Jobs jobs = new Scene().get(Jobs.class);
            LogicalThread<Object> first = Weft.start(() -> jobs.take(spoilt));
            until(() -> jobs.waiting() == 1);
            LogicalThread<Object> second = Weft.start(() -> jobs.take("nothing"));
            until(() -> jobs.waiting() == 2);
            jobs.put("job");
            assertThatThrownBy(first::join).hasCauseInstanceOf(RefusedError.class);
            assertThat(outcome(second)).as(spoilt).isEqualTo("job");
        }
    }

    private static final class Log {
        static final Queue<String> LINES = new ConcurrentLinkedQueue<>();
    }

    static final class Audit {
        private final transient Queue<String> lines = Log.LINES;
    }

    @Shared
    static class Ledger {
        private final Audit audit = new Audit();
        private int booked;
        transient boolean spoilt;

        void book() {
            int number;
            synchronized (this) {
                number = ++booked;
            }
            audit.lines.add("booked " + number);
        }

        synchronized Object bookInVain() {
            booked++;
            spoilt = true;
            return new ThreadLocal<>();
        }
    }

    /** The undoing has the ledger loaded, so that no frame of its has read the static. */
    @Test
    void aPartsTransientFieldShowsNoUnsavedRelease() throws Exception {
        Scene scene = new Scene();
        Box home = scene.home;
        List<String> backups = scene.others.stream().map(Box::node).toList();
        Ledger ledger = scene.get(Ledger.class);
        assertThatThrownBy(ledger::bookInVain).isInstanceOf(RefusedError.class);
        backups.forEach(Faults::pause);
        LogicalThread<?> booker = Weft.start(() -> {
            ledger.book();
            return null;
        });
        Thread.sleep(600);
        String early = home.call(() -> Log.LINES.toString());
        backups.forEach(Faults::resume);
        booker.join();
        assertThat(List.of(early, home.call(() -> Log.LINES.toString()))).containsExactly("[]", "[booked 1]");
    }

    @Shared
    static class Rates {
        private final Map<String, Integer> rates = new HashMap<>(Map.of("north", 1, "south", 2));
        private boolean approved;
        private boolean waiting;

        synchronized String raiseSouth() throws InterruptedException {
            for (var rate : rates.entrySet()) {
                if (rate.getKey().equals("south")) {
                    waiting = true;
                    while (!approved) {
                        wait();
                    }
                    rate.setValue(99);
                    break;
                }
            }
            return "raised";
        }

        synchronized void reprice(Box gate) {
            rates.put("north", 5);
            stayIn(gate);
        }

        synchronized boolean isWaiting() {
            return waiting;
        }

        synchronized void approve() {
            approved = true;
            notifyAll();
        }

        synchronized String south() {
            return String.valueOf(rates.get("south"));
        }
    }

    @Test
    void aWaiterKeepsItsMapEntryOrFails() throws Exception {
        Scene scene = new Scene();
        Rates rates = scene.get(Rates.class);
        LogicalThread<String> waiter = Weft.start(rates::raiseSouth);
        until(rates::isWaiting);
        scene.doom(() -> rates.reprice(scene.gate));
        scene.fail();
        rates.approve();
        assertThat(outcome(waiter) + " " + rates.south()).isIn("raised 99", "failed 2");
    }

    @Shared
    static class Depot {
        private final Queue<String> trucks = new ConcurrentLinkedQueue<>(List.of("a", "b", "c", "d"));

        String bill(Box billing) throws InterruptedException {
            String billed = "";
            for (String truck : trucks) {
                billed += truck;
                if (billed.length() == 2) {
                    billing.add(1);
                    billing.awaitCount(2);
                }
            }
            return billed;
        }

        synchronized Object addInVain() {
            trucks.add("x");
            return new ThreadLocal<>();
        }
    }

    @Test
    void aLoopOverAConcurrentQueueSeesEachElementOnceOrFails() throws Exception {
        String tag = "{" + UUID.randomUUID() + "}";
        Depot depot = Weft.get(Depot.class, tag);
        Box billing = Weft.get(Box.class, tag);
        LogicalThread<String> biller = Weft.start(() -> depot.bill(billing));
        billing.awaitCount(1);
        assertThatThrownBy(depot::addInVain).isInstanceOf(RefusedError.class);
        billing.add(1);
        assertThat(outcome(biller)).isIn("abcd", "failed");
    }

    @Shared
    static class Fleet {
        static final class Roster {
            private final Set<String> names = new ConcurrentSkipListSet<>(List.of("a", "b", "c", "d"));

            /** It is named like a method of the JDK's that gives no iterator. */
            Iterator<String> take() {
                return names.iterator();
            }
        }

        private final Roster roster = new Roster();
        private final Set<String> trucks = new ConcurrentSkipListSet<>(List.of("a", "b", "c", "d"));
        private final Queue<String> waiting = new ConcurrentLinkedQueue<>(List.of("a", "b", "c", "d"));

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        String bill(int way, Box billing) {
            StringBuilder billed = new StringBuilder();
            Consumer<String> step = truck -> {
                if (billed.append(truck).length() == 2) {
                    pauseIn(billing);
                }
            };
            switch (way) {
                case 0 -> trucks.forEach(step);
                case 1 -> waiting.stream().forEachOrdered(step);
                default -> {
                    for (Iterator<String> names = roster.take(); names.hasNext(); ) {
                        step.accept(names.next());
                    }
                }
            }
            return billed.toString();
        }

        @SuppressWarnings("ModifyCollectionInEnhancedForLoop") // the queue is concurrent
        String billAndFailOnce() {
            String billed = "";
            for (String truck : waiting) {
                billed += truck;
                if (billed.length() == 2) {
                    try {
                        synchronized (this) {
                            waiting.remove("a");
                            spoiler = new ThreadLocal<>();
                        }
                    } catch (RefusedError _) {
                        billed += "!";
                    }
                }
            }
            return billed + " " + waiting;
        }

        synchronized void addInVain() {
            roster.names.add("x");
            trucks.add("x");
            waiting.add("x");
            spoiler = new ThreadLocal<>();
        }
    }

    private static void pauseIn(Box gate) {
        try {
            gate.awaitCount(gate.add(1) + 1);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    @Test
    void soDoesAnyOtherWalk() throws Exception {
        List<String> found = new ArrayList<>();
        for (int way : new int[] {0, 1, 2}) {
            Fleet fleet = Weft.get(Fleet.class, UUID.randomUUID().toString());
            Box billing = Box.fresh();
            LogicalThread<String> biller = Weft.start(() -> fleet.bill(way, billing));
            billing.awaitCount(1);
            assertThatThrownBy(fleet::addInVain).isInstanceOf(RefusedError.class);
            billing.add(1);
            found.add(outcome(biller));
        }
        assertThat(found).isSubsetOf("abcd", "failed");
    }

    @Test
    void aLoopThatGoesOnAfterItsOwnRefusalRepeatsNothing() {
        assertThat(Weft.get(Fleet.class, UUID.randomUUID().toString()).billAndFailOnce())
                .isEqualTo("ab!cd [a, b, c, d]");
    }

    @Shared
    static class Order {
        private final List<Integer> prices = new ArrayList<>();
        private final List<String> items = new ArrayList<>();

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        /** The list is read before the call, so the write that follows leaves no new mark. */
        void quote(Box tariff, boolean byCallback) {
            prices.add((int) tariff.add(7));
            try {
                Order self = this;
                if (byCallback) {
                    tariff.call(self::spoil);
                } else {
                    spoil();
                }
            } catch (Exception | RefusedError _) {
                // The price is this call's own, and no part of that hold.
            }
        }

        synchronized Object spoil() {
            spoiler = new ThreadLocal<>();
            return null;
        }

        synchronized void add(String item) {
            items.add(item);
        }

        String describe() {
            StringBuilder text = new StringBuilder();
            for (String item : items) {
                text.append(item);
            }
            return text.toString();
        }

        synchronized String show() {
            return prices + " " + items;
        }
    }

    @Test
    void aRefusalSparesWhatItsThreadWroteBeforeItTookTheMonitor() {
        for (boolean byCallback : new boolean[] {false, true}) {
            Order order = Weft.get(Order.class, UUID.randomUUID().toString());
            order.quote(Box.fresh(), byCallback);
            assertThat(order.show()).isEqualTo("[7] []");
        }
    }

    @Test
    void aReaderSavesNothingOfAnObjectThatItsHolderHasMadeAnew() throws Exception {
        String key = UUID.randomUUID().toString();
        Order order = Weft.get(Order.class, key);
        order.add("saved");
        Box gate = Box.fresh();
        LogicalThread<?> holder = Weft.start(() -> {
            synchronized (order) {
                Weft.delete(Order.class, key);
                order.add("half");
                pauseIn(gate);
                return order.spoil();
            }
        });
        gate.awaitCount(1);
        assertThat(order.describe()).isEqualTo("half");
        gate.add(1);
        assertThatThrownBy(holder::join).hasCauseInstanceOf(RefusedError.class);
        assertThat(order.show()).isEqualTo("[] [saved]");
    }

    @Shared
    static class Place {
        private final Set<Place> next = new HashSet<>();
        private final LongAdder views = new LongAdder();
        private String name = "";
        private int trucks;

        synchronized void name(String given) {
            name = given;
        }

        synchronized void link(Place other) {
            next.add(other);
        }

        String name() {
            return name;
        }

        synchronized void work(Box gate) {
            trucks++;
            pauseIn(gate);
        }

        void view() {
            views.increment();
        }

        synchronized String show(Place other) {
            return trucks + " " + views + " " + next.contains(other);
        }

        @Override
        public int hashCode() {
            return name.hashCode();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Place place && name.equals(place.name());
        }
    }

    /** Each save beside a holder reads a copy of the state, and so hashes the other place. */
    @Test
    void twoSaversThatAreEachOthersKeysDoNotWaitForEachOther() throws Exception {
        List<Place> places = List.of(
                Weft.get(Place.class, UUID.randomUUID().toString()),
                Weft.get(Place.class, UUID.randomUUID().toString()));
        places.forEach(place -> place.name(Weft.keyOf(place)));
        places.getFirst().link(places.getLast());
        places.getLast().link(places.getFirst());
        List<Box> gates = new ArrayList<>();
        for (Place place : places) {
            Box gate = Box.fresh();
            gates.add(gate);
            Weft.start(() -> {
                place.work(gate);
                return null;
            });
            gate.awaitCount(1);
        }
        List<LogicalThread<String>> viewers = places.stream()
                .map(place -> Weft.start(() -> {
                    for (int i = 0; i < 50; i++) {
                        place.view();
                    }
                    return "viewed";
                }))
                .toList();
        for (LogicalThread<String> viewer : viewers) {
            assertThat(outcome(viewer)).isEqualTo("viewed");
        }
        gates.forEach(gate -> gate.add(1));
        assertThat(places.getFirst().show(places.getLast())).isEqualTo("1 50 true");
    }

    @Shared
    static class Board {
        private final Map<String, String> byId = new ConcurrentHashMap<>(Map.of("a", "done"));
        private final List<Collection<String>> all = List.of(
                new ConcurrentLinkedQueue<>(List.of("done")),
                new CopyOnWriteArrayList<>(List.of("done")),
                new LinkedBlockingQueue<>(List.of("done")),
                new ArrayBlockingQueue<>(2, false, List.of("done")),
                new ConcurrentSkipListSet<>(List.of("done")));
        private final List<String> names = new ArrayList<>(List.of("b", "a"));
        private int count;

        boolean sweep(int which, Box gate) {
            return (which < all.size() ? all.get(which) : byId.values()).removeIf(_ -> {
                pauseIn(gate);
                return true;
            });
        }

        void sort(Box gate, boolean byAView) {
            (byAView ? names.subList(0, 2) : names).sort((one, other) -> {
                if (gate.add(0) == 0) {
                    pauseIn(gate);
                }
                return one.compareTo(other);
            });
        }

        synchronized int count() {
            return ++count;
        }
    }

    /** In one process the comparator could wait for whatever the counter does next. */
    @Test
    void aReleaseDoesNotWaitForASortOfAnotherField() throws Exception {
        assertReleaseDoesNotWait(false);
    }

    @Test
    @KnownBug(value = "save-waits-for-a-sort", failsWith = "TimeoutException: thread .* has not ended")
    void norForOneOfAView() throws Exception {
        assertReleaseDoesNotWait(true);
    }

    private static void assertReleaseDoesNotWait(boolean byAView) throws Exception {
        Board board = Weft.get(Board.class, UUID.randomUUID().toString());
        Box gate = Box.fresh();
        Weft.start(() -> {
            board.sort(gate, byAView);
            return null;
        });
        gate.awaitCount(1);
        try {
            assertThat(Weft.start(board::count).join(Duration.ofSeconds(2))).isOne();
        } finally {
            gate.add(1);
        }
    }

    @Test
    void aReleaseDoesNotWaitForASweepOfAConcurrentCollection() throws Exception {
        for (int i = 0; i < 6; i++) {
            int which = i;
            Board board = Weft.get(Board.class, UUID.randomUUID().toString());
            Box gate = Box.fresh();
            LogicalThread<Boolean> sweeper = Weft.start(() -> board.sweep(which, gate));
            gate.awaitCount(1);
            assertThat(outcome(Weft.start(board::count)))
                    .as("collection %s", which)
                    .isEqualTo("1");
            gate.add(1);
            assertThat(outcome(sweeper)).isEqualTo("true");
        }
    }

    @Shared
    @SuppressWarnings("UnusedVariable")
    static class Purse {
        private final Map<String, Integer> coins = new TreeMap<>(Map.of("a", 1, "b", 2));
        private @Nullable Object unsavable;

        int report(boolean walks, Box gate) throws InterruptedException {
            int kinds = kinds(walks);
            gate.awaitCount(gate.add(1) + 1);
            return kinds;
        }

        int reportFromCopy(Box gate) throws InterruptedException {
            List<Integer> copy;
            synchronized (this) {
                copy = List.copyOf(coins.values());
            }
            gate.awaitCount(gate.add(1) + 1);
            return copy.size();
        }

        int reportFromCopyOnItsStack(Box gate) throws InterruptedException {
            return reportFromCopy(gate); // no frame unwinds through a method that can be overridden
        }

        int reportFromField(Box gate) throws InterruptedException {
            int kinds = kinds(true);
            gate.awaitCount(gate.add(1) + 1);
            return Math.min(kinds, coins.size());
        }

        synchronized int reportAfterWait(Box gate) throws InterruptedException {
            int kinds = kinds(true);
            awaitGate(gate);
            return kinds;
        }

        synchronized int raiseFirstAfterWait(Box gate) throws InterruptedException {
            Object first = coins.entrySet().iterator().next();
            awaitGate(gate);
            @SuppressWarnings("unchecked") // it has the type that the weaver gives a hold
            Map.Entry<String, Integer> entry = (Map.Entry<String, Integer>) first;
            return entry.setValue(99);
        }

        synchronized int raiseFirstByWayOfAField(Box gate) throws InterruptedException {
            chooseFirst();
            gate.count();
            return raiseChosen(gate);
        }

        synchronized void chooseFirst() {
            unsavable = coins.entrySet().iterator().next();
        }

        @SuppressWarnings("unchecked")
        private Map.Entry<String, Integer> takeChosen() {
            Map.Entry<String, Integer> chosen = (Map.Entry<String, Integer>) Objects.requireNonNull(unsavable);
            unsavable = null;
            return chosen;
        }

        int raiseChosenUnlocked(Box gate) throws InterruptedException {
            Map.Entry<String, Integer> chosen = takeChosen();
            gate.awaitCount(gate.add(1) + 1);
            return chosen.setValue(99);
        }

        synchronized int raiseChosen(Box gate) throws InterruptedException {
            Map.Entry<String, Integer> chosen = takeChosen();
            awaitGate(gate);
            return chosen.setValue(99);
        }

        synchronized int raiseChosenByCallback(Box gate) throws Exception {
            gate.call(() -> {
                chooseFirst();
                return 0;
            });
            return raiseChosen(gate);
        }

        private synchronized void awaitGate(Box gate) throws InterruptedException {
            for (long count = gate.add(1); count < 2; count = gate.count()) {
                wait();
            }
        }

        synchronized void open(Box gate) {
            gate.add(1);
            notifyAll();
        }

        int raiseFirst(Box gate) throws InterruptedException {
            kinds(true);
            gate.add(1);
            Map.Entry<String, Integer> first = coins.entrySet().iterator().next();
            gate.awaitCount(gate.add(1) + 1);
            return first.setValue(99);
        }

        synchronized int first() {
            return coins.getOrDefault("a", 0);
        }

        synchronized int kinds(boolean walks) {
            return walks ? List.copyOf(coins.values()).size() : coins.size();
        }

        synchronized void spoil() {
            coins.put("a", 0);
            unsavable = Thread.currentThread();
        }
    }

    private static int reportBesideARefusal(boolean walks) throws Exception {
        Purse purse = Weft.get(Purse.class, UUID.randomUUID().toString());
        Box gate = Box.fresh();
        LogicalThread<Integer> reporter = Weft.start(() -> purse.report(walks, gate));
        gate.awaitCount(1);
        assertThatThrownBy(purse::spoil).isInstanceOf(RefusedError.class);
        gate.add(1);
        return reporter.join(EVENTUALLY);
    }

    @Test
    void aRefusalSparesAThreadThatHasAskedForACollectionsSize() throws Exception {
        assertThat(reportBesideARefusal(false)).isEqualTo(2);
    }

    @Test
    void alsoOneWhoseWalkThroughItIsOver() throws Exception {
        assertThat(reportBesideARefusal(true)).isEqualTo(2);
    }

    @Test
    void alsoOneThatHasKeptOnlyACopy() throws Exception {
        Purse purse = Weft.get(Purse.class, UUID.randomUUID().toString());
        Box gate = Box.fresh();
        LogicalThread<Integer> reporter = Weft.start(() -> purse.reportFromCopy(gate));
        gate.awaitCount(1);
        assertThatThrownBy(purse::spoil).isInstanceOf(RefusedError.class);
        gate.add(1);
        assertThat(reporter.join(EVENTUALLY)).isEqualTo(2);
    }

    @Test
    @KnownBug(value = "walker-fails", failsWith = "but was: \"failed 1\"")
    void alsoIfItCannotUnwind() throws Exception {
        assertThat(besideARefusal((purse, gate) -> () -> purse.reportFromCopyOnItsStack(gate)))
                .isEqualTo("2 1");
    }

    /** The outcome of a call that is at its gate during a refusal, and then the first coin. */
    private static String besideARefusal(BiFunction<Purse, Box, Callable<Integer>> call) throws Exception {
        Purse purse = Weft.get(Purse.class, UUID.randomUUID().toString());
        Box gate = Box.fresh();
        LogicalThread<Integer> caller = Weft.start(call.apply(purse, gate));
        gate.awaitCount(1);
        assertThatThrownBy(purse::spoil).isInstanceOf(RefusedError.class);
        purse.open(gate);
        return outcome(caller) + " " + purse.first();
    }

    @Test
    void alsoOneThatGoesOnToUseAField() throws Exception {
        assertThat(besideARefusal((purse, gate) -> () -> purse.reportFromField(gate)))
                .isEqualTo("2 1");
    }

    @Test
    void alsoOneThatWaitsAfterItsWalk() throws Exception {
        assertThat(besideARefusal((purse, gate) -> () -> purse.reportAfterWait(gate)))
                .isEqualTo("2 1");
    }

    @Test
    void butNotAWaiterThatHasKeptAnEntry() throws Exception {
        assertThat(besideARefusal((purse, gate) -> () -> purse.raiseFirstAfterWait(gate)))
                .isIn("1 99", "failed 1");
    }

    @Test
    void norOneThatHadPutItInAFieldDuringACall() throws Exception {
        assertThat(besideARefusal((purse, gate) -> () -> purse.raiseFirstByWayOfAField(gate)))
                .isIn("1 99", "failed 1");
    }

    @Test
    void norOneThatFoundItInAFieldAfterAnEarlierCall() throws Exception {
        assertThat(besideARefusal((purse, gate) -> () -> {
                    synchronized (purse) {
                        purse.chooseFirst();
                        return purse.raiseChosen(gate);
                    }
                }))
                .isIn("1 99", "failed 1");
    }

    @Test
    void norOneThatFoundItThereAfterACallback() throws Exception {
        assertThat(besideARefusal((purse, gate) -> () -> purse.raiseChosenByCallback(gate)))
                .isIn("1 99", "failed 1");
    }

    @Test
    void anEntryThatWasTakenDuringAnothersHoldLosesNoWrite() throws Exception {
        Purse purse = Weft.get(Purse.class, UUID.randomUUID().toString());
        Box gate = Box.fresh();
        LogicalThread<Integer> taker;
        synchronized (purse) {
            purse.chooseFirst();
            taker = Weft.start(() -> purse.raiseChosenUnlocked(gate));
            gate.awaitCount(1);
        }
        assertThatThrownBy(purse::spoil).isInstanceOf(RefusedError.class);
        gate.add(1);
        assertThat(outcome(taker) + " " + purse.first()).isIn("1 99", "failed 1");
    }

    @Shared
    @SuppressWarnings("UnusedVariable")
    static class Relay {
        private final Queue<String> jobs = new ConcurrentLinkedQueue<>(List.of("a", "b"));
        private final Map<String, Object> notes = new TreeMap<>(Map.of("a", 1));
        private @Nullable Object passed;
        private @Nullable Object unsavable;

        synchronized void leave(boolean inItself) {
            if (inItself) {
                notes.put("passed", notes.entrySet().iterator().next());
            } else {
                passed = jobs.iterator();
            }
        }

        @SuppressWarnings("unchecked")
        boolean change(boolean inItself, Box gate) throws InterruptedException {
            if (inItself) {
                var entry = (Map.Entry<String, Object>) Objects.requireNonNull(notes.remove("passed"));
                gate.awaitCount(gate.add(1) + 1);
                entry.setValue(99);
            } else {
                Iterator<?> each = (Iterator<?>) Objects.requireNonNull(passed);
                passed = null;
                var _ = each.next();
                gate.awaitCount(gate.add(1) + 1);
                each.remove();
            }
            return true;
        }

        synchronized String show() {
            return jobs + " " + notes;
        }

        synchronized void spoil() {
            jobs.add("c");
            notes.put("a", 0);
            unsavable = Thread.currentThread();
        }
    }

    private static String changeByAnothersNodeAfterARefusal(boolean inItself) throws Exception {
        Relay relay = Weft.get(Relay.class, UUID.randomUUID().toString());
        Box gate = Box.fresh();
        LogicalThread<Boolean> taker;
        synchronized (relay) {
            relay.leave(inItself);
            taker = Weft.start(() -> relay.change(inItself, gate));
            gate.awaitCount(1);
        }
        assertThatThrownBy(relay::spoil).isInstanceOf(RefusedError.class);
        gate.add(1);
        return outcome(taker) + " " + relay.show();
    }

    @Test
    void norDoesAnothersIterator() throws Exception {
        assertThat(changeByAnothersNodeAfterARefusal(false)).isIn("true [b] {a=1}", "failed [a, b] {a=1}");
    }

    @Test
    void anEntryThatCameThroughItsOwnMapCannotBeChangedAfterAnUndoing() throws Exception {
        assertThat(changeByAnothersNodeAfterARefusal(true))
                .contains("RefusedError")
                .endsWith("[a, b] {a=1}");
    }

    @Test
    void butNotOneThatHasBegunAnotherWalk() throws Exception {
        Purse purse = Weft.get(Purse.class, UUID.randomUUID().toString());
        Box gate = Box.fresh();
        LogicalThread<Integer> raiser = Weft.start(() -> purse.raiseFirst(gate));
        gate.awaitCount(2);
        assertThatThrownBy(purse::spoil).isInstanceOf(RefusedError.class);
        gate.add(1);
        assertThat(outcome(raiser) + " " + purse.first()).isIn("1 99", "failed 1");
    }
}
