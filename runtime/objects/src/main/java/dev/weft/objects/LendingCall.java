package dev.weft.objects;

import dev.weft.model.Ref;
import dev.weft.objects.barrier.BorrowedStores;
import dev.weft.objects.barrier.CollectedCopies;
import dev.weft.objects.barrier.LateStores;
import dev.weft.objects.barrier.Stores;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameUpdates;
import dev.weft.values.lending.LentValues;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One call that lends values, on the caller's side. The originals may be parts of the object that the thread calls from. If the thread
 * comes back into that object during the call, it finds them without the changes made to their copies, so those changes are errors.
 */
final class LendingCall implements LentValues.Lender {
    /** A thread that comes back to a member runs on the Java thread that it left. */
    private static final ThreadLocal<@Nullable LendingCall> INNERMOST = new ThreadLocal<>();

    final LentValues lent;
    private final Threads threads;
    private final Identity target;
    private final Operation operation;
    private final @Nullable Frame frame;

    /** The body that the thread calls from, if any. */
    private final @Nullable Identity lender;

    private @Nullable LendingCall outer;

    /** The lent objects that are parts of the lender. Listed when the thread first comes back, before it can remove any. */
    private @Nullable Predicate<Object> partsAtReentry;

    /** The same, listed after the call if the callback has taken the lender's monitor. */
    private @Nullable Predicate<Object> partsAtReturn;

    LendingCall(Threads threads, Identity target, Operation operation, LentValues lent) {
        this.target = target;
        this.lent = lent;
        this.threads = threads;
        this.operation = operation;
        this.frame = threads.frame();
        this.lender = frame == null ? null : Identity.of(frame.maybeBody());
    }

    /** The calling thread begins a call in a body that {@link Identity#hasLent}. */
    static void entering(Identity body) {
        for (LendingCall call = INNERMOST.get(); call != null; call = call.outer) {
            if (call.lender == body && call.partsAtReentry == null) {
                call.partsAtReentry = PartPaths.partsAmong(body, call.lent.changeable());
            }
        }
    }

    /** Returns the reply. */
    byte[] perform(byte[] request) throws Throwable {
        if (lender == null || !lent.canChange()) {
            return threads.call(target.ref, request);
        }
        lender.markHasLent();
        outer = INNERMOST.get();
        INNERMOST.set(this);
        try {
            return threads.call(target.ref, request);
        } finally {
            INNERMOST.set(outer);
        }
    }

    @Override
    public String callName() {
        return operation.name;
    }

    @Override
    public @Nullable Ref maybeReenteredOwner(Object original) {
        return lender != null && partsAtReentry != null && partsAtReentry.test(original) ? lender.ref : null;
    }

    @Override
    public @Nullable Ref maybeUnlockedOwner(Object original, Set<Long> lockedMeanwhile) {
        if (lender == null
                || lockedMeanwhile.isEmpty()
                || !lockedMeanwhile.contains(LateStores.nameOf(lender.ref))
                || threads.holds(lender.ref)) {
            return null;
        }
        if (partsAtReturn == null) {
            partsAtReturn = PartPaths.partsAmong(lender, lent.changeable());
        }
        return partsAtReturn.test(original) ? lender.ref : null;
    }

    @Override
    public Runnable storingAfterRelease(List<Object> originals, Set<Long> lockedMeanwhile) {
        return LateStores.storing(originals, lockedMeanwhile);
    }

    @Override
    public void storedAgain(Object original) {
        BorrowedStores.storedElsewhere(original);
    }

    @Override
    public void collected(List<Object> copies, Predicate<Object> hasTravelled) {
        CollectedCopies.mark(copies, hasTravelled, frame, operation.name);
    }

    /** Does what woven code does around a change. A collection calls its keys while it is half filled, and no save may see that. */
    @Override
    public void change(List<Object> originals, Runnable action) {
        originals.forEach(Stores::unfixing); // another version of its class may have a field that is not final
        originals.forEach(Stores::before);
        originals.forEach(BorrowedStores::storedElsewhere);
        int updates = 0;
        boolean completed = false;
        try {
            for (Object original : originals) {
                if (frame != null && (original instanceof Collection || original instanceof Map)) {
                    FrameUpdates.begin(frame, original, true, null);
                    updates++;
                }
            }
            action.run();
            completed = true;
        } finally {
            for (; frame != null && updates > 0; updates--) {
                FrameUpdates.end(frame, completed);
            }
        }
        originals.forEach(Stores::after);
    }
}
