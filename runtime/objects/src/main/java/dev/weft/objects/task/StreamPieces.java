package dev.weft.objects.task;

import dev.weft.loop.CompleterPatch;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Lineage;
import dev.weft.thread.state.Standing;
import dev.weft.thread.state.StreamStep;
import dev.weft.thread.state.StreamWorkers;
import dev.weft.thread.state.TaskGroup.Ties;
import dev.weft.values.reflect.WeakIdentityMap;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountedCompleter;
import org.jspecify.annotations.Nullable;

/**
 * Ties the pieces into which the JDK splits a parallel operation to the frame that waits for them. So whatever code a piece runs
 * is a {@link StreamStep} of that frame, with or without a {@link TaskWrapper}.
 */
public final class StreamPieces {
    private record Origin(Lineage lineage, @Nullable Frame waiting) {}

    private static final Origin NOBODY = new Origin(Lineage.NONE, null);

    /** An entry lasts as long as its piece, since a piece of {@code forEach} forks itself and runs again. */
    private static final WeakIdentityMap<Origin> ORIGINS = new WeakIdentityMap<>();

    /** Spares a process without such pieces the look-up. Whoever runs one has seen it set. */
    private static boolean any;

    private StreamPieces() {}

    /** Called before any application code runs. */
    public static void prepare() {
        CompleterPatch.observe(StreamPieces::made, StreamPieces::compute);
    }

    /** The application's own completers are tasks. What a class's initialiser starts must not fail with a call. */
    private static void made(Object piece) {
        if (piece.getClass().getClassLoader() != null || ClassInits.isRunning(Thread.currentThread())) {
            return;
        }
        Lineage lineage = Lineage.here();

        Frame waiting = ((CountedCompleter<?>) piece).getCompleter() == null ? CurrentThreads.frame() : null;
        if (waiting != null) {
            Tasks.fork();
        } else {
            waiting = StreamStep.waiting();
        }
        if (waiting != null || !lineage.isNone()) {
            any = true;
            ORIGINS.put(piece, new Origin(lineage, waiting));
        }
    }

    private static void compute(Object piece) {
        Origin origin = any ? Objects.requireNonNullElse(ORIGINS.get(piece), NOBODY) : NOBODY;

        Standing standing =
                piece.getClass().getClassLoader() != null ? null : Standing.begin(origin.lineage, Ties.NONE);
        try {
            computeAsStep(piece, origin.waiting);
        } finally {
            Standing.end(standing);
        }
    }

    private static void computeAsStep(Object piece, @Nullable Frame waiting) {
        StreamStep step = StreamStep.begin(waiting);
        try {
            if (waiting == null || waiting.running == Thread.currentThread()) {
                ((CountedCompleter<?>) piece).compute();
            } else {
                computeAsWorker((CountedCompleter<?>) piece, waiting);
            }
        } finally {
            StreamStep.end(step);
        }
    }

    private static void computeAsWorker(CountedCompleter<?> piece, Frame waiting) {
        try {
            if (!StreamWorkers.begin(waiting)) {
                throw new CancellationException("the call that ran this parallel stream has failed");
            }
            piece.compute();
        } finally {
            StreamWorkers.end(waiting);
        }
    }
}
