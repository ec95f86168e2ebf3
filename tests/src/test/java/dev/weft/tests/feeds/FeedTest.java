package dev.weft.tests.feeds;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Change;
import dev.weft.Feed;
import dev.weft.LogicalThread;
import dev.weft.OnLoad;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rules of a feed, with no fault. Each test has a class of its own, since a feed shows all of one. */
@OnCluster(nodes = 3)
class FeedTest {
    @Shared
    static class Counter {
        int count;

        synchronized int add(int amount) {
            count += amount;
            return count;
        }

        synchronized int count() {
            return count;
        }
    }

    @Shared
    static class Crate extends Counter {}

    @Shared
    static class SmallCrate extends Crate {}

    @Shared
    static class Pallet extends Counter {}

    @Shared
    static class Gate extends Counter {}

    @Shared
    static class Purse extends Counter {}

    @Shared
    static class Idle extends Counter {}

    @Shared
    static class Meter extends Counter {
        transient int doubled;

        @OnLoad
        void derive() {
            doubled = 2 * count;
        }
    }

    @Shared
    static class Ledger {
        private final Map<Integer, String> lines = new HashMap<>();

        synchronized void write(int from, int to, String text) {
            for (int i = from; i < to; i++) {
                lines.put(i, text + i);
            }
        }

        synchronized String summary() {
            return lines.size() + " " + lines.get(7) + " " + lines.hashCode();
        }
    }

    @Test
    void givesEachObjectOfExactlyThatClassAndThenOnlyWhatChanges() throws Exception {
        IntStream.range(0, 200)
                .parallel()
                .forEach(i -> Weft.get(Crate.class, "c" + i).add(1));
        Weft.get(SmallCrate.class, "small").add(1);
        try (Mirror<Crate, Integer> mirror = new Mirror<>(Crate.class, Crate::count)) {
            mirror.awaitWhatAScanGives();
            assertThat(mirror.history).hasSize(200);

            mirror.history.clear();
            Weft.get(Crate.class, "c1").add(1);
            Weft.delete(Crate.class, "c2");
            Weft.get(Crate.class, "c3").count();
            Weft.get(SmallCrate.class, "small").add(1);
            mirror.resume();
            mirror.awaitWhatAScanGives();
            mirror.resume();
            mirror.pollForAWhile();
            assertThat(mirror.history).extracting(Change::key).containsExactlyInAnyOrder("c1", "c2");

            // The mirror requires a higher version across the deletion.
            Weft.get(Crate.class, "c2").add(7);
            Weft.delete(Crate.class, "c4");
            Weft.get(Crate.class, "c4").add(9);
            mirror.awaitWhatAScanGives();
            assertThat(mirror.values).containsEntry("c2", 7).containsEntry("c4", 9);

            String cursor = mirror.cursor();
            Weft.get(Crate.class, "c5").add(1);
            List<Change<String>> onANode = Box.fresh().call(() -> {
                try (Feed<String> other = Weft.changes(Crate.class, crate -> "has " + crate.count, cursor)) {
                    List<Change<String>> changes = new ArrayList<>();
                    while (changes.stream().noneMatch(change -> change.key().equals("c5"))) {
                        changes.addAll(other.poll(EVENTUALLY));
                    }
                    return changes;
                }
            });
            // A key that was written in the middle of a pass can come again.
            assertThat(onANode).extracting(Change::value).contains("has 2").isSubsetOf("has 2", "has 7", "has 9");
        }
    }

    /** A page has room for three results, so passes are cut at many places, while keys change and go on both sides of those. */
    @Test
    void aCursorIsResumedAfterEveryPollAlsoInTheMiddleOfPasses() throws Exception {
        Random random = new Random(1);
        IntStream.range(0, 400)
                .parallel()
                .forEach(i -> Weft.get(Pallet.class, "p" + i).add(1));
        try (Mirror<Pallet, String> mirror = new Mirror<>(Pallet.class, pallet -> pallet.count + " ".repeat(100_000))) {
            for (int round = 0; round < 80; round++) {
                assertThat(mirror.poll(Duration.ofMillis(200))).hasSizeLessThan(200);
                mirror.history.clear();
                mirror.resume();
                for (int i = 0; i < 3; i++) {
                    Weft.get(Pallet.class, "p" + random.nextInt(400)).add(1);
                    Weft.delete(Pallet.class, "p" + random.nextInt(400));
                }
            }
            mirror.awaitWhatAScanGives();
        }
    }

    @Test
    void showsNeitherAnOpenHoldNorAnUndoneOne() throws Exception {
        Gate gate = Weft.get(Gate.class, "g");
        gate.add(1);
        try (Mirror<Gate, Integer> mirror = new Mirror<>(Gate.class, Gate::count)) {
            CountDownLatch written = new CountDownLatch(1);
            LogicalThread<?> holder = Weft.start(() -> {
                synchronized (gate) {
                    gate.add(100);
                    written.countDown();
                    return new CountDownLatch(1).await(1, TimeUnit.HOURS);
                }
            });
            written.await();
            mirror.await(Map.of("g", 1));
            mirror.pollForAWhile();
            Faults.weft("kill " + holder.id());
            assertThat(gate.add(1)).isEqualTo(2);
            mirror.await(Map.of("g", 2));
            assertThat(mirror.history).extracting(Change::value).containsOnly(1, 2);
        }
    }

    @Test
    void showsOnlyWhatTransactionsHaveCommitted() throws Exception {
        try (Mirror<Purse, Integer> mirror = new Mirror<>(Purse.class, Purse::count)) {
            Weft.get(Purse.class, "gone").add(5);
            Weft.get(Purse.class, "back").add(5);
            mirror.await(Map.of("gone", 5, "back", 5));
            for (boolean commits : new boolean[] {false, true}) {
                // The feed is behind these two when the transaction covers them.
                int before = Weft.get(Purse.class, "kept").add(1);
                Weft.delete(Purse.class, "back");
                CountDownLatch written = new CountDownLatch(1);
                CountDownLatch ends = new CountDownLatch(1);
                LogicalThread<?> transaction = Weft.start(() -> Weft.atomically(() -> {
                    Weft.get(Purse.class, "kept").add(100);
                    Weft.get(Purse.class, "back").add(100);
                    Weft.get(Purse.class, "new").add(100);
                    Weft.delete(Purse.class, "gone");
                    written.countDown();
                    ends.await();
                    return 1 / (commits ? 1 : before - 1);
                }));
                written.await();
                mirror.await(Map.of("gone", 5, "kept", before));
                mirror.pollForAWhile();
                ends.countDown();
                if (!commits) {
                    assertThatThrownBy(transaction::join).hasCauseInstanceOf(ArithmeticException.class);
                    mirror.pollForAWhile();
                }
                assertThat(mirror.history).noneMatch(change -> !commits && !change.deleted() && change.value() >= 100);
            }
            mirror.await(Map.of("kept", 102, "back", 100, "new", 100));
        }
    }

    @Test
    void aLargeStateThatIsSavedByPatchesIsShownWhole() throws Exception {
        Ledger ledger = Weft.get(Ledger.class, "l");
        ledger.write(0, 60_000, "first");
        try (Mirror<Ledger, String> mirror = new Mirror<>(Ledger.class, Ledger::summary)) {
            for (int i = 0; i < 6; i++) {
                mirror.await(Map.of("l", ledger.summary()));
                String text = "edit " + i;
                if (i % 2 == 0) {
                    ledger.write(7, 8, text);
                } else {
                    Weft.atomically(() -> {
                        ledger.write(7, 9, text);
                        return null;
                    });
                }
            }
            mirror.await(Map.of("l", ledger.summary()));
        }
    }

    @Test
    void whatAViewThrowsMovesNoCursor() throws Exception {
        Weft.get(Meter.class, "m").add(13);
        try (Feed<Integer> feed = Weft.changes(Meter.class, meter -> 100 / (meter.doubled - 26), null)) {
            String before = feed.cursor();
            for (int i = 0; i < 2; i++) {
                assertThatThrownBy(() -> feed.poll(EVENTUALLY)).isInstanceOf(ArithmeticException.class);
                assertThat(feed.cursor()).isEqualTo(before);
            }
            Weft.get(Meter.class, "m").add(1);
            List<Change<Integer>> changes = new ArrayList<>();
            for (int i = 0; i < 100 && changes.isEmpty(); i++) {
                try {
                    changes.addAll(feed.poll(EVENTUALLY));
                } catch (ArithmeticException _) {
                    // That page was on its way before the write.
                }
            }
            assertThat(changes).extracting(Change::value).containsExactly(50);
        }
        try (Feed<String> feed = Weft.changes(
                Meter.class, _ -> Weft.changes(Idle.class, Idle::count, null).cursor(), null)) {
            assertThatThrownBy(() -> feed.poll(EVENTUALLY)).isInstanceOf(RefusedError.class);
        }
    }

    @Test
    void signalsAndClosingEndAPollAndATransactionIsRefused() throws Exception {
        Duration forever = Duration.ofSeconds(Long.MAX_VALUE);
        Feed<Integer> feed = Weft.changes(Idle.class, Idle::count, null);
        assertThat(feed.poll(Duration.ZERO)).isEmpty();
        assertThat(feed.poll(Duration.ofSeconds(-1))).isEmpty();
        assertThatThrownBy(() -> Weft.within(Duration.ofMillis(200), () -> feed.poll(forever)))
                .isInstanceOf(TimeoutException.class);
        for (boolean cancels : new boolean[] {false, true}) {
            CountDownLatch begun = new CountDownLatch(1);
            LogicalThread<?> reader = Weft.start(() -> {
                begun.countDown();
                return feed.poll(forever);
            });
            begun.await();
            Thread.sleep(200);
            if (cancels) {
                reader.cancel();
            } else {
                reader.interrupt();
            }
            assertThatThrownBy(() -> reader.join(EVENTUALLY)).hasCauseInstanceOf(InterruptedException.class);
        }
        assertThatThrownBy(() -> Weft.atomically(() -> feed.poll(Duration.ZERO)))
                .isInstanceOf(RefusedError.class);
        assertThatThrownBy(() -> Weft.atomically(() -> Weft.changes(Idle.class, Idle::count, null)))
                .isInstanceOf(RefusedError.class);

        LogicalThread<?> reader =
                Weft.start(() -> feed.poll(forever).size() + feed.poll(forever).size());
        Thread.sleep(200);
        feed.close();
        assertThatThrownBy(() -> reader.join(EVENTUALLY)).hasCauseInstanceOf(IllegalStateException.class);

        String cursor = feed.cursor();
        assertThatThrownBy(() -> Weft.changes(Gate.class, Gate::count, cursor))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("another class");
        assertThatThrownBy(() -> Weft.changes(Idle.class, Idle::count, cursor.substring(0, cursor.length() - 4)))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("malformed");
    }
}
