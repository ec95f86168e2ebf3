package dev.weft.tests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.tests.harness.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Runs other languages' compilers side by side, in processes that do not see the tests' stand-ins for those languages' classes. */
final class Compilers {
    private static final Path SCALA = TestCluster.APP.resolveSibling("scala");

    private final Path folder;
    private final List<Process> running = new ArrayList<>();
    private final List<Path> classPath = new ArrayList<>();

    Compilers(Path folder) {
        this.folder = folder;
    }

    /** Begins to compile one of the tests' resources. */
    void kotlin(String resource, String... options) throws IOException {
        String compiler = Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .filter(jar -> jar.contains("/org/jetbrains/"))
                .collect(Collectors.joining(File.pathSeparator));
        List<String> command = new ArrayList<>(List.of(
                compiler,
                "org.jetbrains.kotlin.cli.jvm.K2JVMCompiler",
                "-no-stdlib",
                "-no-reflect",
                "-jvm-target",
                "21"));
        command.addAll(List.of(options));
        start(command, TestCluster.locationOf(kotlin.Unit.class), resource);
    }

    void scala(String resource) throws IOException {
        start(
                List.of(SCALA.resolve("*").toString(), "scala.tools.nsc.Main"),
                SCALA.resolve("scala-library.jar"),
                resource);
    }

    /** The compiler is a class path, a main class and options. */
    private void start(List<String> compiler, Path library, String resource) throws IOException {
        Path into = Files.createTempDirectory(folder, "classes");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-cp"));
        command.addAll(compiler);
        command.addAll(List.of(
                "-cp",
                library + File.pathSeparator + TestCluster.locationOf(Shared.class),
                "-d",
                into.toString(),
                TestCluster.APP.resolve(resource).toString()));
        running.add(new ProcessBuilder(command).redirectErrorStream(true).start());
        classPath.addAll(List.of(into, library));
    }

    /** Waits for them all, and returns the class path that their programs need. */
    List<Path> await() throws IOException, InterruptedException {
        for (Process process : running) {
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(process.waitFor()).as(output).isZero();
        }
        return classPath.stream().distinct().toList();
    }
}
