package dev.weft.check.faults;

import dev.weft.local.Lifetime;
import dev.weft.local.Undo;
import dev.weft.local.UserError;
import dev.weft.local.os.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** A small file system of its own for each data folder, so that it can be filled, frozen or have its power cut. */
final class Disks {
    private static final String SIZE = "4G";

    private final Path images;
    private final Map<Path, Path> mounted = new ConcurrentHashMap<>();

    Disks(Path images) throws IOException {
        this.images = Files.createDirectories(images);
    }

    /** Puts a new disk under the folder, unless it has one. */
    void provide(Path folder) {
        if (!mounted.containsKey(folder)) {
            Path image = images.resolve(folder.getFileName() + ".img");
            Shell.run("truncate", "--size", SIZE, image);
            Shell.run("mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init=1", image);
            Shell.run("mkdir", "-p", folder);
            mount(image, folder);
            mounted.put(folder, image);
            Shell.run("rmdir", folder.resolve("lost+found"));
        }
    }

    /** Leaves no free block until it is closed. */
    Undo fill(Path folder) throws IOException {
        Path filler = own(folder).resolve("filler");
        Shell.run("sh", "-c", "fallocate --length " + SIZE + " \"$0\"; cat /dev/zero >>\"$0\"; true", filler);
        return new Undo(() -> Shell.run("rm", "-f", filler));
    }

    /** Makes every write hang until it is closed. A shell does the thawing, which it does even if this JVM is killed. */
    Undo stall(Path folder) throws IOException {
        Process freezer = Lifetime.DETACHED.start(new ProcessBuilder(
                "sh",
                "-c",
                "trap '' PIPE; fsfreeze --freeze \"$0\" && { echo; read -r _; fsfreeze --unfreeze \"$0\"; }",
                own(folder).toString()));
        if (freezer.getInputStream().read() < 0) {
            throw new UserError(
                    "cannot freeze " + folder + ": " + freezer.errorReader().readLine());
        }
        return new Undo(() -> {
            try {
                freezer.getOutputStream().close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            freezer.onExit().join();
        });
    }

    /** Shuts the file system down without flushing, so that all that was not synced is lost. */
    void cutPower(Path folder) {
        Shell.run("xfs_io", "-x", "-c", "shutdown", own(folder));
    }

    /** Mounts it again after {@link #cutPower}, once its process is dead. */
    void restorePower(Path folder) {
        Shell.run("umount", own(folder));
        mount(Objects.requireNonNull(mounted.get(folder)), folder);
    }

    void removeAll() {
        mounted.keySet().forEach(folder -> Shell.run("umount", "--lazy", folder));
        Folders.delete(images);
    }

    private static void mount(Path image, Path folder) {
        Shell.run("mount", "-o", "loop,noinit_itable", image, folder);
    }

    private Path own(Path folder) {
        if (!mounted.containsKey(folder)) {
            throw new IllegalArgumentException(folder + " is not on a disk made for this check");
        }
        return folder;
    }
}
