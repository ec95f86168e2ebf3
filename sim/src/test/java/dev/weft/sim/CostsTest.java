package dev.weft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sim.Costs.Cost;
import dev.weft.sim.Costs.Phase;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class CostsTest {
    @Test
    void aNodeOfALargerClusterSendsNoMoreAtRest() {
        Phase small = Costs.measureIdle(0, 40);
        Phase large = Costs.measureIdle(0, 160);
        assertThat(large.epochs()).isZero();
        assertThat(large.frames().medianNode())
                .isPositive()
                .isLessThan(1.1 * small.frames().medianNode());
        assertThat(large.bytes().medianNode()).isLessThan(1.1 * small.bytes().medianNode());
    }

    @Test
    void underWritesANodeOfALargerClusterCostsNoMoreAndALossIsMadeGoodAsSoon() {
        List<Phase> small = Costs.measure(0, 40);
        List<Phase> large = Costs.measure(0, 160);
        assertThat(large.getFirst().epochs()).isZero();
        for (Function<Phase, Cost> measure : List.<Function<Phase, Cost>>of(Phase::frames, Phase::bytes)) {
            Cost steady = measure.apply(small.getFirst());
            assertThat(measure.apply(large.getFirst()).medianNode())
                    .isPositive()
                    .isLessThan(1.1 * steady.medianNode());
            assertThat(measure.apply(large.getFirst()).controller()).isLessThan(1.1 * 4 * steady.controller());
            assertThat(measure.apply(large.get(1)).medianNode())
                    .isPositive()
                    .isLessThan(1.5 * measure.apply(small.get(1)).medianNode());
        }
        assertThat(large.get(1).seconds()).isLessThan(5);
        assertThat(large.getLast().seconds()).as("beside slow machines").isLessThan(5);
    }
}
