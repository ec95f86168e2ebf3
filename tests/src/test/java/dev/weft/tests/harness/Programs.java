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
        try (Command client = java(List.of(agent(), "-cp", classPath(classes)), mainAndArguments)) {
            return client.awaitSuccess();
        }
    }

    /** Starts the JDK's own launcher. */
    public static Command java(List<String> options, String... arguments) {
        return Command.start(launcher(options, arguments));
    }

    /** The same, not yet started. */
    public static ProcessBuilder launcher(List<String> options, String... arguments) {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-Xmx512m"));
        command.addAll(options);
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command);
    }

    /** The option that gives a JVM Weft's agent. */
    public static String agent() {
        return "-javaagent:" + Installation.current().app("weft-agent");
    }

    /** Weft's API, and then the entries. */
    public static String classPath(Path... entries) {
        return Stream.concat(Stream.of(TestCluster.locationOf(Weft.class)), Stream.of(entries))
                .map(Path::toString)
                .collect(Collectors.joining(File.pathSeparator));
    }
}
