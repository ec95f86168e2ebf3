package dev.weft.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HomeCoreTest {
    private static final Path THREAD = Path.of("/proc/thread-self");

    /** Its main thread stands for a leader. It is bound by hand, since how busy it is depends on the machine. */
    static final class Leader {
        private Leader() {}

        public static void main(String[] args) throws Exception {
            String free = placement();
            HomeCore home = HomeCore.prepare();
            int id = Integer.parseInt(String.valueOf(THREAD.toRealPath().getFileName()));
            int core = home.cores().nextSetBit(0);
            home.bind(id, core);
            System.out.println("bound " + placement().equals(core + " 3"));
            System.out.println("processors " + Runtime.getRuntime().availableProcessors());

            FutureTask<String> child = new FutureTask<>(() -> {
                home.bind(id, core);
                return placement();
            });
            Thread.ofPlatform().start(child);
            System.out.println("a thread is freed " + child.get().equals(free));
            System.out.println("still bound " + placement().equals(core + " 3"));

            Process process = Runtime.getRuntime().exec(new String[] {"cat", "/proc/self/status", "/proc/self/stat"});
            System.out.println("a process is free "
                    + placement(process.inputReader().lines().toList()).equals(free));
        }

        static String placement() throws IOException {
            return placement((Files.readString(THREAD.resolve("status")) + Files.readString(THREAD.resolve("stat")))
                    .lines()
                    .toList());
        }

        /** The cores that it may use, and its class. */
        private static String placement(List<String> statusAndStat) {
            String cores = statusAndStat.stream()
                    .filter(line -> line.startsWith("Cpus_allowed_list:"))
                    .findFirst()
                    .orElseThrow();
            return cores.substring(cores.indexOf('\t') + 1) + " "
                    + statusAndStat.getLast().split(" ", -1)[40];
        }
    }

    /** An operator gives all threads a class of their own while one is bound. */
    static final class Reclassed {
        private Reclassed() {}

        public static void main(String[] args) throws Exception {
            String cores = Leader.placement().split(" ", -1)[0];
            Process operator = new ProcessBuilder(
                            "bash",
                            "-c",
                            "read; chrt --all-tasks $0 --pid 0 $1",
                            args[0],
                            "" + ProcessHandle.current().pid())
                    .start();
            Binding binding = new Binding();
            int id = Integer.parseInt(String.valueOf(THREAD.toRealPath().getFileName()));
            binding.bind(id, binding.cores().nextSetBit(0));
            operator.getOutputStream().close();
            operator.waitFor();
            System.out.println("may bind " + !binding.cores().isEmpty());
            binding.freeAll();
            System.out.println(Leader.placement().replaceFirst(cores, "free in class"));
        }
    }

    @ParameterizedTest
    @CsvSource({"--batch,3", "--idle,5"})
    void aLeaderIsFreedAndKeepsTheClassThatAnOperatorHasGivenIt(String option, int number, @TempDir Path folder)
            throws Exception {
        assertPrints(List.of("may bind false", "free in class " + number), folder, Reclassed.class, option);
    }

    @Test
    void whatABoundThreadCountsAndStartsHasAllCores(@TempDir Path folder) throws Exception {
        assertPrints(
                List.of(
                        "bound true",
                        "processors 1024",
                        "a thread is freed true",
                        "still bound true",
                        "a process is free true"),
                folder,
                Leader.class,
                "");
    }

    private static void assertPrints(List<String> lines, Path folder, Class<?> main, String argument) throws Exception {
        Assumptions.assumeFalse(new Binding().cores().isEmpty(), "the tests run in a scheduling class of their own");
        Path errors = folder.resolve("errors");
        Process leader = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/java.lang.invoke=ALL-UNNAMED",
                        "-XX:+UseSerialGC",
                        "-XX:-UseDynamicNumberOfCompilerThreads",
                        "-XX:ActiveProcessorCount=1024",
                        "-cp",
                        System.getProperty("java.class.path"),
                        main.getName(),
                        argument)
                .redirectError(errors.toFile())
                .start();
        try {
            assertThat(leader.inputReader().lines().toList())
                    .as(Files.readString(errors))
                    .isEqualTo(lines);
        } finally {
            leader.destroyForcibly().waitFor();
        }
    }
}
