package dev.weft.store.disk;

import dev.weft.loop.Loop;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one piece of disk work at a time off the loop, and brings its outcome back under the loop lock.
 *
 * <p>The worker wakes the loop only for a failure, or if the outcome is awaited. It sets {@link #finished} and then reads
 * {@link #awaited}, and the loop does the reverse, so at least one of them sees the other.
 */
public final class Background {
    private final Loop loop;
    private final Executor executor;
    private final Runnable perform = this::perform;
    private final Runnable collect = this::collect;
    private boolean stopped;

    /** Set from the start of the work until its outcome is reported. */
    private @Nullable Consumer<@Nullable Throwable> outcome;

    private Work work = () -> {};
    private @Nullable Throwable failure;
    private volatile boolean finished;
    private volatile boolean awaited;

    public Background(Loop loop, Executor executor) {
        this.loop = loop;
        this.executor = executor;
    }

    /** The outcome is what the work threw, or null. A success is reported only after {@link #await}. */
    public void start(Work next, Consumer<@Nullable Throwable> itsOutcome) {
        if (outcome != null) {
            throw new IllegalStateException("the disk work before has not been reported");
        }
        if (!stopped) {
            work = next;
            outcome = itsOutcome;
            awaited = false;
            executor.execute(perform);
        }
    }

    /** Has the outcome of the present work reported as soon as there is one, but not inside this call. */
    public void await() {
        if (outcome != null && !awaited) {
            awaited = true;
            if (finished) {
                loop.atBatchEnd(collect);
            }
        }
    }

    public boolean running() {
        return outcome != null && !finished;
    }

    /** Starts no more work, and reports no more outcomes. */
    public void stop() {
        stopped = true;
    }

    private void perform() {
        Throwable thrown = null;
        try {
            work.run();
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            thrown = e;
        }
        failure = thrown;
        finished = true;
        if (awaited || thrown != null) {
            loop.execute(collect);
        }
    }

    private void collect() {
        Consumer<@Nullable Throwable> waiting = outcome;
        if (waiting != null && finished && !stopped) {
            finished = false;
            outcome = null;
            waiting.accept(failure);
        }
    }

    public interface Work {
        void run() throws IOException;
    }
}
