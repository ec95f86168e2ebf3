package dev.weft.cli.admin;

import dev.weft.cli.common.Console;
import dev.weft.cli.common.DirOption;
import dev.weft.cli.common.Names;
import dev.weft.local.Role;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.Profile;
import dev.weft.placement.Speed;
import dev.weft.survey.MemoryUse;
import dev.weft.survey.MigrationStatus;
import dev.weft.survey.Survey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows a cluster's members and health. Exits with 0 if it is ready, else 1.")
public final class StatusCommand implements Callable<Integer> {

    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--json", description = "Prints JSON.")
    boolean json;

    @Option(names = "--wait", paramLabel = "SECONDS", description = "First waits up to this long for it to be ready.")
    int waitSeconds;

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            description =
                    "Judges only that machine: its processes must be up, and its shards must have all their copies.")
    @Nullable
    String machine;

    private record Report(
            boolean ready,
            List<String> whyNotReady,
            List<String> unfitNodes,
            long epoch,
            int shards,
            int shardsServed,
            int shardsFullyCopied,
            List<Integer> shardsThatMayLackWrites,
            List<String> zones,
            boolean survivesZoneLoss,
            List<String> whyZoneLossHurts,
            List<Row> members,
            List<String> evictions,
            MigrationStatus migration,
            List<MemoryUse> memory,
            List<String> warnings) {}

    private record MachineReport(boolean ready, List<String> whyNotReady) {}

    private record Row(
            String name,
            String role,
            String machine,
            @Nullable String zone,
            String address,
            long pid,
            String state,
            boolean slow,
            boolean behind,
            int serves,
            int copies) {}

    @Override
    public Integer call() throws InterruptedException {
        ClusterStatus status;
        Report report;
        try (Admin admin = Admin.connect(dir.config());
                MigrationWatch migration = new MigrationWatch(dir.config())) {
            if (machine != null) {
                return judge(admin, machine);
            }
            status = waitSeconds > 0 ? afterWait(admin) : admin.status(Tool.ANSWER_LIMIT);
            Survey survey = migration.survey(status);
            report = report(status, MigrationStatus.of(survey, false), MemoryUse.of(survey));
        }
        if (json) {
            Console.printJson(report);
        } else {
            print(report, status);
        }
        return report.ready() ? 0 : 1;
    }

    private int judge(Admin admin, String name) throws InterruptedException {
        List<String> whyNot = MachineReadiness.await(admin, name, Duration.ofSeconds(waitSeconds));
        if (json) {
            Console.printJson(new MachineReport(whyNot.isEmpty(), whyNot));
        } else {
            System.out.println(whyNot.isEmpty() ? "Ready." : "Not ready: " + String.join("; ", whyNot));
        }
        return whyNot.isEmpty() ? 0 : 1;
    }

    /** A wait that is in vain still ends with the report, which says what is wrong. */
    private ClusterStatus afterWait(Admin admin) {
        Duration wait = Duration.ofSeconds(waitSeconds);
        long due = System.nanoTime() + wait.toNanos();
        return admin.await(status -> status.ready() || System.nanoTime() - due > 0, wait.plus(Tool.ANSWER_LIMIT));
    }

    private static Report report(ClusterStatus status, MigrationStatus migration, List<MemoryUse> memory) {
        List<Row> rows = Stream.concat(
                        status.controllers().stream().map(controller -> row(controller, status.leader())),
                        status.members().stream()
                                .map(StatusCommand::row)
                                .sorted(Comparator.comparing(Row::role)
                                        .reversed()
                                        .thenComparingInt(row -> row.name().length())
                                        .thenComparing(Row::name)))
                .toList();
        return new Report(
                status.ready() && migration.refusal() == null,
                Stream.concat(status.whyNotReady().stream(), Stream.ofNullable(migration.refusal()))
                        .toList(),
                status.unfitNodes(),
                status.epoch(),
                status.shards(),
                status.shardsServed(),
                status.shardsFullyCopied(),
                List.copyOf(status.shardsThatMayLackWrites()),
                status.zones(),
                status.whyZoneLossHurts().isEmpty(),
                status.whyZoneLossHurts(),
                rows,
                status.evictions().stream()
                        .map(gone ->
                                gone.title() + " was evicted in epoch " + gone.epoch() + " because " + gone.reason())
                        .toList(),
                migration,
                memory,
                MemoryUse.warning(memory).stream().toList());
    }

    private static Row row(ClusterStatus.ControllerInfo controller, int leader) {
        String state = controller.index() == leader ? "leading" : "following";
        if (!controller.reachable()) {
            state = "unreachable";
        } else if (!controller.caughtUp()) {
            state = "catching up";
        }
        return new Row(
                Names.ofController(controller.index()),
                Role.CONTROLLER.toString(),
                controller.machine(),
                controller.zone().isEmpty() ? null : controller.zone(),
                controller.address().toString(),
                controller.pid(),
                state,
                false,
                false,
                0,
                0);
    }

    private static Row row(ClusterStatus.MemberInfo member) {
        Profile profile = member.profile();
        String state = "up";
        if (member.silentMillis() > 1000) {
            state = "silent";
        } else if (member.draining()) {
            state = member.copies() == 0 ? "drained" : "draining";
        }
        return new Row(
                profile.name(),
                (profile.isNode() ? Role.NODE : Role.CLIENT).toString(),
                profile.machine(),
                profile.zone().isEmpty() ? null : profile.zone(),
                profile.address().toString(),
                profile.process().pid(),
                state,
                member.speed() == Speed.SLOW,
                member.speed() == Speed.BEHIND,
                member.primaries(),
                member.copies());
    }

    private static void print(Report report, ClusterStatus status) {
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of("NAME", "ROLE", "MACHINE", "ADDRESS", "STATE", "SERVES", "COPIES"));
        for (Row row : report.members()) {
            rows.add(List.of(
                    row.name(),
                    row.role(),
                    Names.ofPlace(row.machine(), row.zone()),
                    row.address(),
                    row.state() + Names.ofSpeed(row.slow(), row.behind()),
                    row.serves(),
                    row.copies()));
        }
        Console.printTable(rows);
        report.evictions().forEach(System.out::println);
        System.out.println("Of " + report.shards() + " shards, " + report.shardsServed() + " are served and "
                + report.shardsFullyCopied() + " have all their copies.");
        if (report.ready() && !report.unfitNodes().isEmpty()) {
            System.out.println("It does without these " + String.join("; ", report.unfitNodes()) + ".");
        }
        if (!report.zones().isEmpty()) {
            System.out.println(
                    report.survivesZoneLoss()
                            ? "It would survive the loss of any one of its "
                                    + report.zones().size() + " zones."
                            : "It might not survive the loss of a zone: " + String.join("; ", report.whyZoneLossHurts())
                                    + ".");
        }
        // On a cluster that is not ready, the command would do more than dismiss the warning.
        String dismissal = status.ready() ? " `weft accept-data-loss --yes` dismisses this warning." : "";
        status.lossWarning().ifPresent(warning -> System.out.println("There are " + warning + "." + dismissal));
        MigrationWatch.lines(report.migration(), MigrationWatch.FEW).forEach(System.out::println);
        report.warnings().forEach(System.out::println);
        System.out.println(report.ready() ? "Ready." : "Not ready: " + String.join("; ", report.whyNotReady()));
    }
}
