package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.ControllerHost;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Machine;
import dev.weft.sim.world.Timeline;
import dev.weft.store.disk.MemoryDisk;
import java.util.List;
import java.util.Objects;

/** The loss of whole zones. */
public final class ZoneScripts {
    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;
    private final Scripts scripts;
    private String away = "";

    ZoneScripts(Cluster cluster, Faults faults, Workload workload, Scripts scripts) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
        this.scripts = scripts;
    }

    /**
     * One zone loses its power, freezes or is cut off, and every object must serve again within 5 s. With three zones, the third copies
     * then come to share one with another. The other nodes' disks stall, and that zone goes with its disks, which must lose no saved write.
     */
    public void lostInTurn() {
        String first = timeline.any(cluster.machines).zone;
        String second = timeline.any(cluster.machines.stream()
                        .filter(machine -> !machine.zone.equals(first))
                        .toList())
                .zone;
        faults.after(2 * SECOND, () -> {
            expectSurvival();
            workload.burst(30 * MILLI);
        });
        faults.after(2 * SECOND + 15 * MILLI, () -> lose(first, 25 * SECOND));
        faults.after(7 * SECOND, this::expectEveryShardServed);
        faults.after(18 * SECOND, () -> {
            List<MemberHost> slow = cluster.nodes.stream()
                    .filter(node -> !node.machine.zone.equals(second))
                    .toList();
            slow.forEach(node -> faults.strike(Fault.DISK_STALL, List.of(node), 400 * MILLI, node.drive()::stall));
            workload.burst(100 * MILLI);
        });
        faults.after(18 * SECOND + 350 * MILLI, () -> {
            cutPower(cluster.machines, 2 * SECOND);
            cluster.nodes.stream()
                    .filter(node -> node.machine.zone.equals(second))
                    .forEach(node -> node.drive().replace(new MemoryDisk()));
        });
    }

    private void lose(String zone, long nanos) {
        List<Machine> machines = cluster.machines.stream()
                .filter(machine -> machine.zone.equals(zone))
                .toList();
        List<Host> hosts =
                machines.stream().flatMap(machine -> machine.hosts.stream()).toList();
        switch (timeline.random.nextInt(3)) {
            case 0 -> cutPower(machines, nanos);
            case 1 -> hosts.forEach(host -> faults.strike(Fault.PAUSE, List.of(host), nanos, () -> Faults.pause(host)));
            default ->
                faults.strike(
                        Fault.SPLIT,
                        cluster.hosts,
                        nanos,
                        () -> cluster.wires.cut((from, to) -> hosts.contains(from) != hosts.contains(to)));
        }
        away = zone;
    }

    private void cutPower(List<Machine> machines, long nanos) {
        machines.forEach(machine -> faults.strike(Fault.MACHINE, machine.hosts, nanos, () -> {
            machine.cutPower();
            return machine::restorePower;
        }));
    }

    private void expectSurvival() {
        List<String> why = status().whyZoneLossHurts();
        scripts.expect(why.isEmpty(), "Progress", "the loss of a zone would hurt: " + why);
    }

    private void expectEveryShardServed() {
        ClusterStatus status = status();
        scripts.expect(
                status.shardsServed() == status.shards() && status.stableEpoch() >= status.fenceEpoch(),
                "Progress",
                "5 s after the loss of a zone: " + status.whyNotReady());
    }

    /** As a controller outside the lost zone has it. */
    private ClusterStatus status() {
        ControllerHost witness = cluster.controllers.stream()
                .filter(controller -> !controller.machine.zone.equals(away))
                .findFirst()
                .orElseThrow();
        return Objects.requireNonNull(witness.status());
    }
}
