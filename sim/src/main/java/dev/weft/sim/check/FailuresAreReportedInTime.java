package dev.weft.sim.check;

import dev.weft.membership.Timing;
import dev.weft.sim.fault.Weather;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Step;
import dev.weft.sim.world.SimProcess;
import dev.weft.sim.world.Timeline;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * P6. A started thread with a frame on a process that dies or stays out of reach is over within 5 s, for any origin that
 * keeps running. Further faults give it no more time.
 *
 * <p>A pause or cut that is too brief to cost a lease owes no error, and nor does one after which the same incarnation serves with a lease.
 * If the process dies after it, the 5 s run from the death.
 */
public final class FailuresAreReportedInTime implements Observer {
    private final Timeline timeline;
    private final Weather weather;
    private final Map<Step, Place> frames = new LinkedHashMap<>();
    private final Set<Step> returned = new HashSet<>();

    /** The places from which frames have moved, and have been seen to go on elsewhere. */
    private final Set<Map.Entry<Step, Place>> vacated = new HashSet<>();

    /** When a step last began in each incarnation, while it had its lease. */
    private final Map<Long, Long> lastServed = new HashMap<>();

    public FailuresAreReportedInTime(Timeline timeline, Weather weather) {
        this.timeline = timeline;
        this.weather = weather;
        weather.onStorm(this::struck);
    }

    @Override
    public void began(Step step, Place place) {
        if (place.isLive()) {
            lastServed.put(place.incarnation(), timeline.now());
        }
        if (!step.plan.ordinary) {
            frames.put(step, place);
        }
    }

    @Override
    public void moved(Step step, Place place) {
        Place before = frames.get(step);
        if (before != null && !before.equals(place)) {
            vacated.add(Map.entry(step, before));
        }
        began(step, place);
    }

    @Override
    public void finished(Step step, Place place) {
        frames.remove(step);
    }

    @Override
    public void returned(Step step, Place place) {
        returned.add(step);
    }

    private void struck(Weather.Storm storm) {
        frames.values().removeIf(place -> !place.stack().process.isAlive());
        frames.entrySet().removeIf(frame -> frame.getKey().hasGoneToKeeperFrom(frame.getValue()));
        frames.forEach((step, place) -> {
            if (storm.fault.silences() && storm.hosts.contains(place.host())) {
                ErrorDeadline.start(
                        timeline,
                        step.plan,
                        () -> isOwedAnError(step, place, storm) && !isTimedFromDeath(step, place, storm),
                        step.plan + " has no error 5 s after " + storm.fault + " of " + place.host());
            }
        });
    }

    /** If so, that time is started here, since not every fault that kills a process starts one. */
    private boolean isTimedFromDeath(Step step, Place lost, Weather.Storm storm) {
        SimProcess process = lost.stack().process;
        boolean wasBrief = !storm.lastsUntil(Math.min(process.diedAt(), storm.start + Timing.LEASE - Timing.RENEW));
        boolean servedAgain = !storm.lastsUntil(lastServed.getOrDefault(lost.incarnation(), 0L));
        if (storm.fault.kills() || process.isAlive() || !(wasBrief || servedAgain)) {
            return false;
        }
        ErrorDeadline.since(
                process.diedAt(),
                timeline,
                step.plan,
                () -> isOwedAnError(step, lost, storm),
                step.plan + " has no error 5 s after the death of " + lost.host());
        return true;
    }

    /** Whether the call that made the step's frame has come back to its caller. */
    private boolean hasLeft(Step step) {
        boolean makesFrame = step.kind == Step.Kind.CALL || step.kind == Step.Kind.VISIT;
        return makesFrame ? returned.contains(step) : step.parent != null && hasLeft(step.parent);
    }

    private boolean isOwedAnError(Step step, Place lost, Weather.Storm storm) {
        Plan plan = step.plan;
        long now = timeline.now();
        SimProcess origin = Objects.requireNonNull(plan.origin).stack().process;
        // After a pause that ends in time, the thread may leave the process before another fault kills that.
        boolean spared =
                !storm.lastsUntil(now) && (lost.stack().process.isAlive() || (hasLeft(step) && !storm.fault.kills()));
        return !spared
                && !vacated.contains(Map.entry(step, lost))
                && !weather.froze(origin.host, now - ErrorDeadline.LIMIT_NANOS);
    }
}
