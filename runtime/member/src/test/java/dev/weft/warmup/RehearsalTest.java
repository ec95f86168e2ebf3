package dev.weft.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.loop.Attention;
import dev.weft.loop.CarrierLoop;
import dev.weft.thread.jvm.WriteBarrier;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class RehearsalTest {
    /** A node only logs a failed rehearsal, so nothing else would show that a change has broken it. */
    @Test
    void failsSomeThreadsAndLeavesNoSlowPathOn() throws Exception {
        List<Throwable> bugs = new CopyOnWriteArrayList<>();
        boolean wasWanted = Attention.wanted();
        long threshold = WriteBarrier.thresholdNow;
        try (CarrierLoop loop = CarrierLoop.start(bugs::add)) {
            for (int i = 0; i < 10; i++) {
                assertThat(Rehearsal.round(loop)).isBetween(Rehearsal.THREADS / 4, Rehearsal.THREADS - 1);
            }
        }
        assertThat(bugs).isEmpty();
        assertThat(Attention.wanted()).isEqualTo(wasWanted);
        assertThat(WriteBarrier.thresholdNow).isEqualTo(threshold);
    }
}
