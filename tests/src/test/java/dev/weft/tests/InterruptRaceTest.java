package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Interrupts at heads that never stay in one place. */
@OnCluster(minutes = 6)
class InterruptRaceTest {
    private static final int TARGETS = 200;
    private static final int INTERRUPTS_EACH = 500;

    /** Where a head found its interrupt. */
    enum Place {
        CALLING,
        QUEUEING,
        WAITING,
        RETURNING
    }

    @Test
    void eachOfAHundredThousandInterruptsIsRaisedExactlyOnce() throws Exception {
        List<Box> boxes = Stream.generate(Box::fresh).limit(TARGETS / 3).toList();
        Map<Place, Long> places = joinAll(startMany(TARGETS, () -> interruptOneTarget(boxes))).stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(place -> place, Collectors.counting()));
        assertThat(places.values().stream().reduce(0L, Long::sum)).isEqualTo(TARGETS * INTERRUPTS_EACH);
        assertThat(places).containsOnlyKeys(Place.values());
        assertThat(places.values()).as(places.toString()).allMatch(count -> count > 500);
    }

    /** An interrupt is sent only when the one before has been seen, so no two can merge into one raise. */
    private static List<Place> interruptOneTarget(List<Box> boxes) throws Exception {
        AtomicInteger sent = new AtomicInteger();
        Semaphore seen = new Semaphore(0);
        LogicalThread<List<Place>> target = Weft.start(() -> {
            List<Place> raises = new ArrayList<>();
            for (int quietRounds = 0; quietRounds < 10; quietRounds += raises.size() < INTERRUPTS_EACH ? 0 : 1) {
                List<Place> found = round(any(boxes), any(boxes));
                raises.addAll(found);
                seen.release(found.size());
                assertThat(raises).hasSizeLessThanOrEqualTo(sent.get());
            }
            return raises;
        });
        String id = target.id();
        for (int i = 0; i < INTERRUPTS_EACH && target.isAlive(); i++) {
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(8_000_000));
            sent.incrementAndGet();
            if (i % 2 == 0) {
                target.interrupt();
            } else {
                any(boxes).call(() -> {
                    Weft.thread(id).interrupt();
                    return true;
                });
            }
            assertThat(seen.tryAcquire(EVENTUALLY.toSeconds(), TimeUnit.SECONDS))
                    .as("interrupt %d of %s is raised", i, id)
                    .isTrue();
        }
        return target.join();
    }

    private static List<Place> round(Box via, Box lock) throws Exception {
        List<Place> raises = via.call(() -> {
            List<Place> found = new ArrayList<>();
            note(found, Place.CALLING);
            found.addAll(lock.call(() -> queueAndWait(lock)));
            note(found, Place.RETURNING);
            return found;
        });
        note(raises, Place.RETURNING);
        return raises;
    }

    private static List<Place> queueAndWait(Box lock) {
        List<Place> found = new ArrayList<>();
        note(found, Place.CALLING);
        synchronized (lock) {
            note(found, Place.QUEUEING);
            try {
                // Holds the monitor for a moment, so that others queue.
                LockSupport.parkNanos(500_000);
                TimeUnit.MILLISECONDS.timedWait(lock, 1);
            } catch (InterruptedException e) {
                found.add(Place.WAITING);
            }
        }
        return found;
    }

    private static void note(List<Place> found, Place place) {
        if (Thread.interrupted()) {
            found.add(place);
        }
    }

    private static Box any(List<Box> boxes) {
        return boxes.get(ThreadLocalRandom.current().nextInt(boxes.size()));
    }
}
