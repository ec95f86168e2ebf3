package dev.weft.tests;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.io.File;
import java.io.Serializable;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A callback's changes to the values that it has borrowed, beside other threads and under faults. */
@OnCluster
class CallbacksTest {
    // The length of an array tells the adder what to put into it. A concurrent map makes its changes wait for its end.
    private static final int NOTHING = 0;
    private static final int A_MAP = 1;
    private static final int AN_ATOMIC = 2;

    private static final int FIRST_ITEMS = 2000;

    /** A callback counts in one place of it, and another thread in the next. */
    static final class Counts {
        int first;
        int second;

        @SuppressWarnings("unchecked")
        static int add(Object counts, int place, int more) {
            return switch (counts) {
                case Counts fields -> place == 0 ? (fields.first += more) : (fields.second += more);
                case int[] array -> array[place] += more;
                default -> {
                    List<Integer> list = (List<Integer>) counts;
                    yield list.set(place, list.get(place) + more) + more;
                }
            };
        }
    }

    /** The reply that has one cannot be read until the test lets it. */
    @SuppressWarnings("serial")
    static final class Receipt implements Serializable {
        static volatile boolean mayBeRead;

        private Object readResolve() {
            while (!mayBeRead) {
                LockSupport.parkNanos(10_000_000);
            }
            return this;
        }
    }

    @Shared
    static class Dock {
        private final List<Integer> items = new ArrayList<>();
        private final int[] count = {0};
        private Object unsaveable;
        private boolean hasCounted;

        static Dock on(String node) {
            return Stream.generate(() -> Weft.get(Dock.class, UUID.randomUUID().toString()))
                    .filter(dock -> dock.node().equals(node))
                    .findFirst()
                    .orElseThrow();
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized List<Integer> items() {
            return items;
        }

        synchronized void addAll(List<Integer> more) {
            items.addAll(more);
        }

        /** False if another thread's change has come first. */
        boolean offer(Consumer<List<Integer>> action) {
            try {
                action.accept(items);
                return true;
            } catch (IllegalStateException e) {
                assertThat(e).hasMessageContainingAll("java.util.ArrayList", "changed the original meanwhile");
                return false;
            }
        }

        synchronized long offerInParallel(int times, Consumer<List<Integer>> action) {
            return IntStream.range(0, times)
                    .parallel()
                    .filter(_ -> offer(action))
                    .count();
        }

        synchronized void offerAndThen(Consumer<List<Integer>> action, Box.Code<?> next) throws Exception {
            action.accept(items);
            assertThat(items).isNotEmpty();
            next.run();
        }

        synchronized void offerAndSpoil(Consumer<List<Integer>> action) {
            action.accept(items);
            unsaveable = new Socket();
        }

        void offerCount(BiConsumer<int[], Object[]> action) {
            action.accept(count, new Object[1]);
        }

        int addTenAround(Box.Code<?> between) throws Exception {
            int seen = count[0];
            between.run();
            count[0] = seen + 10;
            return count[0];
        }

        Function<int[], Receipt> teller() {
            return this::addAndTell;
        }

        synchronized Receipt addAndTell(int[] counts) {
            counts[0]++;
            hasCounted = true;
            notifyAll();
            return new Receipt();
        }

        synchronized void awaitCounted() throws InterruptedException {
            while (!hasCounted) {
                wait();
            }
        }

        /** It tells by a file, and waits until that is gone. */
        Consumer<int[]> tellerByAFile(String file) {
            return counts -> {
                counts[0] += items.size() + 1;
                File sign = new File(file);
                assertThat(sign.mkdir()).isTrue();
                while (sign.exists()) {
                    LockSupport.parkNanos(10_000_000);
                }
            };
        }

        Consumer<Object> adder() {
            return counts -> Counts.add(counts, 0, items.size() + 1);
        }

        /** If it is given room for an atomic, its changes cannot be stored before it ends. */
        BiConsumer<int[], Object[]> adderUnder(Dock lock, Box.Code<?> next) {
            return (counts, room) -> {
                Arrays.fill(room, room.length == A_MAP ? new ConcurrentHashMap<>() : new AtomicInteger());
                synchronized (lock) {
                    counts[0] += items.size() + 1;
                    lock.addAll(List.of(0));
                    lock.notifyAll();
                }
                counter(next).accept(new ArrayList<>());
            };
        }

        /** As {@link #counter}, but it adds only after the code has run. */
        Consumer<List<Integer>> slowCounter(Box.Code<?> first) {
            return list -> {
                int seen = list.size();
                counter(first).accept(new ArrayList<>());
                list.add(seen);
            };
        }

        /** It adds, and then sleeps with no signal. */
        Consumer<List<Integer>> silentCounter() {
            return list -> {
                list.add(list.size());
                hasCounted = true;
                while (hasCounted) {
                    LockSupport.parkNanos(10_000_000);
                }
            };
        }

        boolean hasCounted() {
            return hasCounted;
        }

        /** A callback that runs in this dock, and adds to a list the size that it has seen. */
        Consumer<List<Integer>> counter(Box.Code<?> next) {
            return list -> {
                assertThat(unsaveable).isNull();
                list.add(list.size());
                try {
                    next.run();
                } catch (Exception e) {
                    throw new AssertionError(e);
                }
            };
        }
    }

    /** A dock that lends its list, one whose callback changes that, and a box for signals, each on another node. */
    private record Scene(Dock lender, Dock borrower, Box signals) {
        static Scene create() {
            List<Box> boxes = Box.apart(3);
            return new Scene(Dock.on(boxes.get(0).node()), Dock.on(boxes.get(1).node()), boxes.get(2));
        }

        Consumer<List<Integer>> counter() {
            return borrower.counter(() -> null);
        }

        /** Raises the count to 1, and goes on when it is 2. */
        Box.Code<?> pause() {
            return () -> signals.call(() -> {
                signals.add(1);
                return signals.awaitCount(2);
            });
        }
    }

    private static List<Integer> upTo(long count) {
        return IntStream.range(0, (int) count).boxed().toList();
    }

    @Test
    void ofTwoCallbacksThatChangeOneValueAtOnceTheLaterFails() throws Exception {
        Scene scene = Scene.create();
        LogicalThread<Boolean> slow = Weft.start(() -> scene.lender.offer(scene.borrower.slowCounter(scene.pause())));
        scene.signals.awaitCount(1);
        assertThat(scene.lender.offer(scene.counter())).isTrue();
        assertThat(scene.lender.offer(scene.counter())).isTrue();
        scene.signals.add(1);
        assertThat(slow.join()).isFalse();
        assertThat(scene.lender.items()).containsExactly(0, 1);
    }

    @Test
    void eachChangeOfManyThreadsIsKeptOrFailsAndThoseKeptOutlastTheirNode() throws Exception {
        Scene scene = Scene.create();
        scene.lender.addAll(upTo(FIRST_ITEMS));
        Consumer<List<Integer>> counter = scene.counter();
        long byStream = scene.lender.offerInParallel(1000, counter);
        long byThreads =
                joinAll(startMany(
                                8,
                                () -> IntStream.range(0, 50)
                                        .filter(_ -> scene.lender.offer(counter))
                                        .count()))
                        .stream()
                        .mapToLong(Long::longValue)
                        .sum();
        assertThat(List.of(byStream, byThreads)).allMatch(kept -> kept > 0);
        Faults.kill(scene.lender.node());
        assertThat(retrying(scene.lender::items)).isEqualTo(upTo(FIRST_ITEMS + byStream + byThreads));
    }

    @Test
    void anotherThreadsWriteToAnotherPlaceOfTheOriginalIsNeverLost() throws Exception {
        Consumer<Object> adder = retrying(Weft.get(Dock.class, "adder")::adder);
        for (Object counts : List.of(new int[4000], new Counts(), new ArrayList<>(Collections.nCopies(100, 0)))) {
            FutureTask<Void> writer = new FutureTask<>(() -> {
                for (int i = 0; i < 1000; i++) {
                    Counts.add(counts, 1, 1);
                    Thread.sleep(1);
                }
                return null;
            });
            Thread.ofPlatform().start(writer);
            int kept = 0;
            while (!writer.isDone() || kept == 0) {
                try {
                    adder.accept(counts);
                    kept++;
                } catch (IllegalStateException e) {
                    assertThat(e).hasMessageContaining("changed the original meanwhile");
                }
            }
            writer.get();
            assertThat(List.of(Counts.add(counts, 0, 0), Counts.add(counts, 1, 0)))
                    .as("%s", counts.getClass())
                    .containsExactly(kept, 1000);
        }
    }

    private static LogicalThread<?> startAdding(Scene scene, int[] count, int room) {
        return Weft.start(() -> {
            scene.borrower.adderUnder(scene.lender, scene.pause()).accept(count, new Object[room]);
            return null;
        });
    }

    @Test
    void theNextHolderOfACallbacksMonitorMayNotOverwriteItsChange() throws Exception {
        Scene scene = Scene.create();
        int[] count = {0};
        LogicalThread<?> callback = startAdding(scene, count, A_MAP);
        scene.signals.awaitCount(1);
        synchronized (scene.lender) {
            int seen = count[0];
            scene.signals.add(1);
            callback.join();
            assertThatThrownBy(() -> count[0] = seen + 10)
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContainingAll("int[]", "Hold the monitor around the whole call");
            scene.lender.wait(1);
            count[0] += 10;
        }
        synchronized (scene.lender) {
            count[0] += 100;
        }
        assertThat(count).containsExactly(111);
    }

    @Test
    void norMayOneThatTheCallbackHasNotified() throws Exception {
        Scene scene = Scene.create();
        int[] count = {0};
        var adder = scene.borrower.adderUnder(scene.lender, scene.pause());
        FutureTask<Void> callback = new FutureTask<>(() -> adder.accept(count, new Object[1]), null);
        synchronized (scene.lender) {
            Thread.ofPlatform().start(callback);
            while (scene.lender.items().isEmpty()) {
                scene.lender.wait();
            }
            int seen = count[0];
            scene.signals.awaitCount(1);
            scene.signals.add(1);
            callback.get();
            assertThatThrownBy(() -> count[0] = seen + 10).isInstanceOf(RefusedError.class);
        }
        assertThat(++count[0]).isEqualTo(2);
    }

    @Test
    void norOneThatHasBroughtTheMonitorIntoTheLender() throws Exception {
        Scene scene = Scene.create();
        LogicalThread<?> callback = Weft.start(() -> {
            scene.lender.offerCount(scene.borrower.adderUnder(scene.borrower, scene.pause()));
            return scene.signals.add(1);
        });
        scene.signals.awaitCount(1);
        synchronized (scene.borrower) {
            assertThatThrownBy(() -> scene.lender.addTenAround(() -> {
                        scene.signals.add(1);
                        return scene.signals.awaitCount(3);
                    }))
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContaining("Hold the monitor around the whole call");
            callback.join();
            assertThat(scene.lender.addTenAround(() -> null)).isEqualTo(11);
        }
    }

    @Test
    void aThreadThatGoesAheadOnACallbacksSignalOverwritesNothing() throws Exception {
        goAheadOnASignal(NOTHING);
    }

    @Test
    void norIfTheCallbackHasAttachedAnAtomic() throws Exception {
        goAheadOnASignal(AN_ATOMIC);
    }

    @Test
    @KnownBug(value = "callback-signals-before-its-store", failsWith = "\\[the total].*expected: 11\\s+but was: 10")
    void norIfItHasAttachedAConcurrentMap() throws Exception {
        goAheadOnASignal(A_MAP);
    }

    /** The callback's 1 may be missing only if its call has failed. */
    private static void goAheadOnASignal(int room) throws Exception {
        Scene scene = Scene.create();
        int[] count = {0};
        LogicalThread<?> callback = startAdding(scene, count, room);
        scene.signals.awaitCount(1);
        int seen = count[0];
        scene.signals.add(1);
        boolean hasReturned = catchThrowable(callback::join) == null;
        count[0] = seen + 10;
        if (hasReturned) {
            assertThat(count[0]).as("the total").isEqualTo(11);
        } else {
            assertThatThrownBy(callback::join).cause().isInstanceOfAny(RefusedError.class, IllegalStateException.class);
        }
    }

    @Test
    void aChangeIsStoredBeforeTheEndOfASynchronizedCallback() throws Exception {
        Dock dock = Scene.create().borrower;
        int[] count = {0};
        LogicalThread<?> callback = Weft.start(() -> dock.teller().apply(count));
        dock.awaitCounted();
        int seen = count[0];
        Receipt.mayBeRead = true;
        callback.join();
        assertThat(seen).isOne();
    }

    @Test
    void andBeforeItsOutput() throws Exception {
        Dock dock = Scene.create().borrower;
        int[] count = {0};
        File sign = new File(System.getProperty("java.io.tmpdir"), "told-" + UUID.randomUUID());
        LogicalThread<?> callback = Weft.start(() -> {
            dock.tellerByAFile(sign.getAbsolutePath()).accept(count);
            return null;
        });
        while (!sign.exists()) {
            Thread.sleep(10);
        }
        int seen = count[0];
        assertThat(sign.delete()).isTrue();
        callback.join();
        assertThat(seen).isOne();
    }

    @Test
    void aCallbackWhoseNodeDiesLeavesOnlyWhatItHadSignalled() throws Exception {
        Scene scene = Scene.create();
        Dock other = Dock.on(scene.lender.node());
        LogicalThread<Boolean> thread = Weft.start(() -> scene.lender.offer(scene.borrower.counter(scene.pause())));
        scene.signals.awaitCount(1);
        LogicalThread<Boolean> silent = Weft.start(() -> other.offer(scene.borrower.silentCounter()));
        while (!scene.borrower.hasCounted()) {
            Thread.sleep(10);
        }
        Faults.kill(scene.borrower.node());
        assertThatThrownBy(thread::join).hasCauseInstanceOf(ThreadFailedError.class);
        assertThatThrownBy(silent::join).hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(retrying(scene.lender::items)).containsExactly(0);
        assertThat(retrying(other::items)).isEmpty();
    }

    @Test
    void aChangeThatHasComeBackIsUndoneWithAFailedHold() throws Exception {
        Scene scene = Scene.create();
        LogicalThread<?> thread = Weft.start(() -> {
            scene.lender.offerAndThen(scene.counter(), scene.pause());
            return null;
        });
        scene.signals.awaitCount(1);
        Faults.kill(scene.signals.node());
        assertThatThrownBy(thread::join).hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(retrying(scene.lender::items)).isEmpty();
    }

    @Test
    void orWithARefusedOne() {
        Scene scene = Scene.create();
        assertThatThrownBy(() -> scene.lender.offerAndSpoil(scene.counter())).isInstanceOf(RefusedError.class);
        assertThat(scene.lender.items()).isEmpty();
    }
}
