package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Retry;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class KillOfARetryTest {
    @Shared
    static class Reader {
        synchronized int read(String pipe) throws IOException {
            try (var in = new FileInputStream(pipe)) {
                return in.read();
            }
        }
    }

    static class Plan {
        public static void main(String[] args) throws Exception {
            LogicalThread<Integer> plan = Weft.start(
                    "plan", Retry.DEFAULT, () -> Weft.get(Reader.class, "one").read(args[0]));
            System.out.println("plan " + plan.id());
            IO.readln();
        }
    }

    @Test
    void doesNotSayThatTheLocksOfAStuckAttemptAreFree(@TempDir Path folder) throws Exception {
        Path pipe = folder.resolve("pipe");
        Command.start(new ProcessBuilder("mkfifo", pipe.toString())).awaitSuccess();
        try (TestCluster cluster = TestCluster.start("kill-of-a-retry", 3)) {
            String id =
                    cluster.run(Plan.class, pipe.toString()).awaitLine("plan ").substring("plan ".length());
            // The pipe opens only once the plan has come to read it.
            try (var _ = Files.newOutputStream(pipe)) {
                assertThat(Command.weft("kill", id, "--dir", cluster.dir()).awaitExit())
                        .as("the exit code while the plan has its lock")
                        .isEqualTo(3);
            }
        }
    }
}
