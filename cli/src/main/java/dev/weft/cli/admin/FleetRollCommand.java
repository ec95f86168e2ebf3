package dev.weft.cli.admin;

import dev.weft.cli.common.DirOption;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "roll",
        description =
                "Deploys to every machine while the cluster serves: drains it, runs a command, and takes it back.")
public final class FleetRollCommand implements Callable<Integer> {
    @Mixin
    DirOption dir = new DirOption();

    @Option(
            names = "--exec",
            required = true,
            paramLabel = "COMMAND",
            description = "A shell command that restarts the machine in $WEFT_MACHINE, and ends once that has begun"
                    + " anew. Several run at once.")
    String command = "";

    @Mixin
    DeadlineOption deadline = new DeadlineOption();

    @Option(
            names = "--at-once",
            paramLabel = "N",
            description = "The most machines to be away at one time. Default: a quarter of a small fleet, and an"
                    + " eighth of a large one.")
    @Nullable
    Integer atOnce;

    @Option(names = "--anew", description = "Also rolls the machines that an unfinished run has done.")
    boolean anew;

    @Override
    public Integer call() throws InterruptedException, IOException {
        Duration limit = deadline.duration();
        if (command.isBlank()) {
            throw new UserError("--exec takes a command");
        }
        if (atOnce != null && atOnce < 1) {
            throw new UserError("--at-once takes 1 machine or more, not " + atOnce);
        }
        ClusterConfig config = dir.config();
        try (FileChannel _ = RollTurn.lock(dir.path)
                        .orElseThrow(() ->
                                new UserError("another roll is at work on " + dir.path + "; wait until it has ended"));
                Admin admin = Admin.connect(config)) {
            RollNotes notes = new RollNotes(dir.path, command, InstantSource.system());
            admin.status(Tool.ANSWER_LIMIT); // fails sooner than a join, if the cluster is down
            if (anew) {
                notes.beginAnew();
            }
            int earlier = notes.done().size();
            try (Tool tool = Tool.join(config, "roll")) {
                new FleetRoll(admin, tool, notes, command, limit).run(atOnce);
            }
            System.out.println("Every machine has been rolled"
                    + (earlier == 0 ? "." : ", " + earlier + " of them by an earlier run."));
        }
        return 0;
    }
}
