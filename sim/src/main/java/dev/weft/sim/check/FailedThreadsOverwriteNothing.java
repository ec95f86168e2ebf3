package dev.weft.sim.check;

import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Step;
import dev.weft.sim.load.Write;
import dev.weft.sim.world.Timeline;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Once a caller has its error, the failed thread overwrites nothing that may follow from that: no write of a thread that the
 * caller's process starts afterwards, or that has heard of the error otherwise. An overwrite counts once another thread reads it, as the audit does at the latest.
 */
public final class FailedThreadsOverwriteNothing implements Observer {
    private final Timeline timeline;
    private final Map<Plan, Long> toldAt = new HashMap<>();

    public FailedThreadsOverwriteNothing(Timeline timeline) {
        this.timeline = timeline;
    }

    @Override
    public void ended(Plan plan, @Nullable Throwable failure) {
        if (failure != null) {
            toldAt.put(plan, timeline.now());
        }
    }

    @Override
    public void read(Step step, Place place, Write value) {
        Plan failed = value.plan;
        Long told = toldAt.get(failed);
        if (failed == null || failed == step.plan || !place.isLive()) {
            return;
        }
        Write replaced = Objects.requireNonNull(value.parent);
        while (replaced.plan == failed) {
            replaced = Objects.requireNonNull(replaced.parent);
        }
        Plan later = replaced.plan;
        if (later != null
                && (later.toldOf == failed
                        || (told != null && later.startedAt > told && Objects.equals(later.origin, failed.origin)))) {
            timeline.fail("Dead", value + " has overwritten " + replaced + ", which followed its error");
        }
    }
}
