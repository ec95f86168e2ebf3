package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tests' own classes keep the machine's clock, so this one compiles an application. */
class ClusterClockTest {
    @Test
    void aReadingOfNanoTimeOwesNothingToTheMachinesBoot(@TempDir Path folder) throws Exception {
        Path source = Files.writeString(folder.resolve("Meter.java"), """
                import dev.weft.*;
                import java.util.function.LongSupplier;

                @Shared
                public class Meter {
                    private final LongSupplier clock = System::nanoTime;
                    private final Part part = new Part();

                    static class Part {
                        transient long loaded = System.nanoTime();
                    }

                    Part part() { return part; }
                    long[] read() { return new long[] {System.nanoTime(), clock.getAsLong()}; }

                    public static void main(String[] args) {
                        Meter meter = Weft.get(Meter.class, "one");
                        long[] onNode = meter.read();
                        System.out.println("read " + onNode[0] + " " + onNode[1] + " " + meter.part().loaded + " " + System.nanoTime());
                    }
                }""");
        String api = TestCluster.locationOf(dev.weft.Shared.class).toString();
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-cp", api, source.toString()))
                .isZero();
        try (TestCluster cluster = TestCluster.start("clock", ClusterSpec.of(1, List.of(folder)))) {
            String line = Command.weft("run", "--dir", cluster.dir(), "--app", folder, "Meter")
                    .awaitLine("read ");
            for (String reading : line.substring("read ".length()).split(" ", -1)) {
                assertThat(Instant.parse("2025-01-01T00:00:00Z").plusNanos(Long.parseLong(reading)))
                        .isCloseTo(Instant.now(), within(Duration.ofMinutes(5)));
            }
        }
    }
}
