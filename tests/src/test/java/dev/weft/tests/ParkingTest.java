package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A virtual thread that mixes timed and untimed blocking has been left parked for ever by a JDK (JDK-8369227). */
@Tag("long")
@OnCluster(minutes = 8)
class ParkingTest {
    @Test
    void noThreadIsLeftParkedAfterMinutesOfMixedBlocking() throws Exception {
        long deadline = System.nanoTime() + Duration.ofMinutes(4).toNanos();
        List<LogicalThread<Long>> threads = new ArrayList<>();
        for (int pair = 0; pair < 100; pair++) {
            Box box = Box.fresh();
            threads.add(Weft.start(() -> box.call(() -> takeTurns(box, 0, deadline))));
            threads.add(Weft.start(() -> takeTurns(box, 1, deadline)));
        }
        Thread.sleep(Duration.ofNanos(deadline - System.nanoTime()));
        for (LogicalThread<Long> thread : threads) {
            assertThat(thread.join(EVENTUALLY)).isGreaterThan(1_000);
        }
    }

    private static long takeTurns(Box box, long first, long deadline) throws InterruptedException {
        long turn = first;
        for (; System.nanoTime() < deadline; turn += 2) {
            Thread.sleep(Duration.ofNanos(ThreadLocalRandom.current().nextLong(1_000_000)));
            synchronized (box) {
                TimeUnit.MILLISECONDS.timedWait(box, 1);
                box.awaitCount(turn);
                box.add(1);
            }
        }
        box.add(10);
        return turn;
    }
}
