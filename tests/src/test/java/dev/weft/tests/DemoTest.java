package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.since;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.Installation;
import dev.weft.local.Role;
import dev.weft.local.Signals;
import dev.weft.tests.harness.Command;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that start a cluster of their own leave no process behind, however they end. */
class DemoTest {
    @TempDir
    Path temp;

    @Test
    void theDemoChecksItsAnswersAndCleansUp() throws InterruptedException {
        try (Command demo = start("demo")) {
            List<ProcessHandle> cluster = awaitChildren(demo, 8);
            demo.awaitSuccess();
            assertAllEnd(cluster);
            assertThat(temp).isEmptyDirectory();
        }
    }

    @Test
    void ctrlCEndsTheDemosCluster() throws InterruptedException {
        try (Command demo = start("demo")) {
            List<ProcessHandle> cluster = awaitChildren(demo, 8);
            Signals.send("INT", demo.process().pid());
            assertThat(demo.awaitExit()).isEqualTo(130);
            assertAllEnd(cluster);
        }
    }

    @Test
    void ctrlCEndsACheckEvenWhileAProcessIsFrozen() throws InterruptedException {
        try (Command check =
                start("check", "--nodes=3", "--clients=2", "--rate=20", "--live=10", "--faults=long-pause")) {
            check.awaitLine("fault 1:");
            List<ProcessHandle> cluster = awaitChildren(check, 8);
            Thread.sleep(500);
            Signals.send("INT", check.process().pid());
            assertThat(check.awaitExit()).isEqualTo(130);
            assertAllEnd(cluster);
        }
    }

    /** A test run that was started in the background ignores SIGINT, and would pass that on. */
    private Command start(String... args) {
        ProcessBuilder command =
                Installation.current().command(Role.TOOL, List.of("-Djava.io.tmpdir=" + temp), List.of(args));
        List<String> words = new ArrayList<>(List.of("env", "--default-signal=INT", "TMPDIR=" + temp));
        words.addAll(command.command());
        return Command.start(command.command(words));
    }

    private static List<ProcessHandle> awaitChildren(Command command, int count) throws InterruptedException {
        while (command.process().children().count() < count) {
            assertThat(command.process().isAlive()).as(command.output()).isTrue();
            Thread.sleep(20);
        }
        return command.process().children().toList();
    }

    /** An orphan that has ended may stay listed until somebody reaps it, with no command line. */
    private static void assertAllEnd(List<ProcessHandle> processes) throws InterruptedException {
        for (long start = System.nanoTime();
                processes.stream().anyMatch(process -> process.info().command().isPresent()); ) {
            assertThat(since(start)).as("time for every process to end").isLessThan(EVENTUALLY);
            Thread.sleep(20);
        }
    }
}
