package dev.weft.cli.common;

import dev.weft.jdk.JdkMethod;
import dev.weft.local.UserError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** What the commands that run until they are stopped have in common. */
public final class Serving {
    private static final int LAST_SHUTDOWN_SLOT = 9;
    private static final List<Runnable> STOPS = new CopyOnWriteArrayList<>();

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

    /** Runs it once the application's shutdown hooks have ended, since they may still call shared objects. */
    public static synchronized void atExit(Runnable stop) {
        if (STOPS.isEmpty()) {
            takeLastShutdownSlot();
        }
        STOPS.add(stop);
    }

    /** Public hooks all run at once. The JDK's own slots run in order, and those hooks are in the second. */
    private static void takeLastShutdownSlot() {
        // The thread that called System.exit runs the slot, and leaving the cluster may interrupt it.
        Runnable onOwnThread = () -> CompletableFuture.runAsync(
                        () -> STOPS.forEach(Runnable::run), Thread.ofPlatform().name("stop")::start)
                .join();
        JdkMethod.ADD_SHUTDOWN_SLOT.call(LAST_SHUTDOWN_SLOT, false, onOwnThread);
    }

    /** Never returns: a signal ends the JVM. */
    public static void untilStopped() throws InterruptedException {
        Thread.currentThread().join();
    }
}
