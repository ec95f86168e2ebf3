package dev.weft.bench.operations;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Installation;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.Role;
import dev.weft.local.UserError;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The benchmarks, by name. */
public final class Operations {
    /** Each needs about 20 GB of disk. */
    private static final List<String> LARGE = List.of("cold-states", "restart-20m");

    private static final int DIJKSTRA_PLACES = 100_000;
    private static final int DIJKSTRA_ROUNDS = 40;
    private static final int SPINNERS = 200;

    private Operations() {}

    private interface Benchmark {
        void run() throws Exception;
    }

    private static Map<String, Benchmark> benchmarks() {
        Map<String, Benchmark> all = new LinkedHashMap<>();
        all.put("cold", Operations::cold);
        all.put("calls", () -> Lab.on(Lab.spec(3), Operations::calls));
        all.put("changes", () -> Lab.on(Lab.spec(3), Operations::changes));
        all.put("large-objects", () -> Lab.on(Lab.spec(3), Cliffs::largeObjects));
        all.put("hot-key", () -> Lab.on(Lab.spec(4), Cliffs::hotKey));
        all.put("beside-solvers", () -> Lab.on(Lab.spec(4), Cliffs::besideSolvers));
        all.put("cancels", () -> Lab.on(Lab.spec(4), Operations::cancels));
        all.put("data", () -> Lab.on(Lab.spec(3), Data::run));
        all.put("submissions", () -> Lab.on(Lab.spec(3), Operations::submissions));
        all.put("dijkstra", () -> Lab.on(Lab.spec(1), Operations::dijkstra));
        all.put("solvers", Solvers::run);
        all.put("static-graph", Operations::staticGraph);
        all.put("cores", Operations::cores);
        all.put("crash", () -> Lab.on(Lab.spec(8), Operations::crash));
        all.put("restart", () -> restart(2_000_000));
        all.put("feed", Feeds::besidePeak);
        all.put("feed-catch-up", Feeds::catchUp);
        all.put("cold-states", () -> Lab.on(ColdData.spec(), ColdData::run));
        all.put("restart-20m", () -> restart(20_000_000));
        return all;
    }

    public static void main(String[] args) throws Exception {
        Map<String, Benchmark> all = benchmarks();
        List<String> names = List.of(args);
        if (!all.keySet().containsAll(names)) {
            System.out.println("Usage: bench-operations [NAME...]\nNames: " + String.join(" ", all.keySet())
                    + "\nWith no name, it runs all but " + String.join(" and ", LARGE) + ", which need tens of GB.");
            System.exit(names.contains("--help") ? 0 : 2);
        }
        try {
            for (Map.Entry<String, Benchmark> each : all.entrySet()) {
                if (names.isEmpty() ? !LARGE.contains(each.getKey()) : names.contains(each.getKey())) {
                    each.getValue().run();
                }
            }
        } catch (UserError e) {
            System.err.println("weft: " + e.getMessage());
            System.exit(1);
        }
    }

    /** Only one thing can be first, so each has a cluster of its own. */
    private static void cold() throws Exception {
        long start = System.nanoTime();
        Lab.on(Lab.spec(8), cluster -> {
            Lab.print(
                    "start of 8 nodes",
                    Lab.secondsSince(start) + ", at most " + Lab.mostResidentMegabytes(cluster) + " MB each");
            long clientStart = System.nanoTime();
            try (Client client = new Client(cluster)) {
                Lab.print("start of a client", Lab.secondsSince(clientStart));
                Lab.print("first calls", client.ask("first-calls"));
            }
        });
        Lab.on(Lab.spec(8), cluster -> {
            try (Client client = new Client(cluster)) {
                Lab.print("first interrupts", client.ask("first-interrupt"));
            }
        });
    }

    private static void calls(LocalCluster cluster) throws IOException {
        try (Client client = new Client(cluster)) {
            Lab.print("call within a node", client.ask("local-call"));
            Lab.print("remote call", client.ask("remote-call"));
            Lab.print("  from an ordinary thread", client.ask("ordinary-call"));
            Lab.print("  over RMI", Rmi.time());
            Lab.print("re-entry over 3 calls", client.ask("re-entry"));
            Lab.print("remote synchronized block", client.ask("block"));
            Lab.print("saved write", client.ask("write"));
            Lab.print("wait/notify hand-off", client.ask("hand-off"));
            Lab.print("notifyAll, 10,000 waiters", client.ask("notify-all 10000"));
            Lab.print("start and join", client.ask("start-join"));
        }
    }

    private static void cancels(LocalCluster cluster) throws IOException {
        try (Client client = new Client(cluster)) {
            Lab.print("cancel of a queued thread", client.ask("cancel-queued"));
            Lab.print("its deadline, late by", client.ask("deadline-queued"));
            for (int round = 0; round < 3; round++) {
                try (Client parent = new Client(cluster, "parent-" + round)) {
                    parent.ask("leave-children " + round);
                    long start = System.nanoTime();
                    parent.kill();
                    client.ask("await-orphans " + round);
                    Lab.print("a killed parent's 20 children", Lab.secondsSince(start));
                }
            }
            Lab.print("first 3 of 20 quotes", client.ask("fan-out 3"));
            String node = client.ask("carrier-node");
            cluster.pause(node);
            Lab.print("  with a node frozen", client.ask("fan-out 3"));
            Lab.print("  all 20, within 300 ms", client.ask("fan-out 20"));
            cluster.resume(node);
        }
    }

    private static void submissions(LocalCluster cluster) throws IOException {
        try (Client client = new Client(cluster)) {
            Lab.print("submissions, cold", client.ask("submit 500 COMPUTE 0 15"));
            Lab.print("  warm", client.ask("submit 500 COMPUTE 0 10"));
            Lab.print("  one at a time", client.ask("submit 1 COMPUTE 0 3"));
            client.ask("submit 500 WRITE 0 10");
            Lab.print("  whose steps write", client.ask("submit 500 WRITE 0 10"));
            Lab.print("  whose steps give 100 KB", client.ask("submit 50 COMPUTE 100000 5"));
        }
    }

    private static void changes(LocalCluster cluster) throws IOException, InterruptedException {
        try (Client client = new Client(cluster)) {
            for (String shape : List.of("array", "map")) {
                for (int kilobytes : List.of(1, 100, 10_000)) {
                    String object = kilobytes + " KB " + shape;
                    client.ask("grow " + 1000 * kilobytes + " " + shape);
                    client.ask("change");
                    watch(cluster, client, "change", object);
                    if (shape.equals("map")) {
                        watch(cluster, client, "swap", object);
                    }
                    Traffic reads = watch(cluster, client, "read", object);
                    if (reads.dirtiedBytes() > 0 || reads.sentBytes() > 0) {
                        throw new UserError("read-only calls touched a disk or a backup: " + reads);
                    }
                }
            }
        }
    }

    private static Traffic watch(LocalCluster cluster, Client client, String order, String object)
            throws IOException, InterruptedException {
        Traffic before = quiet(cluster);
        String[] answer = client.ask(order).split(" ", 2);
        Traffic used = Traffic.of(cluster).since(before);
        long calls = Long.parseLong(answer[0]);
        Lab.print(
                order + ", " + object,
                String.format(
                        Locale.ROOT,
                        "%s; each %.0f us CPU, %d B sent, %d B written",
                        answer[1],
                        1e6 * used.cpuSeconds() / calls,
                        used.sentBytes() / calls,
                        used.writtenBytes() / calls));
        return used;
    }

    /** Waits for the slowest copy, and for the probes by which links ask for their last acknowledgements. Those take turns. */
    private static Traffic quiet(LocalCluster cluster) throws IOException, InterruptedException {
        for (Traffic last = Traffic.of(cluster); ; ) {
            Thread.sleep(1_500);
            Traffic now = Traffic.of(cluster);
            if (now.sentBytes() == last.sentBytes() && now.dirtiedBytes() == last.dirtiedBytes()) {
                return now;
            }
            last = now;
        }
    }

    /** The unwoven side has a node's JVM options, and the two take turns. */
    private static void dijkstra(LocalCluster cluster) throws IOException {
        List<String> single = List.of("run", "--single", "--app=" + Lab.app(), Client.MAIN);
        try (Client woven = new Client(cluster);
                Client plain = new Client(Installation.current().command(Role.NODE, List.of(), single))) {
            double wovenBest = Double.MAX_VALUE;
            double plainBest = Double.MAX_VALUE;
            for (int round = 0; round < DIJKSTRA_ROUNDS; round++) {
                String[] wovenRun = woven.ask("dijkstra " + DIJKSTRA_PLACES).split(" ", 2);
                String[] plainRun = plain.ask("dijkstra " + DIJKSTRA_PLACES).split(" ", 2);
                if (!wovenRun[1].equals(plainRun[1])) {
                    throw new UserError("wrong answer: woven code gave " + wovenRun[1] + ", not " + plainRun[1]);
                }
                wovenBest = Math.min(wovenBest, Long.parseLong(wovenRun[0]) / 1e6);
                plainBest = Math.min(plainBest, Long.parseLong(plainRun[0]) / 1e6);
            }
            Lab.printRatio("Dijkstra", wovenBest, plainBest);
        }
    }

    /** Each has a fresh cluster, so that its first seconds are cold and include building the graph. */
    private static void staticGraph() throws Exception {
        for (String mode : List.of("NONE", "READ", "KEEP")) {
            Lab.on(Lab.spec(3), cluster -> {
                try (Client client = new Client(cluster)) {
                    String cold = client.ask("trips 3 " + mode);
                    client.ask("trips 9 " + mode);
                    Traffic before = Traffic.of(cluster);
                    long warm = Long.parseLong(client.ask("trips 5 " + mode));
                    Lab.print(
                            "static graph, " + mode.toLowerCase(Locale.ROOT),
                            String.format(
                                    Locale.ROOT,
                                    "%s calls/s in the first 3 s, %d warm; each %.0f us CPU",
                                    cold,
                                    warm,
                                    1e6 * Traffic.of(cluster).since(before).cpuSeconds() / (5 * warm)));
                }
            });
        }
    }

    private static void cores() throws Exception {
        List<String> allowed = Lab.cores();
        for (int count : List.of(1, 4, 16)) {
            String name = "node on " + count + (count == 1 ? " core" : " cores");
            if (count > allowed.size()) {
                Lab.print(name, "skipped: only " + allowed.size() + " may be used");
                continue;
            }
            List<String> taskset =
                    List.of("taskset", "-c", String.join(",", allowed.reversed().subList(0, count)));
            ClusterSpec spec = Lab.spec(1).withLaunchHook((process, command) -> {
                if (process.role() == Role.NODE) {
                    command.command(Stream.concat(taskset.stream(), command.command().stream())
                            .toList());
                }
            });
            Lab.on(spec, cluster -> {
                try (Client client = new Client(cluster)) {
                    client.ask("solve");
                    client.ask("solve");
                    Lab.print(name, client.ask("solve") + " calls/s");
                    Lab.print("  interrupt, " + SPINNERS + " spinners", client.ask("spinners " + SPINNERS));
                }
            });
        }
    }

    private static void crash(LocalCluster cluster) throws IOException, InterruptedException {
        List<String> stalls = new ArrayList<>();
        try (Client client = new Client(cluster)) {
            for (LocalProcess node : Lab.nodes(cluster).subList(0, 3)) {
                client.ask("probe 64");
                Thread.sleep(500);
                cluster.kill(node.name());
                Thread.sleep(500);
                stalls.add(client.ask("longest-gap"));
                cluster.awaitReady(Duration.ofMinutes(1));
            }
        }
        Lab.print("stall after kill -9, 3 times", String.join(", ", stalls));
    }

    private static void restart(int objects) throws Exception {
        ClusterSpec spec = Lab.spec(8);
        Lab.on(spec, cluster -> {
            long start = System.nanoTime();
            try (Client client = new Client(cluster)) {
                Lab.print("making " + client.ask("fill " + objects) + " objects", Lab.secondsSince(start));
            }
            cluster.down();
            long restart = System.nanoTime();
            Lab.up(cluster.dir(), spec);
            Lab.print(
                    "restart with them",
                    Lab.secondsSince(restart) + ", at most " + Lab.mostResidentMegabytes(cluster) + " MB a node");
            try (Client client = new Client(cluster)) {
                long reading = System.nanoTime();
                Lab.print("reading " + client.ask("verify " + objects) + " of them", Lab.secondsSince(reading));
                Lab.print("keys of 10 other objects", client.ask("keys"));
            }
        });
    }
}
