package dev.weft.cli.admin;

import dev.weft.cli.common.DirOption;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.placement.Node;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "accept-data-loss",
        description = "Serves the shards that wait for lost copies, from whatever is left. Saved writes may be lost.")
public final class AcceptDataLossCommand implements Callable<Integer> {
    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--yes", description = "Does it. Without this, only says what would happen.")
    boolean yes;

    @Override
    public Integer call() {
        try (Admin admin = Admin.connect(dir.config())) {
            ClusterStatus status = admin.status(Tool.ANSWER_LIMIT);
            if (status.ready()) {
                System.out.println("The cluster is ready, so there is no loss to accept.");
                return 0;
            }
            if (!yes) {
                throw new UserError(status.shards() - status.shardsServed() + " of " + status.shards()
                        + " shards are not served: " + String.join("; ", status.whyNotReady())
                        + ". Bring back their nodes if you can. If those disks are gone for good, add --yes to go on"
                        + " without the writes that only they held.");
            }
            admin.acceptDataLoss(Tool.ANSWER_LIMIT);
            if (admin.view(Tool.ANSWER_LIMIT).shards().nodes().stream()
                    .anyMatch(node -> node.is(Node.Condition.DISK_FAILED))) {
                System.out.println("A node whose disk is full or fails may have the newest copies, so they are kept. If"
                        + " shards still wait for it, repair its disk; or stop it, and run this again.");
            }
        }
        System.out.println("Accepted. `weft status` shows the shards coming back.");
        return 0;
    }
}
