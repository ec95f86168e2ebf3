package dev.weft.tests.timers;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.INTERRUPT_LIMIT;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.since;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.OnLoad;
import dev.weft.OnTimer;
import dev.weft.RefusedError;
import dev.weft.Retry;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Timers;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Timed;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@OnCluster(nodes = 3)
@Timed
class TimersTest {
    @Test
    void meanTheSameAsInOneProcess() throws Exception {
        Everywhere.main(new String[0]);
    }

    @Test
    void aFailoverLosesNoTimerAndUndoesThoseOfItsDeadHolders() throws Exception {
        List<Box> boxes = Box.apart(2);
        Box doomed = boxes.get(0);
        Box bell = boxes.get(1);
        String lost = doomed.node();
        Alarm moved = on(lost);
        Alarm undone = on(bell.node());
        Box inside = Box.beside(bell);
        moved.ringAlso(bell);
        undone.set("kept", Duration.ofSeconds(2));

        // The first attempt changes both timers and waits on the doomed node. The second only reports.
        LogicalThread<List<String>> plan = Weft.start(Retry.DEFAULT, () -> {
            if (inside.count() > 0) {
                return undone.awaitFired("kept");
            }
            moved.setOnEnd("its holder failed", Weft.currentThread());
            return undone.locked(() -> {
                undone.set("undone", Duration.ZERO);
                undone.cancel("kept");
                inside.add(1);
                doomed.awaitCount(1);
                return List.of();
            });
        });
        inside.awaitCount(1);
        moved.set("by the clock", Duration.ofSeconds(2));
        Faults.kill(lost);

        retrying(() -> bell.awaitCount(2)); // nobody has touched the object
        assertThat(moved.fired()).containsExactlyInAnyOrder("its holder failed", "by the clock");
        assertThat(moved.loads()).isEqualTo(2);
        assertThat(moved.loadedOn()).isNotNull().isNotEqualTo(lost);
        assertThat(plan.join(EVENTUALLY)).containsExactly("kept");
        assertThat(undone.names()).isEmpty();

        // Shards move to the node that comes back, with their timers under way.
        Faults.start(lost);
        List<Alarm> many = Stream.generate(Alarm::fresh).limit(60).toList();
        for (int i = 0; i < many.size(); i++) {
            many.get(i).set("spread", Duration.ofMillis(100L * i));
        }
        for (Alarm alarm : many) {
            assertThat(alarm.awaitFired("spread")).containsExactly("spread");
        }
    }

    private static Alarm on(String node) {
        return Stream.generate(Alarm::fresh)
                .filter(alarm -> alarm.loadedOn().equals(node))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aTimerThatCannotBeSavedHoldsUpNoOther() throws Exception {
        Alarm alarm = Alarm.fresh();
        synchronized (alarm) {
            alarm.set("poison", Duration.ZERO);
            alarm.set("other", Duration.ofMillis(20));
        }
        // Each undoing also fails the threads that queue, since the object has a transient field.
        while (retrying(alarm::names).contains("other")) {
            Thread.sleep(20);
        }
        assertThat(retrying(alarm::fired)).containsExactly("other");
        assertThat(retrying(() -> alarm.cancel("poison"))).isTrue();
        assertThatThrownBy(() -> alarm.timers().set("on a copy", Duration.ZERO)).isInstanceOf(RefusedError.class);
    }

    /** Large enough that a save looks only at what is reported to have changed. */
    @Shared
    static class Warehouse {
        private final Map<Integer, String> stock = new HashMap<>();
        private final Timers timers = new Timers();

        synchronized void fill() {
            IntStream.range(0, 30_000).forEach(i -> stock.put(i, "item " + i));
        }

        synchronized void set(int from, int to, Duration delay) {
            IntStream.range(from, to).forEach(i -> timers.set("" + i, delay));
        }

        /** Its refused result takes the object back to what was saved. */
        synchronized Object undo() {
            timers.cancel("0");
            return new Object();
        }

        synchronized int count() {
            return timers.names().size();
        }

        @OnTimer
        void ring(String name) {}
    }

    @Test
    void aLargeObjectSavesItsTimersUpToTheLimit() {
        Warehouse warehouse = Weft.get(Warehouse.class, "large");
        warehouse.fill();
        for (int i = 0; i < 5; i++) {
            warehouse.set(i, i + 1, Duration.ofDays(9));
        }
        assertThatThrownBy(warehouse::undo).isInstanceOf(RefusedError.class);
        assertThat(warehouse.count()).isEqualTo(5);
        assertThatThrownBy(() -> warehouse.set(0, 10_001, Duration.ofDays(9))).hasMessageContaining("limit");
        assertThat(warehouse.count()).isEqualTo(10_000);
    }

    /** Its hook fails while its box has 0. */
    @Shared
    static class Picky {
        private Box mood;

        @OnLoad
        void loaded() {
            if (mood != null && mood.count() == 0) {
                throw new IllegalStateException("not in the mood");
            }
        }

        synchronized void ask(Box box) {
            mood = box;
        }

        synchronized boolean isAsking() {
            return mood != null;
        }
    }

    @Test
    void aHookThatThrowsFailsTheCallAndRunsAgain() {
        Box mood = Box.fresh();
        Picky picky = Weft.get(Picky.class, "picky");
        picky.ask(mood);
        // A small object that is idle and not hot is soon loaded again.
        assertThatThrownBy(() -> {
                    for (long start = System.nanoTime(); since(start).compareTo(EVENTUALLY) < 0; Thread.sleep(100)) {
                        picky.isAsking();
                    }
                })
                .hasMessage("not in the mood");
        mood.add(1);
        assertThat(picky.isAsking()).isTrue();
    }

    @Test
    void anotherProcessCancelsARetryByItsIdInTime() throws Exception {
        List<Box> chain = Box.apart(3);
        Box entered = Box.fresh();
        Retry slowly = Retry.DEFAULT.withDelays(Duration.ofHours(1), Duration.ofHours(1));
        for (int round = 1; round <= 10; round++) {
            boolean fails = round % 2 == 0;
            LogicalThread<Long> plan = Weft.start(
                    slowly,
                    () -> Box.through(chain, () -> {
                        entered.add(1);
                        if (fails) {
                            throw new ThreadFailedError("a node is gone");
                        }
                        return chain.getLast().awaitCount(1);
                    }));
            entered.awaitCount(round);
            Thread.sleep(100);
            String id = plan.id();
            Duration took = chain.getFirst().call(() -> {
                long start = System.nanoTime();
                Weft.thread(id).interrupt();
                Duration raisedAfter = since(start);
                assertThatThrownBy(Weft.thread(id)::join).hasCauseInstanceOf(InterruptedException.class);
                return raisedAfter;
            });
            assertThat(took).isLessThan(INTERRUPT_LIMIT);
        }
        assertThat(entered.count()).isEqualTo(10);
    }

    @Test
    void aRetrysAttemptHasItsInterruptOnceThatHasReturned() throws Exception {
        List<Box> chain = Box.apart(3);
        for (int round = 1; round <= 100; round++) {
            Box gate = Box.beside(chain.getLast());
            LogicalThread<Boolean> plan = Weft.start(
                    Retry.DEFAULT,
                    () -> Box.through(
                            chain,
                            () -> gate.locked(() -> {
                                try {
                                    gate.awaitCount(gate.add(1) + 1);
                                    return Thread.interrupted();
                                } catch (InterruptedException e) {
                                    return true;
                                }
                            })));
            gate.awaitCount(1);
            Box.Code<Long> cancelAndOpen = () -> {
                plan.interrupt();
                return gate.add(1);
            };
            Box.through(round % 2 == 0 ? List.of() : List.of(gate), cancelAndOpen);
            assertThat(plan.join(EVENTUALLY)).as("round %d", round).isTrue();
        }
    }
}
