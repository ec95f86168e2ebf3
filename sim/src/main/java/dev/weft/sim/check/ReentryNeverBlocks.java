package dev.weft.sim.check;

import dev.weft.sim.fault.Weather;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Step;
import dev.weft.sim.world.Timeline;
import java.util.HashSet;
import java.util.Set;

/** P2. While the cluster is settled, a re-entry takes no longer than a message. At other times it must still end. */
public final class ReentryNeverBlocks implements Observer {
    private static final long LIMIT_NANOS = 100 * Timeline.MILLI;

    private final Timeline timeline;
    private final Weather weather;
    private final Set<Step> entering = new HashSet<>();

    public ReentryNeverBlocks(Timeline timeline, Weather weather) {
        this.timeline = timeline;
        this.weather = weather;
        weather.onStorm(_ -> entering.clear());
    }

    @Override
    public void calling(Step step, Place place) {
        if (step.locks() && step.hold != step && weather.isSettled()) {
            entering.add(step);
            timeline.after(LIMIT_NANOS, () -> {
                if (entering.contains(step) && weather.isCalmSince(step.plan.startedAt)) {
                    timeline.fail("P2", step + " is blocked on a monitor that its thread holds");
                }
            });
        }
    }

    @Override
    public void began(Step step, Place place) {
        entering.remove(step);
    }
}
