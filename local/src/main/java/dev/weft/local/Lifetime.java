package dev.weft.local;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** How long a started process lives. Either way it has its own session, so Ctrl-C reaches only the starter. */
public enum Lifetime {
    /** Until it is stopped. */
    DETACHED(List.of("setsid")),

    /** No longer than this JVM: the kernel kills it, even if this JVM is killed or the process is frozen. */
    OWNED(List.of("setsid", "setpriv", "--pdeathsig", "KILL"));

    /** The kernel sends that signal when the starting thread ends, so all starts come from one that never does. */
    private static final ExecutorService STARTER = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("process-starter").daemon().factory());

    @SuppressWarnings("ImmutableEnumChecker") // from List.of
    private final List<String> prefix;

    Lifetime(List<String> prefix) {
        this.prefix = prefix;
    }

    /** Starts the process. The wrappers replace themselves with it, so the pid is its own. */
    public Process start(ProcessBuilder builder) {
        List<String> command = builder.command();
        builder.command(Stream.concat(prefix.stream(), command.stream()).toList());
        try {
            return CompletableFuture.supplyAsync(() -> startNow(builder), STARTER)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof UserError error ? error : e;
        } finally {
            builder.command(command);
        }
    }

    private static Process startNow(ProcessBuilder builder) {
        try {
            return builder.start();
        } catch (IOException e) {
            throw new UserError(e.getMessage() + "; Weft starts processes with util-linux's setsid and setpriv", e);
        }
    }
}
