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
import dev.weft.tests.harness.Strangers;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/**
 * Changes without the monitor to what its holder is changing. They must stay, and a failed holder's must not. Each mark
 * names the exact state that half a hold leaves, so the loss of a call's change still fails the build.
 */
@OnCluster
class OverlapTest {
    /** What threads meet at on one node, without the runtime knowing. */
    private static final class Gates {
        private static final Map<String, CountDownLatch> ALL = new ConcurrentHashMap<>();

        static CountDownLatch named(String name) {
            return ALL.computeIfAbsent(name, _ -> new CountDownLatch(1));
        }
    }

    @Shared
    static class Shelf {
        private final int[] counts = new int[2];
        private final List<Object> items = new ArrayList<>(List.of("old"));
        private final Map<String, Integer> stock = new TreeMap<>(Map.of("gone", 1, "kept", 1));
        private final List<String> notes = new ArrayList<>();
        private final Set<String> tags = new TreeSet<>();

        /** With {@code spoil} the release is refused, which undoes the writes as a failure would. */
        synchronized void hold(Box pause, boolean spoil) throws InterruptedException {
            counts[0]++;
            items.add("held");
            stock.put("held", 1);
            stock.remove("kept");
            tags.add("held");
            pause.awaitCount(pause.add(1) + 1);
            counts[0] = spoil ? 99 : counts[0];
            if (spoil) {
                items.add(new ThreadLocal<>());
            }
        }

        void change() {
            counts[1]++;
            items.add("free");
            stock.put("free", 2);
            stock.remove("gone");
            tags.add("free");
        }

        void prepend() {
            items.addFirst("first");
        }

        void addAfterABlock(Box other, Box pause) throws InterruptedException {
            List<Object> alias = items;
            pause.add(1);
            synchronized (other) {
                other.add(1);
                while (other.count() < 2) {
                    other.wait();
                }
            }
            alias.add("free");
        }

        void addAroundAPause(String gate) throws InterruptedException {
            List<Object> alias = items;
            alias.add("early");
            Gates.named(gate + " reached").countDown();
            Gates.named(gate).await();
            alias.add("free");
        }

        void prependAfterAPause(String gate) throws InterruptedException {
            List<Object> alias = items;
            Gates.named(gate + " reached").countDown();
            Gates.named(gate).await();
            alias.addFirst("first");
        }

        /** It does not block, so the holder comes while it runs. */
        void addUnderAPrivateLock(Box other, String gate) {
            List<Object> alias = items;
            other.count();
            synchronized (notes) {
                Gates.named(gate + " reached").countDown();
                while (Gates.named(gate).getCount() > 0) {
                    Thread.yield();
                }
                alias.add("free");
            }
        }

        void pauseAndAdd(String gate) throws InterruptedException {
            Gates.named(gate + " reached").countDown();
            Gates.named(gate).await();
            items.add("late");
        }

        void addByAHelper() throws InterruptedException {
            List<String> alias = notes;
            Thread.ofPlatform()
                    .start(() -> {
                        LockSupport.parkNanos(50_000_000);
                        alias.add("helped");
                    })
                    .join();
        }

        String notes() {
            return notes.toString();
        }

        void addAndStay(String gate) throws InterruptedException {
            items.addFirst("first");
            Gates.named(gate + " reached").countDown();
            Gates.named(gate).await();
        }

        synchronized int fillInParallel() {
            counts[0] = 5;
            IntStream.range(0, 200).parallel().forEach(i -> counts[1] = 7);
            return counts[0] + counts[1];
        }

        void await(String gate) throws InterruptedException {
            Gates.named(gate + " reached").await();
        }

        void open(String gate) {
            Gates.named(gate).countDown();
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized String show() {
            return Arrays.toString(counts) + items + stock + tags;
        }
    }

    /** The last two fields, as they begin. */
    private static final String UNTOUCHED = "{gone=1, kept=1}[]";

    private static Shelf fresh() {
        return Weft.get(Shelf.class, UUID.randomUUID().toString());
    }

    private static Box away(Shelf shelf) {
        return Box.apart(2).stream()
                .filter(box -> !box.node().equals(shelf.node()))
                .findFirst()
                .orElseThrow();
    }

    private static LogicalThread<?> start(Box.Code<?> code) {
        return Weft.start(code::run);
    }

    private static LogicalThread<?> hold(Shelf shelf, Box pause, boolean spoil) throws InterruptedException {
        LogicalThread<?> holder = start(() -> {
            shelf.hold(pause, spoil);
            return null;
        });
        pause.awaitCount(1);
        return holder;
    }

    private static void undo(LogicalThread<?> holder, Box pause) {
        pause.add(1);
        assertThatThrownBy(() -> holder.join(EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
    }

    private static void undoAndJoin(LogicalThread<?> holder, Box pause, LogicalThread<?> stranger) throws Exception {
        undo(holder, pause);
        stranger.join(EVENTUALLY);
    }

    @Test
    @KnownBug(
            value = "half-a-hold",
            failsWith = "but was: \"\\Q[1, 1][old, held, free]{free=2, held=1}[free, held]\\E\"")
    void theyOutliveTheHolderAndTheNode() throws Exception {
        Shelf shelf = fresh();
        Box pause = away(shelf);
        hold(shelf, pause, false);
        LogicalThread<?> stranger = Strangers.call(shelf::change);

        String holdersNode = pause.node();
        Faults.kill(holdersNode);
        stranger.join(EVENTUALLY);
        String afterTheHolder = retrying(shelf::show);
        Faults.start(holdersNode);
        Faults.awaitReady();
        Faults.kill(retrying(shelf::node));
        assertThat(List.of(retrying(shelf::show))).as("after the node's crash").containsExactly(afterTheHolder);
        assertThat(afterTheHolder).isEqualTo("[0, 1][old, free]{free=2, kept=1}[free]");
    }

    @Test
    void bothStayIfTheHolderReleases() throws Exception {
        Shelf shelf = fresh();
        Box pause = Box.fresh();
        LogicalThread<?> holder = hold(shelf, pause, false);
        shelf.change();
        pause.add(1);
        holder.join();
        assertThat(shelf.show()).isEqualTo("[1, 1][old, held, free]{free=2, held=1}[free, held]");
    }

    @Test
    @KnownBug(value = "half-a-hold", failsWith = "but was: \"\\Q[1, 0][first, old, held]{gone=1, held=1}[held]\\E\"")
    void aReorderingStays() throws Exception {
        Shelf shelf = fresh();
        Box pause = Box.fresh();
        LogicalThread<?> holder = hold(shelf, pause, true);
        undoAndJoin(holder, pause, Strangers.call(shelf::prepend));
        assertThat(shelf.show()).isEqualTo("[0, 0][first, old]" + UNTOUCHED);
    }

    private interface Gated {
        void run(Shelf shelf, String gate) throws InterruptedException;
    }

    /** The call has the list in a local variable from before the holder came. */
    @Test
    @KnownBug(
            value = "half-a-hold",
            failsWith = "but was: \"\\Q[1, 0][first, old, held]{gone=1, held=1}[held]"
                    + " [1, 0][old, early, held, free]{gone=1, held=1}[held]"
                    + " [1, 0][old, held, free]{gone=1, held=1}[held]\\E\"")
    void thoseOfACallThatWasThereFirstStay() throws Exception {
        Box other = Box.fresh();
        Map<String, Gated> calls = Map.of(
                "[first, old]",
                Shelf::prependAfterAPause,
                "[old, free]",
                (shelf, gate) -> shelf.addUnderAPrivateLock(other, gate),
                "[old, early, free]",
                Shelf::addAroundAPause);
        List<String> states = new ArrayList<>();
        List<String> expected = new ArrayList<>();
        for (var call : new TreeMap<>(calls).entrySet()) {
            Shelf shelf = fresh();
            Box pause = Box.fresh();
            LogicalThread<?> writer = start(() -> {
                call.getValue().run(shelf, call.getKey());
                return null;
            });
            shelf.await(call.getKey());
            LogicalThread<?> holder = hold(shelf, pause, true);
            shelf.open(call.getKey());
            Strangers.giveTime(writer);
            undoAndJoin(holder, pause, writer);
            states.add(shelf.show());
            expected.add("[0, 0]" + call.getKey() + UNTOUCHED);
        }
        assertThat(String.join(" ", states)).isEqualTo(String.join(" ", expected));
    }

    @Test
    void aCallWhoseChangeIsUndoneUnderItFails() throws Exception {
        Shelf shelf = fresh();
        Box pause = Box.fresh();
        LogicalThread<?> holder = hold(shelf, pause, true);
        LogicalThread<?> writer = start(() -> {
            shelf.addAndStay("stay");
            return null;
        });
        shelf.await("stay");
        undo(holder, pause);
        shelf.open("stay");
        assertThatThrownBy(() -> writer.join(EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
    }

    @Test
    @KnownBug(value = "half-a-hold", failsWith = "but was: \"\\Q[1, 0][old, held, free]{gone=1, held=1}[held]\\E\"")
    void oneThroughALocalVariableAfterAnotherObjectsBlockStays() throws Exception {
        Shelf shelf = fresh();
        Box other = Box.fresh();
        Box pause = Box.fresh();
        LogicalThread<?> writer = start(() -> {
            shelf.addAfterABlock(other, Box.fresh());
            return null;
        });
        other.awaitCount(1);
        LogicalThread<?> holder = hold(shelf, pause, true);
        other.add(1);
        Strangers.giveTime(writer);
        undoAndJoin(holder, pause, writer);
        assertThat(shelf.show()).isEqualTo("[0, 0][old, free]" + UNTOUCHED);
    }

    @Test
    @KnownBug(
            value = "half-a-hold",
            failsWith = "but was: \"\\Q[1, 1][old, held, free, late]{free=2, held=1}[free, held]\\E\"")
    void oneThatAnotherCallMadeMeanwhileIsNotSavedTwice() throws Exception {
        Shelf shelf = fresh();
        Box pause = Box.fresh();
        LogicalThread<?> holder = hold(shelf, pause, true);
        LogicalThread<?> writer = start(() -> {
            shelf.pauseAndAdd("twice");
            return null;
        });
        shelf.await("twice");
        LogicalThread<?> changer = Strangers.call(() -> {
            shelf.change();
            shelf.open("twice");
        });
        Strangers.giveTime(writer);
        undoAndJoin(holder, pause, changer);
        writer.join(EVENTUALLY);
        assertThat(shelf.show()).isEqualTo("[0, 1][old, free, late]{free=2, kept=1}[free]");
    }

    @Test
    void oneByAThreadThatTheCallJoinedOutlivesTheNode() throws Exception {
        Shelf shelf = fresh();
        hold(shelf, away(shelf), false);
        shelf.addByAHelper();
        Faults.kill(shelf.node());
        assertThat(retrying(shelf::notes)).isEqualTo("[helped]");
    }

    @Test
    void aHoldersParallelStreamIsNotRefused() {
        assertThat(fresh().fillInParallel()).isEqualTo(12);
    }

    static final class Crate {
        String label = "old";
        final List<String> items = new ArrayList<>();
        final Map<String, List<String>> byOwner = new TreeMap<>(Map.of("all", new ArrayList<>()));
        final Queue<String> queue = new ConcurrentLinkedQueue<>(List.of("first", "second"));
        final List<int[]> rows = new ArrayList<>(List.of(new int[1], new int[1]));
    }

    @Shared
    static class Store {
        private final Crate crate = new Crate();
        private Object spoiler;

        synchronized void hold(Box pause) throws InterruptedException {
            crate.label = "held";
            crate.byOwner.get("all").add("held");
            crate.queue.add("held");
            crate.rows.get(0)[0]++;
            pause.awaitCount(pause.add(1) + 1);
            spoiler = new ThreadLocal<>();
        }

        void change() {
            crate.items.add("free");
            crate.byOwner.get("all").add("free");
            crate.queue.remove();
            crate.rows.get(1)[0]++;
        }

        synchronized String show() {
            return crate.label
                    + crate.items
                    + crate.byOwner
                    + crate.queue
                    + Arrays.deepToString(crate.rows.toArray())
                    + spoiler;
        }
    }

    @Test
    @KnownBug(
            value = "half-a-hold",
            failsWith = "but was: \"\\Qheld[free]{all=[held, free]}[second, held][[1], [1]]null\\E\"")
    void thoseBelowTheHoldersFieldStay() throws Exception {
        Store store = Weft.get(Store.class, "store");
        Box pause = Box.fresh();
        LogicalThread<?> holder = start(() -> {
            store.hold(pause);
            return null;
        });
        pause.awaitCount(1);
        undoAndJoin(holder, pause, Strangers.call(store::change));
        assertThat(store.show()).isEqualTo("old[free]{all=[free]}[second][[0], [1]]null");
    }

    @Shared
    static class Book {
        private final Map<String, int[]> byName = new TreeMap<>(Map.of("a", new int[2]));
        private final List<int[]> open = new ArrayList<>(byName.values());
        private Object spoiler;

        synchronized void hold(Box pause) throws InterruptedException {
            open.getFirst()[0]++;
            open.add(new int[0]);
            pause.awaitCount(pause.add(1) + 1);
            spoiler = new ThreadLocal<>();
        }

        void change() {
            byName.get("a")[1]++;
        }

        synchronized String show() {
            return Arrays.deepToString(open.toArray()) + (open.getFirst() == byName.get("a")) + spoiler;
        }
    }

    @Test
    @KnownBug(value = "half-a-hold", failsWith = "but was: \"\\Q[[1, 1], []]truenull\\E\"")
    void aPartThatTwoFieldsShareStaysOne() throws Exception {
        Book book = Weft.get(Book.class, "book");
        for (int changes = 0; changes < 2; changes++) {
            Box pause = Box.fresh();
            LogicalThread<?> holder = start(() -> {
                book.hold(pause);
                return null;
            });
            pause.awaitCount(1);
            undoAndJoin(holder, pause, Strangers.call(changes > 0 ? book::change : () -> {}));
            assertThat(book.show()).isEqualTo((changes == 0 ? "[[0, 0]]" : "[[0, 1]]") + "truenull");
        }
    }

    @Shared
    static class Index {
        private final List<Object> names = new ArrayList<>();
        private transient Set<Object> known;

        synchronized boolean add(Object name, boolean spoil) {
            if (known == null) {
                known = new HashSet<>(names);
            }
            return known.add(name) && names.add(spoil ? new ThreadLocal<>() : name);
        }
    }

    @Test
    void aTransientCacheDoesNotOutliveAnUndoing() {
        Index index = Weft.get(Index.class, "index");
        assertThatThrownBy(() -> index.add("a", true)).isInstanceOf(RefusedError.class);
        assertThat(index.add("a", false)).isTrue();
    }

    @Shared
    static class Lender {
        private List<Object> items = new ArrayList<>();

        synchronized void lend() {
            Lent.keep(items);
        }

        synchronized void spoil() {
            items.add("undone");
            items = new ArrayList<>(List.of(new ThreadLocal<>()));
        }

        synchronized void addThroughTheStatic() {
            Lent.list.add("lost");
        }
    }

    private static final class Lent {
        static List<Object> list = List.of();

        static void keep(List<Object> kept) {
            list = kept;
        }
    }

    @Test
    void aPartThatAnUndoingHasReplacedCannotBeChanged() {
        Lender lender = Weft.get(Lender.class, "lender");
        lender.lend();
        assertThatThrownBy(lender::spoil).isInstanceOf(RefusedError.class);
        assertThatThrownBy(lender::addThroughTheStatic)
                .isInstanceOf(RefusedError.class)
                .hasMessageContainingAll("Lender[lender]", "undone");
    }

    static final class Status {
        volatile boolean cancelled;
        int step;
    }

    @Shared
    static class Order {
        private final Status status = new Status();
        private final AtomicBoolean paid = new AtomicBoolean();
        private final Set<String> seen = ConcurrentHashMap.newKeySet();
        private final Map<String, Integer> open = new ConcurrentHashMap<>(Map.of("a", 1));
        private Object spoiler;

        synchronized void hold(Box pause) throws InterruptedException {
            cancel();
            status.step++;
            seen.add("held");
            pause.awaitCount(pause.add(1) + 1);
            spoiler = new ThreadLocal<>();
        }

        void cancel() {
            status.cancelled = true;
            paid.set(true);
            seen.add("a");
            open.remove("a");
        }

        synchronized String show() {
            return status.cancelled + " " + status.step + " " + paid + seen + open + spoiler;
        }
    }

    @Test
    @KnownBug(value = "half-a-hold", failsWith = "but was: \"\\Qtrue 1 true[a, held]{}null\\E\"")
    void thoseThatRepeatTheHoldersStay() throws Exception {
        Order order = Weft.get(Order.class, "order");
        Box pause = Box.fresh();
        LogicalThread<?> holder = start(() -> {
            order.hold(pause);
            return null;
        });
        pause.awaitCount(1);
        undoAndJoin(holder, pause, Strangers.call(order::cancel));
        assertThat(order.show()).isEqualTo("true 0 true[a]{}null");
    }

    static final class Flag {
        boolean up;

        void raise() {
            up = true;
        }
    }

    @Shared
    static class Board {
        private final boolean[] marks = new boolean[4];
        private final long[] filled = {1, 1};
        private final String[] copied = new String[2];
        private final AtomicIntegerArray atomics = new AtomicIntegerArray(2);
        private final List<String> slots = Collections.synchronizedList(new ArrayList<>(List.of("a", "b")));
        private final Queue<String> waiting = new ArrayDeque<>(List.of("a", "b", "b"));
        private final Set<String> cleared = new TreeSet<>(Set.of("a"));
        private final Map<String, Integer> loaded = new TreeMap<>();
        private final Flag flag = new Flag();
        private Object spoiler;

        synchronized void hold(Box pause) throws InterruptedException {
            write();
            marks[3] = true;
            copied[0] = "held";
            atomics.set(0, 9);
            slots.set(0, "held");
            waiting.add("held");
            loaded.put("held", 9);
            pause.awaitCount(pause.add(1) + 1);
            spoiler = new ThreadLocal<>();
        }

        void write() {
            for (int i = 0; i < 2; i++) {
                marks[i] = true;
            }
            Arrays.fill(filled, 7);
            System.arraycopy(new String[] {"x"}, 0, copied, 1, 1);
            atomics.set(1, 7);
            slots.set(1, "x");
            waiting.remove("a");
            waiting.remove("b");
            cleared.clear();
            loaded.putAll(Map.of("x", 7));
            flag.raise();
        }

        synchronized String show() {
            return Arrays.deepToString(
                    new Object[] {marks, filled, copied, atomics, slots, waiting, cleared, loaded, flag.up, spoiler});
        }
    }

    @Test
    @KnownBug(
            value = "half-a-hold",
            failsWith =
                    "but was: \"\\Q[[true, true, false, true], [7, 7], [held, x], [9, 7], [held, x], [held], [], {held=9, x=7}, true, null]\\E\"")
    void thoseThatRepeatTheHoldersInArraysAndListsStay() throws Exception {
        Board board = Weft.get(Board.class, "board");
        Box pause = Box.fresh();
        LogicalThread<?> holder = start(() -> {
            board.hold(pause);
            return null;
        });
        pause.awaitCount(1);
        undoAndJoin(holder, pause, Strangers.call(board::write));
        assertThat(board.show())
                .isEqualTo(
                        "[[true, true, false, false], [7, 7], [null, x], [0, 7], [a, x], [b], [], {x=7}, true, null]");
    }

    static final class Ring {
        final String[] slots = new String[3];
        int end;
    }

    @Shared
    static class Sorter {
        private final Map<String, Queue<String>> concurrent = new ConcurrentHashMap<>();
        private final Map<String, List<String>> plain = new TreeMap<>();
        private final Ring ring = new Ring();
        private Object spoiler;

        synchronized void hold(Box pause) throws InterruptedException {
            toConcurrent("held");
            toPlain("held");
            toRing("held");
            pause.awaitCount(pause.add(1) + 1);
            spoiler = new ThreadLocal<>();
        }

        void toConcurrent(String item) {
            concurrent
                    .computeIfAbsent("new", _ -> new ConcurrentLinkedQueue<>())
                    .add(item);
        }

        void toPlain(String item) {
            plain.computeIfAbsent("new", _ -> new ArrayList<>()).add(item);
        }

        void toRing(String item) {
            ring.slots[ring.end++] = item;
        }

        synchronized String show() {
            return concurrent + " " + plain + " " + Arrays.toString(ring.slots) + ring.end + spoiler;
        }
    }

    @Test
    @KnownBug(
            value = "half-a-hold",
            failsWith = "but was: \"\\Q{new=[held, free]} {new=[held, free]} [held, free, null]2null\\E\"")
    void oneThatWouldBuildOnTheHoldersStays() throws Exception {
        Sorter sorter = Weft.get(Sorter.class, "sorter");
        Box pause = Box.fresh();
        LogicalThread<?> holder = start(() -> {
            sorter.hold(pause);
            return null;
        });
        pause.awaitCount(1);
        undoAndJoin(holder, pause, Strangers.call(() -> {
            sorter.toConcurrent("free");
            sorter.toPlain("free");
            sorter.toRing("free");
        }));
        assertThat(sorter.show()).isEqualTo("{new=[free]} {new=[free]} [free, null, null]1null");
    }

    @Shared
    static class Mixed {
        private int count;
        private volatile String label = "saved";
        private final AtomicInteger atomic = new AtomicInteger();
        private final Map<String, Integer> concurrent = new ConcurrentHashMap<>();
        private final List<Object> items = new ArrayList<>();
        private final Flag flag = new Flag();

        synchronized void spoilInAMethod(Box other) {
            spoil(other);
        }

        void spoilInABlock(Box other) {
            synchronized (this) {
                spoil(other);
            }
        }

        @SuppressWarnings("WaitNotInLoop")
        synchronized void spoilAndWait(Box other) throws InterruptedException {
            spoil(other);
            wait(1);
        }

        private void spoil(Box other) {
            count++;
            label = "spoilt";
            atomic.incrementAndGet();
            concurrent.put("spoilt", 1);
            flag.raise();
            other.add(1);
            items.add(new ThreadLocal<>());
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized String show() {
            return count + label + atomic + concurrent + items + flag.up;
        }
    }

    @Test
    void aRefusedReleaseKeepsNoneOfItsWrites() throws Exception {
        Mixed mixed = Weft.get(Mixed.class, "mixed");
        Box other = Box.fresh();
        String saved = mixed.show();
        List<ThrowingCallable> releases = List.of(
                () -> mixed.spoilInAMethod(other),
                () -> mixed.spoilInABlock(other),
                () -> mixed.spoilAndWait(other),
                () -> {
                    synchronized (mixed) {
                        mixed.spoil(other);
                    }
                });
        for (ThrowingCallable release : releases) {
            assertThatThrownBy(release).isInstanceOf(RefusedError.class).hasMessageContaining("items");
            assertThat(mixed.show()).isEqualTo(saved);
        }
        Faults.kill(mixed.node());
        assertThat(retrying(mixed::show)).isEqualTo(saved);
    }

    @Shared
    static class Gauge {
        private static final AtomicIntegerFieldUpdater<Gauge> UPDATED =
                AtomicIntegerFieldUpdater.newUpdater(Gauge.class, "updated");

        private volatile int updated;
        private volatile int handled;
        private volatile int swapped;
        private volatile int held;
        private volatile String text;
        private int plain;
        private Object spoiler;

        synchronized void hold(Box pause) throws InterruptedException {
            held = 1;
            swapped = 1;
            pause.awaitCount(pause.add(1) + 1);
            spoiler = new ThreadLocal<>();
        }

        String reflect() throws Throwable {
            UPDATED.incrementAndGet(this);
            AtomicReferenceFieldUpdater.newUpdater(Gauge.class, String.class, "text")
                    .set(this, "set");
            MethodHandles.lookup().findSetter(Gauge.class, "plain", int.class).invoke(this, 1);
            handle("handled").getAndAdd(this, 1);
            boolean failed = handle("held").compareAndSet(this, 0, 2);
            return failed + " " + Gauge.class.getDeclaredField("held").get(this);
        }

        boolean repeat() throws ReflectiveOperationException {
            return handle("swapped").compareAndSet(this, 1, 1);
        }

        private static VarHandle handle(String field) throws ReflectiveOperationException {
            return MethodHandles.lookup().findVarHandle(Gauge.class, field, int.class);
        }

        synchronized String show() {
            return text + plain + updated + handled + swapped + held + spoiler;
        }
    }

    @Test
    void reflectionCountsOnlyTheFieldsThatItWrote() throws Throwable {
        Gauge gauge = Weft.get(Gauge.class, "gauge");
        for (boolean repeats : new boolean[] {false, true}) {
            Box pause = Box.fresh();
            LogicalThread<?> holder = start(() -> {
                gauge.hold(pause);
                return null;
            });
            pause.awaitCount(1);
            assertThat(repeats ? gauge.repeat() : gauge.reflect()).isEqualTo(repeats ? true : "false 1");
            undo(holder, pause);
            assertThat(gauge.show()).isEqualTo(repeats ? "set11111null" : "set11100null");
        }
    }

    @Shared
    static class Yard {
        private final Queue<Flag> waiting = new ConcurrentLinkedQueue<>(List.of(new Flag(), new Flag()));
        private final Flag first = waiting.element();
        private final Queue<Flag> done = new ConcurrentLinkedQueue<>();
        private Object spoiler;

        synchronized void hold(Box pause) throws InterruptedException {
            waiting.forEach(Flag::raise);
            pause.awaitCount(pause.add(1) + 1);
            spoiler = new ThreadLocal<>();
        }

        void move() {
            waiting.remove();
            done.add(waiting.remove());
        }

        synchronized String show() {
            return waiting.size() + " " + first.up + " " + done.element().up + " " + spoiler;
        }
    }

    @Test
    @KnownBug(value = "half-a-hold", failsWith = "but was: \"\\Q0 true true null\\E\"")
    void aPartThatACallHasMovedLosesTheHoldersChange() throws Exception {
        Yard yard = Weft.get(Yard.class, "yard");
        Box pause = Box.fresh();
        LogicalThread<?> holder = start(() -> {
            yard.hold(pause);
            return null;
        });
        pause.awaitCount(1);
        undoAndJoin(holder, pause, Strangers.call(yard::move));
        assertThat(yard.show()).isEqualTo("0 false false null");
    }
}
