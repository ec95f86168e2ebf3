package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a failure keeps of writes that were made without the object's monitor, and of locks that are not monitors. */
@OnCluster
class UnlockedWriteTest {
    @Shared
    static class Desk {
        private int count;
        private final List<String> items = new ArrayList<>();
        private volatile boolean flag;
        private final AtomicInteger hits = new AtomicInteger();
        private final ReentrantLock lock = new ReentrantLock();

        synchronized void hold(Box pause) throws InterruptedException {
            count++;
            items.add("unreleased " + hits.get());
            pause.awaitCount(pause.add(1) + 1);
        }

        int note() {
            flag = true;
            hits.incrementAndGet();
            return items.size();
        }

        @SuppressWarnings("LockNotBeforeTry") // it is held between calls
        void lock() {
            lock.lock();
            count += 10;
        }

        void unlock() {
            lock.unlock();
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized String show() {
            return count + " " + items + " " + flag + " " + hits;
        }
    }

    @Shared
    static class Rack {
        private final int[] slots = new int[2];

        /** The array is on the operand stack while {@code wait} releases the monitor. */
        synchronized void fillAcrossARelease() throws InterruptedException {
            slots[0] = 1;
            slots[1] = afterWaiting();
        }

        @SuppressWarnings("WaitNotInLoop") // it waits for nothing
        private int afterWaiting() throws InterruptedException {
            wait(1);
            return 2;
        }

        synchronized int sum() {
            return slots[0] + slots[1];
        }

        String node() {
            return Weft.nodeName();
        }
    }

    @Test
    void anArrayStoreThatSpansAReleaseIsSaved() throws Exception {
        Rack rack = Weft.get(Rack.class, "rack");
        rack.fillAcrossARelease();
        Faults.kill(rack.node());
        assertThat(retrying(rack::sum)).isEqualTo(3);
    }

    private static Desk desk(String key) {
        return Weft.get(Desk.class, key);
    }

    private static Box away(Desk desk) {
        return Box.apart(2).stream()
                .filter(box -> !box.node().equals(desk.node()))
                .findFirst()
                .orElseThrow();
    }

    /** One node's death ends a holder elsewhere, which is undone in place, and moves an object that is held on it. */
    @Test
    void theyStayWhileTheHoldersWritesGo() throws Exception {
        Desk surviving = desk("surviving");
        Box doomed = away(surviving);
        String victim = doomed.node();
        Desk moving = Stream.iterate(0, i -> i + 1)
                .map(i -> desk("moving" + i))
                .filter(desk -> desk.node().equals(victim))
                .findFirst()
                .orElseThrow();
        Map<Desk, Box> pauses = Map.of(surviving, doomed, moving, away(moving));
        for (var pause : pauses.entrySet()) {
            Weft.start(() -> {
                pause.getKey().hold(pause.getValue());
                return null;
            });
            pause.getValue().awaitCount(1);
            assertThat(pause.getKey().note()).isEqualTo(1);
        }
        Faults.kill(victim);
        for (Desk desk : pauses.keySet()) {
            assertThat(retrying(desk::show)).isEqualTo("0 [] true 1");
        }
    }

    @Test
    void aThreadFailsWithTheNodeOnWhichItHoldsALockBetweenCalls() throws Exception {
        Desk desk = desk("locked");
        Box pause = away(desk);
        LogicalThread<?> holder = Weft.start(() -> {
            desk.lock();
            return pause.awaitCount(pause.add(1) + 1);
        });
        pause.awaitCount(1);
        Faults.kill(desk.node());
        assertThatThrownBy(() -> holder.join(EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(retrying(() -> lockAndShow(desk))).isEqualTo("20 [] false 0");
    }

    @Test
    void aLockIsFreedWhenItsHoldersProcessDies() throws Exception {
        Faults.spawn("holder", UnlockedWriteTest.class, "lockAndHalt");
        Faults.awaitSuccess("holder");
        assertThat(retrying(() -> lockAndShow(desk("abandoned")))).startsWith("20 ");
    }

    void lockAndHalt() {
        desk("abandoned").lock();
        Runtime.getRuntime().halt(0);
    }

    private static String lockAndShow(Desk desk) {
        desk.lock();
        desk.unlock();
        return desk.show();
    }
}
