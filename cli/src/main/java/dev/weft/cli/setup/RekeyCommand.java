package dev.weft.cli.setup;

import dev.weft.cli.common.DirOption;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "rekey", description = "Makes new keys and tokens for a cluster, to be copied over the old ones.")
public final class RekeyCommand implements Runnable {
    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--out", required = true, paramLabel = "FOLDER", description = "A new folder for the new files.")
    Path out = Path.of("");

    @Option(names = "--rolling", description = "Writes three steps, by which the cluster gets them while it serves.")
    boolean rolling;

    @Override
    public void run() {
        if (rolling) {
            writeSteps();
            return;
        }
        dir.config().withNewKeys().save(out);
        System.out.println("Wrote new keys and tokens to " + out + ". Nothing uses them yet.");
        System.out.println("Stop every process of the cluster, copy these files into its folder on each machine with"
                + " `scp -p`, and start them again.");
    }

    private void writeSteps() {
        List<ClusterConfig> steps = dir.config().stepsToNewKeys();
        for (String step : List.of("1", "2", "3")) {
            if (ClusterConfig.exists(out.resolve(step))) {
                throw new UserError(out + " already holds the steps of a replacement; choose another folder");
            }
        }
        steps.get(0).saveWithoutTokens(out.resolve("1"));
        steps.get(1).saveWithoutTokens(out.resolve("2"));
        steps.get(2).save(out.resolve("3"));
        System.out.println("Wrote three steps to " + out + ". Nothing uses them yet.");
        System.out.println(
                "For each in turn, copy its files into the cluster's folder on every machine with `scp -p`, and"
                        + " restart the machines, consoles and clients one at a time. After step 3 the old keys and tokens are refused.");
    }
}
