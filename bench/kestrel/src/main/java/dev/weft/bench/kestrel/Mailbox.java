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
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(PATIENCE_MINUTES);
        while (message == null) {
            long left = deadline - System.nanoTime();
            if (left <= 0) {
                throw new IllegalStateException("another part was silent for " + PATIENCE_MINUTES + " minutes");
            }
            wait(TimeUnit.NANOSECONDS.toMillis(left) + 1);
        }
        return message;
    }
}
