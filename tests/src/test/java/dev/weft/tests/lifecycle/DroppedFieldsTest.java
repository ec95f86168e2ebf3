package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.local.LocalCluster;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One version of an application saves a field that the other declares transient. */
class DroppedFieldsTest {
    private static final String APP = """
            import dev.weft.*;

            public class App {
                static class Booking { MODIFIER String note; }

                @Shared static class Board {
                    final Booking booking = new Booking();
                    int visits;

                    synchronized String visit() {
                        if (visits++ == 0) booking.note = "fragile";
                        return booking.note;
                    }
                }

                public static void main(String[] args) throws Exception {
                    try (Session _ = Weft.connect(java.nio.file.Path.of(args[0]))) {
                        for (String key : args[1].split(" ")) {
                            System.out.println(key + " " + visit(key));
                        }
                    }
                }

                static String visit(String key) {
                    while (true) {
                        try {
                            return Weft.get(Board.class, key).visit();
                        } catch (ThreadFailedError _) {
                            // Its node has just been killed.
                        }
                    }
                }
            }
            """;

    @TempDir
    Path dir;

    private Path version(String modifier) throws IOException {
        return Programs.compile(Files.createTempDirectory(dir, "v"), "App", APP.replace("MODIFIER", modifier));
    }

    @Test
    void aNodeDropsTheFieldOnlyIfNoOtherVersionRunsOrIsDown() throws Exception {
        Path saving = version("");
        try (TestCluster cluster = TestCluster.start("dropped-fields", ClusterSpec.of(3, List.of(saving)))) {
            String folder = cluster.dir().toString();
            Programs.runEmbedded(saving, "App", folder, "alone beside");

            cluster.restart(List.of(version("transient")));
            Programs.runEmbedded(saving, "App", folder, "alone");

            LocalCluster local = cluster.local();
            local.installApp(List.of(saving));
            local.stop("node-1");
            local.start("node-1");
            local.awaitReady(Command.PATIENCE);
            local.kill("node-1");
            Programs.runEmbedded(saving, "App", folder, "beside");

            cluster.restart(List.of(saving));
            assertThat(Programs.runEmbedded(saving, "App", folder, "alone beside"))
                    .contains("alone null", "beside fragile");
        }
    }
}
