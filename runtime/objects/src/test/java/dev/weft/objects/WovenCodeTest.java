package dev.weft.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.weft.weave.AppCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs each public static method of the classes in {@code dev.weft.scenarios}, woven, on a fresh runtime. */
public class WovenCodeTest {
    private static final AppCode CODE = AppCode.load(List.of(scenarios()));

    /** A class path with the scenarios alone, so that everything else stays unwoven. */
    public static Path scenarios() {
        try {
            Path build = Path.of(System.getProperty("target.folder", "target"));
            Path root = Files.createTempDirectory(build, "scenarios");
            Path folder = Files.createDirectories(root.resolve("dev/weft/scenarios"));
            try (Stream<Path> files = Files.list(build.resolve("test-classes/dev/weft/scenarios"))) {
                for (Path file : files.toList()) {
                    Files.copy(file, folder.resolve(file.getFileName()));
                }
            }
            return root;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @TestFactory
    Stream<DynamicTest> wovenCodeBehavesAsInOneProcess() {
        return Stream.of(
                        "Calling",
                        "CallingBack",
                        "Comparing",
                        "Constructing",
                        "ReadingOnly",
                        "Listening",
                        "Locking",
                        "Reading",
                        "Racing",
                        "Saving",
                        "Refusing",
                        "Watching")
                .flatMap(WovenCodeTest::testsOf);
    }

    private static Stream<DynamicTest> testsOf(String name) {
        try {
            List<Method> methods = Stream.of(CODE.loader()
                            .loadClass("dev.weft.scenarios." + name)
                            .getMethods())
                    .filter(method -> Modifier.isStatic(method.getModifiers()))
                    .toList();
            assertThat(methods).isNotEmpty();
            return methods.stream()
                    .map(method -> DynamicTest.dynamicTest(
                            name + "." + method.getName(),
                            () -> assertTimeoutPreemptively(Duration.ofMinutes(1), () -> run(method))));
        } catch (ClassNotFoundException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    private static void run(Method scenario) throws Throwable {
        try (ObjectSpace _ = new ForgetfulThreads().install(CODE)) {
            scenario.invoke(null);
        } catch (InvocationTargetException e) {
            throw new AssertionError(scenario.getName() + ": " + e.getCause(), e.getCause());
        } finally {
            ForgetfulThreads.DEAD.set(false);
            ForgetfulThreads.UNSAVEABLE.set(false);
        }
    }
}
