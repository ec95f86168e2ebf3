package dev.weft.thread;

import dev.weft.loop.Attention;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Death;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameFailure;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import org.jspecify.annotations.Nullable;

/**
 * The slow paths of woven code's <em>polls</em>, which hold a thread back while its member has no lease, and stop a dead
 * one. They find the calling thread's segment in any runtime, since a thread may outlast its session.
 */
public final class ThreadPolls {
    private ThreadPolls() {}

    /** A static initialiser is never stopped; see {@link ClassInits}. */
    private static @Nullable ThreadSegment current() {
        Thread thread = Thread.currentThread();
        ThreadSegment segment = ThreadSegments.of(thread);
        return segment == null || segment.isAside() || (segment.death() != null && ClassInits.isRunning(thread))
                ? null
                : segment;
    }

    /** Whether the calling thread is neither dead nor without a voucher. */
    public static boolean isWell() {
        if (Attempt.current() != null) {
            return true; // no fault is about an attempt
        }
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        return segment == null || (segment.death() == null && !segment.hasVoucherLapsed());
    }

    /** Whether the calling thread is dead, and a poll could stop it. */
    public static boolean isDead() {
        Attempt attempt = Attempt.current();
        if (attempt != null) {
            return attempt.isOver();
        }
        ThreadSegment segment = current();
        return segment != null && segment.death() != null;
    }

    /** In a loop, or after a wait. */
    public static void poll() {
        ThreadSegment segment = current();
        if (segment != null) {
            holdBack(segment, segment.mustKeepOut());
            stopIfDue(segment);
        }
    }

    /** After a wait that has given the thread something to give back. */
    static void pollWithoutStopping() {
        ThreadSegment segment = current();
        if (segment != null) {
            holdBack(segment, segment.mustKeepOut());
        }
    }

    /**
     * Before a step that may reach the outside, and after a wait for that. A dead thread whose member has its lease still
     * has its locks, so it is not stopped here, where it may be in the middle of cleaning up.
     */
    public static void pollLease() {
        ThreadSegment segment = Attention.isExcused() ? null : current();
        if (segment == null) {
            return;
        }
        holdBack(segment, false);
        Death death = segment.death();
        if (death == null || !ThreadSegments.runs(segment)) {
            return;
        }
        try (var _ = segment.loop().lock()) {
            death.takeBackWakingInterrupt(segment); // it would close a channel
        }
        if (segment.hasLeaseLapsed() || death.hasLostLocks()) {
            stopIfDue(segment);
        } else if (death.wasThrown()) {
            requireMonitors(segment, death);
        }
    }

    /** At the start of a handler, which then runs to its end if it may run at all. */
    public static void pollInHandler() {
        ThreadSegment segment = current();
        if (segment == null) {
            return;
        }
        holdBack(segment, false);
        Death death = segment.death();
        if (death != null && segment.isInside()) {
            long now = segment.loop().nanoTime();
            death.beginUnwinding(now);
            if (!Death.livesOn(segment) && death.skipsHandlers(now)) {
                throw cutShort(segment, death);
            }
            requireMonitors(segment, death);
            if (!CallParts.of(segment).causality().mayRunHandler(segment)) {
                death.skipHandlers();
                throw cutShort(segment, death);
            }
        }
    }

    /** Mostly the flag is up for another thread's slice. Every spinner comes here then, so this takes no lock. */
    private static void holdBack(ThreadSegment segment, boolean keptOut) {
        boolean counts = segment.frame() != null
                || segment.callChain().size() > 0
                || segment.isStarted()
                || segment.locks().anchors().length > 0;
        if (counts && segment.death() == null && (keptOut || segment.hasLeaseLapsed() || segment.isHeldAtPolls())) {
            segment.holdAtPoll();
        }
    }

    private static void stopIfDue(ThreadSegment segment) {
        Death death = segment.death();
        if (death == null || ClassInits.isRunning(Thread.currentThread())) {
            return;
        }
        long now = segment.loop().nanoTime();
        if (death.wasThrown()) {
            death.beginUnwinding(now);
        }
        if (death.mustStop(segment, now)) {
            boolean again = death.wasThrown();
            death.beginUnwinding(now);
            if (Death.livesOn(segment)) {
                death.renewGrace(now);
            }
            death.forgetError();
            if (!again && segment.pendingCall() == null) {
                death.noteFirstErrorBetweenCalls();
            }
            throw again ? cutShort(segment, death) : death.failure(segment);
        }
        requireMonitors(segment, death);
    }

    private static void requireMonitors(ThreadSegment segment, Death death) {
        if (segment.callChain().holdsAny()
                && !CallParts.of(segment).fencing().reclaimMonitors(segment)
                && !Death.livesOn(segment)) {
            throw cutShort(segment, death);
        }
    }

    /** Clean-up that is skipped leaves the object in doubt, unless the undoing of a hold stands in for it. */
    private static Error cutShort(ThreadSegment segment, Death death) {
        Frame frame = segment.frame();
        if (frame != null) {
            FrameFailure.markCutShort(frame);
            ResidentObjects residents = CallParts.of(segment).residents();
            // A transient flag or count leaves no mark, but any use of one exposes the frame.
            boolean mayHaveChanged = frame.touched() != 0 || (frame.isExposed() && residents.hasTransients(frame));
            try (var _ = segment.loop().lock()) {
                // A thread that has died in wait() is still inside the monitor, though it is not the holder.
                boolean isOutside = frame.savesForItself() && segment.holdingMember(frame.ref()) == 0;
                if (frame.locks().mayHavePermitsOrStamps() || (isOutside && mayHaveChanged)) {
                    residents.failOver(frame.resident, "a failed call could not clean up");
                }
            }
        }
        return death.failure(segment);
    }
}
