package dev.weft.sim.cluster;

import dev.weft.controller.lease.ControllerCore;
import dev.weft.controller.quorum.Consensus;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.placement.Location;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Machine;
import dev.weft.sim.world.SimProcess;
import org.jspecify.annotations.Nullable;

/** A controller: the product's logic over {@link FakeRaft}. */
public final class ControllerHost extends Host {
    private final Cluster cluster;
    final int index;
    private @Nullable ControllerCore core;
    private @Nullable FakeRaft raft;

    /** The newest log on its disk. */
    private @Nullable RaftEntry disk;

    private int stalls;

    ControllerHost(Cluster cluster, int index, Machine machine) {
        super("c" + index, machine, cluster.timeline, cluster.wires);
        this.cluster = cluster;
        this.index = index;
    }

    public @Nullable ClusterStatus status() {
        return core == null ? null : core.status();
    }

    /** Returns what puts the disk back as it is now. */
    public Runnable backUp() {
        RaftEntry then = disk;
        return () -> disk = then;
    }

    public void wipe() {
        disk = null;
    }

    /** Returns what ends the stall. */
    public Runnable stallDisk() {
        stalls++;
        return () -> stalls--;
    }

    /** As after a disk error. */
    public void failLog() {
        if (raft != null) {
            raft.fail();
        }
    }

    boolean leads() {
        FakeRaftInstance instance = instance();
        return instance != null && instance.leads();
    }

    @Nullable
    FakeRaftInstance instance() {
        return raft == null ? null : raft.instance;
    }

    boolean diskWorks() {
        return stalls == 0;
    }

    Consensus.Saved saved() {
        return disk == null ? Consensus.Saved.NONE : disk.saved();
    }

    void write(RaftEntry log) {
        if (disk == null || log.position().compareTo(disk.position()) >= 0) {
            disk = log;
        }
    }

    @Override
    protected void boot(SimProcess fresh) {
        raft = new FakeRaft(cluster, this, fresh);
        var settings = new ControllerCore.Settings(
                cluster.controllerAddresses(),
                index,
                new Location(machine.name, machine.zone),
                fresh.id,
                cluster.shape.shards(),
                cluster.shape.nodes(),
                cluster.wallMillis);
        core = new ControllerCore(
                fresh, fresh.network, fresh.leasePath(), raft, this::isGone, timeline.random.split(), settings);
        core.start();
    }

    @Override
    protected void stopped() {
        core = null;
        raft = null;
    }

    @Override
    protected void diskLostPower() {}
}
