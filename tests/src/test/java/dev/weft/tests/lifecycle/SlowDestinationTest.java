package dev.weft.tests.lifecycle;

import static dev.weft.tests.lifecycle.MovingTest.DRAINED;
import static dev.weft.tests.lifecycle.MovingTest.until;
import static dev.weft.tests.lifecycle.MovingTest.waitingAt;
import static dev.weft.tests.lifecycle.MovingTest.where;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.lifecycle.MovingTest.Gate;
import dev.weft.tests.lifecycle.MovingTest.Placed;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Threads move to a node that takes long to read them, as one does that has just been started on full cores. */
@Tag("long")
@OnCluster
class SlowDestinationTest {
    /** Its first reading on another node takes that long. */
    record Luggage(String owner, long millis) implements Serializable {
        private static final Set<String> READ = ConcurrentHashMap.newKeySet();

        private Object readResolve() {
            try {
                if (!Weft.nodeName().equals(DRAINED) && READ.add(owner)) {
                    Thread.sleep(millis);
                }
                return this;
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    @Shared
    static class Bench extends Placed {
        private boolean isTaken;
        private boolean isCalled;

        /** Returns how often it has woken uncalled, and what its luggage says. */
        synchronized String await(long millis) throws InterruptedException {
            Luggage luggage = new Luggage(Weft.keyOf(this), millis);
            isTaken = true;
            int spurious = 0;
            while (!isCalled) {
                wait();
                spurious += isCalled ? 0 : 1;
            }
            return spurious + " after " + luggage.millis();
        }

        synchronized boolean isTaken() {
            return isTaken;
        }

        synchronized void call() {
            isCalled = true;
            notify();
        }
    }

    @Shared
    static class Locker extends Placed {
        private final List<Luggage> stored = new ArrayList<>();

        synchronized int storeAcross(Gate gate) throws InterruptedException {
            stored.add(new Luggage(Weft.keyOf(this), 5_000));
            return gate.pass("holder") + stored.size();
        }
    }

    /** Their holds are on offer at the deadline, and are taken afterwards. */
    @Test
    void aDrainEndsThoughHoldersHaveFailedWhileTheirHoldsMoved() throws Exception {
        Gate gate = where(Gate.class, false);
        List<Locker> lockers =
                Stream.generate(() -> where(Locker.class, true)).limit(12).toList();
        for (Locker locker : lockers) {
            var _ = waitingAt(gate, () -> locker.storeAcross(gate));
        }

        String said = Faults.weft("drain --deadline 1 " + DRAINED);

        assertThat(said).contains("can be stopped");
        gate.open(lockers.size());
        Faults.weft("drain --cancel " + DRAINED);
        Faults.awaitBalance();
    }

    @Test
    void aWaiterThatIsSlowToResumeDoesNotWake() throws Exception {
        moveAWaiter(3_000);
    }

    @Test
    @KnownBug(value = "late-waiter-wakes", failsWith = "the spurious wake-ups")
    void norDoesOneThatIsVeryLate() throws Exception {
        moveAWaiter(18_000);
    }

    private static void moveAWaiter(long millis) throws Exception {
        Bench bench = where(Bench.class, true);
        LogicalThread<String> waiter = Weft.start(() -> bench.await(millis));
        until(bench::isTaken);

        assertThat(Faults.weft("drain --deadline 60 " + DRAINED)).doesNotContain("deadline");
        Thread.sleep(millis + 3_000); // a call that came sooner would hide the wake-up
        bench.call();
        String answer = waiter.join();
        Faults.weft("drain --cancel " + DRAINED);
        Faults.awaitBalance();

        assertThat(answer).as("the spurious wake-ups").isEqualTo("0 after " + millis);
    }
}
