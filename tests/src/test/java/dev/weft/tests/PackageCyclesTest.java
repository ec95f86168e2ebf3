package dev.weft.tests;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Covers every module that has been built. The runtime's own test also checks its layers. */
class PackageCyclesTest {
    /** The API and its service interface name each other, so the package {@code dev.weft} itself is left out. */
    @Test
    void noPackagesFormACycle() throws IOException {
        List<Path> outputs;
        try (Stream<Path> found = Files.find(Path.of(".."), 4, (path, _) -> path.endsWith("target/classes"))) {
            outputs = found.toList();
        }
        JavaClasses classes = new ClassFileImporter().importPaths(outputs);
        assertThat(classes.containPackage("dev.weft.controller")).isTrue();
        slices().matching("dev.weft.(**)").should().beFreeOfCycles().check(classes);
    }
}
