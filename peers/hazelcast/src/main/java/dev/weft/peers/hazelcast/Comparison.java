package dev.weft.peers.hazelcast;

import dev.weft.bench.Bench;
import dev.weft.bench.LoadOptions;
import dev.weft.bench.Part;
import dev.weft.bench.Schedule;
import dev.weft.bench.load.Profile;
import dev.weft.local.Scratch;
import dev.weft.local.UserError;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bin/peer}. */
@Command(
        name = "peer",
        description = "Runs plan or hot on Hazelcast, as `weft bench` does. Needs 20 GB of memory.",
        exitCodeOnInvalidInput = 1)
public final class Comparison implements Callable<Integer> {
    @Mixin
    LoadOptions load = new LoadOptions();

    @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int nodes = 8;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Shows this help.")
    boolean help;

    public static void main(String[] args) {
        System.exit(new CommandLine(new Comparison())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        try {
            load.check();
            if (load.profile == Profile.PEAK || nodes < 3) {
                throw new UserError(
                        "give plan or hot, on 3 nodes or more: Hazelcast has no wait or interrupt for peak");
            }
            try (Scratch scratch = new Scratch("weft-peer-");
                    HazelcastTestbed testbed = new HazelcastTestbed(scratch.dir())) {
                testbed.start(nodes);
                return new Bench(testbed, load, 0, Part.WHOLE, Schedule.QUIET)
                        .run(scratch.dir())
                        .conclude(System.out);
            }
        } catch (UserError e) {
            System.err.println("peer: " + e.getMessage());
            return 1;
        }
    }
}
