package dev.weft.thread.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.base.Limits;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final int WINDOW = Admission.LEAST_WINDOW;
    private static final int FLOOD = 1_000;

    /** A cluster that ends threads at a given rate, and the starts that wait for it. */
    private static final class Model implements Admission.Load {
        long now = -7 * Limits.MILLI;
        final Admission admission = new Admission(this, now);
        final ArrayDeque<Long> waiting = new ArrayDeque<>();
        boolean overloaded;
        int inFlight;
        int ended;
        int refused;

        /** Both rates are for a millisecond. */
        void run(int millis, int offered, int capacity) {
            for (int i = 0; i < millis; i++, now += Limits.MILLI) {
                ended += Math.min(capacity, inFlight);
                inFlight -= Math.min(capacity, inFlight);
                for (int j = 0; j < offered; j++) {
                    if (admission.refuses(now, waiting.size(), waitedNanos())) {
                        refused++;
                    } else {
                        waiting.add(now);
                    }
                }
                for (; !waiting.isEmpty() && admission.admits(now); inFlight++) {
                    waiting.remove();
                    admission.starting(now);
                }
            }
        }

        long waitedNanos() {
            return waiting.isEmpty() ? 0 : now - waiting.element();
        }

        @Override
        public int inFlight() {
            return inFlight;
        }

        @Override
        public int nodes() {
            return 5;
        }

        @Override
        public boolean isAnyOverloaded() {
            return overloaded;
        }
    }

    private final Model model = new Model();

    @Test
    void underOverloadTheClusterStaysBusyAndTheExcessIsRefused() {
        model.run(20_000, 30, 10);
        assertThat(model.ended).isGreaterThan(10 * 19_900);
        assertThat(model.inFlight).isLessThan(WINDOW + 100);
        assertThat(model.refused).isGreaterThan(20 * 19_000);
        assertThat(model.waitedNanos()).isLessThan(400 * Limits.MILLI);

        model.run(1_000, 5, 10);
        int refused = model.refused;
        model.run(5_000, 9, 10);
        assertThat(model.refused).isEqualTo(refused);
    }

    @Test
    void aBurstOnlyWaits() {
        model.run(100, FLOOD, 10);
        model.run(10_000, 0, 10);
        assertThat(model.ended).isEqualTo(100 * FLOOD);
    }

    @Test
    void soDoTheBacklogAndTheRetriesOfAFault() {
        model.run(1_500, 8, 0);
        model.admission.sawFault(model.now);
        model.run(1_500, 8, 0);
        model.run(19, FLOOD, 10);
        model.run(40_000, 8, 10);
        assertThat(model.refused).isZero();
        assertThat(model.waiting).isEmpty();
    }

    @Test
    void threadsThatAreStuckHoldBackNoModestRateUntilThereAreSeveralWindows() {
        model.inFlight = WINDOW;
        model.run(3_000, 2, 0);
        assertThat(model.waitedNanos()).isLessThan(5 * Limits.MILLI);
        model.run(10_000, 2, 0);
        assertThat(model.inFlight).isEqualTo(Admission.MOST_WINDOWS * WINDOW);
    }

    @Test
    void fewStartPastTheWindowWhileAMemberIsOverloaded() {
        model.inFlight = WINDOW;
        model.overloaded = true;
        model.run(1_000, 2, 0);
        assertThat(model.inFlight - WINDOW).isBetween(50, 150);
    }

    @Test
    void aFewStartersAreNeverRefusedAtOnce() {
        assertThat(model.admission.refuses(model.now, Admission.LONG_QUEUE - 1, 20_000 * Limits.MILLI))
                .isFalse();
    }
}
