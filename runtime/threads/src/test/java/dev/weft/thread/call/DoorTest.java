package dev.weft.thread.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** The order in which waiting calls are let in. The test is the scheduler, and keeps the clock. */
class DoorTest implements Loop {
    private final ArrayDeque<BooleanSupplier> queue = new ArrayDeque<>();
    private final List<String> ran = new ArrayList<>();
    private final Door door = new Door(this, false);
    private final int window = Door.GROUPS * jobsInAGroup();
    private long now;

    @Test
    void aCallToAnotherObjectPassesACrowdWhichKeepsHalfTheTurns() {
        arrive("hot", 10_000);
        for (int i = 0; i < 1_000; i++) {
            arrive("cold" + i, 1);
        }
        run(Integer.MAX_VALUE);
        assertThat(ran).hasSize(11_000);
        assertThat(ran.indexOf("cold0")).isLessThan(window + 3 * Door.FEW);
        assertThat(Collections.frequency(ran.subList(window, window + 1_000), "hot"))
                .isGreaterThanOrEqualTo(500);
    }

    @Test
    void newCallsPassTheBacklogWhichKeepsItsShareAndGetsWhatIsLeft() {
        arrive("old", 10_000);
        now += 2 * Door.RECENT_NANOS;
        arrive("new", 7_000);
        run(window + 4_000);
        // Sixteen of them stay among the few.
        assertThat(Collections.frequency(ran, "old")).isEqualTo(window + Door.FEW + 4_000 / Door.TURNS_PER_BACKLOGS);
        run(Integer.MAX_VALUE);
        assertThat(ran).hasSize(17_000);
        assertThat(door.isOpen()).isTrue();
    }

    @Test
    void aShortLineKeepsItsTurnsHoweverLongItHasWaited() {
        arrive("old", 10_000);
        now += 2 * Door.RECENT_NANOS;
        arrive("new", 1_000);
        run(3_000);
        arrive("late", 100);
        now += 2 * Door.RECENT_NANOS;
        run(3_000 + window + 150);
        assertThat(Collections.frequency(ran, "late")).isEqualTo(100);
    }

    private void arrive(String key, int count) {
        long arrivedNanos = now;
        Door.Caller caller = new Door.Caller() {
            @Override
            public long arrivedNanos() {
                return arrivedNanos;
            }

            @Override
            public boolean waits() {
                return true;
            }

            @Override
            public void enter(boolean isUrgent) {
                queue.add(() -> ran.add(key));
            }
        };
        for (int i = 0; i < count; i++) {
            if (door.isOpen()) {
                caller.enter(false);
                door.passed();
            } else {
                door.hold(caller, Ref.of("Stop", key));
            }
        }
    }

    private void run(int calls) {
        while (ran.size() < calls && !queue.isEmpty()) {
            assertThat(queue.size()).isLessThanOrEqualTo(window + Door.GROUPS);
            var _ = queue.remove().getAsBoolean();
        }
    }

    @Override
    public void submit(BooleanSupplier body, Gate gate) {
        queue.add(body);
    }

    @Override
    public Held lock() {
        return () -> {};
    }

    @Override
    public long nanoTime() {
        return now;
    }

    @Override
    public void execute(Runnable task) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void atBatchEnd(Runnable task) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Thread newThread(Runnable body, Gate gate) {
        throw new UnsupportedOperationException();
    }
}
