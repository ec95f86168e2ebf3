package dev.weft.bench;

import dev.weft.bench.load.Profile;
import dev.weft.bench.load.Region;
import dev.weft.local.UserError;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that say what load to run. The comparison with a peer takes the same. */
public final class LoadOptions {
    @Parameters(index = "0", paramLabel = "PROFILE", description = "One of: ${COMPLETION-CANDIDATES}.")
    public Profile profile = Profile.PLAN;

    @Option(
            names = "--rate",
            required = true,
            split = ",",
            paramLabel = "R",
            description = "Plans a second. A list runs each rate in turn on one cluster.")
    List<Integer> rates = new ArrayList<>();

    @Option(names = "--seconds", paramLabel = "S", description = "The timed window. Default: ${DEFAULT-VALUE}.")
    int seconds = 60;

    @Option(
            names = "--warmup",
            paramLabel = "S",
            description = "Seconds of load before the window. Default: ${DEFAULT-VALUE}.")
    int warmupSeconds = 45;

    @Option(
            names = "--objects",
            paramLabel = "N",
            description = "Shipments and facilities together. Default: ${DEFAULT-VALUE}.")
    int objects = 2_000_000;

    @Option(
            names = "--drivers",
            paramLabel = "N",
            description = "Client processes that share the rate, if one cannot keep up. Default: ${DEFAULT-VALUE}.")
    int drivers = 1;

    @Option(names = "--atomic", description = "Runs each plan as one transaction. Not for peak, whose plans wait.")
    boolean atomic;

    @Option(
            names = "--deadlines",
            description = "Runs each plan under a deadline of ten minutes, to show what that costs.")
    boolean deadlines;

    /** Throws a {@link UserError} for a load that cannot be run. */
    public void check() {
        rates.forEach(rate -> requireRange("--rate", rate, 1, 10_000_000));
        requireRange("--seconds", seconds, 1, 86_400);
        requireRange("--warmup", warmupSeconds, 0, 86_400);
        requireRange("--objects", objects, Region.MIN_OBJECTS, Region.MAX_OBJECTS);
        requireRange("--drivers", drivers, 1, 64);
        if (rates.isEmpty()) {
            throw new UserError("--rate takes at least one rate");
        }
        if (atomic && profile == Profile.PEAK) {
            throw new UserError(
                    "a plan of peak waits for its quote, which a transaction cannot do; use --atomic with plan or hot");
        }
        long needed = (long) (4 * (Collections.max(rates) * Profile.MEAN_QUOTE_SECONDS + 10 * drivers));
        if (profile == Profile.PEAK && objects < needed) {
            throw new UserError("each live plan of peak needs a shipment of its own; give --objects " + needed
                    + " or more, or a lower rate");
        }
    }

    static void requireRange(String option, long value, long least, long most) {
        if (value < least || value > most) {
            throw new UserError(option + " takes " + least + " to " + most + ", not " + value);
        }
    }

    /** After the first step the code is compiled; only {@code peak} needs time to build up its live threads again. */
    int warmupSeconds(int step) {
        return step == 0 || profile == Profile.PEAK ? warmupSeconds : Math.min(warmupSeconds, 5);
    }
}
