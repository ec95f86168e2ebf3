package dev.weft.sim.cluster;

import dev.weft.controller.quorum.Consensus;
import dev.weft.sim.world.SimProcess;
import dev.weft.sim.world.Timeline;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stands in for Ratis in one controller process: opens one {@link FakeRaftInstance} after another. */
final class FakeRaft implements Consensus {
    private final Cluster cluster;
    private final ControllerHost host;
    private final SimProcess process;

    @Nullable
    FakeRaftInstance instance;

    FakeRaft(Cluster cluster, ControllerHost host, SimProcess process) {
        this.cluster = cluster;
        this.host = host;
        this.process = process;
    }

    @Override
    public void open(Listener listener) {
        Timeline timeline = cluster.timeline;
        RaftInstance name = new RaftInstance(host.index, timeline.random.nextLong(), timeline.random.nextInt(1, 200));
        FakeRaftInstance opened = new FakeRaftInstance(cluster, host, process, name, listener);
        instance = opened;
        opened.later(timeline.between(Timeline.MILLI, 300 * Timeline.MILLI), () -> listener.opened(name, host.saved()));
    }

    @Override
    public void start(Group group, List<RaftInstance> voters) {
        Objects.requireNonNull(instance).start(group, voters);
    }

    @Override
    public void setVoters(List<RaftInstance> voters) {
        Objects.requireNonNull(instance).setVoters(voters);
    }

    @Override
    public List<RaftInstance> newestVoters() {
        return instance == null ? List.of() : instance.newestVoters();
    }

    @Override
    public void propose(byte[] entry) {
        Objects.requireNonNull(instance).propose(entry);
    }

    @Override
    public void giveWay() {
        Objects.requireNonNull(instance).giveWay();
    }

    void fail() {
        FakeRaftInstance failed = instance;
        if (failed != null && failed.started()) {
            failed.later(0, () -> {
                instance = null;
                failed.listener.failed("Input/output error");
            });
        }
    }
}
