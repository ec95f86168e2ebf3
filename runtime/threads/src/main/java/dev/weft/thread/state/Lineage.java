package dev.weft.thread.state;

import dev.weft.model.ThreadId;
import dev.weft.thread.jvm.ClassInits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whose work some code is: the holder or the transaction from which it stems, through any number of tasks. It is taken where code
 * is handed over, and {@link Standing} judges it where that code begins to run.
 *
 * @param monitors the names of those that the holder had at the hand-over
 */
public record Lineage(
        @Nullable ThreadId holder,
        List<Long> monitors,
        @Nullable Transaction transaction) {
    public static final Lineage NONE = new Lineage(null, List.of(), null);

    /** For code that the calling thread hands over now. What a class starts for itself belongs to nobody who happened to load it. */
    public static Lineage here() {
        Lineage lineage = of(ThreadSegments.of(Thread.currentThread()), Standing.current());
        return lineage.isNone() || ClassInits.isRunning(Thread.currentThread()) ? NONE : lineage;
    }

    private static Lineage of(@Nullable ThreadSegment segment, Standing standing) {
        if (segment == null || segment.callChain().size() == 0 || standing.isBesideTransaction) {
            return standing.lineage;
        }
        Transaction active = Transaction.activeIn(segment);
        if (active != null) {
            return new Lineage(null, List.of(), active);
        }
        if (!segment.callChain().holdsAny()) {
            return standing.lineage;
        }
        List<Long> own = Standing.heldBut(segment, standing.foreign);
        return own.isEmpty() ? standing.lineage : new Lineage(segment.id, own, null);
    }

    public boolean isNone() {
        return holder == null && transaction == null;
    }
}
