package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls travel while each node is drained in turn, and comes back with a version in which the rest of their frames differs. */
@Tag("long")
class TravelInARollTest {
    private static final String APP = """
            import dev.weft.*;
            import java.util.*;
            import java.util.concurrent.atomic.*;

            public class App {
                @Shared static class Hub {
                    long visits;

                    /** A frame that began in one version and ended in the other would add 1000. */
                    int pass(int left, long seed) throws InterruptedException {
                        synchronized (this) { visits++; }
                        if (left == 0) { Thread.sleep(seed % 8 == 0 ? 100 : 1); return 0; }
                        int began = VERSION;
                        int rest = hub(seed).pass(left - 1, new Random(seed).nextInt(1 << 30));
                        return rest + (began == VERSION ? 1 : 1000);
                    }

                    synchronized long visits() { return visits; }
                }

                static Hub hub(long seed) { return Weft.get(Hub.class, "h" + seed % 500); }

                public static void main(String[] args) throws Exception {
                    try (Session _ = Weft.connect(java.nio.file.Path.of(args[0]))) {
                        AtomicBoolean over = new AtomicBoolean();
                        List<LogicalThread<Long>> threads = new ArrayList<>();
                        for (int i = 0; i < 8; i++) {
                            threads.add(Weft.start(() -> {
                                long chains = 0;
                                for (Random random = new Random(); !over.get(); chains++) {
                                    int sum = hub(random.nextInt(500)).pass(5, random.nextInt(1 << 30));
                                    if (sum != 5) throw new IllegalStateException("a sum of " + sum);
                                }
                                return chains;
                            }));
                        }
                        System.out.println("running");
                        System.in.read();
                        over.set(true);
                        long visits = 0;
                        for (LogicalThread<Long> thread : threads) visits += 6 * thread.join();
                        for (int i = 0; i < 500; i++) visits -= hub(i).visits();
                        System.out.println("uncounted visits: " + visits);
                    }
                }
            }
            """;

    @TempDir
    Path dir;

    private Path version(int number) throws Exception {
        return Programs.compile(Files.createTempDirectory(dir, "v"), "App", APP.replace("VERSION", "" + number));
    }

    @Test
    void noThreadFailsAndEachFrameEndsInItsOwnVersion() throws Exception {
        Path first = version(1);
        Path cluster = dir.resolve("cluster");
        try {
            weft("cluster", "up", "--dir", cluster, "--nodes", 4, "--app", first);
            List<String> options = List.of(Programs.agent(), "-cp", Programs.classPath(first));
            try (Command load = Programs.java(options, "App", cluster.toString())) {
                load.awaitLine("running");
                weft("cluster", "roll", "--dir", cluster, "--app", version(2));
                load.send("stop");
                assertThat(load.awaitSuccess()).contains("uncounted visits: 0");
            }
        } finally {
            weft("cluster", "down", "--dir", cluster);
        }
    }

    private static void weft(Object... arguments) throws InterruptedException {
        try (Command command = Command.weft(arguments)) {
            command.awaitSuccess();
        }
    }
}
