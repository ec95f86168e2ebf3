package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.since;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Changes that no call or task accounts for. The differential suite has those that one does. */
@OnCluster
class SweepTest {
    /** Too large to walk in a call. */
    private static final List<Object> CROWD = new CopyOnWriteArrayList<>(
            Stream.generate(Object::new).limit(300_000).toList());

    private static final CompletableFuture<String> LATER = new CompletableFuture<>();
    private static final AtomicInteger ENCODINGS = new AtomicInteger();

    /** A mutable key, which is hashed whenever its object is encoded. */
    static final class Witness {
        int number;

        @Override
        public int hashCode() {
            ENCODINGS.incrementAndGet();
            return number;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Witness witness && witness.number == number;
        }
    }

    record Adder(List<String> to) implements Consumer<String> {
        @Override
        public void accept(String text) {
            to.add(text);
        }
    }

    @Shared
    static class Log {
        private final List<String> lines = new ArrayList<>();
        private final List<String> notes = new ArrayList<>();
        private final Set<Witness> witnesses = new HashSet<>(Set.of(new Witness()));

        void lend() {
            keep(lines);
            var _ = LATER.thenAccept(new Adder(notes));
        }

        String read() {
            return lines + " " + notes + " " + witnesses.size();
        }
    }

    private static void keep(Object value) {
        CROWD.add(value);
    }

    @Test
    @SuppressWarnings("unchecked")
    void changesThroughALargeStaticAndALibrarysCallbackSurviveTheNode() throws Exception {
        Log log = Weft.get(Log.class, "{here}");
        Box beside = Weft.get(Box.class, "{here}");
        log.lend();
        int before = beside.call(() -> {
            Thread stranger = new Thread(() -> {
                ((List<String>) CROWD.getLast()).add("line");
                LATER.complete("note");
            });
            stranger.start();
            stranger.join();
            return ENCODINGS.get();
        });

        awaitSweep(beside, before);
        String node = beside.node();
        Faults.kill(node);

        assertThat(retrying(log::read)).isEqualTo("[line] [note] 1");
        Faults.start(node);
        Faults.awaitReady();
    }

    @Shared
    static class Orders {
        private final int[] order = {0};
        private final List<int[]> open = new ArrayList<>(List.of(order));
        private final Set<Witness> witnesses = new HashSet<>(Set.of(new Witness()));

        /** Keeps the body in the heap, and so has it swept. */
        private final transient Object cache = new Object();

        synchronized void changeAndStall(Box stalled) throws InterruptedException {
            order[0]++;
            stalled.awaitCount(stalled.add(1) + 1);
        }

        synchronized String read() {
            return order[0] + " " + (open.getFirst() == order) + " " + witnesses.size() + (cache != null);
        }
    }

    @Test
    void aSweepSavesNoUnreleasedWriteByWayOfAnotherField() throws Exception {
        Orders orders = Weft.get(Orders.class, "{there}");
        Box beside = Weft.get(Box.class, "{there}");
        Box stalled = Box.fresh();
        var _ = Weft.start(() -> {
            orders.changeAndStall(stalled);
            return null;
        });
        stalled.awaitCount(1);

        awaitSweep(beside, beside.call(() -> ENCODINGS.get()));
        String node = beside.node();
        Faults.kill(node);

        assertThat(retrying(orders::read)).isEqualTo("0 true 1true");
        Faults.start(node);
        Faults.awaitReady();
    }

    /** A sweep may be under way. Then come two looks, the save, and a look that shows that the save is over. */
    private static void awaitSweep(Box beside, int encodings) throws Exception {
        for (long start = System.nanoTime(); beside.call(() -> ENCODINGS.get()) < encodings + 8; Thread.sleep(10)) {
            assertThat(since(start)).as("the time until the object is swept").isLessThan(EVENTUALLY);
        }
    }
}
