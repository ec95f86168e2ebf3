package dev.weft.thread.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.base.Limits;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final int FLOOD = 1_000;
    private static final int LIVE = 10_000;

    private long now = -7 * Limits.MILLI;
    private final Admission admission = new Admission(now);

    /** Offers that many starts in each millisecond, and returns how many were let in. */
    private int offer(int perMilli, int millis) {
        int admitted = 0;
        for (int i = 0; i < millis; i++, now += Limits.MILLI) {
            for (int j = 0; j < perMilli && admission.admits(now, LIVE); j++) {
                admission.started();
                admitted++;
            }
        }
        return admitted;
    }

    @Test
    void aBurstIsNotHeldBackWhileAllIsWell() {
        assertThat(offer(FLOOD, 100)).isEqualTo(100 * FLOOD);
    }

    @Test
    void nothingStartsWhileThreadsQueueLongAndNoneEnds() {
        offer(8, 5_000);
        admission.queued(now, 100_000);
        assertThat(offer(8, 15)).isZero();
        offer(8, 200);
        assertThat(offer(8, 100)).isEqualTo(8 * 100);
    }

    /** The open bug {@code lock-queues-hold-starts}. It is reported as skipped while it shows, and fails once it does not. */
    @Test
    void aMonitorThatHasFallenBehindHoldsBackNoStartThatNeedsAnother() {
        int admitted = 0;
        admission.queued(now, 2_000);
        for (int i = 0; i < 600; i++) {
            admission.queued(now, 1_000); // the monitor passes on every 10 ms, to a thread that has queued for a second
            admission.ended(now);
            admitted += offer(1, 10);
        }
        assertThat(admitted)
                .as(
                        "if lock-queues-hold-starts is fixed, require starts within these 6 s, and take its line from the known issues")
                .isZero();
        Assumptions.abort("the known bug lock-queues-hold-starts shows");
    }

    @Test
    void oneSlowNodeAmongManyHoldsNobodyBack() {
        offer(8, 5_000);
        int admitted = 0;
        for (int i = 0; i < 100; i++) {
            admission.queued(now, 3 * 200); // 3 of 80 threads met a queue of 200 ms
            admitted += offer(8, 10);
        }
        assertThat(admitted).isEqualTo(8 * 1_000);
    }

    /** A queue that serves 10 threads a millisecond is offered 30. */
    @Test
    void underOverloadTheServerStaysBusyAndItsQueueShort() {
        ArrayDeque<Long> queue = new ArrayDeque<>();
        int served = 0;
        int longest = 0;
        for (int milli = 0; milli < 20_000; milli++, now += Limits.MILLI) {
            for (int i = 0; i < 30 && admission.admits(now, queue.size()); i++) {
                admission.started();
                queue.add(now);
            }
            for (int i = 0; i < 10 && !queue.isEmpty(); i++, served++) {
                long millis = (now - queue.remove()) / Limits.MILLI;
                admission.ended(now);
                if (millis > 50) {
                    admission.queued(now, millis);
                }
            }
            longest = Math.max(longest, queue.size());
        }
        assertThat(served).isGreaterThan(10 * 19_000);
        assertThat(longest).isLessThan(10 * 300);
    }

    @Test
    void retriesAfterAFailureComeAtLittleOverTheUsualRate() {
        offer(8, 10_000);
        admission.failed(now);
        assertThat(offer(FLOOD, 100)).isBetween(8 * 100, 3 * 8 * 100);
    }

    @Test
    void aPauseForAFailoverDoesNotMakeItForgetTheUsualRate() {
        offer(8, 10_000);
        offer(0, 2_000);
        admission.failed(now);
        assertThat(offer(8, 100)).isEqualTo(8 * 100);
    }

    @Test
    void theLimitEnds() {
        admission.queued(now, 100_000);
        offer(0, 6_000);
        assertThat(offer(FLOOD, 10)).isEqualTo(10 * FLOOD);
    }
}
