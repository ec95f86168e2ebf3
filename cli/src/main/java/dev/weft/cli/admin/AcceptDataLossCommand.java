package dev.weft.cli.admin;

import dev.weft.cli.common.DirOption;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.placement.AwaitedNodes;
import dev.weft.placement.Node;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "accept-data-loss",
        description = "Serves the shards that wait for lost copies, from whatever is left. Saved writes may be lost.")
public final class AcceptDataLossCommand implements Callable<Integer> {
    /** A running node asks to join several times a second. */
    private static final Duration JOIN_TIME = Duration.ofSeconds(5);

    private static final Duration ERA_LIMIT = Duration.ofMinutes(1);

    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--yes", description = "Does it. Without this, only says what would happen.")
    boolean yes;

    @Override
    public Integer call() {
        try (Admin admin = Admin.connect(dir.config())) {
            ClusterStatus status = admin.status(Tool.ANSWER_LIMIT);
            if (status.ready()) {
                dismissWarning(admin, status);
                return 0;
            }
            if (status.awaitsAbsentControllers()) {
                status = goOnWithoutControllers(admin, status);
                if (status.absentNodes().isEmpty()) {
                    return 0;
                }
            }
            if (status.shardsServed() < status.shards()) {
                status = awaitFailover(admin);
                if (status.shardsServed() == status.shards()) {
                    System.out.println("Every shard is served again, so there is no loss to accept.");
                    return 0;
                }
            }
            if (!yes) {
                throw new UserError(status.shards() - status.shardsServed() + " of " + status.shards()
                        + " shards are not served: " + String.join("; ", status.whyNotReady())
                        + ". Bring back their nodes if you can. If those disks are gone for good, add --yes to go on"
                        + " without the writes that only they held.");
            }
            admin.acceptDataLoss(status, Tool.ANSWER_LIMIT);
            if (admin.view(Tool.ANSWER_LIMIT).shards().nodes().stream()
                    .anyMatch(node -> node.is(Node.Condition.DISK_FAILED))) {
                System.out.println("A node whose disk is full or fails may have the newest copies, so they are kept. If"
                        + " shards still wait for it, repair its disk; or stop it, and run this again.");
            }
        }
        System.out.println("Accepted. `weft status` shows the shards coming back.");
        return 0;
    }

    /** The controllers cannot tell a shard that is failing over from one that needs an absent copy. Only the first comes back by itself. */
    private static ClusterStatus awaitFailover(Admin admin) {
        long overNanos = System.nanoTime() + JOIN_TIME.toNanos();
        return admin.await(now -> now.shardsServed() == now.shards() || System.nanoTime() - overNanos > 0, ERA_LIMIT);
    }

    /** Nobody could see what the shards wait for until now, so the operator has agreed to no loss of writes. */
    private ClusterStatus goOnWithoutControllers(Admin admin, ClusterStatus blocked) {
        if (!yes) {
            throw new UserError("No shard is served: " + String.join("; ", blocked.whyNotReady()) + ".");
        }
        admin.goOnWithMajority(ERA_LIMIT);
        System.out.println("The controllers go on without those that do not answer.");
        long joinedNanos = System.nanoTime() + JOIN_TIME.toNanos();
        ClusterStatus status = admin.await(
                now -> now.leader() >= 0
                        && now.stableEpoch() == now.fenceEpoch()
                        && (now.absentNodes().isEmpty() || System.nanoTime() - joinedNanos > 0),
                ERA_LIMIT);
        if (!status.absentNodes().isEmpty()
                && AwaitedNodes.mayHaveTheOnlyCopies(
                        admin.view(Tool.ANSWER_LIMIT).shards())) {
            throw new UserError(
                    "No loss has been accepted, since absent nodes may have the only copies of some writes: "
                            + String.join("; ", status.whyNotReady()) + ".");
        }
        return status;
    }

    private void dismissWarning(Admin admin, ClusterStatus status) {
        Optional<String> warning = status.lossWarning();
        if (warning.isEmpty()) {
            System.out.println("The cluster is ready, so there is no loss to accept.");
        } else if (yes) {
            admin.acceptDataLoss(status, Tool.ANSWER_LIMIT);
            System.out.println("The cluster is ready, and no longer warns of " + warning.get() + ".");
        } else {
            System.out.println("The cluster is ready. Add --yes to dismiss its warning of " + warning.get() + ".");
        }
    }
}
