package dev.weft.cli.common;

import dev.weft.local.UserError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;

/** What the commands that run until they are stopped have in common. */
public final class Serving {
    private Serving() {}

    /** Starts a node, client or controller. Whatever keeps it from starting is the operator's to mend. */
    public static <T> T start(String name, Callable<T> start) {
        try {
            return start.call();
        } catch (IOException | UncheckedIOException | IllegalArgumentException | IllegalStateException e) {
            throw new UserError(name + " cannot start: " + e.getMessage(), e);
        } catch (RuntimeException e) {
            throw e;
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    /** Never returns: a signal ends the JVM. */
    public static void untilStopped() throws InterruptedException {
        Thread.currentThread().join();
    }
}
