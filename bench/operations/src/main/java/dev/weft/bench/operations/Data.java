package dev.weft.bench.operations;

import dev.weft.local.Installation;
import dev.weft.local.LocalCluster;
import dev.weft.local.Role;
import dev.weft.local.UserError;
import dev.weft.model.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/** Times each way to look at data. */
final class Data {
    private static final int PARCELS = 300_000;

    private Data() {}

    static void run(LocalCluster cluster) throws IOException, InterruptedException {
        try (Client client = new Client(cluster)) {
            client.ask("parcels " + PARCELS);
            Lab.print("scans of 300,000", client.ask("late-parcels " + PARCELS));
            Lab.print("  further ones", client.ask("late-parcels " + PARCELS));
            Lab.print("  beside them", client.ask("beside-scans " + PARCELS));
        }
        command(cluster, 1, "get", "app.Parcel[17]", "--json");
        command(cluster, PARCELS, "export", "app.Parcel", "--json");
        Address console = cluster.startConsole().address();
        try (HttpLoad load = new HttpLoad(
                console,
                Files.readString(cluster.dir().resolve("dispatcher.token")).strip(),
                PARCELS)) {
            for (int round = 0; round < 8; round++) {
                Lab.print("HTTP reads that store nothing", load.rate() + " a second");
            }
        }
    }

    private static void command(LocalCluster cluster, long lines, String name, String argument, String option)
            throws IOException, InterruptedException {
        long start = System.nanoTime();
        Process process = Installation.current()
                .command(Role.TOOL, List.of(), List.of(name, argument, option, "--dir=" + cluster.dir()))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (process.inputReader().lines().count() != lines || process.waitFor() != 0) {
            throw new UserError("wrong answer from weft " + name);
        }
        Lab.print("weft " + name, Lab.secondsSince(start));
    }
}
