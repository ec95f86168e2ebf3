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

    /** This is how {@code weft machine} runs it, for nodes that will be back. */
    @Option(names = "--for-a-stop", hidden = true)
    boolean forAStop;

    @Override
    public Integer call() throws InterruptedException {
        Duration limit = deadline.duration();
        ClusterConfig config = dir.config();
        if (forAStop) {
            // The last machine must find this out before it joins, since the controllers may have lost their majority.
            try (Admin admin = Admin.connect(config)) {
                Drain.requireSuccessor(admin.view(Tool.ANSWER_LIMIT).shards(), nodes);
                try (Tool tool = Tool.join(config, "drain")) {
                    new Drain(admin, tool, limit).prepareStop(nodes);
                }
            }
            nodes.forEach(node -> System.out.println(node + " has no threads now, and can be stopped."));
            return 0;
        }
        RollTurn.leaveToOperator(dir.path, nodes);
        if (cancel) {
            try (Admin admin = Admin.connect(config)) {
                for (String node : nodes) {
                    admin.undrain(node, Tool.ANSWER_LIMIT);
                    System.out.println(node + " may hold objects again.");
                }
                Drain.awaitBack(admin, nodes, limit);
            }
            return 0;
        }
        try (Admin admin = Admin.connect(config)) {
            Drain.begin(admin, nodes); // the shards move while this command joins
            // A roll may have come to one of them meanwhile.
            RollTurn.leaveToOperator(dir.path, nodes);
            try (Tool tool = Tool.join(config, "drain")) {
                new Drain(admin, tool, limit).await(nodes);
            }
        }
        nodes.forEach(node -> System.out.println(node + " holds nothing now, and can be stopped."));
        return 0;
    }
}
