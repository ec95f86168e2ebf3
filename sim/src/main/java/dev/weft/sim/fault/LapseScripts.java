package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.model.Ref;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Timeline;
import java.util.List;

/** Leases that lapse for long, and main loops that are slow. */
public final class LapseScripts {
    private static final long SLEEP_NANOS = 60 * SECOND;

    private final Scripts scripts;
    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;

    LapseScripts(Scripts scripts, Cluster cluster, Faults faults, Workload workload) {
        this.scripts = scripts;
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
    }

    /** All controllers freeze for 5 s, which fails no parked call, and later for up to half a minute. Nobody joins again. */
    public void controllersFreeze() {
        cluster.members.forEach(scripts::mustStay);
        List<Plan> plans = sleepers();
        faults.after(timeline.between(3 * SECOND, 5 * SECOND), () -> {
            cluster.controllers.forEach(controller -> scripts.pause(controller, 5 * SECOND));
            faults.after(10 * SECOND, () -> {
                expectRunning(plans);
                workload.burst(20 * MILLI);
                long nanos = timeline.between(5 * SECOND, 30 * SECOND);
                cluster.controllers.forEach(controller -> scripts.pause(controller, nanos));
            });
        });
    }

    /** Every process freezes at once, as when their hosts are paused. Nobody is evicted, and no parked call fails. */
    public void everythingFreezes() {
        cluster.members.forEach(scripts::mustStay);
        List<Plan> plans = sleepers();
        faults.after(timeline.between(3 * SECOND, 5 * SECOND), () -> {
            cluster.hosts.forEach(host -> scripts.pause(host, 8 * SECOND));
            faults.after(14 * SECOND, () -> expectRunning(plans));
        });
    }

    /** Every main loop takes one turn that is longer than a lease, the controllers' far longer. No lease lapses. */
    public void loopsAreSlow() {
        cluster.members.forEach(scripts::mustStay);
        faults.after(timeline.between(SECOND, 3 * SECOND), () -> {
            cluster.controllers.forEach(
                    host -> faults.strike(Fault.STALL, List.of(host), 8 * SECOND, () -> Faults.stall(host)));
            for (MemberHost host : cluster.members) {
                faults.strike(Fault.STALL, List.of(host), 2_800 * MILLI, () -> Faults.stall(host));
                for (long at : List.of(2_750 * MILLI, 7_900 * MILLI)) {
                    faults.after(
                            at,
                            () -> scripts.expect(
                                    Scripts.stack(host).membership.leased(), "Progress", host + " has no lease"));
                }
            }
        });
    }

    /** A busy node is cut off from the controllers alone, so it is evicted and not told. Its peers can still reach it. */
    public void evictedAndNotTold() {
        MemberHost node = scripts.owner(workload.hotObject());
        faults.after(timeline.between(SECOND, 3 * SECOND), () -> {
            workload.burst(20 * MILLI);
            faults.after(
                    10 * MILLI,
                    () -> faults.strike(
                            Fault.LINK,
                            cluster.members,
                            20 * SECOND,
                            () -> cluster.wires.cut((from, to) -> (from == node && cluster.controllers.contains(to))
                                    || (to == node && cluster.controllers.contains(from)))));
            for (int second = 2; second < 20; second++) {
                faults.after(second * SECOND, () -> workload.burst(5 * MILLI));
            }
        });
    }

    private List<Plan> sleepers() {
        List<Ref> chain = scripts.objectsApart(3);
        return cluster.members.stream()
                .map(member -> workload.sleepAtEndOf(chain, member, SLEEP_NANOS))
                .toList();
    }

    private void expectRunning(List<Plan> plans) {
        plans.forEach(plan -> scripts.expect(!plan.isDone(), "Progress", plan + " has failed"));
    }
}
