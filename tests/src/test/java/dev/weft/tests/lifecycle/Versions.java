package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;

/** Applications that are the test classes and one version of a shared class, {@code Account}. */
record Versions(Path folder) {
    /** Its main method prints what the expression gives for each of 40 accounts, without repeats. */
    Path compile(String version, String fields, String expression) throws IOException {
        return compile(version, """
                @dev.weft.Shared
                public class Account {
                    %s

                    synchronized String show() {
                        return %s;
                    }

                    public static void main(String[] args) {
                        System.out.println(java.util.stream.IntStream.range(0, 40)
                                .mapToObj(key -> dev.weft.Weft.get(Account.class, "" + key).show())
                                .distinct()
                                .toList());
                    }
                }
                """.formatted(fields, expression));
    }

    Path compile(String version, String account) throws IOException {
        Path classes = Files.createDirectories(folder.resolve(version));
        Path source = Files.writeString(classes.resolve("Account.java"), account);
        String classPath = TestCluster.locationOf(Shared.class) + ":" + TestCluster.APP;
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-cp", classPath, source.toString()))
                .isZero();
        return classes;
    }

    static List<Path> app(Path version) {
        return List.of(TestCluster.APP, version);
    }
}
