package dev.weft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static List<Result> sweep(int seeds, int nodes) throws InterruptedException {
        List<Result> results = new ArrayList<>();
        Sweep.run(0, seeds, nodes, false, results::add);
        results.sort(Comparator.comparingLong(Result::seed));
        return results;
    }

    private static List<String> trace(long seed) {
        List<String> lines = new ArrayList<>();
        Simulation.run(seed, 0, lines::add);
        return lines;
    }

    @Test
    void everyPromiseHoldsThroughRandomFaults() throws InterruptedException {
        List<Result> results = sweep(500, 0);
        assertThat(results).filteredOn(result -> result.violation() != null).isEmpty();
        assertThat(results).hasSize(500).allMatch(result -> result.faults() >= 3 && result.succeeded() > 0);
    }

    @Test
    void aLargerClusterSurvivesTheLossOfAMachine() {
        assertThat(Simulation.run(0, 100, null).violation()).isNull();
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 0; seed < 10; seed++) {
            List<String> first = trace(seed);
            assertThat(first).anyMatch(line -> line.contains("FAULT"));
            assertThat(trace(seed)).isEqualTo(first);
        }
    }

    @Test
    void aSeedRunsTheSameBesideOthersAndWhenTraced() throws InterruptedException {
        for (Result result : sweep(20, 0)) {
            assertThat(Simulation.run(result.seed(), 0, _ -> {})).isEqualTo(result);
        }
    }
}
