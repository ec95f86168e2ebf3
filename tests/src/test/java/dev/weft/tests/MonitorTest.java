package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.since;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Timed;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Re-entry, wait and notify, and saves. */
@OnCluster
class MonitorTest {
    private static final int ITEMS_EACH = 300;

    /** A buffer of one slot. */
    @Shared
    public static class Slot {
        private Integer item;
        private final List<Integer> taken = new ArrayList<>();

        synchronized void put(int value) throws InterruptedException {
            while (item != null) {
                wait();
            }
            item = value;
            notifyAll();
        }

        synchronized void take() throws InterruptedException {
            while (item == null) {
                wait();
            }
            taken.add(item);
            item = null;
            notifyAll();
        }

        synchronized List<Integer> taken() {
            return taken;
        }
    }

    @Shared
    public static class Shelf {
        private int counter;
        private final List<Object> things = new ArrayList<>();

        synchronized void store(boolean saveable) {
            counter++;
            things.add(saveable ? "a word" : new Socket());
        }

        synchronized String describe() {
            return counter + " " + things;
        }

        String node() {
            return Weft.nodeName();
        }
    }

    @Test
    void aCallbackNeverBlocksAndARivalWaitsForTheOutermostExit() throws Exception {
        for (int hops = 2; hops <= 8; hops++) {
            Box held = Box.fresh();
            List<Box> route = Stream.generate(Box::fresh).limit(hops).toList();
            LogicalThread<Long> rival = held.locked(() -> {
                held.add(1);
                LogicalThread<Long> queued = route.getFirst().call(() -> Weft.start(held::count));
                Thread.sleep(50);
                assertThat(Box.through(route, () -> held.add(10))).isEqualTo(11);
                Thread.sleep(50);
                assertThat(queued.isAlive()).isTrue();
                held.add(100);
                return queued;
            });
            assertThat(rival.join()).isEqualTo(111);
        }
    }

    @Test
    void producersAndConsumersInSeveralProcessesPassEveryItemOnce() throws Exception {
        Faults.spawn("producers", MonitorTest.class, "produce");
        Faults.spawn("consumers", MonitorTest.class, "consume");
        LogicalThread<Boolean> onANode = Weft.start(() -> Box.fresh().call(MonitorTest::consume));
        produce();
        onANode.join();
        Faults.awaitSuccess("producers");
        Faults.awaitSuccess("consumers");
        List<Integer> eachSixTimes =
                IntStream.range(0, 6 * ITEMS_EACH).mapToObj(i -> i / 6).toList();
        assertThat(slot().taken().stream().sorted().toList()).isEqualTo(eachSixTimes);
    }

    static void produce() throws Exception {
        joinAll(startMany(3, () -> {
            for (int i = 0; i < ITEMS_EACH; i++) {
                slot().put(i);
            }
            return true;
        }));
    }

    static boolean consume() throws Exception {
        joinAll(startMany(3, () -> {
            for (int i = 0; i < ITEMS_EACH; i++) {
                slot().take();
            }
            return true;
        }));
        return true;
    }

    private static Slot slot() {
        return Weft.get(Slot.class, "slot");
    }

    @Test
    @Timed
    void everyWaiterWakesOrFailsWhenItsNodeIsKilledAroundNotifyAll() throws Exception {
        for (int notifyAfterMillis : new int[] {0, 20, 60}) {
            List<Box> boxes = Box.apart(2);
            Box gate = boxes.get(0);
            Box arrivals = boxes.get(1);
            String node = gate.node();
            List<LogicalThread<Boolean>> waiters = startMany(
                    200,
                    () -> gate.locked(() -> {
                        arrivals.add(1);
                        gate.awaitCount(1);
                        return Thread.holdsLock(gate);
                    }));
            arrivals.awaitCount(waiters.size());
            Weft.start(() -> {
                Thread.sleep(notifyAfterMillis);
                return gate.add(1);
            });
            Thread.sleep(10);
            long killedAt = System.nanoTime();
            Faults.kill(node);
            for (LogicalThread<Boolean> waiter : waiters) {
                try {
                    assertThat(waiter.join(EVENTUALLY)).isTrue();
                } catch (ExecutionException e) {
                    assertThat(e).hasCauseInstanceOf(ThreadFailedError.class);
                }
            }
            assertThat(since(killedAt)).isLessThan(FAILURE_LIMIT);
            Faults.start(node);
            Faults.awaitReady();
        }
    }

    @Test
    void aValueThatCannotBeSavedLeavesTheLastSavedState() throws Exception {
        Shelf shelf = Weft.get(Shelf.class, "shelf");
        shelf.store(true);
        assertThatThrownBy(() -> shelf.store(false)).isInstanceOf(Error.class).hasMessageContaining("things");
        assertThat(Weft.start(shelf::describe).join(FAILURE_LIMIT)).isEqualTo("1 [a word]");
        Faults.kill(shelf.node());
        assertThat(retrying(shelf::describe)).isEqualTo("1 [a word]");
    }
}
