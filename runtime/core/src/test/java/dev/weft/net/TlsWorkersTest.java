package dev.weft.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.net.TlsWorkers.Rank;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TlsWorkersTest {
    private static final long LIMIT_MILLIS = 5_000;

    private final Queue<Runnable> turns = new ArrayDeque<>();
    private long millis;
    private final TlsWorkers workers =
            new TlsWorkers(turns::add, Runnable::run, () -> TimeUnit.MILLISECONDS.toNanos(millis));

    @Test
    void whatIsUnderWayGoesFirstAndNewcomersLastAndEachInItsOrder() {
        List<String> done = new ArrayList<>();
        for (int number = 1; number <= 2; number++) {
            for (Rank rank : List.of(Rank.NEWCOMER, Rank.OWN_DIAL, Rank.UNDER_WAY)) {
                String name = rank + " " + number;
                workers.run(rank, () -> true, () -> done.add(name), () -> {});
            }
        }
        turns.forEach(Runnable::run);
        assertThat(done)
                .containsExactly("UNDER_WAY 1", "UNDER_WAY 2", "OWN_DIAL 1", "OWN_DIAL 2", "NEWCOMER 1", "NEWCOMER 2");
    }

    @Test
    void withTwiceAsManyNewcomersAsCanBeServedMostThatAreBegunHaveTimeToEnd() {
        List<Long> waits = new ArrayList<>();
        while (millis < 60_000) {
            for (int i = 0; i < 2; i++) {
                long since = millis;
                workers.run(
                        Rank.NEWCOMER, () -> millis - since < LIMIT_MILLIS, () -> waits.add(millis - since), () -> {});
            }
            for (int begun = waits.size(); waits.size() == begun; ) {
                turns.remove().run();
            }
            millis += 10;
        }
        assertThat(waits).hasSize(6_000).allMatch(wait -> wait < LIMIT_MILLIS / 2);
        assertThat(turns).as("those that have given up are dropped").hasSizeLessThan(1_100);
    }
}
