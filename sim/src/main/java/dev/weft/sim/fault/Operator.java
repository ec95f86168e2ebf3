package dev.weft.sim.fault;

import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.ToController;
import dev.weft.net.Network;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.ControllerHost;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.world.SimProcess;
import dev.weft.sim.world.Timeline;
import dev.weft.wire.In;
import java.util.ArrayDeque;
import java.util.Objects;

/** Gives the controllers an operator's commands, one at a time, each until it is answered. */
final class Operator {
    private static final long RETRY_NANOS = Timeline.SECOND;

    private final Cluster cluster;
    private final ArrayDeque<ToController.Ask> commands = new ArrayDeque<>();

    Operator(Cluster cluster) {
        this.cluster = cluster;
    }

    boolean isIdle() {
        return commands.isEmpty();
    }

    /** Returns what takes it back. */
    Runnable drain(MemberHost node) {
        give(new ToController.Ask(ToController.Ask.Verb.DRAIN, node.name, ""));
        return () -> give(new ToController.Ask(ToController.Ask.Verb.UNDRAIN, node.name, ""));
    }

    /** The controllers must have a leader. */
    void acceptDataLoss() {
        ControllerHost leader = Objects.requireNonNull(cluster.leader());
        long epoch = Objects.requireNonNull(leader.status()).fenceEpoch();
        give(new ToController.Ask(ToController.Ask.Verb.ACCEPT_DATA_LOSS, Long.toString(epoch), ""));
    }

    /** Asks the leader once, from that host, and does not wait for earlier commands. */
    void evict(MemberHost member, MemberHost from) {
        long incarnation = Objects.requireNonNull(member.stack()).membership.self();
        ToController.Ask command =
                new ToController.Ask(ToController.Ask.Verb.EVICT, Long.toString(incarnation), "an operator evicted it");
        Objects.requireNonNull(from.process())
                .network
                .connect(Objects.requireNonNull(cluster.leader()).address, new Answers(command))
                .send(command);
    }

    private void give(ToController.Ask command) {
        commands.add(command);
        if (commands.size() == 1) {
            attempt();
        }
    }

    private void attempt() {
        ToController.Ask command = commands.element();
        SimProcess from = cluster.timeline.any(cluster.clients).process();
        Network.Connection connection = from == null || !from.isRunning()
                ? null
                : from.network.connect(cluster.timeline.any(cluster.controllers).address, new Answers(command));
        if (connection != null) {
            connection.send(command);
        }
        cluster.timeline.after(RETRY_NANOS, () -> {
            if (connection != null) {
                connection.close();
            }
            if (commands.peek() == command) {
                attempt();
            }
        });
    }

    private final class Answers implements Network.Receiver {
        private final ToController.Ask command;

        Answers(ToController.Ask command) {
            this.command = command;
        }

        @Override
        public void received(In frame) {
            FromController answer = FromController.read(frame);
            if (commands.peek() == command
                    && (answer instanceof FromController.Answer || answer instanceof FromController.Refuse)) {
                commands.remove();
                if (!commands.isEmpty()) {
                    attempt();
                }
            }
        }

        @Override
        public void closed(String reason) {}
    }
}
