package dev.weft.controller.lease;

import dev.weft.controller.quorum.Ticks;
import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Command;
import dev.weft.controller.state.Registration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * On the leader: evicts a member that renews its lease, but that no view reaches, as behind a path that drops large packets. It can use no
 * grant and report no fence, so the barrier would wait for ever.
 *
 * <p>While views queue here, or many members are behind, the fault is the controllers' and nobody is blamed.
 */
final class Laggards {
    private static final int LOOK_TICKS = Ticks.ofMillis(500);
    private static final int LAG_TICKS = Ticks.ofMillis(5_000);
    private static final int MEMBERS_PER_LAGGARD = 10;

    /** As many as a machine has are never many. */
    private static final int FEW = 4;

    /** The member has had this epoch for that many of the ticks at which the leader has looked. */
    private record Lag(long epoch, int ticks) {}

    private Map<Long, Lag> lags = Map.of();
    private long lookedAt;

    List<Command> verdicts(ClusterState state, Watch watch, boolean doViewsQueue) {
        List<Command> verdicts = new ArrayList<>();
        if (watch.now() - lookedAt < LOOK_TICKS) {
            return verdicts;
        }
        lookedAt = watch.now();
        Map<Long, Lag> behind = new HashMap<>();
        for (Registration member : state.members()) {
            long number = member.incarnation();
            long epoch = watch.epochOf(number);
            if (epoch < Math.max(number, state.view().fenceEpoch()) && !watch.isQuiet(number)) {
                Lag known = lags.get(number);
                Lag lag = new Lag(epoch, known == null || known.epoch != epoch ? 0 : known.ticks + LOOK_TICKS);
                behind.put(number, lag);
                if (lag.ticks >= LAG_TICKS) {
                    verdicts.add(
                            new Command.Evict(number, "the controllers heard it, but their view did not reach it"));
                }
            }
        }
        int members = state.members().size();
        int most = Math.max(Math.min(FEW, members / 2), members / MEMBERS_PER_LAGGARD);
        boolean isTheirFault = !doViewsQueue && behind.size() <= most;
        lags = isTheirFault ? behind : Map.of();
        return isTheirFault ? verdicts : List.of();
    }
}
