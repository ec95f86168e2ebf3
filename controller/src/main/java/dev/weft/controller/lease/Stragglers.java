package dev.weft.controller.lease;

import dev.weft.controller.quorum.Ticks;
import dev.weft.controller.state.Command;
import dev.weft.membership.Timing;
import dev.weft.placement.Layout;
import dev.weft.placement.Straggler;
import java.util.List;

/**
 * Evicts a {@link Straggler}. Each step of a hand-over would wait for its next moment of running, and threads would go on failing meanwhile. A failover
 * needs nothing from it. It joins again as a backup, and is then left alone.
 *
 * <p>The map calls a node stalling for long after its last freeze. So it is evicted only while its renewal is overdue. A node that is
 * merely slow stalls too, but renews in time. It fails no thread, which its eviction would, so it only hands its shards over.
 */
final class Stragglers {
    /** Nodes that stall for one cause have all said so by then. */
    private static final int GATHERING_TICKS = Ticks.ofMillis(300);

    /** A running node has renewed its lease by then. */
    private static final long OVERDUE_TICKS = Timing.RENEW / Ticks.NANOS + 2;

    private Layout searched = Layout.EMPTY;
    private List<Long> suspects = List.of();
    private long sinceTick;

    List<Command> verdicts(Layout layout, Watch watch) {
        long tick = watch.now();
        if (layout != searched) {
            searched = layout;
            List<Long> now = Straggler.of(layout);
            sinceTick = suspects.containsAll(now) ? sinceTick : tick;
            suspects = now;
        }
        return suspects.stream()
                .filter(straggler ->
                        tick - sinceTick >= GATHERING_TICKS && watch.silenceTicks(straggler) >= OVERDUE_TICKS)
                .filter(watch::keepsFreezing)
                .<Command>map(straggler -> new Command.Evict(straggler, "it was frozen for most of the time"))
                .toList();
    }
}
