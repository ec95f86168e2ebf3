package dev.weft.bench.operations;

import dev.weft.bench.operations.app.Depot.Job;
import dev.weft.local.ClusterSpec;
import dev.weft.local.Installation;
import dev.weft.local.Role;
import dev.weft.local.UserError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Times real libraries on a node, and unwoven in one JVM with the same options. The two take turns. */
final class Solvers {
    private static final int ROUNDS = 4;
    private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A node has one thread for optimising, which takes this long over a library. */
    private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(6);

    private Solvers() {}

    static void run() throws Exception {
        Path libraries = Path.of(System.getProperty("weft.solvers"));
        List<String> single = List.of("run", "--single", "--app=" + Lab.app(), "--app=" + libraries, Client.MAIN);
        Lab.on(ClusterSpec.of(1, List.of(Lab.app(), libraries)), cluster -> {
            try (Client woven = new Client(cluster);
                    Client plain = new Client(Installation.current().command(Role.NODE, List.of(), single))) {
                for (Job job : Job.values()) {
                    best(woven, job, WARM_UP_NANOS, run(plain, job)[1]);
                    best(plain, job, WARM_UP_NANOS, run(plain, job)[1]);
                }
                for (Job job : Job.values()) {
                    compare(job.name().toLowerCase(Locale.ROOT).replace('_', ' '), woven, plain, job);
                }
                Lab.print("a read of a JGraphT state", woven.ask("network"));
                woven.ask("watched");
                compare("jsprit by a watched call", woven, plain, Job.JSPRIT);
                compare("jgrapht by a watched call", woven, plain, Job.JGRAPHT);
            }
        });
    }

    private static void compare(String name, Client woven, Client plain, Job job) throws IOException {
        String answer = run(plain, job)[1];
        double wovenBest = Double.MAX_VALUE;
        double plainBest = Double.MAX_VALUE;
        for (int round = 0; round < ROUNDS; round++) {
            wovenBest = Math.min(wovenBest, best(woven, job, TURN_NANOS, answer));
            plainBest = Math.min(plainBest, best(plain, job, TURN_NANOS, answer));
        }
        Lab.printRatio(name, wovenBest, plainBest);
    }

    /** In milliseconds. */
    private static double best(Client client, Job job, long nanos, String answer) throws IOException {
        double best = Double.MAX_VALUE;
        for (long end = System.nanoTime() + nanos; System.nanoTime() - end < 0; ) {
            String[] run = run(client, job);
            if (!run[1].equals(answer)) {
                throw new UserError("wrong answer: " + job + " gave " + run[1] + ", not " + answer);
            }
            best = Math.min(best, Long.parseLong(run[0]) / 1e6);
        }
        return best;
    }

    private static String[] run(Client client, Job job) throws IOException {
        return client.ask("library 0 " + job).split(" ", 2);
    }
}
