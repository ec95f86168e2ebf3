package dev.weft.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.member.CoreTable.Claim;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoreChoiceTest {
    private static final long LOOK_NANOS = 200_000_000;
    private static final int LOOKS = 20;

    /** Two clients and eight nodes. */
    private static final double[] SHARES = {0.13, 0.2, 0.35, 0.35, 0.35, 0.35, 0.35, 0.35, 0.35, 0.35};

    private long now;

    private CoreChoice after(CoreChoice choice, boolean isPaced, double ran, double waited) {
        for (int look = 0; look < LOOKS; look++) {
            now += LOOK_NANOS;
            choice.saw(now, isPaced, ran, waited);
        }
        return choice;
    }

    private CoreChoice busy(double share) {
        return after(new CoreChoice(now), true, share, 0.05);
    }

    /** Returns the core that it is then bound to, or -1. */
    private int choose(CoreChoice choice, BitSet cores, List<Claim> claims, int start) {
        choice.choose(now, cores, claims, start);
        Claim claim = choice.claim();
        return claim != null && claim.isBound() ? claim.core() : -1;
    }

    /** In how many of 200 looks it is bound to its only core, where it waits for that share of its time. */
    private int looksBound(double waited, List<Claim> others) {
        CoreChoice choice = busy(0.35);
        int bound = 0;
        for (int look = 0; look < 200; look++) {
            now += LOOK_NANOS;
            choice.saw(now, true, 0.35, waited);
            if (choice.wantsCore(now) && choose(choice, cores(0, 1), others, 0) == 0) {
                bound++;
            } else {
                assertThat(choice.claim())
                        .extracting(Claim::core, Claim::isBound)
                        .containsExactly(0, false);
            }
        }
        return bound;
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
        assertThat(choose(choice, cores(4, 6), List.of(new Claim(5, 0.4, true)), 0))
                .isEqualTo(4);
        assertThat(choose(choice, cores(4, 6), List.of(new Claim(4, 0.45, true), new Claim(5, 0.4, true)), 0))
                .isEqualTo(4);
        assertThat(choose(choice, cores(4, 6), List.of(new Claim(4, 0.6, true), new Claim(5, 0.4, true)), 0))
                .isEqualTo(5);
        assertThat(choose(choice, cores(2, 3), List.of(new Claim(2, 0.9, true)), 0))
                .isEqualTo(2);
    }

    @Test
    void aLeaderSeldomStaysOnACoreThatAStrangerFills() {
        assertThat(looksBound(0.5, List.of())).isLessThan(50);
        assertThat(looksBound(0.5, List.of(new Claim(0, 0.4, false)))).isLessThan(50);
        assertThat(looksBound(0.5, List.of(new Claim(0, 0.4, true)))).isEqualTo(200);
        assertThat(looksBound(0.25, List.of())).isEqualTo(200);
    }

    @Test
    void leadersThatAllBeganOnOneCoreSpreadOut() {
        assertThat(fullestOnceSettled(5, new int[SHARES.length])).isLessThan(0.75);
    }

    @Test
    void lightLeadersDoNotKeepThreeHeavyOnesTogether() {
        assertThat(fullestOnceSettled(4, new int[] {0, 0, 0, 1, 1, 1, 2, 2, 3, 3}))
                .isLessThan(0.95);
    }

    /** The most that is claimed of one core, once nobody moves. */
    private double fullestOnceSettled(int cores, int[] homes) {
        List<CoreChoice> leaders = new ArrayList<>();
        for (int i = 0; i < SHARES.length; i++) {
            leaders.add(busy(SHARES[i]));
            choose(leaders.getLast(), cores(homes[i], homes[i] + 1), List.of(), 0);
        }
        int[] before = {};
        for (int round = 0; round < 5; round++) {
            before = homes.clone();
            for (int i = 0; i < SHARES.length; i++) {
                homes[i] = choose(leaders.get(i), cores(0, cores), claimsBut(i, homes), i);
            }
        }
        assertThat(homes).isEqualTo(before);
        double[] claimed = new double[cores];
        claimsBut(-1, homes).forEach(claim -> claimed[claim.core()] += claim.share());
        return DoubleStream.of(claimed).max().orElseThrow();
    }

    private static List<Claim> claimsBut(int own, int[] homes) {
        return IntStream.range(0, SHARES.length)
                .filter(other -> other != own)
                .mapToObj(other -> new Claim(homes[other], SHARES[other], true))
                .toList();
    }
}
