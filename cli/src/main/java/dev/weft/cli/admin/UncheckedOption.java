package dev.weft.cli.admin;

import picocli.CommandLine.Option;

/** The way past a check that cannot judge some objects. */
final class UncheckedOption {
    @Option(
            names = "--accept-unchecked",
            description = "Pass although some objects cannot be checked, since loading them uses other shared objects.")
    boolean isAccepted;
}
