package dev.weft.objects.task;

import dev.weft.loop.CompleterPatch;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.StreamStep;
import dev.weft.thread.state.StreamWorkers;
import dev.weft.values.reflect.WeakIdentityMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountedCompleter;

/**
 * Ties the pieces into which the JDK splits a parallel operation to the frame that waits for them. So whatever code a piece runs
 * is a {@link StreamStep} of that frame, with or without a {@link TaskWrapper}.
 */
public final class StreamPieces {
    /** The pieces that have not begun. */
    private static final WeakIdentityMap<Frame> WAITING = new WeakIdentityMap<>();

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
        Frame waiting = ((CountedCompleter<?>) piece).getCompleter() == null ? CurrentThreads.frame() : null;
        if (waiting != null) {
            Tasks.fork();
        } else {
            waiting = StreamStep.waiting();
        }
        if (waiting != null) {
            WAITING.put(piece, waiting);
        }
    }

    private static void compute(Object piece) {
        Frame waiting = WAITING.isEmpty() ? null : WAITING.get(piece);
        if (waiting != null) {
            WAITING.remove(piece);
        }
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
