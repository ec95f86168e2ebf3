package dev.weft.membership.client;

import static dev.weft.membership.Timing.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.membership.protocol.ClusterTime;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ControllerClocksTest {
    /** A member whose clock is within 10% of the controller's, which gives the true time here. */
    private record Member(ControllerClocks clocks, double rate, long offset) {
        Member(SplittableRandom random) {
            this(new ControllerClocks(1), random.nextDouble(0.91, 1.099), random.nextLong(1L << 50));
        }

        long at(long nanos) {
            return offset + (long) (nanos * rate);
        }
    }

    @Test
    void aDeadlineNeverArrivesLaterWhateverTheDriftAndTheDelays() {
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 10_000; run++) {
            Member origin = new Member(random);
            Member head = new Member(random);
            long firstMillis = (1L << 32) - random.nextLong(10_000); // the readings wrap
            for (long nanos = 0; nanos < 10_000 * MILLI; nanos += random.nextLong(1_000 * MILLI)) {
                for (Member member : new Member[] {origin, head}) {
                    long delay = random.nextBoolean() ? 1_000 : 2_000 * MILLI;
                    member.clocks.granted(
                            0,
                            ClusterTime.of(7, firstMillis + nanos / MILLI),
                            member.at(nanos - random.nextLong(delay)),
                            member.at(nanos + random.nextLong(delay)));
                }
                long deadline = nanos + random.nextLong(-5_000 * MILLI, 5_000 * MILLI);
                long sent = origin.clocks.toClusterTime(origin.at(deadline));
                assertThat(head.clocks.nanosUntil(sent, head.at(deadline))).isNotPositive();
                long notBefore = ClusterTime.of(7, firstMillis + Math.ceilDiv(deadline, MILLI));
                assertThat(head.clocks.nanosSince(notBefore, head.at(deadline))).isNotPositive();
            }
        }
    }

    @Test
    void anOldTimeIsKnownToBeOld() {
        ControllerClocks clocks = new ControllerClocks(1);
        clocks.granted(0, ClusterTime.of(7, 5_000), 0, MILLI);
        assertThat(clocks.nanosSince(ClusterTime.of(7, 2_000), MILLI)).isBetween(2_600 * MILLI, 3_000 * MILLI);
        assertThat(clocks.nanosSince(ClusterTime.of(8, 2_000), MILLI)).isZero();
    }

    /** Linux stops the clock of a suspended machine. */
    @Test
    void norAfterTheControllersClockHasStoodStill() {
        ControllerClocks clocks = new ControllerClocks(1);
        clocks.granted(0, ClusterTime.of(7, 0), 0, MILLI);
        clocks.granted(0, ClusterTime.of(7, 500), 60_000 * MILLI, 60_001 * MILLI);

        long deadline = 64_500 * MILLI;
        assertThat(clocks.nanosUntil(clocks.toClusterTime(deadline), deadline)).isNotPositive();
    }

    @Test
    void aFreshReadingCostsOnlyTheDriftAndARestartedControllerHasAnotherClock() {
        ControllerClocks clocks = new ControllerClocks(1);
        clocks.granted(0, ClusterTime.of(7, 0), 0, 0);
        long time = clocks.toClusterTime(4_500 * MILLI);
        assertThat(clocks.nanosUntil(time, 0)).isBetween(3_700 * MILLI, 3_720 * MILLI);

        clocks.granted(0, ClusterTime.of(8, 0), 0, 0);
        assertThat(clocks.nanosUntil(time, 0)).isZero();
    }
}
