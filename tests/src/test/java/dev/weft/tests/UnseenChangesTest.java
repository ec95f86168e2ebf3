package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static java.lang.invoke.MethodType.methodType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Staying;
import dev.weft.tests.harness.Unwoven;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.io.StringWriter;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Changes that the write barrier hardly sees, or cannot see at all. Each must be saved or refused, whatever a holder does
 * meanwhile. The {@code BLIND} ways stand for any entry that is missing from one of the barrier's lists.
 */
@OnCluster(libraries = Struct.class)
class UnseenChangesTest {
    private static final Map<String, Object> LENT = new ConcurrentHashMap<>();

    /** More calls than an object looks at in each save. */
    private static final int CROWD = 300;

    interface Counter {
        int incrementAndGet();
    }

    @SuppressWarnings("serial")
    static final class Tally extends AtomicInteger implements Counter {}

    static final class Cell {
        int value;
        Cell below;

        @Override
        public String toString() {
            return value + " " + below;
        }
    }

    /** Its transient field is saved, since it has {@code writeObject}. */
    @SuppressWarnings("serial")
    static final class Pile implements Serializable {
        private transient Cell top = new Cell();

        Cell pop() {
            Cell taken = top;
            if (taken != null) {
                top = taken.below;
            }
            return taken;
        }

        private void writeObject(ObjectOutputStream out) {}

        @Override
        public String toString() {
            return "" + top;
        }
    }

    enum Way {
        HEAD_SET,
        DESCENDING_SET,
        PROPERTIES_ENTRIES,
        COLLECTOR,
        OWN_INTERFACE,
        POP,
        LATCH,
        SEMAPHORE,
        BOUND_HANDLE,
        /** unseen-change-from-outside */
        PROXIED_CALL,
        PROXIED_FIELD,
        PROXIED_ARRAY,
        REFLECTIVE_UTILITY,
        BLIND_CALL,
        BLIND_FIELD,
        BLIND_ARRAY;

        Object make() {
            return switch (this) {
                case HEAD_SET, DESCENDING_SET -> new TreeSet<>(List.of(1, 2, 3));
                case PROPERTIES_ENTRIES -> {
                    Properties properties = new Properties();
                    properties.setProperty("a", "b");
                    yield properties;
                }
                case COLLECTOR, BOUND_HANDLE, PROXIED_CALL, REFLECTIVE_UTILITY, BLIND_CALL ->
                    new ArrayList<>(List.of(1));
                case OWN_INTERFACE -> new Tally();
                case POP -> new Pile();
                case LATCH -> new CountDownLatch(2);
                case SEMAPHORE -> new Semaphore(0);
                case PROXIED_FIELD, BLIND_FIELD -> new Cell();
                case PROXIED_ARRAY, BLIND_ARRAY -> new int[1];
            };
        }

        @SuppressWarnings("unchecked")
        void change(Object part) {
            try {
                MethodHandles.Lookup lookup = MethodHandles.lookup();
                MethodHandle clear = lookup.findVirtual(Collection.class, "clear", methodType(void.class));
                switch (this) {
                    case HEAD_SET -> ((TreeSet<Integer>) part).headSet(3).clear();
                    case DESCENDING_SET -> ((TreeSet<?>) part).descendingSet().pollFirst();
                    case PROPERTIES_ENTRIES -> ((Properties) part).entrySet().removeIf(_ -> true);
                    case COLLECTOR -> {
                        var _ = Stream.of(2)
                                .collect(Collectors.collectingAndThen(
                                        Collectors.toCollection(() -> (List<Integer>) part), List::size));
                    }
                    case OWN_INTERFACE -> ((Counter) part).incrementAndGet();
                    case POP -> ((Pile) part).pop();
                    case LATCH -> ((CountDownLatch) part).countDown();
                    case SEMAPHORE -> ((Semaphore) part).release();
                    case BOUND_HANDLE -> clear.bindTo(part).invoke();
                    case PROXIED_CALL -> byProxy(clear, part);
                    case PROXIED_FIELD -> byProxy(lookup.findSetter(Cell.class, "value", int.class), part, 7);
                    case PROXIED_ARRAY -> byProxy(MethodHandles.arrayElementSetter(int[].class), part, 0, 7);
                    case REFLECTIVE_UTILITY ->
                        Collections.class
                                .getMethod("fill", List.class, Object.class)
                                .invoke(null, part, 7);
                    case BLIND_CALL -> blindly(clear, part);
                    case BLIND_FIELD -> blindly(lookup.findSetter(Cell.class, "value", int.class), part, 7);
                    case BLIND_ARRAY -> blindly(MethodHandles.arrayElementSetter(int[].class), part, 0, 7);
                }
            } catch (Error e) {
                throw e;
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }

        @SuppressWarnings("unchecked")
        private static void byProxy(MethodHandle change, Object part, Object... arguments) {
            MethodHandle target = MethodHandles.insertArguments(change, 1, arguments);
            Consumer<Object> proxy = MethodHandleProxies.asInterfaceInstance(Consumer.class, target);
            assertThat(MethodHandleProxies.wrapperInstanceTarget(proxy)).isSameAs(target);
            proxy.accept(part);
        }

        /** The JDK makes the whole call, so no woven code is near it. */
        @SuppressWarnings("unchecked")
        private static void blindly(MethodHandle change, Object part, Object... arguments) {
            Unwoven.proxy(Consumer.class, MethodHandles.insertArguments(change, 1, arguments))
                    .accept(part);
        }

        static String show(Object part) {
            return switch (part) {
                case CountDownLatch latch -> "" + latch.getCount();
                case Semaphore semaphore -> "" + semaphore.availablePermits();
                default -> Arrays.deepToString(new Object[] {part});
            };
        }

        String changed() {
            Object part = make();
            change(part);
            return show(part);
        }
    }

    /** What the holder has done when the call comes. */
    enum Holder {
        NONE,
        OTHER_FIELD,
        READ_THE_FIELD,
        CHANGED_THE_FIELD
    }

    @Shared
    static class Keeper {
        @SuppressWarnings("UnusedVariable")
        private int half;

        private final List<Object> parts = new ArrayList<>();

        @SuppressWarnings("UnusedVariable")
        private Object other;

        synchronized void keep(Way way, int ballast) {
            parts.add(way.make());
            other = new byte[ballast];
        }

        synchronized void tick() {
            half = 0;
            parts.add(parts.size());
        }

        synchronized void hold(Holder what, Box pause) throws InterruptedException {
            half = 1;
            if (what == Holder.READ_THE_FIELD) {
                parts.forEach(_ -> {});
            } else if (what == Holder.CHANGED_THE_FIELD) {
                parts.add("held");
            }
            pause.awaitCount(pause.add(1) + 1);
        }

        /** The holder is watched by the time of its change, since a reader is under way. */
        synchronized void changeAndFail(Way way, Box pause) throws InterruptedException {
            pause.awaitCount(pause.add(1) + 1);
            way.change(parts.getFirst());
            other = new ThreadLocal<>();
        }

        void readAndStay(Box pause) throws InterruptedException {
            parts.forEach(_ -> {});
            pause.awaitCount(pause.add(1) + 1);
            Staying.here();
        }

        void change(Way way) {
            way.change(parts.getFirst());
        }

        void changeInATask(Way way) {
            Object part = parts.getFirst();
            CountDownLatch returned = new CountDownLatch(1);
            LENT.put(Weft.keyOf(this) + " gate", returned);
            LENT.put(Weft.keyOf(this), CompletableFuture.runAsync(after(returned, way, part)));
        }

        void lend() {
            LENT.put(Weft.keyOf(this), parts.getFirst());
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized String show() {
            return Way.show(parts.getFirst());
        }
    }

    private static Runnable after(CountDownLatch gate, Way way, Object part) {
        return () -> {
            try {
                gate.await();
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            way.change(part);
        };
    }

    @Shared
    static class Stranger {
        void change(String key, Way way) {
            way.change(LENT.get(key));
        }

        void finishTask(String key) {
            ((CountDownLatch) LENT.get(key + " gate")).countDown();
            ((CompletableFuture<?>) LENT.get(key)).join();
        }
    }

    private final String tag = "{" + UUID.randomUUID() + "}";

    private Keeper keeping(Way way, int ballast) {
        Keeper keeper = Weft.get(Keeper.class, tag + UUID.randomUUID());
        keeper.keep(way, ballast);
        for (int i = 0; i < 3; i++) {
            keeper.tick();
        }
        return keeper;
    }

    private static LogicalThread<?> untilItPauses(Box pause, Callable<?> code) throws InterruptedException {
        LogicalThread<?> thread = Weft.start(code);
        pause.awaitCount(1);
        return thread;
    }

    @Test
    void eachIsSavedWhateverTheHolderHasDone() throws Exception {
        Map<String, Keeper> keepers = new TreeMap<>();
        Map<String, String> expected = new TreeMap<>();
        Stranger stranger = Weft.get(Stranger.class, tag);
        for (Way way : Way.values()) {
            for (Holder holder : Holder.values()) {
                Keeper keeper = keeping(way, holder == Holder.NONE ? 300_000 : 0);
                if (holder != Holder.NONE) {
                    Box pause = Box.fresh();
                    untilItPauses(pause, () -> {
                        keeper.hold(holder, pause);
                        return null;
                    });
                }
                keeper.change(way);
                keepers.put(way + " " + holder, keeper);
                expected.put(way + " " + holder, way.changed());
            }
            if (way.compareTo(Way.BLIND_CALL) < 0) {
                Keeper keeper = keeping(way, 0);
                keeper.changeInATask(way);
                stranger.finishTask(Weft.keyOf(keeper));
                keepers.put(way + " in a task", keeper);
                expected.put(way + " in a task", way.changed());
            }
        }
        Faults.kill(keepers.values().iterator().next().node());
        Map<String, String> found = new TreeMap<>();
        for (var each : keepers.entrySet()) {
            found.put(each.getKey(), retrying(each.getValue()::show));
        }
        assertThat(found).containsExactlyEntriesOf(expected);
    }

    @Test
    void aStrangerIsRefused() {
        Stranger stranger = Weft.get(Stranger.class, tag);
        List<Way> admitted = new ArrayList<>();
        for (Way way : Way.values()) {
            Keeper keeper = keeping(way, 0);
            keeper.lend();
            if (way.compareTo(Way.BLIND_CALL) < 0
                    && !(catchThrowable(() -> stranger.change(Weft.keyOf(keeper), way)) instanceof RefusedError)) {
                admitted.add(way);
            }
        }
        assertThat(admitted).isEmpty();
    }

    /** Outside the object's own calls nothing compares the state, so only the barrier can notice a change. */
    @Test
    @KnownBug(value = "unseen-change-from-outside", failsWith = "\\[a change that was not refused]")
    void aStrangersChangeIsRefusedOrSavedEvenWithNoWovenCode() throws Exception {
        Keeper keeper = keeping(Way.BLIND_CALL, 0);
        String node = keeper.node();
        keeper.lend();
        Throwable thrown =
                catchThrowable(() -> Weft.get(Stranger.class, tag).change(Weft.keyOf(keeper), Way.BLIND_CALL));
        if (thrown == null) {
            Faults.kill(node);
            assertThat(retrying(keeper::show))
                    .as("a change that was not refused")
                    .isEqualTo(Way.BLIND_CALL.changed());
        } else {
            assertThat(thrown).isInstanceOf(RefusedError.class);
        }
    }

    @Test
    void aTasksChangeIsSavedEvenWithNoWovenCode() throws Exception {
        Keeper keeper = keeping(Way.BLIND_CALL, 0);
        keeper.changeInATask(Way.BLIND_CALL);
        Weft.get(Stranger.class, tag).finishTask(Weft.keyOf(keeper));
        Faults.kill(keeper.node());
        assertThat(retrying(keeper::show)).isEqualTo(Way.BLIND_CALL.changed());
    }

    @Shared
    static class Lender {
        private final List<Limits> limits = new ArrayList<>(List.of(new Limits(8)));

        void lend() {
            LENT.put(Weft.keyOf(this), limits.getFirst());
        }
    }

    /** unseen-change-from-outside. An object with only final fields had no claim. */
    @Test
    void aStrangerMayNotSetAFinalFieldByReflection() {
        String key = tag;
        Weft.get(Lender.class, key).lend();
        assertThatThrownBy(() -> Weft.get(Box.class, key).call(() -> {
                    Field pallets = Limits.class.getDeclaredField("pallets");
                    pallets.setAccessible(true);
                    pallets.setInt(new Limits(8), 11);
                    pallets.setInt(LENT.get(key), 11);
                    return null;
                }))
                .isInstanceOf(RefusedError.class);
    }

    @Test
    void aHoldersOwnIsUndone() throws Exception {
        for (Way way : Way.values()) {
            Keeper keeper = keeping(way, 0);
            Box holding = Box.fresh();
            LogicalThread<?> holder = untilItPauses(holding, () -> {
                keeper.changeAndFail(way, holding);
                return null;
            });
            Box reading = Box.fresh();
            untilItPauses(reading, () -> {
                keeper.readAndStay(reading);
                return null;
            });
            holding.add(1);
            assertThatThrownBy(() -> holder.join(EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
            reading.add(1);
            assertThat(keeper.show()).as("%s", way).isEqualTo(Way.show(way.make()));
        }
    }

    static final class Limits {
        final int pallets;

        Limits(int pallets) {
            this.pallets = pallets;
        }
    }

    @Shared
    static class Settings {
        int hours = 8;
        private final Limits limits = new Limits(8);

        synchronized void set(int way) throws Throwable {
            MethodHandle setter = MethodHandles.lookup().findSetter(Settings.class, "hours", int.class);
            switch (way) {
                case 0 ->
                    setter.asType(methodType(void.class, Object.class, Object.class))
                            .invoke(this, 11);
                case 1 -> setter.invokeWithArguments(this, 11);
                case 2 -> setter.bindTo(this).invoke(11);
                case 3 ->
                    MethodHandles.permuteArguments(setter, methodType(void.class, int.class, Settings.class), 1, 0)
                            .invoke(11, this);
                default -> {
                    Field pallets = Limits.class.getDeclaredField("pallets");
                    pallets.setAccessible(true);
                    pallets.setInt(limits, 11);
                }
            }
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized int sum() {
            return hours + limits.pallets;
        }
    }

    @Test
    void aFieldThatAHandleSetsIsSaved() throws Throwable {
        List<Settings> all = new ArrayList<>();
        for (int way = 0; way < 5; way++) {
            all.add(Weft.get(Settings.class, tag + way));
            assertThat(all.getLast().sum()).isEqualTo(16);
            all.getLast().set(way);
        }
        Faults.kill(all.getFirst().node());
        assertThat(retrying(() -> all.stream().map(Settings::sum).toList())).containsOnly(19);

        MethodHandle getter = MethodHandles.lookup()
                .findGetter(Settings.class, "hours", int.class)
                .asType(methodType(Object.class, Object.class));
        assertThatThrownBy(() -> getter.invoke(all.getFirst())).isInstanceOf(RefusedError.class);
    }

    enum Reader {
        GETTER_BY_REFLECTION,
        GETTER_BY_HANDLE,
        PROPERTIES_STORE,
        COLLECTS_AN_ELEMENT,
        COUNTS_IN_AN_ARRAY,
        MUCH_SCRATCH
    }

    @Shared
    static class Till {
        private long cash = 100;
        private final LongSummaryStatistics amounts = new LongSummaryStatistics();
        private final Properties notes = new Properties();
        private final List<Cell> orders = new ArrayList<>(List.of(new Cell()));
        private final long[] views = new long[1];

        synchronized Object failHalfway(Box pause) throws InterruptedException {
            cash -= 60;
            amounts.accept(60);
            notes.setProperty("last", "60");
            orders.getFirst().value = 60;
            pause.awaitCount(pause.add(1) + 1);
            return new ThreadLocal<>();
        }

        void read(Reader how) throws Throwable {
            switch (how) {
                case GETTER_BY_REFLECTION ->
                    LongSummaryStatistics.class.getMethod("getCount").invoke(amounts);
                case GETTER_BY_HANDLE ->
                    MethodHandles.lookup()
                            .findVirtual(LongSummaryStatistics.class, "getCount", methodType(long.class))
                            .asType(methodType(Object.class, Object.class))
                            .invoke(amounts);
                case PROPERTIES_STORE -> notes.store(new StringWriter(), null);
                case COLLECTS_AN_ELEMENT -> {
                    var _ = orders.stream()
                            .collect(Collectors.collectingAndThen(
                                    Collectors.maxBy(Comparator.comparingInt((Cell order) -> order.value)),
                                    Optional::orElseThrow));
                }
                case COUNTS_IN_AN_ARRAY -> {
                    views[0]++;
                    orders.forEach(_ -> {});
                }
                case MUCH_SCRATCH ->
                    orders.forEach(order -> Stream.generate(Cell::new)
                            .limit(1_200_000)
                            .forEach(scratch -> scratch.value = order.value));
            }
        }

        synchronized long cash() {
            return cash;
        }
    }

    @Test
    void aReaderSavesNoHalfDoneWork() throws Throwable {
        List<Reader> saved = new ArrayList<>();
        for (Reader how : Reader.values()) {
            Till till = Weft.get(Till.class, tag + how);
            Box pause = Box.fresh();
            LogicalThread<?> holder = untilItPauses(pause, () -> till.failHalfway(pause));
            till.read(how);
            pause.add(1);
            assertThatThrownBy(() -> holder.join(EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
            if (till.cash() != 100) {
                saved.add(how);
            }
        }
        assertThat(saved).isEmpty();
    }

    @Shared
    static class Route {
        private final List<String> stops = new ArrayList<>(List.of("saved"));

        @SuppressWarnings("UnusedVariable")
        private int ticks;

        /** It waits inside the JDK, where the runtime does not know that it has paused. */
        void look(boolean addsOne) throws InterruptedException {
            List<String> all = stops;
            all.forEach(_ -> {});
            latch("arrived").countDown();
            latch("go").await();
            if (addsOne) {
                all.add("late");
            }
        }

        private CountDownLatch latch(String name) {
            return (CountDownLatch) LENT.computeIfAbsent(
                    Weft.keyOf(this) + name, _ -> new CountDownLatch(name.equals("go") ? 1 : CROWD));
        }

        void awaitCrowd() throws InterruptedException {
            latch("arrived").await();
        }

        void go() {
            latch("go").countDown();
        }

        synchronized void tick() {
            ticks++;
        }

        synchronized Object replan(Box pause) throws InterruptedException {
            stops.add("half");
            pause.awaitCount(pause.add(1) + 1);
            return new ThreadLocal<>();
        }

        synchronized String stops() {
            return stops.toString();
        }
    }

    @Test
    void readersInACrowdSaveNothingAndAWriterAmongThemLosesNothing() throws Exception {
        for (boolean hasWriter : new boolean[] {false, true}) {
            Route route = Weft.get(Route.class, tag + hasWriter);
            List<LogicalThread<?>> crowd = new ArrayList<>();
            for (int i = 0; i < CROWD; i++) {
                boolean writes = hasWriter && i == 0;
                crowd.add(Weft.start(() -> {
                    route.look(writes);
                    return null;
                }));
            }
            route.awaitCrowd();
            route.tick();
            Box pause = Box.fresh();
            LogicalThread<?> holder = untilItPauses(pause, () -> route.replan(pause));
            route.go();
            for (LogicalThread<?> reader : crowd) {
                reader.join(EVENTUALLY);
            }
            pause.add(1);
            assertThatThrownBy(() -> holder.join(EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
            assertThat(route.stops()).matches(hasWriter ? ".*late]" : "\\[saved]");
        }
    }

    @Shared
    static class Orders {
        private final Map<String, Cell> byId = new TreeMap<>(Map.of("a", new Cell()));

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        void changeAfterARefusal(boolean removes) {
            Cell order = byId.get("a");
            try {
                synchronized (this) {
                    order.value = 1;
                    if (removes) {
                        byId.clear();
                    }
                    spoiler = new StringBuilder().chars();
                }
            } catch (RefusedError _) {
                synchronized (this) {
                    order.value = 2;
                }
            }
        }

        synchronized int value() {
            return byId.get("a").value;
        }
    }

    @Test
    void aPartThatAnUndoingHasReplacedIsRefusedToTheThreadThatGoesOn() {
        for (boolean removes : new boolean[] {false, true}) {
            Orders orders = Weft.get(Orders.class, tag + removes);
            assertThatThrownBy(() -> orders.changeAfterARefusal(removes))
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContaining("writes undone");
            assertThat(orders.value()).isZero();
        }
    }

    /** What a method does after it has deleted its own object. None of it shows in the old body's state. */
    enum Afterwards {
        REFILLS,
        ADDS_AGAIN,
        SETS_A_PARTS_FIELD,
        SETS_AN_ELEMENT,
        CHANGES_THROUGH_A_VIEW,
        ASSIGNS_AND_CALLS_THE_NEW_ONE,
        // The rest lose nothing.
        READS,
        GIVES_BACK_A_PERMIT,
        CHANGES_WHAT_IT_TOOK_OUT,
        FILLS_THE_NEW_ONE
    }

    @Shared
    static class Basket {
        private String owner = "";
        private final List<String> items = new ArrayList<>();
        private final Map<String, Cell> cells = new TreeMap<>();
        private final int[] counts = new int[1];
        private final Semaphore turn = new Semaphore(1);

        synchronized void fill() {
            owner = "ann";
            items.add("tea");
            cells.put("kept", new Cell());
            cells.put("taken", new Cell());
            counts[0] = 1;
        }

        void deleteAnd(Afterwards what) throws InterruptedException {
            Cell kept = cells.get("kept");
            Cell taken = cells.remove("taken");
            turn.acquire();
            try {
                Weft.delete(Basket.class, Weft.keyOf(this));
                Basket anew = Weft.get(Basket.class, Weft.keyOf(this));
                switch (what) {
                    case REFILLS -> {
                        items.clear();
                        items.add("tea");
                    }
                    case ADDS_AGAIN -> cells.put("kept", kept);
                    case SETS_A_PARTS_FIELD -> kept.value = 0;
                    case SETS_AN_ELEMENT -> counts[0] = 1;
                    case CHANGES_THROUGH_A_VIEW -> items.subList(0, 1).set(0, "tea");
                    case ASSIGNS_AND_CALLS_THE_NEW_ONE -> {
                        owner = "ann";
                        anew.fill();
                    }
                    case READS ->
                        assertThat(owner
                                        + new ArrayList<>(items)
                                        + cells
                                        + items.iterator().next()
                                        + Arrays.toString(counts))
                                .contains("tea");
                    case GIVES_BACK_A_PERMIT -> {}
                    case CHANGES_WHAT_IT_TOOK_OUT -> taken.value = 7;
                    case FILLS_THE_NEW_ONE -> anew.fill();
                }
            } finally {
                turn.release();
            }
        }

        synchronized void deleteInAHoldAnd(Afterwards what) throws InterruptedException {
            deleteAnd(what);
        }
    }

    @Test
    void aChangeAfterItsOwnDeleteIsRefusedEvenIfItLeavesTheOldValue() {
        Map<String, Boolean> refused = new TreeMap<>();
        Map<String, Boolean> expected = new TreeMap<>();
        for (Afterwards what : Afterwards.values()) {
            for (boolean holds : new boolean[] {false, true}) {
                String name = what + (holds ? " in a hold" : "");
                Basket basket = Weft.get(Basket.class, tag + name);
                basket.fill();
                Throwable thrown = catchThrowable(() -> {
                    if (holds) {
                        basket.deleteInAHoldAnd(what);
                    } else {
                        basket.deleteAnd(what);
                    }
                });
                if (thrown != null) {
                    assertThat(thrown).isInstanceOf(RefusedError.class).hasMessageContaining("deleted by its own");
                }
                refused.put(name, thrown != null);
                expected.put(name, what.compareTo(Afterwards.READS) < 0);
            }
        }
        assertThat(refused).containsExactlyEntriesOf(expected);
    }

    @Shared
    static class Order {
        private Struct details;

        static Struct note() {
            return Struct.newBuilder()
                    .putFields(
                            "note", Value.newBuilder().setStringValue("fragile").build())
                    .build();
        }

        synchronized int keep() {
            details = note();
            return details.getFieldsCount();
        }
    }

    @Test
    void aKeptProtocolBufferLeavesOthersReadable() throws Exception {
        assertThat(Weft.get(Order.class, tag).keep()).isOne();
        assertThat(Weft.get(Box.class, tag).call(() -> Order.note().toString())).contains("fragile");
    }

    static final class Sequence implements Supplier<Long> {
        private long last;

        @Override
        public Long get() {
            return ++last;
        }
    }

    @Shared
    static class Depot {
        final Map<String, Integer> stock = new TreeMap<>(Map.of("a", 5));
        final List<Cell> trucks = new ArrayList<>(List.of(new Cell()));
        final Supplier<Long> ids = new Sequence();
        final Map<String, Integer> recent = new LinkedHashMap<>(4, 1, true);
    }

    @Test
    void aChangeToACopyOfAFieldIsRefused() {
        Depot depot = Weft.get(Depot.class, tag);
        List<Runnable> changes = List.of(
                () -> depot.stock.entrySet().forEach(entry -> entry.setValue(0)),
                () -> depot.stock.entrySet().stream().filter(_ -> true).forEach(entry -> entry.setValue(0)),
                () -> depot.trucks.iterator().forEachRemaining(truck -> truck.value++),
                () -> {
                    Cell[] all = new Cell[1];
                    depot.trucks.toArray(all);
                    all[0].value++;
                },
                () -> assertThat(depot.ids.get().longValue()).isPositive(),
                () -> depot.recent.get("old"));
        assertThat(changes).allSatisfy(change -> assertThatThrownBy(change::run).isInstanceOf(RefusedError.class));
        assertThat(depot.stock.entrySet().stream().mapToInt(Map.Entry::getValue).sum())
                .isEqualTo(5);
        assertThat(depot.trucks.getFirst().value).isZero();
    }
}
