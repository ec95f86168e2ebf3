package dev.weft.tests.submissions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** 30,000 submissions wait through their submitter's death, three deploys, two lost nodes and a kill of everything. It prints how long each took. */
@Tag("long")
class ManyWaitingTest {
    private static final String APP = """
            import dev.weft.*;
            import java.util.*;
            import java.util.concurrent.*;
            import java.util.stream.IntStream;

            public class App {
                static final int PLANS = 30_000, GATES = 300;

                /** Notes what the plans with its number have done. */
                @Shared static class Gate {
                    final int[] quotes = new int[PLANS / GATES], kept = new int[PLANS / GATES], charges = new int[PLANS / GATES];
                    final int[] attempts = new int[PLANS / GATES];
                    int wrong;
                    boolean open;

                    synchronized int begin(int i) { return ++attempts[i]; }
                    synchronized int quote(int i) { wrong += kept[i] == 0 ? 0 : 1; return ++quotes[i]; }
                    synchronized void keep(int i, int quote) { wrong += kept[i] == 0 || kept[i] == quote ? 0 : 1; kept[i] = quote; }
                    synchronized void pass() throws InterruptedException { while (!open) wait(); }
                    synchronized int charge(int i, int attempt) { wrong += attempt == attempts[i] ? 0 : 1; return ++charges[i]; }
                    synchronized void open() { open = true; notifyAll(); }
                    synchronized int wrong() { return wrong + (int) IntStream.of(charges).filter(n -> n != 1).count(); }
                    synchronized int attempts() { return IntStream.of(attempts).sum(); }
                }

                static Gate gate(int number) { return Weft.get(Gate.class, "gate-" + number % GATES); }

                record Plan(int number) implements Callable<String> {
                    public String call() throws Exception {
                        Gate gate = gate(number);
                        int i = number / GATES, attempt = gate.begin(i);
                        gate.keep(i, Weft.step("quote", () -> gate.quote(i)));
                        Weft.step("wait", () -> { gate.pass(); return null; });
                        Weft.step("charge", () -> Weft.atomically("charge-" + number, () -> gate.charge(i, attempt)));
                        return number + " by version VERSION";
                    }
                }

                static <T> T repeating(Callable<T> call) throws Exception {
                    while (true) {
                        try { return call.call(); } catch (ThreadFailedError e) { Thread.sleep(100); }
                    }
                }

                public static void main(String[] args) throws Exception {
                    try (Session _ = Weft.connect(java.nio.file.Path.of(args[0])); var pool = Executors.newVirtualThreadPerTaskExecutor()) {
                        if (args[1].equals("open")) {
                            for (int g = 0; g < GATES; g++) gate(g).open();
                            return;
                        }
                        Semaphore room = new Semaphore(200);
                        List<Future<String>> results = new ArrayList<>();
                        for (int n = 0; n < PLANS; n++) {
                            int number = n;
                            room.acquire();
                            results.add(pool.submit(() -> {
                                LogicalThread<String> plan = repeating(() -> Weft.submit("plan-" + number, new Plan(number)));
                                room.release();
                                return plan.join();
                            }));
                            if (n == PLANS * 2 / 3) System.out.println("most are submitted");
                        }
                        room.acquire(200);
                        System.out.println("all are submitted");
                        int wrong = 0, attempts = 0;
                        for (int n = 0; n < PLANS; n++) wrong += results.get(n).get().equals(n + " by version 4") ? 0 : 1;
                        for (int g = 0; g < GATES; g++) { wrong += repeating(gate(g)::wrong); attempts += gate(g).attempts(); }
                        System.out.println("wrong: " + wrong + ", in " + attempts + " attempts");
                    }
                }
            }
            """;

    private static final Duration PATIENCE = Duration.ofMinutes(8);

    @TempDir
    Path dir;

    private Path cluster() {
        return dir.resolve("cluster");
    }

    private interface Stage {
        void run() throws Exception;
    }

    private Path version(int number) throws Exception {
        return Programs.compile(Files.createTempDirectory(dir, "v"), "App", APP.replace("VERSION", "" + number));
    }

    private Command client(Path app, String order) {
        return Programs.java(
                List.of(Programs.agent(), "-cp", Programs.classPath(app)),
                "App",
                cluster().toString(),
                order);
    }

    private String weft(Object... arguments) throws InterruptedException {
        try (Command command = Command.weft(arguments)) {
            return command.awaitSuccess(PATIENCE);
        }
    }

    /** Then waits until all 30,000 wait again. */
    private void survive(String name, Stage stage) throws Exception {
        long start = System.nanoTime();
        stage.run();
        long done = System.nanoTime();
        for (String listed = ""; !listed.contains("of 30000 that matched"); ) {
            assertThat(Duration.ofNanos(System.nanoTime() - done)).as(listed).isLessThan(PATIENCE);
            try (Command threads = Command.weft("threads", "--dir", cluster(), "--state", "waiting", "--limit", 1)) {
                threads.awaitExit();
                listed = threads.output();
            }
        }
        System.out.printf(
                "%s: %.1f s, and %.1f s until all were seen to wait%n",
                name, (done - start) / 1e9, (System.nanoTime() - done) / 1e9);
    }

    @Test
    void eachEndsOnceWithItsResult() throws Exception {
        Path first = version(1);
        try {
            weft("cluster", "up", "--dir", cluster(), "--nodes", 4, "--app", first);
            LocalCluster local = LocalCluster.open(cluster());
            try (Command submitter = client(first, "submit")) {
                submitter.awaitLine("most are submitted");
                submitter.process().destroyForcibly();
            }
            try (Command joiner = client(first, "submit")) {
                survive("the second submitter", () -> joiner.awaitLine("all are submitted"));
                for (int number = 2; number <= 4; number++) {
                    Path next = version(number);
                    survive("a roll", () -> weft("cluster", "roll", "--dir", cluster(), "--app", next));
                }
                for (String node : List.of("node-1", "node-3")) {
                    survive("a node's kill", () -> local.kill(node));
                    weft("cluster", "start", node, "--dir", cluster());
                    local.awaitReady(PATIENCE);
                }
                survive("a kill of everything", () -> {
                    for (LocalProcess process : local.processes()) {
                        ProcessHandle.of(process.pid()).ifPresent(ProcessHandle::destroyForcibly);
                    }
                    for (LocalProcess process : local.processes()) {
                        local.kill(process.name());
                    }
                    weft("cluster", "up", "--dir", cluster(), "--nodes", 4, "--app", version(4));
                });
                client(first, "open").awaitSuccess();
                System.out.println(joiner.awaitLine("wrong: "));
                assertThat(joiner.awaitSuccess()).contains("wrong: 0,");
            }
        } finally {
            weft("cluster", "down", "--dir", cluster());
        }
    }
}
