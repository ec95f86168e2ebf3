package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.INTERRUPT_LIMIT;
import static dev.weft.tests.harness.Promises.assertFailsInTime;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.since;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Timed;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Processes that freeze, and thaw later. */
@OnCluster
@Timed
class PauseTest {
    @Test
    void anInterruptForAFrozenHeadEndsInFailureAndTheHeadSavesNothing() throws Exception {
        List<Box> boxes = Box.apart(3);
        Box head = boxes.get(0);
        Box other = boxes.get(1);
        Box arrived = boxes.get(2);
        String node = head.node();
        LogicalThread<Long> target = Weft.start(() -> head.locked(() -> {
            try {
                head.add(1);
                arrived.add(1);
                Thread.sleep(EVENTUALLY);
                return 0L;
            } finally {
                other.add(1);
            }
        }));
        arrived.awaitCount(1);
        long pausedAt = System.nanoTime();
        Faults.pause(node);
        target.interrupt();
        assertFailsInTime(target, pausedAt);
        Thread.sleep(Duration.ofSeconds(10).minus(since(pausedAt)));
        Faults.resume(node);
        Faults.awaitReady();
        assertThat(List.of(head.count(), other.count())).containsOnly(0L);
    }

    @Test
    void anInterruptReachesTheHeadInTimePastAFrozenOriginAndMiddle() throws Exception {
        List<Box> boxes = Box.apart(4);
        Box arrived = boxes.get(3);
        List<Box> route = List.of(boxes.get(1), boxes.get(2));
        List<String> frozen = List.of(boxes.get(0).node(), boxes.get(1).node());
        LogicalThread<Long> target = boxes.get(0)
                .call(() -> Weft.start(() -> {
                    long raisedAt = Box.through(route, () -> {
                        arrived.add(1);
                        return InterruptTest.sleepUntilInterruptedThenUndisturbed();
                    });
                    Thread.sleep(200);
                    return raisedAt;
                }));
        arrived.awaitCount(1);
        Thread.sleep(200);
        frozen.forEach(Faults::pause);
        long sentAt = System.nanoTime();
        Weft.start(() -> {
            target.interrupt();
            return true;
        });
        Thread.sleep(600);
        frozen.forEach(Faults::resume);
        assertThat(Duration.ofNanos(target.join() - sentAt)).isLessThan(INTERRUPT_LIMIT);
    }

    @Test
    void anInterruptWaitsForItsSendersSaveOnlyIfTheOutsideCouldSeeIt() throws Exception {
        List<Box> boxes = Box.apart(4);
        Box log = boxes.getFirst();
        List<String> backups = boxes.stream().skip(1).map(Box::node).toList();
        Box quiet = Box.beside(log);
        Box arrived = Box.beside(log);
        LogicalThread<Long> inside = Weft.start(() -> quiet.call(() -> {
            arrived.add(1);
            try {
                Thread.sleep(60_000);
            } catch (InterruptedException e) {
                return System.nanoTime();
            }
            return 0L;
        }));
        LogicalThread<Long> outside = Weft.start(InterruptTest::sleepUntilInterruptedThenUndisturbed);
        arrived.awaitCount(1);
        backups.forEach(Faults::pause);
        long sentAt = System.nanoTime();
        Weft.start(() -> log.call(() -> {
            log.add(1);
            inside.interrupt();
            outside.interrupt();
            return null;
        }));
        Thread.sleep(800);
        boolean awaitedTheSave = inside.isAlive();
        long resumedAt = System.nanoTime();
        backups.forEach(Faults::resume);
        assertThat(Duration.ofNanos(inside.join() - sentAt)).isPositive().isLessThan(INTERRUPT_LIMIT);
        assertThat(awaitedTheSave)
                .as("the target's end waits for the release that it inherited")
                .isTrue();
        assertThat(outside.join()).as("interrupt-behind-a-save").isGreaterThan(resumedAt);
    }

    @Test
    void aDeadThreadThatReadsASocketIsStoppedAndItsLockFreed() throws Exception {
        List<Box> boxes = Box.apart(3);
        Box lock = boxes.get(1);
        Box arrived = boxes.get(2);
        String caller = boxes.getFirst().node();
        LogicalThread<Integer> reader = Weft.start(() -> boxes.getFirst()
                .call(() -> lock.locked(() -> {
                    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                            Socket socket = new Socket(silent.getInetAddress(), silent.getLocalPort())) {
                        arrived.add(lock.add(1));
                        return socket.getInputStream().read();
                    }
                })));
        arrived.awaitCount(1);
        long pausedAt = System.nanoTime();
        Faults.pause(caller);
        assertFailsInTime(reader, pausedAt);
        assertThat(retrying(lock::count)).isZero();
    }

    @Test
    void aHolderThatThawsAfterLosingItsLockWritesNothing() throws Exception {
        Faults.spawn("holder", PauseTest.class, "holdAndBeFrozen");
        long oldToken = box("token").awaitCount(1);
        Faults.pause("holder");
        Box counter = box("counter");
        box("go").add(1);
        synchronized (counter) {
            assertThat(Weft.fencingToken(counter)).isGreaterThan(oldToken);
            assertThat(counter.add(10)).isEqualTo(10);
        }
        Faults.resume("holder");
        Faults.awaitSuccess("holder");
        assertThat(counter.count()).isEqualTo(10);
    }

    @Test
    void aLockTakenByABlockOnAnotherNodeIsFreedWhenThatNodeFreezes() throws Exception {
        List<Box> boxes = Box.apart(3);
        Box lock = boxes.get(1);
        Box arrived = boxes.get(2);
        String node = boxes.getFirst().node();
        LogicalThread<Long> holder = Weft.start(() -> boxes.getFirst().call(() -> {
            synchronized (lock) {
                arrived.add(lock.add(1));
                Thread.sleep(EVENTUALLY);
                return 0L;
            }
        }));
        arrived.awaitCount(1);
        long pausedAt = System.nanoTime();
        Faults.pause(node);
        assertFailsInTime(holder, pausedAt);
        assertThat(retrying(lock::count)).isZero();
    }

    static void holdAndBeFrozen() {
        Box counter = box("counter");
        assertThatThrownBy(() -> {
                    synchronized (counter) {
                        long read = counter.add(1);
                        box("token").add(Weft.fencingToken(counter));
                        box("go").awaitCount(1);
                        counter.add(read);
                    }
                })
                .isInstanceOf(ThreadFailedError.class);
    }

    private static Box box(String key) {
        return Weft.get(Box.class, key);
    }
}
