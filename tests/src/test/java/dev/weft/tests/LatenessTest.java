package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Promises.INTERRUPT_LIMIT;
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
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Timed;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Where errors and interrupts can miss their limits. */
@OnCluster(nodes = 3)
@Timed
class LatenessTest {
    @Test
    void aLongQueueForALockFailsInTimeWhenWhatItsHoldersNeedIsLost() throws Exception {
        List<Box> boxes = Box.apart(3);
        Box gate = boxes.get(0);
        Box needed = boxes.get(1);
        List<String> doomed = List.of(needed.node(), boxes.get(2).node());
        Weft.start(() -> gate.locked(() -> needed.add(1) + needed.awaitCount(2)));
        needed.awaitCount(1);
        List<LogicalThread<Long>> queue = startMany(1_500, () -> gate.locked(() -> needed.add(1)));
        gate.node(); // the queue's calls are ahead of this one
        doomed.forEach(Faults::kill);
        try {
            assertThatThrownBy(() -> queue.getLast().join(FAILURE_LIMIT)).hasCauseInstanceOf(ThreadFailedError.class);
        } finally {
            doomed.forEach(Faults::start);
        }
    }

    @Test
    @KnownBug(value = "interrupt-behind-a-save", failsWith = "TimeoutException: thread .* has not ended")
    void anInterruptIsInTimeWhileItsSendersSaveIsStalled() throws Exception {
        List<Box> boxes = Box.apart(3);
        Box log = boxes.getFirst();
        List<String> backups = List.of(boxes.get(1).node(), boxes.get(2).node());
        LogicalThread<?> sleeper = Weft.start(InterruptTest::sleepUntilInterruptedThenUndisturbed);
        backups.forEach(Faults::pause);
        try {
            Weft.start(() -> log.call(() -> {
                log.add(1);
                sleeper.interrupt();
                return null;
            }));
            sleeper.join(INTERRUPT_LIMIT.multipliedBy(3));
        } finally {
            backups.forEach(Faults::resume);
            sleeper.interrupt();
        }
    }

    @Test
    void alsoForAWaiterWhoseCodeCannotReachTheOutside() throws Exception {
        List<Box> boxes = Box.apart(3);
        Box log = boxes.getFirst();
        Box far = boxes.get(1);
        List<String> backups = List.of(far.node(), boxes.get(2).node());
        Box quiet = Box.beside(log);
        Box busy = Box.beside(log);
        LogicalThread<Long> waiter = Weft.start(() -> quiet.locked(() -> {
            try {
                quiet.awaitCount(quiet.add(1) + 1);
            } catch (InterruptedException e) {
                return System.nanoTime();
            }
            throw new IllegalStateException("the wait ended with no interrupt");
        }));
        quiet.awaitCount(1);
        LogicalThread<Long> sender;
        try {
            backups.forEach(Faults::pause);
            Weft.start(() -> busy.locked(() -> log.add(1) + far.count()));
            sender = Weft.start(() -> log.call(() -> {
                log.add(1);
                long sentAt = System.nanoTime();
                for (long due = sentAt + 600_000_000L; sentAt - due < 0; ) {
                    sentAt = System.nanoTime();
                }
                waiter.interrupt();
                return sentAt;
            }));
            Thread.sleep(1_800); // neither thread can end before the save does
        } finally {
            backups.forEach(Faults::resume);
            Faults.awaitReady();
        }
        long sentAt = sender.join(EVENTUALLY);
        assertThat(Duration.ofNanos(waiter.join(EVENTUALLY) - sentAt)).isLessThan(INTERRUPT_LIMIT);
    }

    @Test
    @KnownBug(value = "dead-waiter", failsWith = "failed the check:.*TimeoutException")
    void anOrdinaryThreadThatDiesInAWaitHasItsErrorInTimeThoughTheHolderStays() throws Exception {
        List<Box> boxes = Box.apart(2);
        Box dock = boxes.get(0);
        Box victim = boxes.get(1);
        String doomed = victim.node();
        AtomicBoolean cleanedUp = new AtomicBoolean();
        FutureTask<Long> waiter = new FutureTask<>(() -> {
            synchronized (dock) {
                try {
                    return victim.call(() -> dock.awaitCount(dock.add(1) + 1));
                } finally {
                    cleanedUp.set(true);
                }
            }
        });
        Thread.ofPlatform().daemon().start(waiter);
        dock.awaitCount(1);
        synchronized (dock) {
            Faults.kill(doomed);
            assertThatThrownBy(() -> waiter.get(FAILURE_LIMIT.toSeconds(), TimeUnit.SECONDS))
                    .hasCauseInstanceOf(ThreadFailedError.class);
        }
        assertThat(cleanedUp).isTrue();
    }

    @Shared
    static class Archive {
        private String[] lines = {};

        String node() {
            return Weft.nodeName();
        }

        synchronized int rewrite() {
            lines = IntStream.range(0, 1_000_000)
                    .mapToObj(i -> UUID.randomUUID() + "/" + i)
                    .toArray(String[]::new);
            return lines.length;
        }
    }

    @Test
    @KnownBug(value = "late-interrupts", failsWith = "to be less than:\\s+0.2S", racy = true)
    void interruptsAreInTimeOnANodeThatSavesALargeState() throws Exception {
        Archive archive = Weft.get(Archive.class, "all");
        String node = archive.node();
        Box box = Stream.generate(Box::fresh)
                .filter(it -> it.node().equals(node))
                .findFirst()
                .orElseThrow();
        LogicalThread<Integer> saver = Weft.start(archive::rewrite);
        while (saver.isAlive()) {
            LogicalThread<Long> waiter = Weft.start(() -> box.awaitCount(1));
            Thread.sleep(20);
            long sentAt = System.nanoTime();
            waiter.interrupt();
            assertThat(since(sentAt)).isLessThan(INTERRUPT_LIMIT);
        }
        saver.join();
    }
}
