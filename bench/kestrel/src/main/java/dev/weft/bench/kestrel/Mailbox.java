package dev.weft.bench.kestrel;

import dev.weft.Shared;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Carries one message between the machines that share a region's load. */
@Shared
public class Mailbox {
    private static final long PATIENCE_MINUTES = 10;

    private long @Nullable [] message;

    public synchronized void post(long[] numbers) {
        message = numbers;
        notifyAll();
    }

    public synchronized long[] await() throws InterruptedException {
        if (message == null) {
            wait(TimeUnit.MINUTES.toMillis(PATIENCE_MINUTES));
        }
        if (message == null) {
            throw new IllegalStateException("another part of the run was silent for " + PATIENCE_MINUTES + " minutes");
        }
        return message;
    }
}
