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
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One call that lends values, on the caller's side. The originals may be parts of the object that the thread calls from. If the thread
 * comes back into that object during the call, it finds them without the changes made to their copies, so those changes are errors,
 * unless the {@link BorrowingCall} has had them stored before, or has fetched the originals' changes since.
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

    /** Null if the borrower has been given none. */
    private final @Nullable LoanAddress address;

    private @Nullable LendingCall outer;
    private int depth;

    /** The frame in which originals are changed. During an exchange that is a new one, since the lender's is paused. */
    private @Nullable Frame running;

    /** The lent objects that are parts of the lender. Listed when the thread first comes back, before it can remove any. */
    private @Nullable Predicate<Object> partsAtReentry;

    /** The same, listed after the call if the callback has taken the lender's monitor. */
    private @Nullable Predicate<Object> partsAtReturn;

    /** Whether any lent object is a part of the lender. Worked out at the first exchange. */
    private @Nullable Boolean hasParts;

    private boolean hasCollected;

    LendingCall(Threads threads, Identity target, Operation operation, LentValues lent) {
        this.target = target;
        this.lent = lent;
        this.threads = threads;
        this.operation = operation;
        this.frame = threads.frame();
        this.running = frame;
        this.lender = frame == null ? null : Identity.of(frame.maybeBody());
        this.address = maybeNextAddress(threads);
    }

    /** The calling thread begins a call in a body that {@link Identity#hasLent}. */
    static void entering(Identity body) {
        for (LendingCall call = INNERMOST.get(); call != null; call = call.outer) {
            if (call.lender == body && call.partsAtReentry == null) {
                call.partsAtReentry = PartPaths.partsAmong(body, call.lent.changeable());
                if (call.address != null && call.address.exchanges() && call.hasParts()) {
                    var _ = call.threads.callExisting(
                            call.target.ref,
                            call.address.request(LoanAddress.REENTERED).toBytes());
                }
            }
        }
    }

    /** The address of the next loan that the thread makes. Null in an object that no call may enter yet, or that no call finds. */
    static @Nullable LoanAddress maybeNextAddress(Threads threads) {
        Frame frame = threads.frame();
        if (frame != null && (frame.segment == null || frame.resident.maker() != null || frame.isInDeletedBody())) {
            return null;
        }
        Ref place = frame != null ? frame.ref() : threads.isOutside() ? threads.maybeMember() : null;
        boolean exchanges = frame == null || !hasOnlyItsOwnValues(frame);
        return place == null ? null : new LoanAddress(place, frame != null, depthAbove(INNERMOST.get()), exchanges);
    }

    /** Whether the call has had no way to get a changeable value from other code, or to give one away. Its arguments are copies. */
    private static boolean hasOnlyItsOwnValues(Frame frame) {
        return frame.isOrdinary()
                && !frame.isExposed()
                && (frame.held() | frame.readOnly) == 0
                && !BorrowingCall.isRunning();
    }

    private static int depthAbove(@Nullable LendingCall call) {
        return call == null ? 0 : call.depth + 1;
    }

    /** Serves a borrower's request. The visit is the thread's new frame in the lender's object. */
    static byte[] serve(@Nullable Frame visit, int kind, int depth, In request) {
        LendingCall call = INNERMOST.get();
        while (call != null && call.depth != depth) {
            call = call.outer;
        }
        if (call == null || (visit != null && Identity.of(visit.body()) != call.lender)) {
            return Messages.noSuchOperation(); // the object has been deleted and made anew
        }
        return kind == LoanAddress.STORE ? call.store(visit, request) : call.fetch(visit);
    }

    private byte[] store(@Nullable Frame visit, In changes) {
        if (visit != null && frame != null && hasParts()) {
            visit.reach(frame.touched());
        }
        running = visit;
        try {
            lent.takeChanges(changes, this);
        } finally {
            running = frame;
        }
        partsAtReturn = null;
        BorrowingCall.passOn(frame);
        return Messages.done();
    }

    private byte[] fetch(@Nullable Frame visit) {
        if (visit == null || !hasParts()) {
            return Messages.noSuchOperation();
        }
        visit.hasRead = true;
        Out reply = Messages.beginChanges();
        LentValues.Exchange exchange = lent.writeChanges(reply, operation.name);
        if (exchange == LentValues.Exchange.IMPOSSIBLE) {
            return Messages.noSuchOperation();
        }
        partsAtReentry = null;
        partsAtReturn = null;
        return exchange == LentValues.Exchange.WRITTEN ? reply.toBytes() : Messages.done();
    }

    private boolean hasParts() {
        if (hasParts == null) {
            List<Object> changeable = lent.changeable();
            hasParts = lender != null
                    && changeable.stream()
                            .anyMatch(
                                    partsAtReentry != null ? partsAtReentry : PartPaths.partsAmong(lender, changeable));
        }
        return hasParts;
    }

    /** Returns the reply. */
    byte[] perform(byte[] request) throws Throwable {
        if (!lent.canChange()) {
            return threads.call(target.ref, request);
        }
        if (lender != null) {
            lender.markHasLent();
        }
        outer = INNERMOST.get();
        depth = depthAbove(outer);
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
        hasCollected = true;
        CollectedCopies.mark(
                copies, hasTravelled, frame, lent.guardsResult() ? resultOf(operation) : collectedIn(operation));
    }

    @Override
    public void kept(long name, List<Object> originals) {
        KeptArguments.lent(threads, target.ref, name, originals);
    }

    /** Whether the reply has brought copies of the callee's parts. */
    boolean hasCollected() {
        return hasCollected;
    }

    private static String collectedIn(Operation operation) {
        return "a callback in " + operation.name + " collected that from a shared object's state, so it is only a copy."
                + " Make the change in the callback or in a method of that object, or make a copy of your own.";
    }

    private static String resultOf(Operation operation) {
        return operation.name + " gave that from its object's state to code outside the object, so it is only a copy."
                + " Make the change in a method of that object, or make a copy of your own.";
    }

    @Override
    public void change(List<Object> originals, Runnable action) {
        change(running, originals, action);
    }

    /** Does what woven code does around a change. A collection calls its keys while it is half filled, and no save may see that. */
    static void change(@Nullable Frame frame, List<Object> originals, Runnable action) {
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
