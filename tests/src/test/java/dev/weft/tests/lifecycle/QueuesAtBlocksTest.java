package dev.weft.tests.lifecycle;

import static dev.weft.tests.lifecycle.MovingTest.DRAINED;
import static dev.weft.tests.lifecycle.MovingTest.until;
import static dev.weft.tests.lifecycle.MovingTest.waitingAt;
import static dev.weft.tests.lifecycle.MovingTest.where;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.lifecycle.MovingTest.Gate;
import dev.weft.tests.lifecycle.MovingTest.Placed;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A frame that queues at a {@code synchronized} block keeps its object on a drained node. The deadline must cost no other thread its life. */
@Tag("long")
@OnCluster
class QueuesAtBlocksTest {
    private static final Pattern FAILED = Pattern.compile("failed on \\S+: ([-0-9 ]+), which could not move");

    @Shared
    static class Tally extends Placed {
        private int count;

        synchronized int add(int more) {
            count += more;
            return count;
        }
    }

    @Shared
    static class Till extends Placed {
        int holdAcross(Gate gate) throws InterruptedException {
            synchronized (this) {
                return gate.pass("holder");
            }
        }

        int serve(Tally arrivals, Gate gate) throws InterruptedException {
            arrivals.add(1);
            synchronized (this) {
                return (int) gate.pause(200);
            }
        }

        int passTo(Gate gate) throws InterruptedException {
            int passed = gate.pass("visitor");
            synchronized (this) {
                return passed;
            }
        }

        void sleepInside(Tally arrivals) throws InterruptedException {
            synchronized (this) {
                arrivals.add(1);
                Thread.sleep(600_000);
            }
        }
    }

    @Test
    void aLongQueueIsNamedAndItsHolderMoves() throws Exception {
        Till till = where(Till.class, true);
        Gate gate = where(Gate.class, false);
        LogicalThread<Integer> holder = waitingAt(gate, () -> till.holdAcross(gate));
        List<LogicalThread<Integer>> queue = queueAt(till, 40);

        List<String> named = drainAndTakeBack();

        gate.open(1);
        assertThat(catchThrowable(holder::join)).as("the holder's failure").isNull();
        assertThat(named).containsAll(failedAmong(queue)).doesNotContain(holder.id());
    }

    /** Its head changes too often to be named, and it would take over a minute to empty. */
    @Test
    void aQueueThatAdvancesIsNamedAndAFrameBesideItMoves() throws Exception {
        Till till = where(Till.class, true);
        Gate gate = where(Gate.class, false);
        LogicalThread<Integer> visitor = waitingAt(gate, () -> till.passTo(gate));
        List<LogicalThread<Integer>> queue = queueAt(till, 400);

        List<String> named = drainAndTakeBack();

        gate.open(1);
        assertThat(catchThrowable(visitor::join)).as("the visitor's failure").isNull();
        assertThat(named).containsAll(failedAmong(queue));
    }

    @Test
    void aQueueGetsItsTurnOnceAHolderThatCannotMoveHasFailed() throws Exception {
        Till till = where(Till.class, true);
        Tally inside = where(Tally.class, false);
        LogicalThread<Object> sleeper = Weft.start(() -> {
            till.sleepInside(inside);
            return "";
        });
        until(() -> inside.add(0) == 1);
        List<LogicalThread<Integer>> queue = queueAt(till, 1);

        assertThat(drainAndTakeBack()).contains(sleeper.id());

        assertThat(failedAmong(queue)).isEmpty();
    }

    @Test
    @KnownBug(value = "queue-at-a-block", failsWith = "those that have failed in the queue")
    void aQueueMovesWithItsHolder() throws Exception {
        Till till = where(Till.class, true);
        Gate gate = where(Gate.class, false);
        LogicalThread<Integer> holder = waitingAt(gate, () -> till.holdAcross(gate));
        List<LogicalThread<Integer>> queue = queueAt(till, 3);

        drainAndTakeBack();

        gate.open(1);
        assertThat(holder.join()).isEqualTo(7);
        assertThat(failedAmong(queue)).as("those that have failed in the queue").isEmpty();
    }

    private static List<LogicalThread<Integer>> queueAt(Till till, int length) throws InterruptedException {
        Tally arrivals = where(Tally.class, false);
        Gate slow = where(Gate.class, false);
        Callable<Integer> call = () -> till.serve(arrivals, slow);
        List<LogicalThread<Integer>> queue =
                Stream.generate(() -> Weft.start(call)).limit(length).toList();
        until(() -> arrivals.add(0) == length);
        return queue;
    }

    /** Gives the threads that the command has named as it failed them. */
    private static List<String> drainAndTakeBack() {
        String said = Faults.weft("drain --deadline 5 " + DRAINED);
        Faults.weft("drain --cancel " + DRAINED);
        Faults.awaitBalance();
        return FAILED.matcher(said)
                .results()
                .flatMap(line -> Stream.of(line.group(1).split(" ")))
                .toList();
    }

    private static List<String> failedAmong(List<LogicalThread<Integer>> threads) {
        return threads.stream()
                .filter(thread -> catchThrowable(thread::join) != null)
                .map(LogicalThread::id)
                .toList();
    }
}
