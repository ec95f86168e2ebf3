package dev.weft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sim.Costs.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

class CostsTest {
    @Test
    void aNodeOfALargerClusterSendsNoMoreAtRestAndALossIsMadeGoodAsSoon() {
        List<Phase> small = Costs.measure(0, 40);
        List<Phase> large = Costs.measure(0, 160);
        assertThat(large.getFirst().medianNode())
                .isPositive()
                .isLessThan(1.1 * small.getFirst().medianNode());
        assertThat(large.get(1).seconds()).isLessThan(5);
        assertThat(large.get(1).medianNode())
                .isPositive()
                .isLessThan(1.5 * small.get(1).medianNode());
    }
}
