package dev.weft.cli.setup;

import dev.weft.cli.admin.MigrationWatch;
import dev.weft.cli.admin.RollCommand;
import dev.weft.cli.admin.RollTurn;
import dev.weft.cli.common.AppOption;
import dev.weft.cli.common.Console;
import dev.weft.cli.common.DirOption;
import dev.weft.cli.common.Names;
import dev.weft.local.ClusterSpec;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.UserError;
import dev.weft.membership.Restoration;
import dev.weft.placement.Speed;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "Starts, shows and stops a whole cluster on this machine.",
        subcommands = RollCommand.class,
        synopsisSubcommandLabel = "COMMAND")
public final class ClusterCommand {
    private record Status(
            boolean ready,
            @Nullable String whyNotReady,
            List<Entry> processes,
            @Nullable Web console) {}

    private record Web(String name, long pid, boolean alive, String url, String log) {
        static Web of(LocalProcess console) {
            return new Web(
                    console.name(),
                    console.pid(),
                    console.alive(),
                    "http://" + console.address() + "/",
                    console.log().toString());
        }
    }

    private record Entry(
            String name,
            String role,
            long pid,
            boolean alive,
            boolean slow,
            boolean behind,
            String address,
            String dataDir,
            String machine,
            @Nullable String zone,
            String log) {}

    @Command(
            name = "up",
            description = "Starts every process on free loopback ports, and returns when the cluster serves."
                    + " All data lies in DIR, and a used DIR is resumed.")
    void up(
            @Mixin DirOption dir,
            @Option(names = "--nodes", required = true, paramLabel = "N", description = "How many nodes.") int nodes,
            @Mixin AppOption app,
            @Option(
                            names = "--machines",
                            paramLabel = "M",
                            description = "Deals the processes out to M pretend machines. Default: one each.")
                    int machines,
            @Option(
                            names = "--zones",
                            paramLabel = "N",
                            description =
                                    "Deals the machines out to N zones. On a running cluster that has none, it restarts each process in turn.")
                    int zones)
            throws InterruptedException {
        ClusterSpec spec =
                ClusterSpec.of(nodes, app.jars).withMachines(machines).withZones(zones);
        Console.say("starting " + Console.count(nodes, "node") + " and the controllers");
        boolean isResumed = LocalCluster.exists(dir.path);
        LocalCluster cluster = LocalCluster.up(dir.path, spec, Lifetime.DETACHED, Console::say);
        if (cluster.whyNotReady().filter(Restoration.UNDER_WAY::equals).isPresent()) {
            cluster.startConsole();
            throw new UserError("the cluster runs, but serves nothing: " + Restoration.UNDER_WAY);
        }
        RollTurn.clearUp(cluster);
        System.out.println("The cluster in " + cluster.dir() + " is ready, with " + Console.count(nodes, "node") + ".");
        System.out.println("Its console is at " + Web.of(cluster.startConsole()).url() + " and takes the token in "
                + cluster.dir().resolve("http.token") + ".");
        if (isResumed) {
            MigrationWatch.report(cluster.config());
        }
    }

    @Command(name = "status", description = "Lists the processes, and says whether the cluster is ready.")
    void status(@Mixin DirOption dir, @Option(names = "--json", description = "Prints JSON.") boolean json) {
        LocalCluster cluster = dir.localCluster();
        LocalCluster.Condition condition = cluster.condition();
        Optional<String> whyNot = condition.whyNotReady();
        List<Entry> entries = cluster.processes().stream()
                .map(process -> new Entry(
                        process.name(),
                        process.role().toString(),
                        process.pid(),
                        process.alive(),
                        condition.nodeSpeeds().get(process.name()) == Speed.SLOW,
                        condition.nodeSpeeds().get(process.name()) == Speed.BEHIND,
                        process.address().toString(),
                        process.dataDir().toString(),
                        process.machine(),
                        process.zone().isEmpty() ? null : process.zone(),
                        process.log().toString()))
                .toList();
        Optional<Web> console = cluster.console().map(Web::of);
        if (json) {
            Console.printJson(new Status(whyNot.isEmpty(), whyNot.orElse(null), entries, console.orElse(null)));
            return;
        }
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of("NAME", "MACHINE", "ADDRESS", "PID", "STATE"));
        for (Entry entry : entries) {
            String state = (entry.alive() ? "running" : "dead") + Names.ofSpeed(entry.slow(), entry.behind());
            rows.add(List.of(
                    entry.name(), Names.ofPlace(entry.machine(), entry.zone()), entry.address(), entry.pid(), state));
        }
        Console.printTable(rows);
        console.ifPresent(web -> System.out.println(web.name() + (web.alive() ? " serves " + web.url() : " is dead")));
        System.out.println(whyNot.map(why -> "Not ready: " + why).orElse("Ready."));
    }

    @Command(name = "start", description = "Starts one dead process again, on whatever its data folder holds.")
    void start(
            @Parameters(paramLabel = "NAME", description = "As `weft cluster status` shows it.") String name,
            @Mixin DirOption dir)
            throws InterruptedException {
        LocalCluster cluster = dir.localCluster();
        cluster.start(name);
        System.out.println(name + " is running as pid " + cluster.process(name).pid() + ".");
    }

    @Command(name = "add", description = "Starts more nodes. Objects move to them while the cluster serves.")
    void add(
            @Mixin DirOption dir,
            @Option(names = "--nodes", defaultValue = "1", paramLabel = "N", description = "How many. Default: 1.")
                    int nodes)
            throws InterruptedException {
        for (LocalProcess node : dir.localCluster().addNodes(nodes)) {
            System.out.println(node.name() + " is running as pid " + node.pid() + ".");
        }
    }

    @Command(name = "down", description = "Stops every process. The data stays.")
    void down(@Mixin DirOption dir) throws InterruptedException {
        LocalCluster cluster = dir.localCluster();
        cluster.down();
        System.out.println("The cluster in " + cluster.dir() + " is stopped; its data stays.");
    }
}
