package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link RandomMethods} give the replies and leave the states of one process, though most of their stretches are attempts. */
class RandomMethodsTest {
    private static final int CLASSES = 3;

    /** Enough for a method's sites to be known on each node, and for its loads to leave fields out. */
    private static final int ROUNDS = 30;

    static final class Program {
        private Program() {}

        public static void main(String[] classes) throws Exception {
            List<LogicalThread<?>> runs = new ArrayList<>();
            for (String name : classes) {
                runs.add(Weft.start(
                        () -> Class.forName(name).getMethod("run", int.class).invoke(null, ROUNDS)));
            }
            for (LogicalThread<?> run : runs) {
                ((List<?>) run.join()).forEach(System.out::println);
            }
        }
    }

    @Test
    void aProgramCannotTell(@TempDir Path folder) throws Exception {
        Path classes = folder.resolve("classes");
        List<String> arguments = new ArrayList<>(List.of(
                "-d",
                classes.toString(),
                "-cp",
                TestCluster.locationOf(Weft.class).toString()));
        for (int seed = 0; seed < CLASSES; seed++) {
            arguments.add(Files.writeString(folder.resolve("Node" + seed + ".java"), RandomMethods.source(seed))
                    .toString());
        }
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .isZero();
        String[] names =
                IntStream.range(0, CLASSES).mapToObj(seed -> "Node" + seed).toArray(String[]::new);
        List<Path> app = List.of(TestApps.of(RandomMethodsTest.class), classes);

        List<String> expected =
                transcript(TestCluster.runSingle(app, Program.class, names).awaitSuccess());
        try (TestCluster cluster = TestCluster.start("random-methods", ClusterSpec.of(3, app))) {
            assertThat(transcript(cluster.run(Program.class, names).awaitSuccess()))
                    .isNotEmpty()
                    .isEqualTo(expected);
        }
    }

    private static List<String> transcript(String output) {
        return output.lines().filter(line -> line.startsWith("Node")).toList();
    }
}
