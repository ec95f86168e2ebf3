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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Changes that no call or task accounts for. The differential suite has those that one does. */
@OnCluster
class SweepTest {
    /** Too large to walk in a call. */
    private static final List<Object> CROWD = new CopyOnWriteArrayList<>(
            Stream.generate(Object::new).limit(100_000).toList());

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

    @Shared
    static class Log {
        private final List<String> lines = new ArrayList<>();
        private final List<String> notes = new ArrayList<>();
        private final Set<Witness> witnesses = new HashSet<>(Set.of(new Witness()));

        void lend() {
            keep(lines);
            var _ = LATER.thenAccept(notes::add);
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

        // A sweep may be under way. Then come two looks, the save, and a look that shows that the save is over.
        for (long start = System.nanoTime(); beside.call(() -> ENCODINGS.get()) < before + 6; Thread.sleep(10)) {
            assertThat(since(start)).as("the time until the object is swept").isLessThan(EVENTUALLY);
        }
        Faults.kill(beside.node());

        assertThat(retrying(log::read)).isEqualTo("[line] [note] 1");
    }
}
