package dev.weft.cli.setup;

import dev.weft.cli.common.DirOption;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "rekey", description = "Makes new keys and tokens for a cluster, to be copied over the old ones.")
public final class RekeyCommand implements Runnable {
    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--out", required = true, paramLabel = "FOLDER", description = "A new folder for the new files.")
    Path out = Path.of("");

    @Override
    public void run() {
        dir.config().withNewKeys().save(out);
        System.out.println("Wrote new keys and tokens to " + out + ". Nothing uses them yet.");
        System.out.println("Stop every process of the cluster, copy these files into its folder on each machine with"
                + " `scp -p`, and start them again.");
    }
}
