package dev.weft.check;

import dev.weft.check.faults.FaultKind;
import dev.weft.check.faults.Lab;
import dev.weft.check.faults.Victim;
import dev.weft.check.judge.Verdict;
import dev.weft.check.record.Clock;
import dev.weft.check.record.Fault;
import dev.weft.check.record.RecordFile;
import dev.weft.check.run.Clients;
import dev.weft.check.run.Watch;
import dev.weft.check.run.Workload;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.local.os.Folders;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the workload, on a fresh cluster under faults or on an existing one, and has the record judged. */
@Command(
        name = "check",
        description = "Runs a workload under faults, and judges what the clients saw against each promise.",
        footer =
                "Exits with 0 if every promise was tried and held, and with 3 if some were not tried. After a violation it"
                        + " exits with 1, and keeps the record and the logs.",
        showDefaultValues = true,
        sortOptions = false,
        subcommands = {JudgeCommand.class, CheckCommand.App.class, CheckCommand.Show.class})
public final class CheckCommand implements Callable<Integer> {
    @Option(names = "--seconds", description = "How long to run.")
    int seconds = 60;

    @Option(
            names = "--seed",
            description = "Decides the faults and the work. Default: a new one.",
            showDefaultValue = CommandLine.Help.Visibility.NEVER)
    long seed = ThreadLocalRandom.current().nextInt(1, 1_000_000_000);

    @Option(names = "--nodes", description = "Nodes of the fresh cluster, on 3 or more pretend machines.")
    int nodes = 8;

    @Option(
            names = "--cold",
            paramLabel = "N",
            description = "So many of those nodes keep nearly all their states on disk.")
    int cold;

    @Option(
            names = "--zones",
            description = "Zones of the fresh cluster: none, or 3 or more. It then loses whole zones too.")
    int zones;

    @Option(names = "--clients", description = "Client processes.")
    int clients = 3;

    @Option(names = "--rate", description = "Plans a second.")
    double rate = 500;

    @Option(names = "--live", description = "Long-lived waiting threads.")
    int live = 1_000;

    @Option(names = "--hot", description = "The share of visits that go to a few hot keys, 0 to 1.")
    double hot = 0.1;

    @Option(
            names = "--no-plain",
            description =
                    "Leaves out the plain and the large objects, and their transactions. Cold nodes then have less code to compile.")
    boolean noPlain;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "KIND",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            completionCandidates = Kinds.class,
            description =
                    "Any of ${COMPLETION-CANDIDATES}. Those from isolate on need --root. Default: all that can run, but stutter, drain, roll and lag-then-old-disk.")
    List<String> faults = new ArrayList<>();

    @Option(
            names = "--victims",
            split = ",",
            paramLabel = "WHO",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "Any of node, client, leader, follower; a repeat counts twice. Default: all, node twice.")
    List<Victim> victims = List.of(Victim.NODE, Victim.NODE, Victim.CLIENT, Victim.LEADER, Victim.FOLLOWER);

    @Option(names = "--min-faults", paramLabel = "N", description = "Runs on until there have been this many.")
    int minFaults;

    @Option(
            names = "--root",
            description = "Gives each process its own network, disk and wall clock, in private namespaces.")
    boolean root;

    @Option(
            names = "--out",
            paramLabel = "FOLDER",
            description = "A new folder for the record, which is then always kept.")
    @Nullable
    Path out;

    @Option(
            names = "--dir",
            description = "Loads this existing cluster, which must run `weft check app`, and injects no faults.")
    @Nullable
    Path dir;

    @Option(
            names = "--part",
            paramLabel = "N",
            description =
                    "With --dir: one of several machines that load it with one --seed. `weft check judge` judges them.")
    @Nullable
    Integer part;

    @Spec
    CommandLine.Model.CommandSpec spec = CommandLine.Model.CommandSpec.create();

    @Override
    public Integer call() throws IOException, InterruptedException {
        validate();
        Set<FaultKind> kinds = kinds();
        if (root && !Lab.isInside()) {
            return Lab.runInside(spec.commandLine().getParseResult().originalArgs());
        }
        Path folder = out == null ? Files.createTempDirectory("weft-check-") : newFolder(out);
        Files.writeString(folder.resolve(JudgeCommand.SEED_FILE), seed + "\n");
        if (noPlain) {
            Files.createFile(folder.resolve(JudgeCommand.NO_PLAIN_FILE));
        }
        System.err.println("seed " + seed + ", recording in " + folder);
        Workload workload = new Workload(
                folder, Clock.fromWallClock(), seed, part == null ? 0 : part, clients, rate, live, hot, !noPlain);
        if (dir != null) {
            loadExisting(dir, workload);
            return part == null ? conclude(folder, JudgeCommand.CLOCK_ERROR, Optional.empty()) : 0;
        }
        LocalCheck check = new LocalCheck(workload, nodes, cold, zones, root, kinds, victims);
        return conclude(folder, Duration.ZERO, check.run(Duration.ofSeconds(seconds), minFaults));
    }

    private void loadExisting(Path cluster, Workload workload) throws IOException, InterruptedException {
        try (Watch _ = new Watch(ClusterConfig.load(cluster), workload);
                Clients running = new Clients(cluster, workload, (_, _) -> {})) {
            running.startAll();
            System.err.println("loading for " + seconds + " s; list any faults in "
                    + workload.folder().resolve(Fault.FILE));
            Thread.sleep(Duration.ofSeconds(seconds));
            running.finish();
        }
        if (part == null) {
            JudgeCommand.sweep(cluster, workload.folder(), seed);
        }
    }

    private int conclude(Path folder, Duration clockError, Optional<String> trouble) throws IOException {
        Verdict verdict = JudgeCommand.report(folder, clockError);
        trouble.ifPresent(why -> System.out.println("The check was cut short: " + why));
        Result result = trouble.isPresent() ? Result.FAILED : Result.of(verdict);
        if (result != Result.FAILED && out == null && verdict.findings().isEmpty()) {
            Folders.delete(folder);
        }
        System.out.println(result.describe(verdict, seed)
                + (result == Result.FAILED ? "; the record, faults and logs are in " + folder : ""));
        return result.exitCode;
    }

    private void validate() {
        require(seconds >= 0 && minFaults >= 0 && live >= 0, "--seconds, --min-faults and --live cannot be negative");
        require(rate > 0 && rate <= 1e6, "--rate takes more than 0 and at most 1000000 plans a second");
        require(hot >= 0 && hot <= 1, "--hot takes a share from 0 to 1");
        require(nodes >= 3, "--nodes takes 3 or more, so that every object has its three copies");
        require(cold >= 0 && cold <= nodes, "--cold takes from 0 to the number of nodes");
        require(zones == 0 || (zones >= 3 && zones <= nodes), "--zones takes 0, or from 3 to the number of nodes");
        require(clients >= 2 && clients < Workload.MAX_CLIENTS, "--clients takes 2 to " + (Workload.MAX_CLIENTS - 1));
        CommandLine.ParseResult given = spec.commandLine().getParseResult();
        for (String option :
                List.of("--nodes", "--cold", "--zones", "--faults", "--victims", "--min-faults", "--root")) {
            require(
                    dir == null || !given.hasMatchedOption(option),
                    option + " is for a fresh cluster; leave out it or --dir");
        }
        if (part != null) {
            require(
                    dir != null && out != null && given.hasMatchedOption("--seed"),
                    "--part needs --dir, --out and --seed");
            require(part >= 0 && part <= Workload.MAX_PART, "--part takes 0 to " + Workload.MAX_PART);
        }
    }

    private Set<FaultKind> kinds() {
        Set<FaultKind> kinds = EnumSet.allOf(FaultKind.class);
        for (String name : faults) {
            require(Kinds.NAMES.contains(name), "there is no fault \"" + name + "\"; choose from " + Kinds.NAMES);
        }
        Predicate<FaultKind> canRun = kind -> (root || !kind.needsRoot()) && (zones > 0 || !kind.needsZones());
        kinds.removeIf(kind -> !faults.contains(kind.toString())
                && !(canRun.test(kind) && (faults.isEmpty() ? kind.isUsual() : faults.contains("all"))));
        kinds.forEach(kind -> require(root || !kind.needsRoot(), "the fault " + kind + " needs --root"));
        kinds.forEach(kind -> require(zones > 0 || !kind.needsZones(), "the fault " + kind + " needs --zones"));
        return kinds;
    }

    private static Path newFolder(Path folder) throws IOException {
        String[] contents = folder.toFile().list();
        require(
                contents == null ? !Files.exists(folder) : contents.length == 0,
                folder + " is in use; give --out a new or empty folder");
        return Files.createDirectories(folder).toAbsolutePath();
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new UserError(otherwise);
        }
    }

    /** The values of {@code --faults}. */
    static final class Kinds implements Iterable<String> {
        static final List<String> NAMES = Stream.concat(
                        Stream.of("none", "all"), Stream.of(FaultKind.values()).map(FaultKind::toString))
                .toList();

        @Override
        public Iterator<String> iterator() {
            return NAMES.iterator();
        }
    }

    @Command(name = "app", description = "Prints the path of the workload's jar, for a cluster's --app.")
    static final class App implements Runnable {
        @Override
        public void run() {
            System.out.println(Workload.app());
        }
    }

    @Command(name = "show", description = "Prints a record file as text, one event a line.")
    static final class Show implements Runnable {
        @CommandLine.Parameters(paramLabel = "FILE")
        Path file = Path.of("");

        @Override
        public void run() {
            PrintStream out = new PrintStream(new BufferedOutputStream(System.out), false, StandardCharsets.UTF_8);
            try {
                RecordFile.print(file, out);
            } catch (IOException e) {
                throw new UserError("cannot read the record: " + e, e);
            } finally {
                out.flush();
            }
        }
    }
}
