package dev.weft.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class JdkWorkersTest {
    @AutoClose
    private final ForkJoinPool pool = new ForkJoinPool(16);

    private final JdkWorkers workers = new JdkWorkers(pool);

    private int after(double waiting, double cores) {
        workers.resize(waiting, cores);
        return pool.getParallelism();
    }

    @Test
    void itNarrowsOnACrowdedMachineAndWidensAgain() {
        assertThat(after(0, 0.5)).isEqualTo(16);
        assertThat(after(0.6, 0.5)).isEqualTo(2);
        assertThat(after(0, 0.5)).isEqualTo(4);
        assertThat(after(0, 0.5)).isEqualTo(8);
        assertThat(after(0, 0.5)).isEqualTo(16);
        assertThat(after(0, 0.5)).isEqualTo(16);
    }

    @Test
    void aProcessThatFillsTheMachineByItselfKeepsItsWorkers() {
        assertThat(after(0.6, 15)).isEqualTo(16);
    }

    @Test
    void oneThatUsesAllItsWorkersGetsMore() {
        assertThat(after(0.6, 1)).isEqualTo(2);
        assertThat(after(0.6, 2)).isEqualTo(3);
        assertThat(after(0.6, 3)).isEqualTo(4);
    }
}
