package dev.weft.tests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Weft;
import dev.weft.local.Installation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Compiles and runs programs that must not be among the tests' own classes. */
public final class Programs {
    private Programs() {}

    /** Returns the folder, which gets the classes of that one source file. */
    public static Path compile(Path folder, String className, String source, Path... libraries) throws IOException {
        Path file = Files.writeString(Files.createDirectories(folder).resolve(className + ".java"), source);
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "-d",
                                folder.toString(),
                                "-cp",
                                classPath(libraries),
                                file.toString()))
                .isZero();
        return folder;
    }

    /** Runs a main class in a JVM with Weft's agent, and returns what it has printed. */
    public static String runEmbedded(Path classes, String... mainAndArguments) throws InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-javaagent:" + Installation.current().app("weft-agent"),
                "-cp",
                classPath(classes)));
        command.addAll(List.of(mainAndArguments));
        try (Command client = Command.start(new ProcessBuilder(command))) {
            return client.awaitSuccess();
        }
    }

    private static String classPath(Path... entries) {
        return Stream.concat(Stream.of(TestCluster.locationOf(Weft.class)), Stream.of(entries))
                .map(Path::toString)
                .collect(Collectors.joining(File.pathSeparator));
    }
}
