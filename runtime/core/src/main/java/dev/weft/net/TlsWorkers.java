package dev.weft.net;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Runs the steps of handshakes beside the loop, which a thousand new connections would otherwise stop. What this process has dialled
 * or answered goes before a newcomer. So under a flood the handshakes that begin also end, and the process's own do not queue behind it.
 */
final class TlsWorkers {
    private final Executor threads;
    private final Executor loop;
    private final Queue<Runnable> begun = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> newcomers = new ConcurrentLinkedQueue<>();

    /** @param loop runs a task in the loop's turn */
    TlsWorkers(Executor threads, Executor loop) {
        this.threads = threads;
        this.loop = loop;
    }

    /** Runs the step on another thread, and what follows in the loop's turn. */
    void run(boolean hasBegun, Runnable step, Runnable then) {
        (hasBegun ? begun : newcomers).add(() -> {
            try {
                step.run();
            } finally {
                loop.execute(then);
            }
        });
        threads.execute(() -> next().run());
    }

    /** There is one for each call. */
    private synchronized Runnable next() {
        return (begun.isEmpty() ? newcomers : begun).remove();
    }
}
