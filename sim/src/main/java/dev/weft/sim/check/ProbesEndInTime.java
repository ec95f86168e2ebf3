package dev.weft.sim.check;

import dev.weft.sim.fault.Weather;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Plan;
import dev.weft.sim.world.SimProcess;
import dev.weft.sim.world.Timeline;
import java.util.Objects;

/**
 * P6. A call that needs saves and no lock succeeds or fails within 5 s of its start, however many faults it meets, for
 * any origin that keeps running.
 */
public final class ProbesEndInTime implements Observer {
    private final Timeline timeline;
    private final Weather weather;

    public ProbesEndInTime(Timeline timeline, Weather weather) {
        this.timeline = timeline;
        this.weather = weather;
    }

    @Override
    public void probing(Plan plan) {
        SimProcess origin = Objects.requireNonNull(plan.origin).stack().process;
        ErrorDeadline.start(
                timeline,
                plan,
                () -> !weather.froze(origin.host, plan.startedAt),
                "the probe " + plan + " has not ended after 5 s");
    }
}
