package dev.weft.sim.check;

import dev.weft.sim.fault.Weather;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Step;
import dev.weft.sim.world.Timeline;
import java.util.HashMap;
import java.util.Map;

/** P3. A sleeping head wakes within 200 ms if no fault touches it or the interrupter, whatever other members do. */
public final class InterruptsArePrompt implements Observer {
    private static final long LIMIT_NANOS = 200 * Timeline.MILLI;

    private final Timeline timeline;
    private final Weather weather;
    private final Map<Plan, Place> sleeping = new HashMap<>();

    public InterruptsArePrompt(Timeline timeline, Weather weather) {
        this.timeline = timeline;
        this.weather = weather;
    }

    @Override
    public void began(Step step, Place place) {
        if (step.kind == Step.Kind.SLEEP) {
            sleeping.put(step.plan, place);
        }
    }

    @Override
    public void finished(Step step, Place place) {
        if (step.kind == Step.Kind.SLEEP) {
            sleeping.remove(step.plan);
        }
    }

    @Override
    public void interrupting(Plan target, Place from) {
        Place head = sleeping.get(target);
        long sentAt = timeline.now();
        if (head != null && head.isLive() && from.isLive()) {
            timeline.after(LIMIT_NANOS, () -> {
                if (sleeping.containsKey(target) && isReachable(head, sentAt) && isReachable(from, sentAt)) {
                    timeline.fail(
                            "P3",
                            target + " still sleeps on " + head.host() + " 200 ms after its interrupt from "
                                    + from.host());
                }
            });
        }
    }

    private boolean isReachable(Place place, long since) {
        return place.isLive() && !weather.troubled(place.host(), since);
    }
}
