package dev.weft.thread.transaction;

import dev.weft.spi.InterruptWatch;
import dev.weft.spi.Signals;
import dev.weft.thread.head.InterruptLog;
import dev.weft.thread.state.ThreadSegment;

/** The signals of one attempt of a transaction. An attempt that runs again is undone, and so is its use of them. For the thread's origin. */
final class AttemptSignals implements AutoCloseable {
    private final ThreadSegment segment;
    private final InterruptWatch watch;
    private final InterruptLog.Mark mark;
    private final long uses;
    private final boolean beganInterrupted;

    AttemptSignals(ThreadSegment segment) {
        this.segment = segment;
        try (var _ = segment.loop().lock()) {
            mark = segment.interrupts().mark();
            watch = InterruptWatch.open(() -> noteInterrupt(segment));
            Signals signals = segment.signals();
            uses = signals == null ? 0 : signals.uses();
            beganInterrupted = signals == null ? segment.isInterrupted() : signals.hasInterrupt();
        }
    }

    private static void noteInterrupt(ThreadSegment segment) {
        try (var _ = segment.loop().lock()) {
            if (!segment.isInterrupting()) {
                segment.ownInterrupts().noteDirect();
            }
        }
    }

    /** Gives the next attempt the signals that this one had. One that is still pending merges with itself. */
    void restore(Throwable thrown) {
        try (var _ = segment.loop().lock()) {
            Signals signals = segment.signals();
            boolean wasCancelled = signals != null && signals.restoreSince(uses);
            if (beganInterrupted
                    || segment.interrupts().hasInterruptSince(mark)
                    || (!wasCancelled && thrown instanceof InterruptedException)) {
                if (signals == null) {
                    Thread.currentThread().interrupt();
                } else {
                    signals.interrupt();
                }
            }
        }
    }

    @Override
    public void close() {
        watch.close();
    }
}
