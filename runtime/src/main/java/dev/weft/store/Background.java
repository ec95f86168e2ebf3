package dev.weft.store;

import dev.weft.loop.Loop;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs disk work off the loop, in the order given, and brings each outcome back under the loop lock. */
final class Background {
    private final Loop loop;
    private final Executor executor;
    private boolean stopped;

    Background(Loop loop, Executor executor) {
        this.loop = loop;
        this.executor = executor;
    }

    /** The outcome is what the work threw, or null. */
    void run(Work work, Consumer<@Nullable Throwable> outcome) {
        if (!stopped) {
            executor.execute(() -> {
                Throwable failure = attempt(work);
                loop.execute(() -> {
                    if (!stopped) {
                        outcome.accept(failure);
                    }
                });
            });
        }
    }

    /** Starts no more work, and reports no more outcomes. */
    void stop() {
        stopped = true;
    }

    private static @Nullable Throwable attempt(Work work) {
        try {
            work.run();
            return null;
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            return e;
        }
    }

    interface Work {
        void run() throws IOException;
    }
}
