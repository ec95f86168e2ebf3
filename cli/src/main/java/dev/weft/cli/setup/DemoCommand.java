package dev.weft.cli.setup;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Installation;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.local.Scratch;
import dev.weft.local.Undo;
import dev.weft.local.UserError;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(name = "demo", description = "Runs the Kestrel planner on a fresh local cluster, and checks its answers.")
public final class DemoCommand implements Callable<Integer> {
    private static final int NODES = 8;
    private static final Duration LIMIT = Duration.ofMinutes(3);

    @Override
    public Integer call() throws InterruptedException {
        try (Scratch scratch = new Scratch("weft-demo-")) {
            List<Path> app = List.of(Installation.current().app("weft-kestrel"));
            LocalCluster cluster = scratch.startCluster(ClusterSpec.of(NODES, app));
            Process demo = Lifetime.OWNED.start(
                    cluster.client("demo", "dev.weft.kestrel.Demo").inheritIO());
            try (Undo _ = new Undo(() -> demo.destroyForcibly().onExit().join())) {
                if (!demo.waitFor(LIMIT)) {
                    throw new UserError("the demo did not end within " + LIMIT.toMinutes() + " minutes");
                }
            }
            if (demo.exitValue() != 0) {
                return 1;
            }
            scratch.discardLogs();
            return 0;
        }
    }
}
