package dev.weft.tests.feeds;

import dev.weft.local.Ports;
import dev.weft.local.Signals;
import dev.weft.local.os.Folders;
import dev.weft.tests.harness.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A PostgreSQL server of a test's own, on a free port of loopback. */
final class Postgres implements AutoCloseable {
    private static final Path DEBIANS = Path.of("/usr/lib/postgresql");

    /** The server refuses to run as root, and is then given to this user. */
    private static final String UNPRIVILEGED = "nobody";

    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

    private final Path programs;
    private final Ports ports = new Ports();
    private final int port = ports.reserveAny();

    /** That user may be unable to enter the tests' own temporary folder. */
    private final Path data = Files.createTempDirectory(Path.of("/tmp"), "weft-postgres");

    private Command server;

    /** The folder of the server's programs, if they are installed. */
    static Optional<Path> programs() throws IOException {
        if (!Files.isDirectory(DEBIANS)) {
            return Command.onPath("initdb").map(Path::getParent);
        }
        try (Stream<Path> versions = Files.list(DEBIANS)) {
            return versions.map(version -> version.resolve("bin"))
                    .filter(bin -> Files.exists(bin.resolve("initdb")))
                    .max(Path::compareTo);
        }
    }

    Postgres(Path programs) throws IOException, InterruptedException {
        this.programs = programs;
        if (IS_ROOT) {
            Files.setOwner(
                    data, data.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(UNPRIVILEGED));
        }
        run("initdb", "--username=weft", "--auth=trust", "--no-sync", "--no-locale", "--encoding=UTF8")
                .awaitSuccess();
    }

    String url() {
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=weft";
    }

    void start() throws InterruptedException {
        server = run("postgres", "-h", "127.0.0.1", "-p", "" + port, "-k", "");
        server.awaitLine("ready to accept connections");
    }

    /** It ends at once, and recovers from its log at its next start. */
    void crash() {
        Signals.send("QUIT", server.process().pid());
        server.process().onExit().join();
    }

    private Command run(String program, String... options) {
        List<String> words = new ArrayList<>();
        if (IS_ROOT) {
            words.addAll(List.of("setpriv", "--reuid", UNPRIVILEGED, "--regid", "65534", "--clear-groups"));
            words.addAll(List.of("--pdeathsig", "keep"));
        }
        words.addAll(List.of(programs.resolve(program).toString(), "-D", data.toString()));
        words.addAll(List.of(options));
        return Command.start(new ProcessBuilder(words).directory(data.toFile()));
    }

    @Override
    public void close() {
        if (server != null && server.process().isAlive()) {
            crash();
        }
        ports.close();
        Folders.delete(data);
    }
}
