package dev.weft.local;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import dev.weft.config.ClusterConfig;
import dev.weft.config.PrivateFiles;
import dev.weft.local.os.Folders;
import dev.weft.weave.hierarchy.ClassPath;
import dev.weft.wire.Bytes;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A local cluster's files: its {@link ClusterConfig}, its {@link Roster}, the application in {@code weft-app/}, and each
 * process's {@code data/NAME/} and {@code logs/NAME.log}.
 */
final class ClusterFolder {
    private static final int FORMAT = 1;
    private static final String APP = "weft-app";
    private static final String CONFIG_DRAFT = "config.draft";
    private static final String CONFIG_STAGED = "config.new";
    private static final Gson GSON = new GsonBuilder().setPrettyPrinting().create();

    /** A JVM may hold only one lock on a file, whichever thread asks. */
    private static final Object JVM_LOCK = new Object();

    private record Stored(
            int format, long checksum, @Nullable Roster roster) {}

    /** Work that needs the folder to itself. */
    interface Change<T> {
        T apply() throws IOException;
    }

    private final Path dir;

    ClusterFolder(Path dir) {
        this.dir = dir.toAbsolutePath().normalize();
    }

    Path dir() {
        return dir;
    }

    boolean isUsed() {
        return Files.exists(rosterFile());
    }

    /** Refuses a new cluster if the user has something under a name that a cluster empties or deletes. */
    void requireNamesFree() {
        for (String name : List.of(APP, CONFIG_DRAFT, CONFIG_STAGED)) {
            if (Files.exists(dir.resolve(name))) {
                throw new UserError(
                        dir.resolve(name) + " is in the way of a new cluster; move it, or choose another folder");
            }
        }
    }

    /** Runs the change while no other command changes this cluster. Readers need no lock: files change by rename. */
    <T> T locked(Change<T> change) {
        synchronized (JVM_LOCK) {
            try {
                PrivateFiles.claimFolder(dir.resolve("logs"));
                try (FileChannel file = FileChannel.open(
                                dir.resolve("local.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                        FileLock _ = file.lock()) {
                    return change.apply();
                }
            } catch (IOException e) {
                throw new UserError("cannot write in " + dir + " (" + e + "); give a folder that you may write", e);
            }
        }
    }

    Roster read() {
        try {
            Stored stored = GSON.fromJson(Files.readString(rosterFile()), Stored.class);
            if (stored != null && stored.format() > FORMAT) {
                throw new UserError(rosterFile() + " was written by a later Weft; use that one");
            }
            if (stored == null || stored.roster() == null || stored.checksum() != checksum(stored.roster())) {
                throw new JsonParseException("wrong checksum");
            }
            return stored.roster();
        } catch (NoSuchFileException e) {
            throw new UserError(dir + " holds no local cluster; start one there with `weft cluster up`", e);
        } catch (IOException | JsonParseException e) {
            throw new UserError("cannot read " + rosterFile() + " (" + e.getMessage() + "); restore it from a copy", e);
        }
    }

    void write(Roster roster) throws IOException {
        PrivateFiles.replace(rosterFile(), GSON.toJson(new Stored(FORMAT, checksum(roster), roster)));
    }

    LocalProcess describe(Roster roster, Roster.Entry entry) {
        boolean ours = !runsInAnotherFolder(entry.pid());
        return new LocalProcess(
                entry.name(),
                entry.role(),
                roster.machineOf(entry),
                Objects.requireNonNullElse(entry.zone(), ""),
                entry.address(),
                dir.resolve("data").resolve(entry.name()),
                dir.resolve("logs").resolve(entry.name() + ".log"),
                ours ? entry.pid() : 0,
                entry.startTicks());
    }

    /** A copied folder lists its original's processes, which are not ours to stop. */
    private boolean runsInAnotherFolder(long pid) {
        try {
            return !Files.isSameFile(Path.of("/proc/" + pid + "/cwd"), dir);
        } catch (IOException e) {
            return false;
        }
    }

    List<Path> app(Roster roster) {
        return jars(appFolder(roster.appVersion()));
    }

    /** The roster's application, and each earlier one that is still kept. */
    List<List<Path>> apps(Roster roster) {
        return IntStream.rangeClosed(1, roster.appVersion())
                .mapToObj(version -> jars(appFolder(version)))
                .filter(jars -> !jars.isEmpty())
                .toList();
    }

    /**
     * Keeps a copy, so that a restarted node runs the same code as the others, whatever was rebuilt meanwhile. It goes
     * beside the earlier ones, which running nodes still read, and counts once the returned roster is written.
     */
    Roster installApp(Roster roster, List<Path> app) throws IOException {
        List<Path> jars = ClassPath.ofApplication(app).parts();
        Roster next = roster.withNextApp();
        Path copy = appFolder(next.appVersion());
        Folders.delete(copy);
        PrivateFiles.claimFolder(dir.resolve(APP));
        Files.createDirectories(copy);
        for (int i = 0; i < jars.size(); i++) {
            Folders.copy(jars.get(i), jar(copy, i + 1));
        }
        PrivateFiles.syncTree(copy);
        return next;
    }

    void removeEarlierApps(Roster roster) {
        IntStream.range(1, roster.appVersion()).mapToObj(this::appFolder).forEach(Folders::delete);
    }

    /** Replaces the configuration. If that is cut short, {@link #finishReplacingConfig} completes it. */
    void replaceConfig(ClusterConfig config) throws IOException {
        Path draft = dir.resolve(CONFIG_DRAFT);
        Folders.delete(draft);
        config.save(draft);
        Files.move(draft, dir.resolve(CONFIG_STAGED), StandardCopyOption.ATOMIC_MOVE);
        finishReplacingConfig();
    }

    void finishReplacingConfig() throws IOException {
        Path staged = dir.resolve(CONFIG_STAGED);
        if (Files.isDirectory(staged)) {
            try (Stream<Path> files = Files.list(staged)) {
                for (Path file : files.toList()) {
                    Files.move(file, dir.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
                }
            }
            Files.delete(staged);
            PrivateFiles.sync(dir);
        }
    }

    private Path appFolder(int version) {
        return dir.resolve(APP).resolve(Integer.toString(version));
    }

    private static List<Path> jars(Path appFolder) {
        return IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> jar(appFolder, number))
                .takeWhile(Files::exists)
                .toList();
    }

    private static Path jar(Path appFolder, int number) {
        return appFolder.resolve("app-" + number + ".jar");
    }

    private Path rosterFile() {
        return dir.resolve("local.json");
    }

    private static long checksum(Roster roster) {
        return Integer.toUnsignedLong(Bytes.checksum(GSON.toJson(roster)));
    }
}
