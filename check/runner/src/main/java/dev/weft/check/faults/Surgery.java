package dev.weft.check.faults;

import dev.weft.local.os.Folders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damage to the data folder of a dead process, done without knowing its formats. */
final class Surgery {
    private Surgery() {}

    /** The end of what was last written turns to zeros or to noise, as if a write had been torn. */
    static void tear(Path folder, RandomGenerator random) throws IOException {
        Optional<Path> newest = files(folder).stream()
                .max(Comparator.comparingLong(file -> file.toFile().lastModified()));
        if (newest.isPresent()) {
            int end = contentLength(newest.get());
            byte[] tail = new byte[Math.min(end, random.nextInt(1, 4_096))];
            if (random.nextBoolean()) {
                random.nextBytes(tail);
            }
            overwrite(newest.get(), end - tail.length, tail);
        }
    }

    /** A few bytes change in about half of the files, and in one at least. */
    static void corrupt(Path folder, RandomGenerator random) throws IOException {
        List<Path> files = new ArrayList<>(files(folder));
        Collections.shuffle(files, random);
        for (Path file : files.subList(0, Math.ceilDiv(files.size(), 2))) {
            int length = contentLength(file);
            byte[] noise = new byte[Math.min(length, 8)];
            random.nextBytes(noise);
            overwrite(file, random.nextInt(length - noise.length + 1), noise);
        }
    }

    /** The folder itself stays, since it may be a mount point. */
    static void empty(Path folder) throws IOException {
        children(folder).forEach(Folders::delete);
    }

    static void restore(Path folder, Path copy) throws IOException {
        empty(folder);
        for (Path child : children(copy)) {
            Folders.copy(child, folder.resolve(child.getFileName()));
        }
    }

    private static List<Path> children(Path folder) throws IOException {
        try (Stream<Path> children = Files.list(folder)) {
            return children.toList();
        }
    }

    private static List<Path> files(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.filter(
                            path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                    .sorted()
                    .toList();
        }
    }

    /** Logs are filled with zeros ahead of use, and damage there would prove little. */
    private static int contentLength(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == 0) {
            length--;
        }
        return length;
    }

    private static void overwrite(Path file, long position, byte[] bytes) throws IOException {
        try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
            out.seek(position);
            out.write(bytes);
        }
    }
}
