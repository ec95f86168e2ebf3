package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FramePath;
import dev.weft.thread.state.FrameStack;
import dev.weft.thread.state.SavedLocals;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Packs the frames that leave their objects with their last calls; see {@code docs/internals/travel.md}. Such a frame unwinds before its
 * call is made. If its values then turn out not to travel, it is rewound, and makes an ordinary call.
 */
final class Departures {
    /** A frame with more would take longer to copy than its return does to come back. */
    private static final int MOST_BYTES = 2_048;

    /** After one that could not leave, so many frames at its site do not try. */
    private static final int STAYS_AFTER_A_FAILURE = 1_000;

    /** What the frames that leave from one site have in common. Threads may race to write it, and each value is as good. */
    static final class Exit {
        private volatile @Nullable Packed packed;
        private int stays;

        /** The first frame that has left with only numbers. Those are often constants, so that all later ones have the same bytes. */
        private @Nullable Sample sample;
    }

    private record Sample(SavedLocals locals, byte[] rest) {}

    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Packed(byte[] start, int sites, String what) {}

    /** The call at which a frame is unwinding, and which has not been made. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Leaving(UnwindingSites.Site site, long path, Ref target, byte[] request) implements FrameStack.CallSite {
        @Override
        public List<StackTraceElement> stack() {
            return site.stack();
        }
    }

    private final FrameBytes bytes;

    /** No frame leaves a process that cannot tell which others have its code. */
    private volatile boolean areAllowed;

    Departures(FrameBytes bytes) {
        this.bytes = bytes;
    }

    void allow() {
        areAllowed = true;
    }

    /** Returns whether the frame is to unwind in order to leave. */
    boolean begin(Frame frame, UnwindingSites.Site site, Ref target, byte[] request) {
        if (!frame.canLeave() || !mayTry(frame, site)) {
            return false;
        }
        frame.beginUnwinding(new Leaving(site, frame.path(), target, request));
        return true;
    }

    private boolean mayTry(Frame frame, UnwindingSites.Site site) {
        if (!areAllowed || methodOf(frame).continuation >= 0) {
            return false;
        }
        if (site.exit().stays > 0) {
            site.exit().stays--;
            return false;
        }
        return true;
    }

    /** The attempt's frame has unwound. Returns whether it has left. */
    boolean end(Attempt attempt) {
        Frame frame = attempt.frame;
        UnwindingSites.Site site = (UnwindingSites.Site) frame.callSite();
        boolean mayLeave = attempt.mayLeave() && site.callee() != null && (frame.path() & FramePath.NEEDS_NODE) == 0;
        byte[] rest = mayLeave && mayTry(frame, site) ? maybeRest(frame, site, frame.path()) : null;
        if (rest != null) {
            attempt.left(rest);
        }
        return rest != null;
    }

    /** The frame has unwound. Returns whether it has left. */
    boolean end(Frame frame, Leaving leaving) {
        byte[] rest = maybeRest(frame, leaving.site, leaving.path);
        if (rest != null) {
            frame.leave(leaving.target, leaving.request, rest);
        }
        return rest != null;
    }

    /** Null if the frame's values do not travel. */
    private byte @Nullable [] maybeRest(Frame frame, UnwindingSites.Site site, long path) {
        Exit exit = site.exit();
        SavedLocals locals = frame.savedLocals();
        Sample sample = exit.sample;
        if (sample != null && locals.hasOnlyTheNumbersOf(sample.locals)) {
            return sample.rest;
        }
        Packed packed = exit.packed;
        if (packed == null) {
            Operation method = methodOf(frame);
            FramePlace place = FramePlace.of(Identity.require(frame.body()).type, method, path, locals, site.trace());
            packed = new Packed(FrameBytes.startOf(place), place.sites().size(), "the variables of " + method.name);
            exit.packed = packed;
        }
        byte[] rest = maybeWrite(packed, locals);
        if (rest == null || rest.length > MOST_BYTES) {
            exit.stays = STAYS_AFTER_A_FAILURE;
            return null;
        }
        if (sample == null && !locals.hasObjects()) {
            exit.sample = new Sample(locals, rest);
        }
        return rest;
    }

    private byte @Nullable [] maybeWrite(Packed packed, SavedLocals locals) {
        try {
            return bytes.write(packed.start, packed.sites, locals, packed.what);
        } catch (RefusedError | RuntimeException | StackOverflowError _) {
            return null; // a frame that stays copies nothing, so this must not show
        }
    }

    private static Operation methodOf(Frame frame) {
        return (Operation) Objects.requireNonNull(frame.code());
    }
}
