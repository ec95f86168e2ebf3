package dev.weft.cli.process;

import dev.weft.cli.common.Console;
import dev.weft.local.Installation;
import dev.weft.local.Lifetime;
import dev.weft.local.Role;
import dev.weft.local.UserError;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Moves a machine's work to other nodes before it stops. The controllers expect its nodes back, so a start has nothing to undo. */
final class StopDrain {
    private StopDrain() {}

    /** Returns within about that time, drained or not. Threads that are still on the nodes after half of it are failed. */
    static void run(Path dir, List<String> nodes, Duration limit) {
        Console.say("draining " + String.join(", ", nodes) + " before the stop");
        List<String> args = new ArrayList<>(
                List.of("drain", "--for-a-stop", "--dir=" + dir, "--deadline=" + Math.max(1, limit.toSeconds() / 2)));
        args.addAll(nodes);
        try {
            // A JVM that is ending can no longer join a cluster, so the command runs in one of its own.
            Process drain = Lifetime.OWNED.start(
                    Installation.current().command(Role.TOOL, List.of(), args).inheritIO());
            if (!drain.waitFor(limit) || drain.exitValue() != 0) {
                drain.destroyForcibly();
                Console.say("stopping without a full drain");
            }
        } catch (UserError e) {
            Console.say("stopping without a drain: " + e.getMessage());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
