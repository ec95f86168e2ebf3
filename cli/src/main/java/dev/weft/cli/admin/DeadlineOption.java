package dev.weft.cli.admin;

import dev.weft.local.UserError;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The option that limits how long a drain waits for threads. */
final class DeadlineOption {
    @Option(
            names = "--deadline",
            paramLabel = "SECONDS",
            description = "Threads that are still on a node this long after its drain began are failed."
                    + " Default: ${DEFAULT-VALUE}.")
    int seconds = 60;

    Duration duration() {
        if (seconds < 1) {
            throw new UserError("--deadline takes 1 second or more, not " + seconds);
        }
        return Duration.ofSeconds(seconds);
    }
}
