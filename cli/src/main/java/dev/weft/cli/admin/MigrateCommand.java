package dev.weft.cli.admin;

import dev.weft.cli.common.Console;
import dev.weft.cli.common.DirOption;
import dev.weft.local.UserError;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.survey.MigrationStatus;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "migrate",
        description =
                "Waits until the nodes have saved an earlier Weft's objects anew, and lists those that they skip.")
public final class MigrateCommand implements Callable<Integer> {
    @Mixin
    DirOption dir = new DirOption();

    @Option(
            names = "--accept-app",
            description = "Goes on with the nodes' application, even if the migration began with another, or it drops"
                    + " saved fields that it declares transient or static.")
    boolean acceptApp;

    @Override
    public Integer call() throws InterruptedException {
        try (MigrationWatch watch = new MigrationWatch(dir.config())) {
            if (acceptApp) {
                watch.acceptApp();
            }
            MigrationStatus status = watch.awaitMoment();
            for (; !status.finished(); status = watch.awaitMoment()) {
                if (status.refusal() == null) {
                    sayProgress(status, watch.cluster());
                } else if (acceptApp) {
                    watch.acceptApp(); // for a shard that was on the move
                } else {
                    throw new UserError(status.refusal());
                }
            }
            MigrationWatch.lines(status, Integer.MAX_VALUE).forEach(System.out::println);
        }
        System.out.println("The migration is over. The application may be changed.");
        return 0;
    }

    private static void sayProgress(MigrationStatus status, ClusterStatus cluster) {
        Console.say(status.shardsDone() + " of " + cluster.shards() + " shards are done, with "
                + Console.count(status.waiting(), "object") + " to go"
                + (cluster.ready() ? "" : "; " + String.join("; ", cluster.whyNotReady())));
    }
}
