package dev.weft.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ComputerLimitTest {
    private static final int CORES = 16;

    /** Each process has work for all its computers, and the kernel shares the free cores equally among all of those. */
    private static int share(List<ComputerLimit> processes, double freeCores) {
        int all = processes.stream().mapToInt(ComputerLimit::get).sum();
        processes.forEach(limit -> limit.update(limit.get(), limit.get() * Math.min(1, freeCores / all)));
        return processes.stream().mapToInt(ComputerLimit::get).sum();
    }

    private static List<ComputerLimit> processes(int count) {
        return Stream.generate(() -> new ComputerLimit(CORES)).limit(count).toList();
    }

    @Test
    void processesThatShareAMachineTogetherUseItsCoresAndFewMore() {
        List<ComputerLimit> four = processes(4);
        for (int window = 0; window < 20; window++) {
            assertThat(share(four, CORES)).isBetween(CORES, CORES * 3 / 2);
        }
    }

    @Test
    void someComputersAreLeftOnFullCoresAndTheOthersComeBackWithThose() {
        List<ComputerLimit> one = processes(1);
        assertThat(share(one, 0)).isEqualTo(CORES / 4);
        for (int window = 0; window < 10; window++) {
            var _ = share(one, CORES);
        }
        assertThat(one.getFirst().get()).isEqualTo(CORES);
    }
}
