package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A setting names the class of a plug-in's loader, so the application's code does not show that it makes one. */
@Tag("long")
class NamedLoaderTest {
    private static final String APP = """
            import dev.weft.*;
            import java.net.URL;
            import java.util.function.Consumer;

            @Shared public class Tariff {
                public int rate = 1;

                synchronized int rate() { return rate; }

                @SuppressWarnings("unchecked")
                public static void main(String[] args) throws Exception {
                    URL[] urls = {java.nio.file.Path.of(args[1]).toUri().toURL()};
                    ClassLoader loader = (ClassLoader) Class.forName(args[0])
                            .getConstructor(URL[].class, ClassLoader.class).newInstance(urls, Tariff.class.getClassLoader());
                    Tariff tariff = Weft.get(Tariff.class, "t");
                    ((Consumer<Tariff>) loader.loadClass("Raise").getConstructor().newInstance()).accept(tariff);
                    System.out.println("the rate is " + tariff.rate());
                }
            }
            """;

    private static final String PLUG_IN = """
            public class Raise implements java.util.function.Consumer<Tariff> {
                public void accept(Tariff tariff) { synchronized (tariff) { tariff.rate = 7; } }
            }
            """;

    @Test
    void thePlugInsWriteReachesTheObject(@TempDir Path dir) throws Exception {
        Path app = Programs.compile(dir.resolve("app"), "Tariff", APP);
        Path plugIn = Programs.compile(dir.resolve("plug-in"), "Raise", PLUG_IN, app);
        try (TestCluster cluster = TestCluster.start("named-loader", ClusterSpec.of(1, List.of(app)));
                Command client = Command.weft(
                        "run",
                        "--dir",
                        cluster.dir(),
                        "--app",
                        app,
                        "Tariff",
                        URLClassLoader.class.getName(),
                        plugIn)) {
            assertThat(client.awaitSuccess()).contains("the rate is 7");
        }
    }
}
