package dev.weft.loop;

import dev.weft.jdk.JdkMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** The last things that a process does. */
public final class JvmExit {
    private static final int LAST_SHUTDOWN_SLOT = 9;
    private static final List<Runnable> STOPS = new CopyOnWriteArrayList<>();

    private JvmExit() {}

    /** Runs it once the application's shutdown hooks have ended, since they may still call shared objects. They may call this too. */
    public static synchronized void add(Runnable stop) {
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
        JdkMethod.ADD_SHUTDOWN_SLOT.call(LAST_SHUTDOWN_SLOT, true, onOwnThread);
    }
}
