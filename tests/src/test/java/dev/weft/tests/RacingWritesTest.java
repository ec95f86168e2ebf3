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
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Staying;
import dev.weft.tests.harness.Strangers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A call without the monitor runs at the very time that a holder does, or while the state cannot be saved. */
@OnCluster
class RacingWritesTest {
    private static final String FAILED_ADDERS = "adders that the undoing has failed";

    /** Threads meet here without blocking, so that the runtime sees no pause. */
    private static final class Gates {
        private static final Set<String> OPEN = ConcurrentHashMap.newKeySet();

        static void open(String gate) {
            OPEN.add(gate);
        }

        static void await(String gate) {
            while (!OPEN.contains(gate)) {
                Thread.yield();
            }
        }

        static int stopAt(String gate) {
            open(gate + " reached");
            await(gate);
            return 1;
        }
    }

    private static final class Registry {
        private static final Map<String, Queue<String>> INBOXES = new ConcurrentHashMap<>();

        static void register(String name, Queue<String> inbox) {
            INBOXES.put(name, inbox);
        }

        static void addAndStop(String name) {
            Objects.requireNonNull(INBOXES.get(name)).add("free");
            Gates.stopAt(name);
        }
    }

    static final class Order {
        private int shipped;

        void ship() {
            shipped++;
        }

        void ship(int first, int last) {
            shipped += last - first + 1;
        }

        @Override
        public String toString() {
            return "shipped " + shipped;
        }

        String describe() {
            return toString();
        }
    }

    @Shared
    static class Desk {
        private final Map<String, Queue<String>> groups = new ConcurrentHashMap<>();
        private final Queue<String> inbox = new ConcurrentLinkedQueue<>();
        final Map<String, Order> orders = new TreeMap<>(Map.of("old", new Order()));
        private final Map<String, BlockingQueue<String>> lanes =
                new TreeMap<>(Map.of("a", new LinkedBlockingQueue<>()));
        private final Queue<String> guarded = new ArrayDeque<>();
        private final AtomicReference<String> stack = new AtomicReference<>("saved");
        private final Deque<String> deque = new ConcurrentLinkedDeque<>(List.of("top", "bottom"));
        private int serial;
        private Object spoiler;

        void addToGroup(String item) {
            groups.computeIfAbsent("new", _ -> new ConcurrentLinkedQueue<>()).add(item);
        }

        synchronized void spoilAndStay(Box pause) throws InterruptedException {
            addToGroup("held");
            spoiler = new ThreadLocal<>();
            pause.awaitCount(pause.add(1) + 1);
        }

        void addAndStop(String gate) {
            addAfterACall(Objects.requireNonNull(lanes.get("a")), gate);
        }

        private static void addAfterACall(Queue<String> lane, String gate) {
            Box.fresh().count();
            lane.add("free");
            Gates.stopAt(gate);
        }

        synchronized void takeAndSpoil() {
            Objects.requireNonNull(lanes.get("a")).remove();
            spoiler = new ThreadLocal<>();
        }

        void push(String item) {
            stack.updateAndGet(below -> below + item);
        }

        synchronized void popAll(Box pause) throws InterruptedException {
            stack.set("");
            deque.pop();
            pause.awaitCount(pause.add(1) + 1);
            spoiler = new ThreadLocal<>();
        }

        void pushOnTheDeque() {
            deque.push("free");
        }

        synchronized String deque() {
            return deque.toString();
        }

        synchronized String stack() {
            return stack.get();
        }

        void putInALane() throws InterruptedException {
            Objects.requireNonNull(lanes.get("a")).put("free");
        }

        void addUnderALock(String gate) {
            synchronized (guarded) {
                guarded.add("free");
            }
            Gates.open(gate);
        }

        void addUnderALockAndStay(String gate) {
            addUnderALock(gate);
            Gates.await(gate + " undone");
        }

        synchronized void drainAndSpoil(String gate) {
            drain();
            Gates.stopAt(gate);
            drain();
            Gates.await(gate + " may spoil");
            spoiler = new ThreadLocal<>();
        }

        private void drain() {
            synchronized (guarded) {
                guarded.clear();
            }
        }

        private synchronized int next() {
            return ++serial;
        }

        void shipWithASerial(String gate) {
            Objects.requireNonNull(orders.get("old")).ship(next(), Gates.stopAt(gate));
        }

        void shipInAStream(String gate) {
            Stream.generate(this::find).limit(1).forEach(order -> order.ship(1, Gates.stopAt(gate)));
        }

        void sleepAsTheWorker() throws InterruptedException {
            spoiler = Thread.currentThread();
            Thread.sleep(1);
            spoiler = null;
        }

        void countAndSleep(String gate) throws InterruptedException {
            serial = 1;
            Thread.sleep(1);
            Gates.stopAt(gate);
        }

        synchronized void countAndSpoil() {
            serial = 2;
            spoiler = new ThreadLocal<>();
        }

        synchronized String lanes() {
            return lanes.toString();
        }

        synchronized int serial() {
            return serial;
        }

        void register(String name) {
            Registry.register(name, inbox);
        }

        synchronized void addAndStay(Box pause) throws InterruptedException {
            inbox.add("held");
            pause.awaitCount(pause.add(1) + 1);
            spoiler = new ThreadLocal<>();
        }

        synchronized void orderAndStay(Box pause) throws InterruptedException {
            orders.put("held", new Order());
            pause.awaitCount(pause.add(1) + 1);
            spoiler = new ThreadLocal<>();
        }

        private synchronized Order find() {
            return Objects.requireNonNull(orders.get("old"));
        }

        void ship(String gate) {
            Order order = find();
            Gates.stopAt(gate);
            order.ship();
        }

        void shipAll(String gate) {
            List<Order> batch;
            synchronized (this) {
                batch = new ArrayList<>(orders.values());
            }
            Gates.stopAt(gate);
            while (!batch.isEmpty()) {
                batch.removeLast().ship();
            }
        }

        String describe(String gate) {
            Order order = find();
            Gates.stopAt(gate);
            return order.describe();
        }

        void spoilAndStop(String gate) {
            spoiler = new ThreadLocal<>();
            Gates.stopAt(gate);
            spoiler = null;
        }

        void shipAndPause(Box pause) throws InterruptedException {
            Order order = find();
            order.ship();
            pause.awaitCount(pause.add(1) + 1);
            Staying.here();
        }

        void await(String gate) {
            Gates.await(gate + " reached");
        }

        void open(String gate) {
            Gates.open(gate);
        }

        synchronized String show() {
            return "" + groups + inbox + guarded + orders + spoiler;
        }
    }

    static class LoggingDesk extends Desk {
        private final transient StringBuilder log = new StringBuilder();

        void logAndOrder(String gate) {
            log.append("ordering");
            synchronized (this) {
                orders.put("free", new Order());
            }
            Gates.stopAt(gate);
            log.append("ordered");
        }
    }

    private final String gate = UUID.randomUUID().toString();

    private Desk desk() {
        return Weft.get(Desk.class, "{" + gate + "}");
    }

    private interface Work {
        void run() throws Exception;
    }

    private static LogicalThread<?> start(Work work) {
        return Weft.start(() -> {
            work.run();
            return null;
        });
    }

    private static LogicalThread<?> hold(Desk desk, Box pause) throws InterruptedException {
        LogicalThread<?> holder = start(() -> desk.orderAndStay(pause));
        pause.awaitCount(1);
        return holder;
    }

    private static void undo(LogicalThread<?> holder, Box pause) {
        pause.add(1);
        assertThatThrownBy(() -> holder.join(EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
    }

    @Test
    void aChangeToWhatAnUnsavableHolderHasChangedIsRefused() throws Exception {
        Box pause = Box.fresh();
        LogicalThread<?> holder = start(() -> desk().spoilAndStay(pause));
        pause.awaitCount(1);
        assertThatThrownBy(() -> desk().addToGroup("free")).isInstanceOf(RefusedError.class);
        desk().pushOnTheDeque();
        undo(holder, pause);
        assertThat(desk().show()).startsWith("{}");
        assertThat(desk().deque()).isEqualTo("[free, top, bottom]");
    }

    @Test
    void aCallFailsIfAnUndoneHolderHasTakenWhatItAdded() throws Exception {
        LogicalThread<?> writer = start(() -> desk().addAndStop(gate));
        desk().await(gate);
        assertThatThrownBy(desk()::takeAndSpoil).isInstanceOf(RefusedError.class);
        desk().open(gate);
        assertThatThrownBy(() -> writer.join(EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
    }

    @Test
    void whatABlockingCallPutsDeepInAFieldOutlivesTheNode() throws Exception {
        Box pause = Weft.get(Box.class, "{" + gate + "}");
        hold(desk(), pause);
        desk().putInALane();
        Faults.kill(pause.node());
        assertThat(retrying(desk()::lanes)).isEqualTo("{a=[free]}");
    }

    @Test
    @KnownBug(value = "half-a-hold", failsWith = "but was: \"\\Qfree[free, bottom]\\E\"")
    void noUpdateBuildsOnAFailedHolders() throws Exception {
        Box pause = Box.fresh();
        LogicalThread<?> holder = start(() -> desk().popAll(pause));
        pause.awaitCount(1);
        LogicalThread<?> stranger = Strangers.call(() -> {
            desk().push("free");
            desk().pushOnTheDeque();
        });
        undo(holder, pause);
        stranger.join(EVENTUALLY);
        assertThat(desk().stack() + desk().deque()).isEqualTo("savedfree[free, top, bottom]");
    }

    @Test
    void whatACallHasAddedUnderAPrivateLockStays() throws Exception {
        for (int round = 0; round < 20; round++) {
            String name = gate + round;
            Desk desk = Weft.get(Desk.class, name);
            LogicalThread<?> holder = start(() -> desk.drainAndSpoil(name));
            desk.await(name);
            try {
                start(() -> desk.addUnderALock(name)).join(EVENTUALLY);
            } finally {
                desk.open(name + " may spoil");
            }
            assertThatThrownBy(() -> holder.join(EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
            assertThat(desk.show()).contains("free");
        }
    }

    @Test
    @KnownBug(value = "saved-call-fails", failsWith = FAILED_ADDERS, racy = true)
    void soItDoesIfThatCallsReturnRacesTheUndoing() throws Exception {
        addBesideAnUndoing(Desk::addUnderALock);
    }

    @Test
    @KnownBug(value = "saved-call-fails", failsWith = FAILED_ADDERS)
    void soItDoesIfThatCallIsStillInsideAtTheUndoing() throws Exception {
        addBesideAnUndoing(Desk::addUnderALockAndStay);
    }

    /** Each write must stay. Only then is it asked whether the calls have ended well. */
    private void addBesideAnUndoing(BiConsumer<Desk, String> add) throws Exception {
        int failed = 0;
        for (int round = 0; round < 20; round++) {
            String name = gate + round;
            Desk desk = Weft.get(Desk.class, name);
            desk.open(name + " may spoil");
            LogicalThread<?> holder = start(() -> desk.drainAndSpoil(name));
            desk.await(name);
            LogicalThread<?> adder = start(() -> add.accept(desk, name));
            try {
                assertThatThrownBy(() -> holder.join(EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
                assertThat(desk.show()).contains("free");
            } finally {
                desk.open(name + " undone");
            }
            try {
                adder.join(EVENTUALLY);
            } catch (ExecutionException e) {
                assertThat(e).hasMessageMatching(".*it was inside .* when writes there were undone");
                failed++;
            }
            assertThat(desk.show()).contains("free");
        }
        assertThat(failed).as(FAILED_ADDERS).isZero();
    }

    @Test
    void aHoldersAssignmentIsUndoneBesideACallThatMadeOneBeforeItSlept() throws Exception {
        LogicalThread<?> writer = start(() -> desk().countAndSleep(gate));
        desk().await(gate);
        assertThatThrownBy(desk()::countAndSpoil).isInstanceOf(RefusedError.class);
        desk().open(gate);
        writer.join(EVENTUALLY);
        assertThat(desk().serial()).isEqualTo(1);
    }

    @Test
    void anotherObjectsChangeThroughAStaticIsRefused() {
        String name = gate;
        desk().register(name);
        assertThatThrownBy(() -> Weft.get(Box.class, "{" + name + "}").call(() -> {
                    Registry.addAndStop(name);
                    return null;
                }))
                .isInstanceOf(RefusedError.class);
        assertThat(desk().show()).doesNotContain("free");
    }

    /** The part is in a local variable, was in a list that the call has emptied, is on the stack, or only a stream has it. */
    @Test
    void aChangeToAPartFromBeforeAReleaseStays() throws Exception {
        List<BiConsumer<Desk, String>> ways =
                List.of(Desk::ship, Desk::shipAll, Desk::shipWithASerial, Desk::shipInAStream);
        for (BiConsumer<Desk, String> way : ways) {
            String name = gate + ways.indexOf(way);
            Desk desk = Weft.get(Desk.class, name);
            LogicalThread<?> writer = start(() -> way.accept(desk, name));
            desk.await(name);
            Box pause = Box.fresh();
            LogicalThread<?> holder = hold(desk, pause);
            desk.open(name);
            writer.join(EVENTUALLY);
            undo(holder, pause);
            assertThat(desk.show()).isEqualTo("{}[][]{held=shipped 0, old=shipped 1}null");
        }
    }

    @Test
    void aCallThatOnlyReadsSuchAPartSavesNothing() throws Exception {
        LogicalThread<String> reader = Weft.start(() -> desk().describe(gate));
        desk().await(gate);
        Box pause = Box.fresh();
        LogicalThread<?> holder = hold(desk(), pause);
        desk().open(gate);
        assertThat(reader.join(EVENTUALLY)).isEqualTo("shipped 0");
        undo(holder, pause);
        assertThat(desk().show()).isEqualTo("{}[][]{old=shipped 0}null");
    }

    @Test
    void norDoesOneThatUsesATransientField() throws Exception {
        LoggingDesk desk = Weft.get(LoggingDesk.class, gate);
        LogicalThread<?> writer = start(() -> desk.logAndOrder(gate));
        desk.await(gate);
        Box pause = Box.fresh();
        LogicalThread<?> holder = hold(desk, pause);
        desk.open(gate);
        writer.join(EVENTUALLY);
        undo(holder, pause);
        assertThat(desk.show()).contains("free").doesNotContain("held");
    }

    @Test
    void aCallMayBlockWhileItsObjectCannotBeSaved() throws Exception {
        desk().sleepAsTheWorker();
        assertThat(desk().show()).endsWith("null");
    }

    @Test
    void aPausedCallsChangeThatTheNextHolderCouldNotSaveStays() throws Exception {
        Box writersPause = Box.fresh();
        LogicalThread<?> writer = start(() -> desk().shipAndPause(writersPause));
        writersPause.awaitCount(1);
        LogicalThread<?> spoiler = start(() -> desk().spoilAndStop(gate));
        desk().await(gate);
        Box pause = Box.fresh();
        LogicalThread<?> holder = hold(desk(), pause);
        desk().open(gate);
        spoiler.join(EVENTUALLY);
        writersPause.add(1);
        writer.join(EVENTUALLY);
        undo(holder, pause);
        assertThat(desk().show()).contains("old=shipped 1");
    }
}
