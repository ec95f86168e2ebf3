package dev.weft.cli.admin;

import dev.weft.cli.common.DirOption;
import dev.weft.config.ClusterConfig;
import dev.weft.membership.client.Admin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Moves everything off some nodes, and returns when they can be stopped.")
public final class DrainCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NODE", arity = "1..*", description = "As `weft status` shows it.")
    List<String> nodes = new ArrayList<>();

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    DeadlineOption deadline = new DeadlineOption();

    @Option(
            names = "--cancel",
            description =
                    "Lets draining or drained nodes hold objects again, and fails if one is absent at the deadline.")
    boolean cancel;

    @Override
    public Integer call() throws InterruptedException {
        Duration limit = deadline.duration();
        ClusterConfig config = dir.config();
        RollTurn.leaveToOperator(dir.path, nodes);
        try (Admin admin = Admin.connect(config)) {
            if (cancel) {
                for (String node : nodes) {
                    admin.undrain(node, Tool.ANSWER_LIMIT);
                    System.out.println(node + " may hold objects again.");
                }
                Drain.awaitBack(admin, nodes, limit);
            } else {
                admin.status(Tool.ANSWER_LIMIT); // fails sooner than a join, if the cluster is down
                try (Tool tool = Tool.join(config, "drain")) {
                    Drain drain = new Drain(admin, tool, limit);
                    drain.begin(nodes);
                    // A roll may have come to one of them while this command joined.
                    RollTurn.leaveToOperator(dir.path, nodes);
                    drain.await(nodes);
                }
                nodes.forEach(node -> System.out.println(node + " holds nothing now, and can be stopped."));
            }
        }
        return 0;
    }
}
