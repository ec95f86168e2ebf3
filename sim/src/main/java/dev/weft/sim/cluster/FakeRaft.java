package dev.weft.sim.cluster;

import dev.weft.controller.quorum.Consensus;
import dev.weft.sim.world.SimProcess;
import dev.weft.sim.world.Timeline;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stands in for Ratis in one controller process: opens one {@link RaftSeat} after another. */
final class FakeRaft implements Consensus {
    private final Cluster cluster;
    private final ControllerHost host;
    private final SimProcess process;

    @Nullable
    RaftSeat seat;

    FakeRaft(Cluster cluster, ControllerHost host, SimProcess process) {
        this.cluster = cluster;
        this.host = host;
        this.process = process;
    }

    @Override
    public void open(Listener listener) {
        Timeline timeline = cluster.timeline;
        Seat name = new Seat(host.index, timeline.random.nextLong(), timeline.random.nextInt(1, 200));
        RaftSeat opened = new RaftSeat(cluster, host, process, name, listener);
        seat = opened;
        opened.later(timeline.between(Timeline.MILLI, 300 * Timeline.MILLI), () -> listener.opened(name, host.saved()));
    }

    @Override
    public void start(Group group, List<Seat> voters) {
        Objects.requireNonNull(seat).start(group, voters);
    }

    @Override
    public void setVoters(List<Seat> voters) {
        Objects.requireNonNull(seat).setVoters(voters);
    }

    @Override
    public void propose(byte[] entry) {
        Objects.requireNonNull(seat).propose(entry);
    }

    void fail() {
        RaftSeat failed = seat;
        if (failed != null && failed.started()) {
            failed.later(0, () -> {
                seat = null;
                failed.listener.failed("Input/output error");
            });
        }
    }
}
