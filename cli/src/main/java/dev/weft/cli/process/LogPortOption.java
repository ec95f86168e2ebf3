package dev.weft.cli.process;

import dev.weft.local.UserError;
import picocli.CommandLine.Option;

/** Where a controller listens for the replicated log. Each tells the others its port, so they need not agree. */
final class LogPortOption {
    @Option(
            names = "--log-port",
            paramLabel = "PORT",
            description = "The controller's second port, which only the other controllers use. Default: any free port.")
    int port;

    void check() {
        if (port < 0 || port > 65_535) {
            throw new UserError("--log-port must be 1 to 65535, or 0 for any free port, not " + port);
        }
    }
}
