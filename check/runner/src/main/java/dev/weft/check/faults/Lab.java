package dev.weft.check.faults;

import dev.weft.local.Installation;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalProcess;
import dev.weft.local.Role;
import dev.weft.local.Undo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What root's faults need: a network, disks and clocks of the check's own. It exists only inside private network and
 * mount namespaces, so the machine never sees it, and the kernel takes it down however the check ends.
 */
public final class Lab implements AutoCloseable {
    private static final String INSIDE = "weft.check.namespaces";

    final Switch network;
    final Disks disks;
    final Optional<WallClocks> clocks;

    public Lab(Path folder, boolean withClocks) throws IOException {
        if (!isInside()) {
            throw new IllegalStateException("a lab needs namespaces of its own");
        }
        network = new Switch(folder.resolve("network"));
        disks = new Disks(folder.resolve("disks"));
        clocks = withClocks ? Optional.of(new WallClocks(folder.resolve("clocks"))) : Optional.empty();
    }

    public static boolean isInside() {
        return Boolean.getBoolean(INSIDE);
    }

    /** Runs a weft command in new namespaces, and returns its exit code. */
    public static int runInside(List<String> args) {
        Shell.run("unshare", "--net", "--mount", "nft", "list", "tables");
        ProcessBuilder command = Installation.current()
                .command(Role.CHECK, List.of("-D" + INSIDE + "=true"), args)
                .inheritIO();
        command.command().addAll(0, List.of("unshare", "--net", "--mount"));
        Process inside = Lifetime.OWNED.start(command);
        try (Undo _ = new Undo(() -> {
            inside.destroy();
            inside.onExit().join();
        })) {
            return inside.onExit().join().exitValue();
        }
    }

    public String host(String process) {
        return network.host(process);
    }

    public void fit(LocalProcess process, ProcessBuilder command) {
        disks.provide(process.dataDir());
        fit(process.name(), command);
    }

    public void fit(String process, ProcessBuilder command) {
        List<String> words = new ArrayList<>(network.prefix(process));
        words.addAll(command.command());
        command.command(words);
        clocks.ifPresent(all -> all.fit(process, command));
    }

    @Override
    public void close() {
        disks.removeAll();
        network.unplugAll();
    }
}
