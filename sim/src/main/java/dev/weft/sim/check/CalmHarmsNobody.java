package dev.weft.sim.check;

import dev.weft.membership.Membership;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.fault.Fault;
import dev.weft.sim.fault.Weather;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Plan;
import dev.weft.sim.world.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * While the cluster is calm, which mild faults leave it, no thread fails and no member is evicted. Even in a storm, a
 * thread does not fail because the shard of an object that it is in has lost another node.
 */
public final class CalmHarmsNobody implements Observer {
    private final Timeline timeline;
    private final Weather weather;

    public CalmHarmsNobody(Cluster cluster, Weather weather) {
        this.timeline = cluster.timeline;
        this.weather = weather;
        cluster.onBoot(stack -> stack.membership.listen(new Membership.Listener() {
            @Override
            public void expelled(String reason) {
                if (weather.isCalmSince(timeline.now())) {
                    timeline.fail("Progress", stack + " was expelled for no fault of its own: " + reason);
                }
            }

            @Override
            public void refused(String reason) {
                timeline.fail("Progress", stack + " was refused for good: " + reason);
            }
        }));
    }

    @Override
    public void ended(Plan plan, @Nullable Throwable failure) {
        if (failure != null && weather.isCalmSince(plan.startedAt)) {
            timeline.fail("Progress", plan + " failed untouched by any fault: " + failure.getMessage());
        }
        if (failure != null && String.valueOf(failure.getMessage()).endsWith("was broken off") && !mapMayBeOld()) {
            timeline.fail("Progress", plan + " failed on a node that stayed up: " + failure.getMessage());
        }
    }

    private boolean mapMayBeOld() {
        return weather.storms().stream().anyMatch(storm -> storm.fault == Fault.CONTROLLER_DISK);
    }
}
