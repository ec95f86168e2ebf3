package dev.weft.tests.lifecycle;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.since;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Promises;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a drain does to the callers of an object that is in use. */
@Tag("long")
@OnCluster
class BusyDrainTest {
    @Shared
    static class Dock {
        synchronized String work(long millis) throws InterruptedException {
            Thread.sleep(millis);
            return Weft.nodeName();
        }
    }

    private static void drainAndTakeBack(String node) {
        Faults.weft("drain --deadline 20 " + node);
        Faults.weft("drain --cancel " + node);
    }

    @Test
    @KnownBug(value = "drains-gate", failsWith = "the time of a tryLock of 50 ms")
    void aLimitEndsAWaitAtTheGate() throws Exception {
        Dock dock = Weft.get(Dock.class, "held");
        String node = dock.work(0);
        LogicalThread<String> holder = Weft.start(() -> dock.work(12_000));
        Thread drain = Thread.ofPlatform().start(() -> drainAndTakeBack(node));
        long longestMillis = 0;
        for (long start = System.nanoTime(); since(start).toSeconds() < 10; ) {
            long asked = System.nanoTime();
            Weft.tryLock(dock, Duration.ofMillis(50), () -> {});
            longestMillis = Math.max(longestMillis, since(asked).toMillis());
        }
        holder.join();
        drain.join();
        assertThat(longestMillis)
                .as("the time of a tryLock of 50 ms")
                .isLessThan(50 + Promises.INTERRUPT_LIMIT.toMillis());
    }

    @Test
    void anObjectWithALongQueueMovesAndFailsNobody() throws Exception {
        Dock dock = Weft.get(Dock.class, "hot");
        String node = dock.work(0);
        AtomicBoolean over = new AtomicBoolean();
        List<LogicalThread<Boolean>> callers = startMany(70, () -> {
            while (!over.get()) {
                dock.work(20);
            }
            return true;
        });
        drainAndTakeBack(node);
        over.set(true);
        assertThat(catchThrowable(() -> joinAll(callers)))
                .as("the failure of a short call")
                .isNull();
    }
}
