package dev.weft.sim.check;

import dev.weft.sim.fault.Weather;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Step;
import dev.weft.sim.world.Timeline;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * P8. Every permit came with a notification. So if one lies spare while a thread waits, some waiter has been notified,
 * and in a settled cluster it soon has the monitor.
 */
public final class NoWaitIsLost implements Observer {
    private static final long LIMIT_NANOS = 200 * Timeline.MILLI;

    private final Timeline timeline;
    private final Weather weather;
    private final Map<Step, Place> waits = new LinkedHashMap<>();
    private final Map<Integer, Step> lastEntered = new HashMap<>();

    public NoWaitIsLost(Timeline timeline, Weather weather) {
        this.timeline = timeline;
        this.weather = weather;
    }

    @Override
    public void began(Step step, Place place) {
        if (step.kind == Step.Kind.TAKE) {
            waits.put(step, place);
        }
    }

    @Override
    public void moved(Step step, Place place) {
        began(step, place);
    }

    @Override
    public void finished(Step step, Place place) {
        waits.remove(step);
    }

    /** A waiter that dies on its way to its object's next owner is only a stub, which ends without a sign. */
    @Override
    public void ended(Plan plan, @Nullable Throwable failure) {
        if (failure != null && plan.hasBeenPacked) {
            waits.keySet().removeIf(wait -> wait.plan == plan);
        }
    }

    @Override
    public void entered(Step hold, Place place) {
        lastEntered.put(hold.object, hold);
    }

    @Override
    public void sparePermit(Step step) {
        if (weather.isSettled()) {
            timeline.after(
                    LIMIT_NANOS,
                    () -> waits.forEach((wait, place) -> {
                        if (wait.object == step.object
                                && place.isLive()
                                && weather.isSettled()
                                && lastEntered.get(step.object) == step.hold) {
                            timeline.fail("P8", wait + " waits, though there is a permit and the monitor is free");
                        }
                    }));
        }
    }
}
