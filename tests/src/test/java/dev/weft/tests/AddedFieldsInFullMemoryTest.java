package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade adds a field whose defaults do not all fit in memory. */
@Tag("long")
class AddedFieldsInFullMemoryTest {
    private static final String ORDER = """
            import dev.weft.*;

            @Shared public class Order {
                private long weight;
                FIELD

                synchronized void weigh(long kilos) { weight = kilos; }

                synchronized long weight() { return weight; }

                static Order order(int number) { return Weft.get(Order.class, "o" + number); }

                static boolean reads(int number) {
                    try {
                        if (order(number).weight() != number) throw new AssertionError(number);
                        return true;
                    } catch (RefusedError e) {
                        System.out.println(e.getMessage());
                        return false;
                    }
                }

                public static void main(String[] args) {
                    if (args[0].equals("make")) {
                        for (int i = 0; i < 1_000; i++) order(i).weigh(i);
                        return;
                    }
                    int next = 0;
                    while (next < 1_000 && reads(next)) next++;
                    System.out.println("the first is read: " + reads(0));
                    for (int i = 0; i < next / 2; i++) Weft.delete(Order.class, "o" + i);
                    System.out.println("the refused one is read: " + reads(next));
                    System.out.println("the last is deleted: " + Weft.delete(Order.class, "o999"));
                }
            }
            """;

    @TempDir
    private Path dir;

    @Test
    void aLoadIsRefusedUntilThereIsRoom() throws Exception {
        ClusterSpec spec =
                ClusterSpec.of(3, version("old", "")).withJvmOptions(List.of("-Xmx160m", "-Dweft.coldMegabytes=0"));
        try (TestCluster cluster = TestCluster.start("added-fields-in-full-memory", spec)) {
            Command.start(cluster.local().client("make", "Order", "make")).awaitSuccess();
            cluster.restart(version("new", "private byte[] seen = new byte[200_000];"));
            assertThat(Command.start(cluster.local().client("read", "Order", "read"))
                            .awaitSuccess())
                    .contains("that its added fields take, because the memory of node-")
                    .contains("the first is read: true", "the refused one is read: true", "the last is deleted: true");
        }
    }

    private List<Path> version(String name, String field) throws IOException {
        return List.of(Programs.compile(dir.resolve(name), "Order", ORDER.replace("FIELD", field)));
    }
}
