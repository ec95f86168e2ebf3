package dev.weft.config;

import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Makes the files of keys, saved state and logs. They are for their owner alone, whatever the umask. */
public final class PrivateFiles {
    private static final Set<PosixFilePermission> OWNER = PosixFilePermissions.fromString("rwx------");
    private static final Set<PosixFilePermission> SECRET = PosixFilePermissions.fromString("rwxr-----");

    /** Makes a file private from its creation. */
    public static final FileAttribute<?> FILE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private PrivateFiles() {}

    /** Makes the folder and its missing parents, durably. One that exists keeps its mode, since it may hold others' files. */
    public static void createFolder(Path folder) throws IOException {
        Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(OWNER));
        // Any of the names may be new, also if an earlier process made it and died. Weft can read the folders that it
        // made.
        for (Path above = folder.toRealPath().getParent();
                above != null && Files.isWritable(above) && Files.isReadable(above);
                above = above.getParent()) {
            sync(above);
        }
    }

    /** Makes a folder that only Weft uses. One that exists is closed to other users, and so is all that it holds. */
    public static void claimFolder(Path folder) throws IOException {
        createFolder(folder);
        if (!OWNER.containsAll(Files.getPosixFilePermissions(folder))) {
            try {
                Files.setPosixFilePermissions(folder, OWNER);
            } catch (IOException e) {
                throw new IOException(
                        folder + " is open to other users, and this user cannot close it; give a folder that this user"
                                + " owns, such as a new one inside it",
                        e);
            }
        }
    }

    /** Makes or replaces the file. It is private from its creation, and after a power cut it is the old one or the new. */
    public static void replace(Path file, String text) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        Files.deleteIfExists(draft);
        Files.writeString(Files.createFile(draft, FILE), text);
        publish(draft, file);
    }

    /** Gives a finished file its name in the same folder, durably. It takes the place of any that has that name. */
    public static void publish(Path draft, Path file) throws IOException {
        sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        syncName(file);
    }

    /** Gives a finished file a second name in the same folder, durably, or throws FileAlreadyExistsException. */
    public static void publishNew(Path draft, Path file) throws IOException {
        sync(draft);
        Files.createLink(file, draft); // a move cannot both test the name and take it
        syncName(file);
    }

    private static void syncName(Path file) throws IOException {
        sync(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    }

    /** Makes a file's contents durable, or the names in a folder. */
    public static void sync(Path path) throws IOException {
        // A plain FileChannel would fail on an interrupted thread. This one forces in the calling thread too.
        try (var channel = AsynchronousFileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Makes a folder durable with all that it holds, and its own name. */
    public static void syncTree(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path path : paths.toList()) {
                sync(path);
            }
        }
        syncName(folder);
    }

    /** Throws {@link ConfigException} if the file is missing or open to other users. Its group may read it, as with a container's secrets. */
    public static void require(Path file) {
        Set<PosixFilePermission> permissions;
        try {
            permissions = Files.getPosixFilePermissions(file);
        } catch (IOException e) {
            throw new ConfigException("cannot read " + file + " (" + e + "); check its path and its owner", e);
        }
        if (!SECRET.containsAll(permissions)) {
            throw new ConfigException(file + " is open to other users (" + PosixFilePermissions.toString(permissions)
                    + "), and it is a secret; run: chmod 600 " + file);
        }
    }
}
