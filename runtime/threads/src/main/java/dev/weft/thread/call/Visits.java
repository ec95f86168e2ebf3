package dev.weft.thread.call;

import dev.weft.ThreadFailedError;
import dev.weft.jdk.JdkAccess;
import dev.weft.loop.Attention;
import dev.weft.thread.jvm.FrameMemo;
import dev.weft.thread.jvm.ThreadLocals;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The life of a Java thread that runs another member's logical thread here. It serves incoming calls, and rewinds the
 * {@linkplain dev.weft.thread.state.FrameStack unwound} frames whose calls have ended, the innermost first. When there is nothing to do it gives
 * the segment up, unless something may know it. A thread that nothing has come to know may go on with another segment.
 *
 * <p>Invariant: a segment with frames lacks a Java thread only while it is alive, and blocked just as if it had parked in its innermost call.
 */
public final class Visits {
    private final ThreadSegments segments;
    private final IncomingCalls incoming;
    private final Invocations invocations;
    private final MovedFrames moved;
    private final ClassLoader loader;
    private final BooleanSupplier job = this::runJob;
    private final Runnable alone = this::runAlone;

    public Visits(
            ThreadSegments segments,
            IncomingCalls incoming,
            Invocations invocations,
            MovedFrames moved,
            ClassLoader loader) {
        this.moved = moved;
        this.loader = loader;
        this.segments = segments;
        this.incoming = incoming;
        this.invocations = invocations;
    }

    /** See {@code Upcalls.submitJob}. */
    public void submitJob(ThreadSegment segment) {
        segment.loop().submit(job, segment);
    }

    /** See {@code Upcalls.startThread}. */
    public void startThread(ThreadSegment segment) {
        segments.newThread(segment, alone).start();
    }

    /** Whether the application or the runtime could tell another Java thread from the calling one, which runs the segment. */
    static boolean needsItsThread(ThreadSegment segment) {
        return segment.keepsThread() || segment.locks().held() > 0 || ThreadLocals.areInUse();
    }

    /** Returns whether the Java thread may run another segment. */
    private boolean runJob() {
        Thread own = beginJob(loader);
        ThreadSegment segment = Objects.requireNonNull(ThreadSegments.of(own));
        run(segment, true);
        return !segment.keepsThread() && isAsGoodAsNew(own);
    }

    /** What the calling Java thread has noted was about the job that it ran before. Returns that thread. */
    static Thread beginJob(ClassLoader loader) {
        Thread own = Thread.currentThread();
        FrameMemo.forget(own);
        Attention.forgetExcuse();
        if (own.getContextClassLoader() != loader) {
            own.setContextClassLoader(loader);
        }
        return own;
    }

    static boolean isAsGoodAsNew(Thread own) {
        return !ThreadLocals.areInUse() && !own.isInterrupted();
    }

    private void runAlone() {
        run(Objects.requireNonNull(ThreadSegments.of(Thread.currentThread())), false);
    }

    /** @param isDue whether the segment is known to have work. Otherwise the thread looks first, under the lock */
    private void run(ThreadSegment segment, boolean isDue) {
        segment.takeOverFrames();
        boolean hasWork = isDue;
        while (true) {
            try {
                if (!(hasWork || awaitWork(segment)) || !work(segment)) {
                    return;
                }
            } catch (Throwable e) {
                if (!passDown(segment, e)) {
                    return;
                }
            }
            // Only this thread ends a call within the node, so that needs no lock to see.
            Route unwound = unwoundCall(segment);
            hasWork = unwound != null && ((unwound.isHere() && unwound.reply != null) || unwound.thrown != null);
        }
    }

    /** The call that the innermost frame has made, if there is a frame. All are unwound while the thread is in this class. */
    private static @Nullable Route unwoundCall(ThreadSegment segment) {
        return (Route) segment.pendingCall();
    }

    private static boolean hasEnded(Route call) {
        return call.reply != null || call.thrown != null || call.segment.isDead();
    }

    /** Returns whether the segment has more to do here. */
    private boolean work(ThreadSegment segment) {
        Route unwound = unwoundCall(segment);
        boolean goesOn = unwound != null && (unwound.isHere() || hasEnded(unwound));
        if (!goesOn) {
            return incoming.serve(segment, true);
        }
        IncomingCalls.Incoming stays = ((Calls.Outgoing) Objects.requireNonNull(unwound)).root().edits.inPlaceOf;
        return stays == null ? rewind(segment) : incoming.resumeStay(stays);
    }

    /** Runs the rest of the innermost frame. Its caller is the frame below it, or another member. */
    private boolean rewind(ThreadSegment segment) {
        Frame frame = Objects.requireNonNull(segment.frame());
        Route call = (Route) frame.operation();
        if (frame.resident.loan().isBorrowed() && moved.isStub(frame)) {
            return !moved.end(frame) || finish(call);
        }
        frame.beginRewinding();
        try {
            Reply reply = invocations.run(call);
            if (reply.isUnwound()) {
                return true;
            }
            call.reply = reply;
        } catch (Throwable e) {
            call.thrown = e;
        }
        return finish(call);
    }

    private boolean finish(Route call) {
        return !(call instanceof IncomingCalls.Incoming fromElsewhere) || incoming.finish(fromElsewhere);
    }

    /** False if the calling thread has given the segment up instead. */
    private static boolean awaitWork(ThreadSegment segment) {
        if (unwoundCall(segment) == null && segment.locks().held() > 0) {
            segment.await(() -> segment.incomingCall() != null); // it holds that between two calls
            return true;
        }
        Thread own = Thread.currentThread();
        while (!segment.attemptBlocked(() -> hasWorkOrLeaves(segment))) {
            if (segment.thread() != own) {
                return false;
            }
            segment.park();
        }
        return true;
    }

    private static boolean hasWorkOrLeaves(ThreadSegment segment) {
        Route unwound = unwoundCall(segment);
        if (unwound == null) { // its frames have gone to their keeper, unless a call has just come
            if (segment.incomingCall() == null) {
                segment.detachThread();
            }
            return segment.incomingCall() != null;
        }
        boolean hasWork = hasEnded(unwound)
                || (unwound.isHere() ? segment.wasWoken() || segment.isInterrupted() : segment.incomingCall() != null);
        if (!hasWork && !needsItsThread(segment)) {
            segment.detachThread();
        }
        return hasWork;
    }

    /** What a callback throws goes on to the frame that it ran on top of, as it would on a stack. False if there is none. */
    private static boolean passDown(ThreadSegment segment, Throwable thrown) {
        Route unwound = unwoundCall(segment);
        if (unwound != null) {
            unwound.thrown = thrown;
            return true;
        }
        try (var _ = segment.loop().lock()) {
            // No reply will leave, so the caller would wait for ever if the thread lived on.
            segment.kill("its call could not be answered: " + thrown.getClass().getName());
            segment.clearIncomingCall();
            segment.detachThread();
        }
        if (!(thrown instanceof ThreadFailedError)) {
            throw JdkAccess.unchecked(thrown);
        }
        return false;
    }
}
