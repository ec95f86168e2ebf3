package dev.weft.sim.check;

import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Step;
import dev.weft.sim.world.Timeline;
import java.util.HashMap;
import java.util.Map;

/**
 * P1 and P7. A thread that enters a monitor displaces any that has not left it. A displaced thread must not run inside
 * any shared call or monitor on a live member (P7), nor be told that it has released that one (P1).
 */
public final class MutualExclusion implements Observer {
    private final Timeline timeline;
    private final Map<Integer, Step> holders = new HashMap<>();
    private final Map<Step, Step> displacedBy = new HashMap<>();

    /** For each thread, a hold that it had before its death and has lost. */
    private final Map<Plan, Step> lostHolds = new HashMap<>();

    public MutualExclusion(Timeline timeline) {
        this.timeline = timeline;
    }

    @Override
    public void entered(Step hold, Place place) {
        Step before = place.isLive() ? holders.put(hold.object, hold) : null;
        if (before != null) {
            displacedBy.put(before, hold);
            if (!before.regainedWhenDead) {
                lostHolds.put(before.plan, before);
            }
        }
    }

    @Override
    public void leaving(Step hold, Place place) {
        holders.remove(hold.object, hold);
    }

    @Override
    public void running(Step step, Place place) {
        for (Step outer = step; outer != null && !displacedBy.isEmpty(); outer = outer.parent) {
            boolean isShared = outer.locks() || outer.kind == Step.Kind.VISIT;
            Step lost = displacedBy.containsKey(outer) ? outer : isShared ? lostHolds.get(step.plan) : null;
            if (lost != null && place.isLive()) {
                timeline.fail(
                        "P7",
                        step + " runs on " + place.host() + " after " + displacedBy.get(lost) + " took the monitor of "
                                + lost);
            }
        }
    }

    @Override
    public void returned(Step step, Place place) {
        if (displacedBy.containsKey(step)) {
            timeline.fail("P1", step + " and " + displacedBy.get(step) + " held the monitor together");
        }
    }
}
