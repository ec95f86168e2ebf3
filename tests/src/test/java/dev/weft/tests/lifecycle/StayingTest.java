package dev.weft.tests.lifecycle;

import static dev.weft.tests.lifecycle.MovingTest.DRAINED;
import static dev.weft.tests.lifecycle.MovingTest.until;
import static dev.weft.tests.lifecycle.MovingTest.waitingAt;
import static dev.weft.tests.lifecycle.MovingTest.where;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.lifecycle.MovingTest.Gate;
import dev.weft.tests.lifecycle.MovingTest.Hub;
import dev.weft.tests.lifecycle.MovingTest.Placed;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a drain does about the threads that cannot move. */
@Tag("long")
@OnCluster
class StayingTest {
    @Shared
    static class Room extends Placed {
        private transient int scratch;
        private int inside;
        private boolean open;

        void sleep() throws InterruptedException {
            synchronized (this) {
                inside++;
            }
            Thread.sleep(600_000);
        }

        synchronized int await(int note) throws InterruptedException {
            inside++;
            if (note != 0) {
                scratch = note;
            }
            while (!open) {
                wait();
            }
            return scratch;
        }

        int passTo(Gate gate) throws InterruptedException {
            gate.pass("visitor");
            return inside();
        }

        synchronized void open() {
            open = true;
            notifyAll();
        }

        synchronized int inside() {
            return inside;
        }
    }

    @Test
    void aSleeperIsNamedAndFailsButAWaiterBesideItMoves() throws Exception {
        Room room = where(Room.class, true);
        LogicalThread<Object> sleeper = Weft.start(() -> {
            room.sleep();
            return "";
        });
        LogicalThread<Integer> waiter = Weft.start(() -> room.await(0));
        until(() -> room.inside() == 2);

        String said = Faults.weft("drain --deadline 10 " + DRAINED);
        Faults.weft("drain --cancel " + DRAINED);

        assertThat(said)
                .containsPattern(Weft.keyOf(room) + ". cannot move from node-1, since it runs, sleeps.*deadline");
        assertThatThrownBy(sleeper::join).hasCauseInstanceOf(ThreadFailedError.class);
        room.open();
        assertThat(waiter.join()).isZero();
    }

    /** No moment comes at which the object has no sleeper, and they are too many to be failed one at a time. */
    @Test
    void sleepersThatOverlapAreAllNamedAndAWaiterBesideThemMoves() throws Exception {
        Room room = where(Room.class, true);
        Gate gate = where(Gate.class, false);
        LogicalThread<Integer> visitor = waitingAt(gate, () -> room.passTo(gate));
        List<LogicalThread<Object>> sleepers = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            sleepers.add(Weft.start(() -> {
                room.sleep();
                return "";
            }));
        }
        until(() -> room.inside() == 20);

        String said = Faults.weft("drain --deadline 10 " + DRAINED);
        Faults.weft("drain --cancel " + DRAINED);

        String failed = said.lines().filter(line -> line.contains("failed on")).collect(Collectors.joining(" "));
        assertThat(failed.split("[ ,]"))
                .containsAll(sleepers.stream().map(LogicalThread::id).toList())
                .doesNotContain(visitor.id());
        gate.open(1);
        assertThat(catchThrowable(visitor::join)).isNull();
    }

    @Test
    void aWaiterNeverFindsItsTransientFieldReset() throws Exception {
        Room room = where(Room.class, true);
        LogicalThread<Integer> waiter = Weft.start(() -> room.await(7));
        until(() -> room.inside() == 1);

        Faults.weft("drain --deadline 3 " + DRAINED);
        Faults.weft("drain --cancel " + DRAINED);
        room.open();

        Throwable failure = catchThrowable(() -> assertThat(waiter.join()).isEqualTo(7));
        assertThat(failure)
                .satisfiesAnyOf(
                        none -> assertThat(none).isNull(),
                        some -> assertThat(some).hasCauseInstanceOf(ThreadFailedError.class));
    }

    @Test
    void aCallThatHasMovedLeavesAnObjectAloneThatWasMadeAnew() throws Exception {
        makeAnewBesideAMovedCall(hub -> {
            Weft.delete(Hub.class, Weft.keyOf(hub));
            return hub.summary();
        });
    }

    @Test
    void andAlsoIfNoDeletionIsEverWritten() throws Exception {
        makeAnewBesideAMovedCall(hub -> {
            synchronized (hub) {
                Weft.delete(Hub.class, Weft.keyOf(hub));
                return hub.summary();
            }
        });
    }

    /** @param makeAnew returns the new object's summary */
    private void makeAnewBesideAMovedCall(Function<Hub, String> makeAnew) throws Exception {
        Hub hub = where(Hub.class, true);
        Gate gate = where(Gate.class, false);
        LogicalThread<Integer> visitor = waitingAt(gate, () -> hub.visitAll(List.of(gate), false));
        Faults.weft("drain --deadline 60 " + DRAINED);
        Faults.weft("drain --cancel " + DRAINED);

        String fresh = makeAnew.apply(hub);
        gate.open(1);

        assertThat(catchThrowable(visitor::join)).hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(hub.summary()).as("the new object").isEqualTo(fresh);
    }
}
