package dev.weft.check;

import dev.weft.check.judge.Judge;
import dev.weft.check.judge.Verdict;
import dev.weft.check.record.Clock;
import dev.weft.check.record.Load;
import dev.weft.check.run.Clients;
import dev.weft.check.run.Workload;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "judge", description = "Judges the records and every faults.txt under a folder.")
final class JudgeCommand implements Callable<Integer> {
    static final String SEED_FILE = "seed.txt";

    /** An empty file, which tells the sweep of which class the cells are. */
    static final String NO_PLAIN_FILE = "no-plain";

    static final Duration CLOCK_ERROR = Duration.ofMillis(100);

    @Parameters(paramLabel = "FOLDER", description = "Holds the --out folder of each part.")
    Path folder = Path.of("");

    @Option(
            names = "--dir",
            description = "First takes every lock and reads every object of this cluster. Needed once.")
    @Nullable
    Path dir;

    @Option(
            names = "--clock-error",
            paramLabel = "MS",
            description = "How far the machines' clocks may differ. Default: ${DEFAULT-VALUE}.")
    long clockErrorMillis = CLOCK_ERROR.toMillis();

    @Override
    public Integer call() throws InterruptedException {
        if (clockErrorMillis < 0) {
            throw new UserError("--clock-error cannot be negative");
        }
        try {
            long seed = seed();
            if (dir != null) {
                sweep(dir, folder, seed);
            }
            Verdict verdict = report(folder, Duration.ofMillis(clockErrorMillis));
            Result result = Result.of(verdict);
            System.out.println(result.describe(verdict, seed));
            return result.exitCode;
        } catch (IOException e) {
            throw new UserError("cannot judge " + folder + ": " + e.getMessage(), e);
        }
    }

    /** Judges the folder, prints the verdict, and lists all its findings in a file there. */
    static Verdict report(Path folder, Duration clockError) throws IOException {
        Verdict verdict = Judge.judge(folder, clockError);
        System.out.println(verdict);
        Path file = folder.resolve("findings.txt");
        List<String> findings = verdict.findings();
        if (findings.isEmpty()) {
            Files.deleteIfExists(file);
        } else {
            System.out.println("They are listed in " + Files.write(file, findings));
        }
        return verdict;
    }

    static void sweep(Path cluster, Path folder, long seed) throws IOException, InterruptedException {
        try (Admin admin = Admin.connect(ClusterConfig.load(cluster))) {
            admin.awaitReady(Duration.ofMinutes(2));
        }
        Path own = folder.toAbsolutePath().resolve("sweep");
        if (Files.exists(own)) {
            throw new UserError(folder + " has been swept already; leave out --dir, or delete " + own);
        }
        List<Path> replicas;
        try (Stream<Path> files = Files.walk(folder)) {
            replicas = files.filter(Load::isReplica).toList();
        }
        boolean hasPlain;
        try (Stream<Path> files = Files.walk(folder)) {
            hasPlain = files.noneMatch(file -> file.endsWith(NO_PLAIN_FILE));
        }
        Workload workload =
                new Workload(Files.createDirectory(own), Clock.fromWallClock(), seed, 0, 1, 0, 0, 0, hasPlain);
        for (Path replica : replicas) {
            Files.copy(replica, own.resolve(replica.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }
        try (Clients clients = new Clients(cluster, workload, (_, _) -> {})) {
            clients.sweep();
        }
    }

    private long seed() throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new UserError(folder + " is not a folder; give the one that `weft check` recorded in");
        }
        Set<String> seeds = new TreeSet<>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(path -> path.endsWith(SEED_FILE)).toList()) {
                seeds.add(Files.readString(file).strip());
            }
        }
        if (seeds.size() != 1) {
            throw new UserError(folder + " must hold the record of one check, but its seeds are " + seeds);
        }
        return Long.parseLong(seeds.iterator().next());
    }
}
