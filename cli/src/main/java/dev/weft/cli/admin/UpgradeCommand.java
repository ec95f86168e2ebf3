package dev.weft.cli.admin;

import dev.weft.cli.common.DirOption;
import dev.weft.cli.common.Names;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.placement.Health;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upgrade",
        description = "Shows and ends an upgrade of Weft, which runs while the cluster serves.",
        synopsisSubcommandLabel = "COMMAND")
public final class UpgradeCommand {
    /** The cluster's level, and the newest that each process can speak. */
    private record Progress(int level, Map<String, Integer> newest) {
        static Progress of(Admin admin) {
            ClusterStatus status = admin.status(Tool.ANSWER_LIMIT);
            if (status.leader() < 0 || status.level() == 0) {
                throw new UserError("the cluster's level is not known now: " + String.join("; ", status.whyNotReady()));
            }
            Map<String, Integer> newest = new LinkedHashMap<>();
            status.controllers()
                    .forEach(it -> newest.put(Names.ofController(it.index()), it.reachable() ? it.newestLevel() : 0));
            status.members()
                    .forEach(it -> newest.merge(
                            it.profile().title(), it.profile().levels().newest(), Math::min));
            // It may come back on the old release, and would then be refused.
            status.absentNodes().forEach(it -> newest.put(it.title(), 0));
            return new Progress(status.level(), newest);
        }

        int goal() {
            return Math.max(level, Collections.max(newest.values()));
        }

        String laggards() {
            List<String> names = newest.entrySet().stream()
                    .filter(process -> process.getValue() < goal())
                    .map(process -> process.getKey() + (process.getValue() == 0 ? " (absent)" : ""))
                    .toList();
            return String.join(", ", Health.abridged(names));
        }
    }

    @Command(name = "status", description = "Shows the level that the cluster speaks, and who cannot speak the next.")
    void status(@Mixin DirOption dir) {
        try (Admin admin = Admin.connect(dir.config())) {
            Progress progress = Progress.of(admin);
            System.out.println("The cluster speaks level " + progress.level() + ".");
            if (progress.goal() == progress.level()) {
                System.out.println("No process can speak a later one.");
            } else if (progress.laggards().isEmpty()) {
                System.out.println("Every process can speak level " + progress.goal()
                        + ". Until `weft upgrade finalize`, they can go back.");
            } else {
                System.out.println(
                        "These cannot speak level " + progress.goal() + " yet: " + progress.laggards() + ".");
            }
        }
    }

    @Command(
            name = "finalize",
            description = "Raises the cluster's level to the new release's. The old one is then refused.")
    void raise(@Mixin DirOption dir) {
        try (Admin admin = Admin.connect(dir.config())) {
            Progress progress = Progress.of(admin);
            if (progress.goal() == progress.level()) {
                System.out.println(
                        "The cluster speaks level " + progress.level() + ", and no process can speak a later one.");
                return;
            }
            if (!progress.laggards().isEmpty()) {
                throw new UserError("these cannot speak level " + progress.goal() + " yet: " + progress.laggards()
                        + "; run them on the new release, or drain the nodes that are gone for good");
            }
            admin.raiseLevel(progress.goal(), Tool.ANSWER_LIMIT);
            System.out.println("The cluster now speaks level " + progress.goal() + ".");
        }
    }
}
