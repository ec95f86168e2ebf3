package dev.weft.check.workload;

import dev.weft.Shared;
import java.util.List;

/** Has no state and takes no lock. Unlike a {@link Relay}'s, its frames leave its node with their calls. */
@Shared
public class Courier {
    /** Goes through that many more couriers to the step's cell, and counts itself on the way back. */
    Cell.Trip carry(Route route, int step, int more, long saw, long released) {
        Cell.Trip trip = more > 0
                ? route.courier(step, more - 1).carry(route, step, more - 1, saw, released)
                : route.cell(step).visit(route, step, saw, released);
        return trip.carried();
    }

    /** Goes through the others, and {@linkplain Lounge#await waits} in the lounge. */
    boolean await(List<Courier> others, Lounge lounge, long op, List<String> trail) throws InterruptedException {
        return others.isEmpty()
                ? lounge.await(op, trail)
                : others.getFirst().await(List.copyOf(others.subList(1, others.size())), lounge, op, trail);
    }

    /** Goes through the others, and {@linkplain Lounge#doze dozes} in the lounge. */
    Cancels.Report doze(List<Courier> others, Lounge lounge, List<String> trail, long earliestNanos) {
        List<String> longer = List.copyOf(Errand.extend(trail));
        return others.isEmpty()
                ? lounge.doze(longer, earliestNanos)
                : others.getFirst().doze(List.copyOf(others.subList(1, others.size())), lounge, longer, earliestNanos);
    }
}
