package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.membership.Membership;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.ControllerHost;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.load.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A node is frozen for most of the time, though never for long enough to lose its lease. */
public final class StragglerScripts {
    private final Cluster cluster;
    private final Faults faults;
    private final Workload workload;
    private final Scripts scripts;
    private final List<String> evictions = new ArrayList<>();

    StragglerScripts(Cluster cluster, Faults faults, Workload workload, Scripts scripts) {
        this.cluster = cluster;
        this.faults = faults;
        this.workload = workload;
        this.scripts = scripts;
    }

    /** Within 5 s it must have handed all its shards over, which is rare, or be evicted. It is then left alone though it goes on stalling. */
    public void goesOn() {
        MemberHost node = scripts.owner(workload.hotObject());
        stall(15);
        faults.after(6 * SECOND, () -> {
            boolean hasHandedOver = evictions.isEmpty() && scripts.served(node) == 0;
            List<String> reasons = hasHandedOver ? List.of() : List.of("it was frozen for most of the time");
            checkEvictions(5, reasons);
            faults.after(15 * SECOND, () -> checkEvictions(20, reasons));
        });
    }

    /** The controllers' disks stall too, so its report takes effect only when it has been running well for seconds. */
    public void recovers() {
        stall(4);
        long gap = cluster.timeline.between(0, 300 * MILLI);
        stallControllers(8 * SECOND);
        faults.after(8 * SECOND + gap, () -> stallControllers(SECOND)); // so that its hand-over is slow
        expectEvictions(20, List.of());
    }

    private void stall(int seconds) {
        MemberHost node = scripts.owner(workload.hotObject());
        Objects.requireNonNull(node.stack()).membership.listen(new Membership.Listener() {
            @Override
            public void expelled(String reason) {
                evictions.add(reason.replaceFirst(".* because ", ""));
            }
        });
        for (int i = 1; i <= seconds; i++) {
            faults.after(i * SECOND, () -> scripts.pause(node, 920 * MILLI));
        }
    }

    private void stallControllers(long nanos) {
        for (ControllerHost controller : cluster.controllers) {
            faults.strike(Fault.CONTROLLER_DISK, List.of(controller), nanos, controller::stallDisk);
        }
    }

    /** The time counts from the first pause. */
    private void expectEvictions(long seconds, List<String> reasons) {
        faults.after((1 + seconds) * SECOND, () -> checkEvictions(seconds, reasons));
    }

    private void checkEvictions(long seconds, List<String> reasons) {
        scripts.expect(
                evictions.equals(reasons),
                "Progress",
                "after " + seconds + " s the stalling node's evictions are " + evictions + ", not " + reasons);
    }
}
