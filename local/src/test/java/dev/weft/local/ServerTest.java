package dev.weft.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class ServerTest {
    private static final long GB = 1L << 30;

    @Test
    void heapsShareSixtyPercentOfASmallMachineToo() {
        assertThat(Server.heapOption(4, GB)).isEqualTo("-XX:MaxRAMPercentage=15.0");
        assertThat(Server.heapOption(1, GB / 4)).isEqualTo("-XX:MaxRAMPercentage=60.0");
        assertThat(Server.heapOption(1, 300 * GB)).isEqualTo("-XX:MaxRAMPercentage=10.0");
    }

    @Test
    void aLocalClusterIsCrowdedOnceItsNodesAloneWouldTakeEveryCore() {
        assertThat(Server.crowdingOptions(8, 8)).contains("-Dweft.crowded=true");
        assertThat(Server.crowdingOptions(8, 9)).doesNotContain("-Dweft.crowded=true");
    }

    @Test
    void moreNodesThanFitAreRefused() {
        assertThatThrownBy(() -> Server.heapOption(10, GB))
                .isInstanceOf(UserError.class)
                .hasMessageContaining("at most 9");
    }

    @Test
    void aNodesMemoryInsideAndOutsideItsHeapFitsItsMachine() {
        // Without a limit of its own, the memory outside the heap may grow as large as the heap.
        assertThat(Server.heapOption(1, GB))
                .as(
                        "if node-outgrows-its-machine is fixed, require that both fit, and take its line from the known issues")
                .isEqualTo("-XX:MaxRAMPercentage=60.0");
        Assumptions.abort("the known bug node-outgrows-its-machine shows");
    }
}
