package dev.weft.controller.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Command;
import dev.weft.membership.protocol.ToController.Claim;
import dev.weft.model.Round;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HorizonsTest {
    @Test
    void aClaimCountsOnlyOnceTheControllerHasTheClaimantsView() {
        ClusterState state = ClusterState.empty(1, 1);
        state.beginEra();
        long epoch = state.view().epoch();
        List<Claim> claims = List.of(new Claim(0, Round.of(epoch + 1, 0)));
        Horizons horizons = new Horizons();
        horizons.reset(state.view());

        horizons.claimed(epoch + 1, claims);
        assertThat(horizons.horizon().hasPassed(0, Round.of(epoch, 0))).isFalse();

        state.apply(List.of(new Command.EndEpoch(epoch)));
        horizons.applied(state.view());
        horizons.claimed(epoch + 1, claims);
        horizons.tick();
        assertThat(horizons.horizon().hasPassed(0, Round.of(epoch, 0))).isTrue();
    }

    @Test
    void manyExceptionsChangeSeldomAndNeverPassAnUnclaimedRecord() {
        ClusterState state = ClusterState.empty(2_000, 1);
        state.beginEra();
        long epoch = state.view().epoch();
        Horizons horizons = new Horizons();
        horizons.reset(state.view());
        Set<byte[]> sent = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int claimants = 1; claimants <= 200; claimants++) {
            horizons.tick();
            long round = Round.of(epoch, claimants);
            horizons.claimed(
                    epoch,
                    IntStream.range(0, claimants)
                            .mapToObj(shard -> new Claim(shard, round))
                            .toList());
            sent.add(horizons.encoded().excepted());
            assertThat(horizons.horizon().hasPassed(claimants, Round.of(epoch, 0)))
                    .isFalse();
        }
        assertThat(sent).hasSizeLessThan(8);
        assertThat(horizons.horizon().hasPassed(150, Round.of(epoch, 199))).isTrue();
    }
}
