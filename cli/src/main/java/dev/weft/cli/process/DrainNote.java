package dev.weft.cli.process;

import dev.weft.cli.common.Console;
import dev.weft.config.ClusterConfig;
import dev.weft.config.PrivateFiles;
import dev.weft.membership.client.Admin;
import dev.weft.membership.client.AdminException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * As a machine of 0.5.0 stopped, it retired its nodes and named them in a note in its data folder. The first start after an upgrade
 * must take them back.
 */
final class DrainNote {
    private static final Duration ANSWER_LIMIT = Duration.ofSeconds(5);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    private DrainNote() {}

    /** Returns once the controllers have taken the nodes back. One that no longer runs here stays drained. */
    static void takeBack(ClusterConfig config, Path note, List<String> nodesHere) {
        if (!Files.exists(note)) {
            return;
        }
        try (Admin admin = Admin.connect(config)) {
            for (String node : Files.readAllLines(note)) {
                while (nodesHere.contains(node) && !tryToTakeBack(admin, node)) {
                    Thread.sleep(RETRY_PAUSE);
                }
            }
            Files.delete(note);
            PrivateFiles.sync(note.resolveSibling("."));
        } catch (IOException | InterruptedException e) {
            Console.say("cannot take back the nodes that the last stop drained (" + e + "); use `weft drain --cancel`");
        }
    }

    private static boolean tryToTakeBack(Admin admin, String node) {
        try {
            admin.undrain(node, ANSWER_LIMIT);
        } catch (AdminException _) {
            return false; // the cluster may be starting too
        }
        Console.say(node + " may hold objects again");
        return true;
    }
}
