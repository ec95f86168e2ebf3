package dev.weft.local.os;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.stream.Stream;

/** Work on a folder and all that it holds. */
public final class Folders {
    private Folders() {}

    /** Does nothing if it is not there. Follows no links. */
    public static void delete(Path folder) {
        if (!Files.exists(folder)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Copies a file, or a folder with all that it holds or links to, to a path that does not exist. */
    public static void copy(Path from, Path to) {
        try (Stream<Path> paths = Files.walk(from.toRealPath(), FileVisitOption.FOLLOW_LINKS)) {
            Path source = from.toRealPath();
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The length of all its files. They may come and go meanwhile. */
    public static long size(Path folder) {
        File[] children = folder.toFile().listFiles();
        return children == null
                ? folder.toFile().length()
                : Stream.of(children).mapToLong(child -> size(child.toPath())).sum();
    }
}
