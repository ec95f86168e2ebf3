package dev.weft.sim.check;

import dev.weft.sim.fault.Weather;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Step;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Timeline;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A thread that has slept for a while on members that no fault touches does not fail for being slow. */
public final class SlowCallsAreSpared implements Observer {
    private static final long WHILE_NANOS = 1_500 * Timeline.MILLI;

    private final Timeline timeline;
    private final Weather weather;
    private final Map<Plan, Set<Host>> visited = new HashMap<>();
    private final Map<Plan, Long> restingSince = new HashMap<>();

    public SlowCallsAreSpared(Timeline timeline, Weather weather) {
        this.timeline = timeline;
        this.weather = weather;
    }

    @Override
    public void began(Step step, Place place) {
        visited.computeIfAbsent(step.plan, _ -> new HashSet<>()).add(place.host());
        if (step.kind == Step.Kind.SLEEP) {
            rest(step.plan, place);
        } else {
            restingSince.remove(step.plan);
        }
    }

    /** A fault of the controllers touches a member once it has cost the lease. The time starts again until that is back. */
    private void rest(Plan plan, Place place) {
        long since = timeline.now();
        restingSince.put(plan, since);
        timeline.after(WHILE_NANOS, () -> {
            if (!place.isLive()
                    && restingSince.remove(plan, since)
                    && place.stack().process.isAlive()) {
                rest(plan, place);
            }
        });
    }

    @Override
    public void calling(Step step, Place place) {
        restingSince.remove(step.plan);
    }

    @Override
    public void returned(Step step, Place place) {
        restingSince.remove(step.plan);
    }

    @Override
    public void finished(Step step, Place place) {
        // The handlers of a thread that failed early in its sleep may run for any time.
        boolean slept = timeline.now() - restingSince.getOrDefault(step.plan, timeline.now()) > WHILE_NANOS;
        if (step.kind == Step.Kind.SLEEP && !(slept && Thread.currentThread().isInterrupted())) {
            restingSince.remove(step.plan);
        }
    }

    @Override
    public void raised(Plan plan) {
        restingSince.remove(plan);
    }

    @Override
    public void ended(Plan plan, @Nullable Throwable failure) {
        Long since = restingSince.remove(plan);
        Set<Host> hosts = visited.remove(plan);
        if (failure != null
                && since != null
                && hosts != null
                && String.valueOf(failure.getMessage()).contains("held up")
                && timeline.now() - since > WHILE_NANOS
                && hosts.stream().noneMatch(host -> weather.troubled(host, plan.startedAt))) {
            timeline.fail("Progress", plan + " failed while it only slept: " + failure.getMessage());
        }
    }
}
