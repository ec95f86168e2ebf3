package dev.weft.tests.feeds;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.since;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Change;
import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** A feed while nodes fail, and shards and objects move. With three nodes, a save needs two of them. */
@OnCluster(nodes = 3)
class FeedFaultsTest {
    @Shared
    static class Tally {
        int count;

        synchronized int add(int amount) {
            count += amount;
            return count;
        }

        synchronized int count() {
            return count;
        }

        String node() {
            return Weft.nodeName();
        }
    }

    /** Its count is even at each release and each commit. */
    @Shared
    static class Busy extends Tally {
        /** A lambda's frame cannot move, so the object stays behind on loan if its shard moves meanwhile. */
        void stayAndAdd(int times) {
            new Random().ints(times).forEach(_ -> {
                add(2);
                LockSupport.parkNanos(20_000_000);
            });
        }

        synchronized void addInTwoSteps(Busy other) {
            count++;
            other.node();
            count++;
        }
    }

    @Shared
    static class Unsaved extends Tally {}

    @Shared
    static class Apart extends Tally {
        void halt() {
            Runtime.getRuntime().halt(1);
        }
    }

    @Test
    void twoReadersMissNothingThroughAFailoverAndTheMovesAfterIt() throws Exception {
        AtomicBoolean writes = new AtomicBoolean(true);
        List<LogicalThread<?>> threads = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            Random random = new Random(i);
            int kind = i % 5;
            threads.add(repeat(writes, () -> write(kind, random)));
        }
        try (Mirror<Busy, Integer> steady = new Mirror<>(Busy.class, Busy::count);
                Mirror<Busy, Integer> resumed = new Mirror<>(Busy.class, Busy::count)) {
            LogicalThread<?> reader = Weft.start(() -> {
                while (writes.get()) {
                    steady.poll(Duration.ofMillis(50));
                    resumed.poll(Duration.ofMillis(50));
                    resumed.resume();
                }
                return null;
            });
            Thread.sleep(2_000);
            Faults.kill("node-2");
            Thread.sleep(2_000);
            Faults.start("node-2");
            Faults.awaitBalance();
            writes.set(false);
            reader.join();
            for (LogicalThread<?> thread : threads) {
                thread.join();
            }
            for (Mirror<Busy, Integer> mirror : List.of(steady, resumed)) {
                mirror.awaitWhatAScanGives();
                assertThat(mirror.history).anyMatch(Change::deleted);
                assertNothingWasTakenBack(mirror.history);
            }
        }
    }

    private static Object write(int kind, Random random) throws InterruptedException {
        Busy first = Weft.get(Busy.class, "kept " + random.nextInt(100));
        Busy second = Weft.get(Busy.class, "kept " + (100 + random.nextInt(100)));
        switch (kind) {
            case 0 -> first.stayAndAdd(25);
            case 1 -> first.addInTwoSteps(second);
            case 2 ->
                Weft.atomically(() -> {
                    first.add(1);
                    second.add(2);
                    return first.add(1);
                });
            case 3 -> Weft.get(Busy.class, "brief " + random.nextInt(50)).add(2);
            default -> deleteUnlessInUse("brief " + random.nextInt(50));
        }
        Thread.sleep(5);
        return kind;
    }

    private static void deleteUnlessInUse(String key) {
        try {
            Weft.delete(Busy.class, key);
        } catch (RefusedError inUse) {
            assertThat(inUse).hasMessageContaining("cannot be deleted while");
        }
    }

    private static void assertNothingWasTakenBack(List<Change<Integer>> history) {
        Map<String, Integer> highest = new HashMap<>();
        for (Change<Integer> change : history) {
            if (change.key().startsWith("kept") && !change.deleted()) {
                assertThat(change.value()).as("%s", change).isEven();
                assertThat(change.value())
                        .as("%s", change)
                        .isEqualTo(highest.merge(change.key(), change.value(), Math::max));
            }
        }
    }

    private static LogicalThread<?> repeat(AtomicBoolean goesOn, Callable<?> work) {
        return Weft.start(() -> {
            while (goesOn.get()) {
                retrying(work);
            }
            return null;
        });
    }

    @Test
    void aWriteIsNotShownWhileOnlyOneDiskHasIt() throws Exception {
        Unsaved unsaved = on("node-1", Unsaved.class);
        String key = Weft.keyOf(unsaved);
        try (Mirror<Unsaved, Integer> mirror = new Mirror<>(Unsaved.class, Unsaved::count)) {
            mirror.awaitWhatAScanGives();
            Faults.pause("node-2");
            Faults.pause("node-3");
            var _ = Weft.start(() -> unsaved.add(1));
            mirror.pollForAWhile();
            mirror.pollForAWhile();
            assertThat(mirror.values).containsEntry(key, 0);
            Faults.resume("node-2");
            Faults.resume("node-3");
            int count = retrying(() -> unsaved.add(10));
            for (long start = System.nanoTime(); mirror.values.get(key) < count; mirror.poll(Duration.ofMillis(100))) {
                assertThat(since(start)).isLessThan(EVENTUALLY);
            }
        }
    }

    @Test
    void aPausedNodeFailsNoPollAndItsShardsGoOnElsewhere() throws Exception {
        Apart reachable = on("node-1", Apart.class);
        Apart paused = on("node-3", Apart.class);
        try (Mirror<Apart, Integer> mirror = new Mirror<>(Apart.class, Apart::count)) {
            mirror.awaitWhatAScanGives();
            Map<String, Integer> expected = new HashMap<>(mirror.values);
            expected.put(Weft.keyOf(reachable), reachable.add(1));
            expected.put(Weft.keyOf(paused), paused.add(1));
            Faults.pause("node-3");
            mirror.await(expected);
            Faults.resume("node-3");
        }
    }

    @Test
    void aReaderGoesOnAfterACallOfItsOwnHasFailed() throws Exception {
        Apart apart = on("node-1", Apart.class);
        try (Mirror<Apart, Integer> mirror = new Mirror<>(Apart.class, Apart::count)) {
            mirror.awaitWhatAScanGives();
            Map<String, Integer> expected = new HashMap<>(mirror.values);
            expected.put(Weft.keyOf(apart), apart.add(1));
            assertThatThrownBy(apart::halt).isInstanceOf(ThreadFailedError.class);
            mirror.resume();
            mirror.await(expected);
        }
    }

    private static <T extends Tally> T on(String node, Class<T> type) {
        for (int i = 0; ; i++) {
            T tally = Weft.get(type, node + " " + i);
            tally.add(0);
            if (tally.node().equals(node)) {
                return tally;
            }
        }
    }
}
