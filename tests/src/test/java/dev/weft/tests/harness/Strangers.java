package dev.weft.tests.harness;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Calls without the monitor that change what another thread's hold has changed. Such a call may have to wait for the
 * end of that hold, so a test gives it time, ends the hold, and only then joins it.
 */
public final class Strangers {
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private Strangers() {}

    /** Starts the call, and {@linkplain #giveTime gives it time}. */
    public static LogicalThread<?> call(Runnable call) throws InterruptedException {
        LogicalThread<?> stranger = Weft.start(() -> {
            call.run();
            return null;
        });
        giveTime(stranger);
        return stranger;
    }

    /** Returns once the thread has ended, or has taken so long that it must be waiting for the holder. */
    public static void giveTime(LogicalThread<?> stranger) throws InterruptedException {
        try {
            stranger.join(PATIENCE);
        } catch (ExecutionException | TimeoutException e) {
            // The test judges the outcome when it joins the thread.
        }
    }
}
