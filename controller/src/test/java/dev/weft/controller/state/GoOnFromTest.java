package dev.weft.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class GoOnFromTest {
    /** Thread IDs are made of epochs, and a backup may hold some. */
    @Test
    void theEpochJumpsOnceEvenWhileThereIsNoMember() {
        ClusterState state = ClusterState.empty(4, 1);
        List<Command> goOn = List.of(new Command.GoOnFrom(1_000_000, 7));

        state.apply(goOn);
        long fence = state.view().fenceEpoch();
        assertThat(fence).isGreaterThan(1_000_000);

        state.apply(goOn);
        assertThat(state.view().fenceEpoch()).isEqualTo(fence);
    }
}
