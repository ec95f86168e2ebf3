package dev.weft.bench;

import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * What happens when, beyond the load itself.
 *
 * @param faultSeconds when faults are injected, in seconds of the window and in rising order
 * @param killsNode whether this command injects the fault; if not, someone else does
 * @param start when the window opens, if it must agree with other machines' windows
 */
public record Schedule(List<Double> faultSeconds, boolean killsNode, Optional<Instant> start) {
    public static final Schedule QUIET = new Schedule(List.of(), false, Optional.empty());
}
