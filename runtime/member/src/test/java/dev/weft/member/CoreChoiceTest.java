package dev.weft.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CoreChoiceTest {
    private static final long LOOK_NANOS = 200_000_000;
    private static final int LOOKS = 20;

    private long now;

    private CoreChoice after(CoreChoice choice, boolean isPaced, double ran, double waited) {
        for (int look = 0; look < LOOKS; look++) {
            now += LOOK_NANOS;
            choice.saw(now, isPaced, ran, waited);
        }
        return choice;
    }

    private CoreChoice busy(double share) {
        return after(new CoreChoice(now), true, share, 0.1);
    }

    private static BitSet cores(int from, int to) {
        BitSet cores = new BitSet();
        cores.set(from, to);
        return cores;
    }

    @Test
    void onlyABusyLeaderThatIsShortOfCoresAndStillSleepsWantsOne() {
        assertThat(busy(0.4).wantsCore(now)).isTrue();
        assertThat(busy(0.02).wantsCore(now)).isFalse();
        assertThat(after(busy(0.4), false, 0.4, 0).wantsCore(now)).isFalse();
        assertThat(after(busy(0.4), true, 0.3, 0.7).wantsCore(now)).isFalse();
    }

    @Test
    void aLeaderKeepsItsCoreUnlessAnotherHasMuchMoreRoomOrItMayNotUseIt() {
        CoreChoice choice = busy(0.4);
        assertThat(choice.choose(cores(4, 6), Map.of(5, 0.4), 0)).isEqualTo(4);
        assertThat(choice.choose(cores(4, 6), Map.of(4, 0.45, 5, 0.4), 0)).isEqualTo(4);
        assertThat(choice.choose(cores(4, 6), Map.of(4, 0.6, 5, 0.4), 0)).isEqualTo(5);
        assertThat(choice.choose(cores(2, 3), Map.of(2, 0.9), 0)).isEqualTo(2);
    }

    @Test
    void leadersThatAllBeganOnOneCoreSpreadOutAndThenStay() {
        List<CoreChoice> leaders = new ArrayList<>();
        List<Integer> homes = new ArrayList<>();
        for (double share : new double[] {0.15, 0.25, 0.4, 0.4, 0.4, 0.4, 0.4, 0.4, 0.4, 0.4}) {
            leaders.add(busy(share));
            homes.add(leaders.getLast().choose(cores(0, 1), Map.of(), 0));
        }
        List<Integer> before = List.of();
        for (int round = 0; round < 4; round++) {
            before = List.copyOf(homes);
            for (int i = 0; i < leaders.size(); i++) {
                homes.set(i, leaders.get(i).choose(cores(0, 5), claims(leaders, homes, i), i));
            }
        }
        assertThat(homes).isEqualTo(before);
        assertThat(claims(leaders, homes, -1).values()).hasSize(5).allMatch(claimed -> claimed < 0.85);
    }

    private static Map<Integer, Double> claims(List<CoreChoice> leaders, List<Integer> homes, int except) {
        Map<Integer, Double> claims = new HashMap<>();
        for (int i = 0; i < leaders.size(); i++) {
            if (i != except) {
                claims.merge(homes.get(i), leaders.get(i).share(), Double::sum);
            }
        }
        return claims;
    }
}
