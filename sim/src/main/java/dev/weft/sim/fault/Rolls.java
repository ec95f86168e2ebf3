package dev.weft.sim.fault;

import dev.weft.ThreadFailedError;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.ControllerHost;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * Restarts a node as the tools do, but with no deadline: it is drained, and stopped once it has twice said that no thread needs it. So a roll
 * is entitled to fail no thread.
 */
final class Rolls {
    private static final long POLL_NANOS = 100 * Timeline.MILLI;

    private final Cluster cluster;
    private final Timeline timeline;
    private final Workload workload;
    private final Operator operator;

    Rolls(Cluster cluster, Workload workload, Operator operator) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.workload = workload;
        this.operator = operator;
    }

    /** One node's turn. */
    final class Roll {
        private final MemberHost node;
        private final Runnable undrain;
        private final Runnable whenStopped;
        private int emptyPolls;
        private boolean isOver;

        private Roll(MemberHost node, Runnable whenStopped) {
            this.node = node;
            this.whenStopped = whenStopped;
            undrain = operator.drain(node);
            workload.keepOff(node, true);
            timeline.after(POLL_NANOS, this::poll);
        }

        boolean isOver() {
            return isOver;
        }

        /** The node stays if it has not been stopped yet. */
        void end() {
            if (!isOver) {
                isOver = true;
                workload.keepOff(node, false);
                undrain.run();
            }
        }

        private void poll() {
            Stack asker = timeline.any(cluster.clients).stack();
            Stack drained = node.stack();
            if (isOver) {
                return;
            }
            if (asker == null || drained == null || !asker.process.isRunning() || hasCopies()) {
                answered(false, drained);
                return;
            }
            long member = drained.membership.self();
            asker.process
                    .newThread(() -> ask(asker, drained, member), Workload.OPEN)
                    .start();
        }

        private boolean hasCopies() {
            ControllerHost leader = cluster.leader();
            ClusterStatus status = leader == null ? null : leader.status();
            return status == null
                    || status.shardsFullyCopied() < status.shards()
                    || status.members().stream()
                            .noneMatch(member -> member.profile().name().equals(node.name) && member.copies() == 0);
        }

        private void ask(Stack asker, Stack drained, long member) {
            boolean isEmpty;
            try {
                isEmpty = !asker.threads.isBusy(member);
            } catch (ThreadFailedError _) {
                isEmpty = false;
            }
            answered(isEmpty, drained);
        }

        private void answered(boolean isEmpty, @Nullable Stack drained) {
            emptyPolls = isEmpty && drained == node.stack() ? emptyPolls + 1 : 0;
            if (emptyPolls < 2) {
                timeline.after(POLL_NANOS, this::poll);
            } else {
                timeline.after(0, this::stop);
            }
        }

        private void stop() {
            if (!isOver) {
                timeline.trace(() -> node + " is empty, and is restarted");
                isOver = true;
                node.stop(timeline.between(0, Timeline.SECOND));
                undrain.run();
                timeline.after(2 * Timeline.SECOND, () -> workload.keepOff(node, false));
                whenStopped.run();
            }
        }
    }

    Roll begin(MemberHost node, Runnable whenStopped) {
        return new Roll(node, whenStopped);
    }
}
