package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Saves that come while the JDK has called the application back from inside a container, or runs a static initialiser. */
@OnCluster
class MidwayTest {
    private static final int JOBS = 64;

    /** Stops the thread of one comparison, in a call to another object. */
    static final class Stopping implements Comparator<Integer> {
        private static final ThreadLocal<Runnable> EACH = ThreadLocal.withInitial(() -> () -> {});

        static void after(int comparisons, Box pause) {
            int[] left = {comparisons};
            EACH.set(() -> {
                if (left[0]-- == 0) {
                    stay(pause);
                }
            });
        }

        @Override
        public int compare(Integer one, Integer other) {
            EACH.get().run();
            return one - other;
        }
    }

    private static void stay(Box pause) {
        try {
            pause.awaitCount(pause.add(1) + 1);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    @SuppressWarnings("serial")
    static final class Legs extends ArrayList<Integer> {}

    @Shared
    static class Dispatch {
        private final BlockingQueue<Integer> jobs = new PriorityBlockingQueue<>(JOBS, new Stopping());
        private final BlockingQueue<Integer> idle = new PriorityBlockingQueue<>();
        private final Legs legs = new Legs();
        private int views;

        Dispatch() {
            IntStream.range(0, JOBS).forEach(jobs::add);
            IntStream.range(0, JOBS).forEach(i -> legs.add(i % 32 * 2 + i / 32));
        }

        Void update(int way, Box pause) throws InterruptedException {
            Stopping.after(way == 0 ? 100 : 1, pause);
            switch (way) {
                case 0 -> legs.sort(new Stopping());
                case 1 -> jobs.take();
                case 2 -> jobs.poll(1, TimeUnit.SECONDS);
                case 3 -> jobs.drainTo(new ArrayList<>(), 1);
                default -> {
                    var each = jobs.iterator();
                    each.next();
                    each.remove();
                }
            }
            return null;
        }

        int awaitIdle(Box pause) throws InterruptedException {
            pause.add(1);
            return idle.take();
        }

        void feedIdle() {
            idle.add(7);
        }

        int view() {
            return ++views;
        }

        String node() {
            return Weft.nodeName();
        }

        /** Job 0 may be gone, since it was being taken. */
        synchronized List<Integer> missing() {
            return IntStream.range(1, JOBS)
                    .filter(job -> !jobs.contains(job) || !legs.contains(job))
                    .boxed()
                    .toList();
        }
    }

    private final String tag = "{" + UUID.randomUUID() + "}";

    @Test
    void noSaveDropsWhatAnUpdateHasInHand() throws Exception {
        List<Dispatch> all = new ArrayList<>();
        for (int way : IntStream.range(0, 5).toArray()) {
            Dispatch dispatch = Weft.get(Dispatch.class, tag + way);
            Box pause = Box.fresh();
            Weft.start(() -> dispatch.update(way, pause));
            pause.awaitCount(1);
            try {
                Weft.start(dispatch::view).join(Duration.ofMillis(200));
            } catch (TimeoutException _) {
                // It waits for the update.
            }
            all.add(dispatch);
        }
        Faults.kill(all.getFirst().node());
        assertThat(retrying(() -> all.stream().map(Dispatch::missing).toList())).containsOnly(List.of());
    }

    @Test
    void aThreadThatWaitsForAnElementHoldsUpNoSave() throws Exception {
        Dispatch dispatch = Weft.get(Dispatch.class, tag);
        Box pause = Box.fresh();
        LogicalThread<Integer> taker = Weft.start(() -> dispatch.awaitIdle(pause));
        pause.awaitCount(1);
        for (int i = 1; i <= 20; i++) {
            assertThat(Weft.start(dispatch::view).join(EVENTUALLY)).isEqualTo(i);
        }
        dispatch.feedIdle();
        assertThat(taker.join(EVENTUALLY)).isEqualTo(7);
    }

    @Shared
    static class Desk {
        private final List<BlockingQueue<Integer>> queues = List.of(
                new ArrayBlockingQueue<>(3),
                new LinkedBlockingQueue<>(),
                new LinkedBlockingDeque<>(),
                new PriorityBlockingQueue<>());
        private int count;

        Desk() {
            for (BlockingQueue<Integer> queue : queues) {
                queue.addAll(List.of(0, 1, 2));
                queue.remove();
                queue.add(3);
            }
        }

        @SuppressWarnings({"EqualsHashCode", "CollectionIncompatibleType"}) // it is only compared
        boolean search(int queue, Box pause) {
            return queues.get(queue).contains(new Object() {
                @Override
                public boolean equals(Object other) {
                    stay(pause);
                    return true;
                }
            });
        }

        synchronized Object bump(boolean fails) {
            count++;
            return fails ? new ThreadLocal<>() : count;
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized String show() {
            return count
                    + queues.stream()
                            .map(queue -> Arrays.toString(queue.toArray()))
                            .distinct()
                            .toList()
                            .toString();
        }
    }

    @Test
    void neitherASaveNorAnUndoingWaitsForAQueuesLock() throws Exception {
        Desk desk = Weft.get(Desk.class, tag);
        for (int queue : IntStream.range(0, 4).toArray()) {
            Box pause = Box.fresh();
            LogicalThread<Boolean> reader = Weft.start(() -> desk.search(queue, pause));
            pause.awaitCount(1);
            assertThat(Weft.start(() -> desk.bump(false)).join(EVENTUALLY)).isEqualTo(queue + 1);
            assertThatThrownBy(() -> Weft.start(() -> desk.bump(true)).join(EVENTUALLY))
                    .hasCauseInstanceOf(RefusedError.class);
            if (queue < 3) {
                pause.add(1);
                assertThat(reader.join(EVENTUALLY)).isTrue();
            }
        }
        Faults.kill(desk.node());
        assertThat(retrying(desk::show)).isEqualTo("4[[1, 2, 3]]");
    }

    @Shared
    static class Tariff {
        private final Map<String, Integer> hashed = new ConcurrentHashMap<>(Map.of("a", 1, "b", 2));
        private final Map<String, Integer> sorted = new ConcurrentSkipListMap<>(hashed);
        private final List<Integer> listed = new CopyOnWriteArrayList<>(List.of(1, 2));
        private int surcharge;

        synchronized int raise(Box pause) {
            stay(pause);
            return ++surcharge;
        }

        synchronized int surcharge() {
            return surcharge;
        }

        Void reprice(int way, Box begun) {
            UnaryOperator<Integer> raised = price -> {
                begun.add(1);
                return price + surcharge();
            };
            switch (way) {
                case 0 -> hashed.replaceAll((_, price) -> raised.apply(price));
                case 1 -> sorted.replaceAll((_, price) -> raised.apply(price));
                default -> listed.replaceAll(raised);
            }
            return null;
        }

        String show(int way) {
            return List.of(hashed.values(), sorted.values(), listed).get(way).toString();
        }
    }

    @Test
    void aReplaceAllOfAConcurrentContainerMayWaitForTheMonitor() throws Exception {
        for (int way : IntStream.range(0, 3).toArray()) {
            Tariff tariff = Weft.get(Tariff.class, tag + way);
            Box pause = Box.fresh();
            Box begun = Box.fresh();
            LogicalThread<Integer> holder = Weft.start(() -> tariff.raise(pause));
            pause.awaitCount(1);
            LogicalThread<Void> repricer = Weft.start(() -> tariff.reprice(way, begun));
            begun.awaitCount(1);
            pause.add(1);
            assertThat(holder.join(EVENTUALLY)).isOne();
            repricer.join(EVENTUALLY);
            assertThat(tariff.show(way)).isEqualTo("[2, 3]");
        }
    }

    static final class Progress {
        static final CountDownLatch QUOTING = new CountDownLatch(2);
        static final CountDownLatch CHARGING = new CountDownLatch(2);
        static volatile boolean booking;

        private Progress() {}
    }

    /** Its initialiser runs until a release has begun, and a while longer. */
    static final class Roads {
        static final Map<Integer, Integer> LENGTHS = new HashMap<>();

        static {
            while (!Progress.booking) {
                LockSupport.parkNanos(1_000_000);
            }
            for (int road = 0; road < 100; road++) {
                LENGTHS.put(road, road * 2);
                LockSupport.parkNanos(1_000_000);
            }
        }

        private Roads() {}
    }

    @Shared
    static class Planner {
        private int bookings;

        int quote(int road) {
            Progress.QUOTING.countDown();
            return Roads.LENGTHS.get(road);
        }

        synchronized int book() throws InterruptedException {
            Progress.QUOTING.await();
            Thread.sleep(100);
            Progress.booking = true;
            return ++bookings;
        }
    }

    /** The JVM holds one caller back until the other has run the initialiser, and reports it as running. */
    @Test
    void aSaveLetsAStaticInitialiserEndThatAnotherCallWaitsFor() throws Exception {
        Planner planner = Weft.get(Planner.class, tag);
        LogicalThread<Integer> booker = Weft.start(planner::book);
        LogicalThread<Integer> first = Weft.start(() -> planner.quote(4));
        LogicalThread<Integer> second = Weft.start(() -> planner.quote(9));
        assertThat(booker.join(EVENTUALLY)).isOne();
        assertThat(List.of(first.join(EVENTUALLY), second.join(EVENTUALLY))).containsExactly(8, 18);
    }

    static final class Tolls {
        static final int RATE;

        static {
            while (Progress.CHARGING.getCount() > 0) {
                LockSupport.parkNanos(1_000_000);
            }
            LockSupport.parkNanos(100_000_000);
            synchronized (Tolls.class) {
                RATE = 2;
            }
        }

        private Tolls() {}
    }

    @Shared
    static class Booth {
        private final AtomicInteger charges = new AtomicInteger();

        int charge() {
            charges.incrementAndGet();
            Progress.CHARGING.countDown();
            return Tolls.RATE;
        }
    }

    @Test
    void aStaticInitialiserThatLeavesALockSavesNothing() throws Exception {
        Booth booth = Weft.get(Booth.class, tag);
        List<LogicalThread<Integer>> callers = List.of(Weft.start(booth::charge), Weft.start(booth::charge));
        for (LogicalThread<Integer> caller : callers) {
            assertThat(caller.join(EVENTUALLY)).isEqualTo(2);
        }
    }

    /** Its initialiser reaches outside, and so waits for the saves that its thread has seen. */
    @SuppressWarnings("UnusedVariable")
    private static Object useAClass(int which) {
        return switch (which) {
            case 0 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 1 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 2 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 3 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 4 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 5 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 6 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 7 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 8 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 9 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 10 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 11 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 12 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 13 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 14 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 15 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 16 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 17 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            case 18 ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
            default ->
                new Object() {
                    static final Object OWN = new ThreadLocal<>();
                };
        };
    }

    @Shared
    static class Vault {
        private final Map<String, Integer> money = new TreeMap<>(Map.of("a", 0, "b", 0));

        synchronized int move(int round) {
            money.merge("a", 1, Integer::sum);
            useAClass(round);
            return 0;
        }

        int total(int round) {
            int sum = 0;
            for (int each : money.values()) {
                sum += each;
            }
            useAClass(round);
            return sum;
        }
    }

    /** It is a race, so there are many classes, and each is tried on several nodes. */
    @Test
    void aSaveLetsAStaticInitialiserEndThatWasWaitingForAnEarlierSave() throws Exception {
        for (int round : IntStream.range(0, 80).map(i -> i % 20).toArray()) {
            Vault vault = Weft.get(Vault.class, UUID.randomUUID().toString());
            List<LogicalThread<Integer>> calls = IntStream.range(0, 30)
                    .mapToObj(i -> Weft.start(() -> i % 3 == 0 ? vault.move(round) : vault.total(round)))
                    .toList();
            for (LogicalThread<Integer> call : calls) {
                call.join(EVENTUALLY);
            }
            assertThat(vault.total(round)).isEqualTo(10);
        }
    }

    static final class Registry {
        static final Object LOCK = new Object();
        static final AtomicInteger ARRIVED = new AtomicInteger();

        private Registry() {}

        static int lookUp() {
            synchronized (LOCK) {
                return 7;
            }
        }
    }

    static final class Ports {
        static final int CODE = Registry.lookUp();

        private Ports() {}
    }

    static final class Airports {
        static final int CODE = Registry.lookUp();

        private Airports() {}
    }

    @Shared
    static class Customs {
        private int entries;

        /** Keeps the registry's lock until so many calls have arrived, and a while longer. */
        int register(int calls, boolean writes, Box begun) throws InterruptedException {
            synchronized (Registry.LOCK) {
                Registry.ARRIVED.set(0);
                begun.add(1);
                while (Registry.ARRIVED.get() < calls) {
                    Thread.sleep(1);
                }
                Thread.sleep(200);
                return writes ? ++entries : 0;
            }
        }

        int code(boolean byAir) {
            Registry.ARRIVED.incrementAndGet();
            return byAir ? Airports.CODE : Ports.CODE;
        }

        synchronized int declare() throws InterruptedException {
            while (Registry.ARRIVED.get() < 2) {
                Thread.sleep(1);
            }
            Thread.sleep(100);
            Registry.ARRIVED.incrementAndGet();
            return ++entries;
        }
    }

    /** In the second round the saver has that lock itself. */
    @Test
    void aSaveGoesOnWhileAStaticInitialiserWaitsForALockOfAnotherCall() throws Exception {
        for (boolean isSavers : List.of(false, true)) {
            Customs customs = Weft.get(Customs.class, tag + isSavers);
            Box begun = Box.fresh();
            LogicalThread<Integer> registrar = Weft.start(() -> customs.register(isSavers ? 2 : 3, isSavers, begun));
            begun.awaitCount(1);
            LogicalThread<Integer> first = Weft.start(() -> customs.code(isSavers));
            LogicalThread<Integer> second = Weft.start(() -> customs.code(isSavers));
            LogicalThread<Integer> saver = isSavers ? registrar : Weft.start(customs::declare);
            assertThat(saver.join(EVENTUALLY)).isOne();
            assertThat(List.of(first.join(EVENTUALLY), second.join(EVENTUALLY))).containsOnly(7);
        }
    }

    static class Truck {
        private final int id;

        Truck(int id) {
            this.id = id;
        }

        synchronized void park(Box pause) {
            stay(pause);
        }

        @Override
        public synchronized int hashCode() {
            return id;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Truck truck && truck.id == id;
        }
    }

    @SuppressWarnings("UnusedVariable")
    static final class MovingTruck extends Truck {
        int miles;

        MovingTruck(int id) {
            super(id);
        }
    }

    @SuppressWarnings("UnusedVariable")
    static final class CachingTruck extends Truck {
        transient String route;

        CachingTruck(int id) {
            super(id);
        }
    }

    static final class Job {
        private int steps;

        synchronized int step(Box pause) {
            stay(pause);
            return ++steps;
        }

        synchronized boolean isDone() {
            return steps > 0;
        }
    }

    @Shared
    static class Yard {
        private final Job job = new Job();
        private final List<Collection<Job>> open = List.of(
                Collections.synchronizedList(new ArrayList<>()),
                Collections.synchronizedSet(new HashSet<>()),
                Collections.synchronizedCollection(new ArrayDeque<>()));

        Yard() {
            open.forEach(jobs -> jobs.addAll(List.of(new Job(), job, new Job())));
        }

        int step(Box pause) {
            return job.step(pause);
        }

        int sweep(int which, Box begun) {
            open.get(which).removeIf(each -> (!each.equals(job) || begun.add(1) > 0) && each.isDone());
            return open.get(which).size();
        }
    }

    @Test
    void leavingAPrivateLockDoesNotWaitForARemoveIfThatNeedsIt() throws Exception {
        for (int which : IntStream.range(0, 3).toArray()) {
            Yard yard = Weft.get(Yard.class, tag + which);
            Box pause = Box.fresh();
            Box begun = Box.fresh();
            LogicalThread<Integer> worker = Weft.start(() -> yard.step(pause));
            pause.awaitCount(1);
            LogicalThread<Integer> sweeper = Weft.start(() -> yard.sweep(which, begun));
            begun.awaitCount(1);
            pause.add(1);
            assertThat(worker.join(EVENTUALLY)).isOne();
            assertThat(sweeper.join(EVENTUALLY)).isEqualTo(2);
        }
    }

    static final class ShiftTruck extends Truck {
        private final transient String shift;

        ShiftTruck(String shift) {
            super(9);
            this.shift = shift;
        }

        @Override
        public synchronized int hashCode() {
            return 9;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof ShiftTruck truck && Objects.equals(shift, truck.shift);
        }
    }

    @Test
    void anUndoingDoesNotWaitForTheMonitorOfAKey() throws Exception {
        Fleet fleet = Weft.get(Fleet.class, tag);
        fleet.add(new MovingTruck(0));
        Box pause = Box.fresh();
        LogicalThread<Void> parker = Weft.start(() -> fleet.parkFirst(pause));
        pause.awaitCount(1);
        LogicalThread<Integer> adder = Weft.start(() -> fleet.addForShift("early"));
        assertThatThrownBy(() -> adder.join(EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
        assertThatThrownBy(() -> parker.join(EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(fleet.ids()).containsExactly(0);
    }

    @Test
    void aKeyThatNeedsATransientFieldIsRefusedBesideAnotherCallToo() throws Exception {
        Fleet fleet = Weft.get(Fleet.class, tag);
        fleet.add(new MovingTruck(0));
        Box pause = Box.fresh();
        LogicalThread<Void> parker = Weft.start(() -> fleet.idle(pause));
        pause.awaitCount(1);
        LogicalThread<Integer> adder = Weft.start(() -> fleet.addForShift("early"));
        assertThatThrownBy(() -> adder.join(EVENTUALLY))
                .cause()
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("transient");
        parker.interrupt();
    }

    @Shared
    static class Fleet {
        private final Set<Truck> trucks = ConcurrentHashMap.newKeySet();
        private int bookings;

        synchronized void add(Truck truck) {
            trucks.add(truck);
        }

        synchronized int addForShift(String shift) {
            trucks.add(new ShiftTruck(shift));
            return trucks.size();
        }

        synchronized int book() {
            return ++bookings;
        }

        synchronized List<Integer> ids() {
            return trucks.stream().map(Truck::hashCode).toList();
        }

        Void idle(Box pause) {
            stay(pause);
            return null;
        }

        Void parkFirst(Box pause) {
            trucks.iterator().next().park(pause);
            return null;
        }

        String node() {
            return Weft.nodeName();
        }
    }

    /** In the second round the keys have been hashed only by a load. */
    @Test
    void aSaveDoesNotWaitForTheMonitorOfAKey() throws Exception {
        List<IntFunction<Truck>> kinds = List.of(MovingTruck::new, CachingTruck::new);
        for (int kind = 0; kind < kinds.size(); kind++) {
            Fleet fleet = Weft.get(Fleet.class, tag + kind);
            fleet.add(kinds.get(kind).apply(0));
            fleet.add(kinds.get(kind).apply(1));
        }
        for (int round = 0; round < 2; round++) {
            if (round == 1) {
                Faults.kill(Weft.get(Fleet.class, tag + 0).node());
            }
            for (int kind = 0; kind < kinds.size(); kind++) {
                Fleet fleet = Weft.get(Fleet.class, tag + kind);
                Box pause = Box.fresh();
                retrying(fleet::node);
                retrying(() -> pause.add(0));
                LogicalThread<Void> parker = Weft.start(() -> fleet.parkFirst(pause));
                pause.awaitCount(1);
                assertThat(Weft.start(fleet::book).join(EVENTUALLY)).isEqualTo(1 + round);
                pause.add(1);
                parker.join(EVENTUALLY);
            }
        }
    }
}
