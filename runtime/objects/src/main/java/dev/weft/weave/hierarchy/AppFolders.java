package dev.weft.weave.hierarchy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What a folder means where an application's jar is expected. */
final class AppFolders {
    private AppFolders() {}

    /** The entry itself and then, if it is a folder, its jars in the order of their paths. */
    static Stream<Path> withJars(Path entry) {
        if (!Files.isDirectory(entry)) {
            return Stream.of(entry);
        }
        List<Path> files;
        try (Stream<Path> all = Files.walk(entry, FileVisitOption.FOLLOW_LINKS)) {
            files = all.filter(file -> !Files.isDirectory(file)).sorted().toList();
        } catch (IOException | UncheckedIOException e) {
            throw new IllegalArgumentException("cannot read the folder " + entry + " (" + e.getMessage() + ")", e);
        }
        // Among classes, a jar in a package's folder is a resource.
        boolean hasClasses = files.stream().anyMatch(file -> file.toString().endsWith(".class"));
        return Stream.concat(
                Stream.of(entry),
                files.stream()
                        .filter(file -> file.toString().endsWith(".jar"))
                        .filter(jar -> !hasClasses || entry.relativize(jar).getNameCount() == 1));
    }
}
