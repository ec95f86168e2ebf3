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
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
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
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

/** What becomes of the threads that are at work in an object when a transaction's writes to it are undone. */
@OnCluster(nodes = 3)
class BesideAnUndoingTest {
    private static <T> T fresh(Class<T> type) {
        Faults.awaitBalance(); // what an object leaves on its node does not move with it
        return Weft.get(type, freshKey());
    }

    private static Box nodeOf(Object shared) {
        return Weft.get(Box.class, Weft.keyOf(shared));
    }

    private static void until(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(10);
        }
    }

    /** What objects have left on their node. */
    private static final class Left {
        static final Map<String, Thread> THREADS = new ConcurrentHashMap<>();
        static final Map<String, List<Map<Integer, Integer>>> MAPS = new ConcurrentHashMap<>();
        static final Map<String, CompletableFuture<Void>> EVENTS = new ConcurrentHashMap<>();

        static CompletableFuture<Void> event(String name) {
            return EVENTS.computeIfAbsent(name, _ -> new CompletableFuture<>());
        }
    }

    /** Starts a call that notes its thread, and returns once that is blocked in the queue. */
    private static LogicalThread<String> blockedIn(Slot slot, Callable<String> call) throws Exception {
        String key = Weft.keyOf(slot);
        LogicalThread<String> caller = Weft.start(call);
        until(() -> nodeOf(slot)
                .call(() -> Left.THREADS.containsKey(key)
                        && Arrays.toString(Left.THREADS.get(key).getStackTrace())
                                .contains("ConditionObject.await")));
        return caller;
    }

    @Shared
    static class Slot {
        private final BlockingQueue<String> queue = new ArrayBlockingQueue<>(1);
        private List<String> notes = new ArrayList<>();

        String put(String job, boolean isWatched) throws InterruptedException {
            watch(isWatched);
            queue.put(job);
            return job;
        }

        String take(boolean isWatched) throws InterruptedException {
            watch(isWatched);
            return queue.take();
        }

        private void watch(boolean isWatched) {
            if (isWatched) {
                Left.THREADS.put(Weft.keyOf(this), Thread.currentThread());
            }
        }

        synchronized void note() {
            notes = new ArrayList<>(notes);
            notes.add("note");
        }

        synchronized String show() {
            return queue.toString();
        }
    }

    @Test
    void aConsumerThatFailsLeavesTheItemThatComesBack() throws Exception {
        Slot slot = fresh(Slot.class);
        slot.put("job", false);
        var consumer = undoneAfter(() -> slot.take(false), () -> blockedIn(slot, () -> slot.take(true)));
        assertThat(outcome(consumer) + " " + slot.show()).isIn("job []", "failed [job]");
    }

    @Test
    void aProducerThatFailsLeavesTheRoomThatComesBack() throws Exception {
        Slot slot = fresh(Slot.class);
        slot.note();
        var producer = undoneAfter(() -> slot.put("undone", false), () -> blockedIn(slot, () -> slot.put("job", true)));
        assertThat(outcome(producer) + " " + slot.show()).isIn("job [job]", "failed []");
    }

    @Test
    void aConsumerOutlivesTheReplacementOfAPartThatItsQueueCannotHold() throws Exception {
        Slot slot = fresh(Slot.class);
        var consumer = blockedIn(slot, () -> slot.take(true));
        slot.note();
        undone(slot::note);
        slot.put("job", false);
        assertThat(outcome(consumer)).isEqualTo("job");
    }

    @Shared
    static class Theatre {
        private final AtomicInteger tickets = new AtomicInteger(3);

        long sell(Box account) {
            long charges = 0;
            tickets.decrementAndGet();
            try {
                charges = account.add(1);
                return charges;
            } finally {
                if (charges == 0) {
                    tickets.incrementAndGet();
                }
            }
        }

        int left() {
            return tickets.get();
        }
    }

    @Test
    void aFailedCallDoesNotGiveBackWhatTheUndoingHas() throws Exception {
        Theatre theatre = fresh(Theatre.class);
        Box account = Box.fresh();
        assertThat(theatre.left()).isEqualTo(3);
        var seller = undoneAfter(() -> theatre.sell(Box.fresh()), () -> {
            var started = Weft.start(() -> theatre.sell(account));
            until(() -> theatre.left() == 1);
            return started;
        });
        assertThat(outcome(seller) + " " + retrying(theatre::left)).isIn("1 2", "failed 3");
    }

    @Shared
    static class Tariff {
        private static final int LANES = 2_000;

        private final int[] prices = new int[2];
        private final Map<Integer, Integer> hashed = new ConcurrentHashMap<>();
        private final Map<Integer, Integer> sorted = new ConcurrentSkipListMap<>();

        /** The first piece throws once the other has begun, which ends only when it is told to. */
        synchronized void fillAndThrow() {
            String key = Weft.keyOf(this);
            Arrays.parallelSetAll(prices, _ -> price(key));
        }

        synchronized String prices() {
            return Arrays.toString(prices);
        }

        synchronized void publish() {
            for (int lane = 0; lane < LANES; lane++) {
                move(-1, lane);
            }
            Left.MAPS.put(Weft.keyOf(this), List.of(hashed, sorted));
        }

        synchronized void move(int from, int to) {
            for (Map<Integer, Integer> rates : List.of(hashed, sorted)) {
                rates.remove(from);
                rates.put(to, 1);
            }
        }
    }

    private static int price(String key) {
        if (Thread.currentThread() instanceof ForkJoinWorkerThread
                && Left.event(key + "begun").complete(null)) {
            Left.event(key + "undone").join();
            return 1;
        }
        Left.event(key + "begun").join();
        throw new Undone.Declined();
    }

    @Test
    void aParallelFillStoresNothingAfterItsUndoing() throws Exception {
        Tariff tariff = fresh(Tariff.class);
        String key = Weft.keyOf(tariff);
        assertThat(tariff.prices()).isEqualTo("[0, 0]");
        undone(tariff::fillAndThrow);
        nodeOf(tariff)
                .call(() -> Left.event(key + "undone").complete(null)
                        && ForkJoinPool.commonPool().awaitQuiescence(1, TimeUnit.MINUTES));
        assertThat(tariff.prices()).isEqualTo("[0, 0]");
    }

    private static boolean allHave(String key, int lane) {
        return Left.MAPS.get(key).stream().allMatch(rates -> rates.containsKey(lane));
    }

    @Test
    void aConcurrentMapInAStaticNeverLacksASavedKeyAndShowsLaterWrites() throws Exception {
        Tariff tariff = fresh(Tariff.class);
        String key = Weft.keyOf(tariff);
        Box node = nodeOf(tariff);
        tariff.publish();
        var reader = Weft.start(() -> node.call(() -> CompletableFuture.supplyAsync(() -> {
                    Left.event(key + "begun").complete(null);
                    boolean found = true;
                    while (found && !Left.event(key + "over").isDone()) {
                        found = allHave(key, Tariff.LANES - 1);
                    }
                    return found;
                })
                .join()));
        node.call(() -> Left.event(key + "begun").join());
        for (int i = 0; i < 20; i++) {
            undone(() -> tariff.move(0, -2));
        }
        node.call(() -> Left.event(key + "over").complete(null));
        assertThat(outcome(reader)).isEqualTo("true");
        tariff.move(1, -3);
        assertThat(node.call(() -> List.of(allHave(key, 0), allHave(key, -2), allHave(key, -3))))
                .containsExactly(true, false, true);
    }

    @Shared
    static class Relay {
        private final Deque<Object> jobs = new ConcurrentLinkedDeque<>(List.of("a", "b"));

        synchronized void leaveIterator() {
            jobs.add(jobs.iterator());
        }

        String removeFirst(Box gate) throws InterruptedException {
            Iterator<?> each = (Iterator<?>) jobs.removeLast();
            Object first = each.next();
            gate.awaitCount(gate.add(1) + 1);
            each.remove();
            return "removed " + first;
        }

        synchronized boolean change(boolean adds) {
            return adds ? jobs.add("c") : jobs.remove("a");
        }

        synchronized String show() {
            return jobs.toString();
        }
    }

    @Test
    void anIteratorThatCameThroughItsOwnQueueLosesNoRemoval() throws Exception {
        for (boolean adds : new boolean[] {true, false}) {
            Relay relay = fresh(Relay.class);
            Box gate = Box.fresh();
            LogicalThread<String> taker;
            synchronized (relay) {
                relay.leaveIterator();
                taker = Weft.start(() -> relay.removeFirst(gate));
                gate.awaitCount(1);
            }
            undone(() -> relay.change(adds));
            gate.add(1);
            assertThat(outcome(taker) + " " + relay.show()).isIn("removed a [b]", "failed [a, b]");
        }
    }

    @Shared
    static class Desk {
        private final Deque<String> jobs = new ConcurrentLinkedDeque<>(List.of("a", "b"));
        private final Map<String, Integer> rates = new HashMap<>(Map.of("a", 1));
        private boolean waits;

        synchronized String removeAfterWait() throws InterruptedException {
            Iterator<String> each = jobs.iterator();
            String first = each.next();
            for (waits = true; waits; ) {
                wait();
            }
            each.remove();
            return "removed " + first;
        }

        synchronized int raiseAfterWait() throws InterruptedException {
            Map.Entry<String, Integer> rate = rates.entrySet().iterator().next();
            pause();
            return rate.setValue(99);
        }

        /** It can be overridden, so its caller keeps its stack. */
        synchronized void pause() throws InterruptedException {
            for (waits = true; waits; ) {
                wait();
            }
        }

        synchronized boolean waits() {
            return waits;
        }

        synchronized void wake() {
            waits = false;
            notifyAll();
        }

        synchronized void takeAndPutBack() {
            jobs.addFirst(jobs.removeFirst());
            rates.remove("a");
            rates.put("a", 2);
        }

        synchronized String show() {
            return jobs + " " + rates;
        }
    }

    private static String afterARoundTrip(Desk desk, Callable<?> call) throws Exception {
        LogicalThread<?> waiter = Weft.start(call);
        until(desk::waits);
        undone(desk::takeAndPutBack);
        desk.wake();
        return outcome(waiter) + " " + desk.show();
    }

    @Test
    void aWaiterLosesNoWriteToAnElementThatTheHoldTookAndPutBack() throws Exception {
        Desk one = fresh(Desk.class);
        assertThat(afterARoundTrip(one, one::raiseAfterWait)).isIn("1 [a, b] {a=99}", "failed [a, b] {a=1}");
        Desk other = fresh(Desk.class);
        assertThat(afterARoundTrip(other, other::removeAfterWait)).isIn("removed a [b] {a=1}", "failed [a, b] {a=1}");
    }

    /** What a task's change through an iterator or an entry comes to, after an undone hold has moved its element and put it back. */
    private static String byATaskAfterARoundTrip(Class<?> type) throws Exception {
        Rack rack = fresh(Rack.class);
        String key = Weft.keyOf(rack);
        rack.fill(type.getName());
        rack.changeByATask();
        undone(rack::takeAndPutBack);
        String task = nodeOf(rack).call(() -> {
            Left.event(key + "undone").complete(null);
            return Left.event(key + "changed")
                    .handle((_, thrown) -> thrown == null ? "changed" : Undone.nameOf(thrown))
                    .join();
        });
        return task + " " + rack.show();
    }

    @Shared
    static class Rack {
        private Queue<String> jobs = new ArrayDeque<>();
        private final Map<String, Integer> rates = new TreeMap<>(Map.of("a", 1, "b", 1, "c", 1));

        @SuppressWarnings("unchecked")
        synchronized void fill(String type) throws ReflectiveOperationException {
            Object collection = type.endsWith("ArrayBlockingQueue")
                    ? new ArrayBlockingQueue<>(3)
                    : Class.forName(type).getConstructor().newInstance();
            if (collection instanceof Queue<?> queue) {
                jobs = (Queue<String>) queue;
                jobs.addAll(List.of("a", "b"));
            }
        }

        void changeByATask() {
            String key = Weft.keyOf(this);
            Runnable change;
            if (jobs.isEmpty()) {
                var rate = new ArrayList<>(rates.entrySet()).get(1);
                change = () -> rate.setValue(9);
            } else {
                Iterator<String> each = jobs.iterator();
                var _ = each.next();
                change = () -> each.remove();
            }
            Left.EVENTS.put(key + "changed", Left.event(key + "undone").thenRunAsync(change));
        }

        synchronized void takeAndPutBack() {
            for (int left = jobs.size(); left > 0; left--) {
                jobs.add(jobs.remove());
            }
            rates.put("b", rates.remove("b"));
        }

        synchronized String show() {
            return jobs.isEmpty() ? rates.toString() : jobs.toString();
        }
    }

    @Test
    void norDoesATask() throws Exception {
        for (Class<?> type : List.of(
                ConcurrentLinkedDeque.class,
                ConcurrentLinkedQueue.class,
                LinkedBlockingQueue.class,
                LinkedBlockingDeque.class,
                LinkedTransferQueue.class)) {
            assertThat(byATaskAfterARoundTrip(type)).as("%s", type).isIn("changed [b]", "refused [a, b]");
        }
    }

    @Test
    void norDoesItsEntryWriteToTheNextKey() throws Exception {
        assertThat(byATaskAfterARoundTrip(TreeMap.class)).isIn("changed {a=1, b=9, c=1}", "refused {a=1, b=1, c=1}");
    }

    @Test
    void norDoesItInAQueueWithoutNodes() throws Exception {
        assertThat(byATaskAfterARoundTrip(ArrayBlockingQueue.class)).isIn("changed [b]", "refused [a, b]");
        assertThat(byATaskAfterARoundTrip(ArrayDeque.class)).isIn("changed [b]", "refused [a, b]");
    }

    @Shared
    static class Stock {
        private final Map<String, Integer> tree = new TreeMap<>(Map.of("a", 1, "b", 1, "c", 1));
        private final BlockingQueue<String> jobs = new ArrayBlockingQueue<>(9, false, List.of("a", "b"));

        String change(boolean ofTree, Box gate, boolean keepsItsStack) throws InterruptedException {
            Iterator<?> each = ofTree ? tree.entrySet().iterator() : jobs.iterator();
            var _ = each.next();
            Object second = each.next();
            if (keepsItsStack) {
                var _ = Left.EVENTS.size();
            }
            gate.awaitCount(gate.add(1) + 1);
            var _ = new Grip(Grip.Kind.ENTRY, 0, true, "set").use(ofTree ? second : each);
            return "done";
        }

        synchronized void shuffle() {
            tree.put("b", Objects.requireNonNull(tree.remove("b")) + 5);
            jobs.clear();
            jobs.addAll(List.of("urgent", "a", "b"));
        }

        synchronized String show() {
            return tree + " " + jobs;
        }
    }

    private static void changeAfterAShuffle(boolean ofTree, boolean keepsItsStack) throws Exception {
        Stock stock = fresh(Stock.class);
        Box gate = Box.fresh();
        var changer = Weft.start(() -> stock.change(ofTree, gate, keepsItsStack));
        gate.awaitCount(1);
        undone(stock::shuffle);
        gate.add(1);
        assertThat(outcome(changer) + " " + stock.show())
                .isIn(
                        ofTree ? "done {a=1, b=set, c=1} [a, b]" : "done {a=1, b=1, c=1} [a]",
                        "failed {a=1, b=1, c=1} [a, b]");
    }

    @Test
    void anElementThatTheHoldAddedAgainDoesNotPassForItsOldNode() throws Exception {
        for (boolean keepsItsStack : new boolean[] {false, true}) {
            changeAfterAShuffle(true, keepsItsStack);
            changeAfterAShuffle(false, keepsItsStack);
        }
    }

    @Shared
    static class Shop {
        private final Object cacheLock = new Object();
        private final transient Set<String> cache = new HashSet<>();
        private int sold;

        synchronized int sell() {
            return ++sold;
        }

        boolean look(Box gate) throws InterruptedException {
            synchronized (cacheLock) {
                gate.awaitCount(gate.add(1) + 1);
                return cache.add("tea");
            }
        }
    }

    @Test
    void aThreadThatQueuesGoesOnThoughAnotherHasAPrivateLockBesideACache() throws Exception {
        Shop shop = fresh(Shop.class);
        Box gate = Box.fresh();
        var looker = Weft.start(() -> shop.look(gate));
        gate.awaitCount(1);
        FutureTask<Integer> queued = new FutureTask<>(shop::sell);
        undoneAfter(shop::sell, () -> {
            Thread seller = Thread.startVirtualThread(queued);
            until(() -> seller.getState() == Thread.State.BLOCKED);
            return seller;
        });
        assertThat(queued.get() + " " + outcome(looker)).isEqualTo("1 failed");
    }

    @Shared
    static class Gate {
        private final ReentrantLock lock = new ReentrantLock();
        private final Condition opened = lock.newCondition();
        private boolean open;
        private int visits;

        synchronized int visit() {
            return ++visits;
        }

        /** Returns whether anybody waits. */
        boolean set(boolean opens) {
            lock.lock();
            try {
                open = opens;
                if (opens) {
                    opened.signalAll();
                }
                return lock.hasWaiters(opened);
            } finally {
                lock.unlock();
            }
        }

        String pass() throws InterruptedException {
            lock.lock();
            try {
                while (!open) {
                    opened.await();
                }
                return "passed";
            } finally {
                lock.unlock();
            }
        }
    }

    @Test
    void aPrivateWaiterGoesOnIfItHasReadNoUndoneField() throws Exception {
        Gate gate = fresh(Gate.class);
        var waiter = Weft.start(gate::pass);
        until(() -> gate.set(false));
        gate.visit();
        undone(gate::visit);
        gate.set(true);
        assertThat(outcome(waiter)).isEqualTo("passed");
    }

    @Shared
    static class Member {
        private String name = "old";

        synchronized void rename(String to) {
            name = to;
        }

        String name() {
            return name;
        }

        @Override
        public int hashCode() {
            return name.hashCode();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Member member && member.name().equals(name);
        }
    }

    @Shared
    static class Team {
        private final Set<Member> members = new HashSet<>();
        private final List<Set<Member>> groups = new ArrayList<>(List.of(members, ConcurrentHashMap.newKeySet()));

        /** It keeps the object in the heap. */
        @SuppressWarnings("UnusedVariable")
        private final transient Object guard = new Object();

        synchronized void rename(Member member, String to) {
            groups.forEach(group -> group.remove(member));
            member.rename(to);
            groups.forEach(group -> group.add(member));
        }

        synchronized List<Boolean> finds(Member member) {
            return groups.stream().map(group -> group.contains(member)).toList();
        }
    }

    @Test
    void aSetFindsItsSharedKeyAfterAnUndoneRename() throws Exception {
        Team team = fresh(Team.class);
        Member member = Weft.get(Member.class, Weft.keyOf(team));
        team.rename(member, "old");
        for (int i = 0; i < 20; i++) {
            undone(() -> team.rename(member, "new"));
            assertThat(team.finds(member)).containsExactly(true, true);
        }
    }

    /** It is small, so it usually leaves the heap after its first call. */
    @Shared
    static class Club {
        private final Set<Member> members = new HashSet<>(Set.of(Weft.get(Member.class, Weft.keyOf(this))));

        synchronized boolean has(Member member) {
            return members.contains(member);
        }
    }

    @Test
    void soDoesOneThatWasLoadedDuringTheRename() throws Exception {
        Club club = fresh(Club.class);
        Member member = Weft.get(Member.class, Weft.keyOf(club));
        assertThat(club.has(member)).isTrue();
        undoneAfter(() -> member.rename("new"), () -> club.has(member));
        assertThat(club.has(member)).as("finds its key").isTrue();
    }
}
