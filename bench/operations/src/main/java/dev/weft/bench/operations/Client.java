package dev.weft.bench.operations;

import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.local.UserError;
import java.io.IOException;

/** A process that takes orders; see {@code app.Orders}. */
final class Client implements AutoCloseable {
    static final String MAIN = "dev.weft.bench.operations.app.Orders";

    private final Process process;

    /** Returns once its main method runs. */
    Client(ProcessBuilder command) throws IOException {
        process = Lifetime.OWNED.start(command.redirectError(ProcessBuilder.Redirect.INHERIT));
        ask("hello");
    }

    Client(LocalCluster cluster) throws IOException {
        this(cluster, "timer");
    }

    Client(LocalCluster cluster, String name) throws IOException {
        this(cluster.client(name, MAIN));
    }

    String ask(String order) throws IOException {
        process.outputWriter().append(order).append('\n').flush();
        String answer = process.inputReader().readLine();
        if (answer == null) {
            throw new UserError("the client failed at `" + order + "`");
        }
        return answer;
    }

    void kill() {
        process.destroyForcibly();
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
    }
}
