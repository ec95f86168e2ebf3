package dev.weft.tests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.tests.harness.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Runs Kotlin's compiler in a process of its own, which does not see the tests' stand-ins for Kotlin's classes. */
final class KotlinCompiler {
    private KotlinCompiler() {}

    /** Compiles one of the tests' resources into the folder, and returns the class path that it needs. */
    static List<Path> compile(String resource, Path into) throws IOException, InterruptedException {
        Path library = TestCluster.locationOf(kotlin.Unit.class);
        String compiler = Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .filter(jar -> jar.contains("/org/jetbrains/"))
                .collect(Collectors.joining(File.pathSeparator));
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        compiler,
                        "org.jetbrains.kotlin.cli.jvm.K2JVMCompiler",
                        "-no-stdlib",
                        "-no-reflect",
                        "-jvm-target",
                        "21",
                        "-cp",
                        library + File.pathSeparator + TestCluster.locationOf(Shared.class),
                        "-d",
                        into.toString(),
                        TestCluster.APP.resolve(resource).toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return List.of(into, library);
    }
}
