package dev.weft.objects;

import dev.weft.objects.shared.ScratchCopy;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.jvm.ThreadLocals;
import dev.weft.thread.state.Frame;
import dev.weft.values.codec.KeyUse;
import dev.weft.values.lending.BorrowedValues;
import dev.weft.values.lending.LentValues;
import dev.weft.values.lending.LockWatch;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One call that has borrowed values, while it runs. Its changes are stored before it lets another thread go on, since that thread
 * may read the originals. And after a call that has led back to its lender, its copies get the changes that the originals have.
 *
 * <p>Where either cannot be done, the loan goes on as it was, and its end stores the changes or refuses them.
 */
public final class BorrowingCall implements AutoCloseable {
    /** Each exchange compares the whole loan, so a loop over a large one would take quadratic time. It may compare so many parts in all. */
    private static final int FIRST_CREDIT = 1_000_000;

    /** Each signal allows so many more, which cost about as much as the trip itself. */
    private static final int CREDIT_PER_SIGNAL = 50;

    private static final ThreadLocal<@Nullable BorrowingCall> INNERMOST = new ThreadLocal<>();

    private final @Nullable BorrowingCall outer = INNERMOST.get();
    private final Threads threads;
    private final Messages messages;
    private final Frame frame;
    private final BorrowedValues borrowed;
    private final String callName;

    /** Null if the lender takes no requests. */
    private @Nullable LoanAddress lender;

    /** Whether the end of the lender's call can tell which originals it still has; see {@link KeptArguments}. */
    private final boolean canBeSettled;

    /** Whether the lender has said, since the last fetch, that the thread has come back to it. */
    private boolean isStale;

    /** False once the lender could not send its changes. */
    private boolean mayFetch = true;

    private boolean isExchanging;
    private long credit = FIRST_CREDIT;

    BorrowingCall(Threads threads, Messages messages, Frame frame, BorrowedValues borrowed, String callName) {
        this.threads = threads;
        this.messages = messages;
        this.frame = frame;
        this.borrowed = borrowed;
        this.callName = callName;
        In address = borrowed.maybeAddress();
        LoanAddress given = address == null || frame.segment == null ? null : LoanAddress.read(address);
        this.canBeSettled = given != null;
        this.lender = given != null && given.exchanges() ? given : null;
        INNERMOST.set(this);
    }

    @Override
    public void close() {
        INNERMOST.set(outer);
    }

    /** The call whose code the thread is running, if that has borrowed values. */
    private static @Nullable BorrowingCall maybeRunning() {
        BorrowingCall call = LockWatch.any() && ThreadLocals.areInUse() ? INNERMOST.get() : null;
        return call != null && call.frame == call.threads.frame() ? call : null;
    }

    static boolean isRunning() {
        return maybeRunning() != null;
    }

    /** Whether the object is a copy that the running call has borrowed. */
    static boolean hasBorrowed(Object value) {
        BorrowingCall call = maybeRunning();
        return call != null && call.borrowed.includes(value);
    }

    /** The running call's method has ended. Returns what {@link BorrowedValues#findChanges} does. */
    static boolean end() {
        BorrowingCall call = Objects.requireNonNull(INNERMOST.get());
        if (call.canBeSettled && (call.frame.isExposed() || call.frame.tasks().gaveTasks())) {
            KeptArguments.keep(call.borrowed, call.callName);
        }
        return call.borrowed.findChanges(call.callName);
    }

    /** Comes before the thread calls another object, releases a lock, or may let another thread go on in some other way. */
    static void signalling() {
        signallingBy(null);
    }

    /** The same, for a signal through that object. A borrowed one is only a copy, and tells nobody. */
    public static void signallingBy(@Nullable Object via) {
        BorrowingCall call = maybeRunning();
        if (call != null && (via == null || !call.borrowed.includes(via))) {
            call.storeChanges();
        }
    }

    /** The thread has stored a callback's changes for the frame, whose values may be borrowed in their turn. */
    static void passOn(@Nullable Frame lending) {
        for (BorrowingCall call = INNERMOST.get(); call != null; call = call.outer) {
            if (call.frame == lending) {
                call.storeChanges();
            }
        }
    }

    /** The running call, if it may have to {@linkplain #fetchChanges fetch changes} after a call. */
    static @Nullable BorrowingCall maybeFetching() {
        BorrowingCall call = maybeRunning();
        return call != null && call.mayFetch && call.lender != null && call.lender.isObject() ? call : null;
    }

    /** Serves {@link LoanAddress#REENTERED}. */
    static byte[] noteReentry(LoanAddress lender) {
        for (BorrowingCall call = INNERMOST.get(); call != null; call = call.outer) {
            call.isStale |= lender.equals(call.lender);
        }
        return Messages.done();
    }

    private void storeChanges() {
        LoanAddress address = lender;
        if (address == null || !borrowed.mayHaveNewChanges() || !begins()) {
            return;
        }
        try {
            Out request = address.request(LoanAddress.STORE);
            Runnable whenStored = borrowed.maybeWriteChangesSoFar(request, callName);
            if (whenStored != null && isDone(address.send(threads, request))) {
                whenStored.run();
            }
        } finally {
            isExchanging = false;
        }
    }

    /** A copy with a change that is not stored would conflict, and the end of the loan reports that. */
    void fetchChanges() {
        LoanAddress address = lender;
        if (address == null || !isStale || !borrowed.isInStep() || !begins()) {
            return;
        }
        isStale = false;
        try {
            byte[] reply = address.send(threads, address.request(LoanAddress.FETCH));
            mayFetch = reply.length > 0 && !Messages.isNoSuchOperation(reply);
            if (mayFetch && isDone(reply)) {
                In changes = Messages.maybeChanges(reply);
                if (changes != null) {
                    borrowed.takeChanges(changes, new Copies());
                }
                borrowed.forgetLocksBut(frame.segment.callChain().monitors());
            }
        } finally {
            isExchanging = false;
        }
    }

    /** Whether an exchange may be made now. It may not while the runtime calls the application, or the JDK has left a container torn. */
    private boolean begins() {
        credit += CREDIT_PER_SIGNAL;
        if (isExchanging
                || credit < 0
                || frame.isDead()
                || frame.updates().anyIsTorn()
                || frame.segment.snapshots() > 0
                || frame.segment.isInsideLoad()
                || KeyUse.current() != KeyUse.NONE
                || ScratchCopy.current() != null
                || ClassInits.isRunning(Thread.currentThread())) {
            return false;
        }
        credit -= borrowed.size();
        isExchanging = true;
        return true;
    }

    /** The lender's error is thrown when the call ends, as it would have been without the exchange. */
    private boolean isDone(byte[] reply) {
        boolean isTurnedDown = reply.length == 0 || Messages.isNoSuchOperation(reply);
        if (!isTurnedDown && !Messages.isThrown(reply)) {
            return true;
        }
        if (!isTurnedDown) {
            borrowed.fail(messages.thrown(reply));
        }
        lender = null;
        return false;
    }

    /** The copies stand where a lender's originals do. They may have become parts of the borrower. */
    private final class Copies implements LentValues.Lender {
        @Override
        public String callName() {
            return callName;
        }

        @Override
        public void change(List<Object> originals, Runnable action) {
            LendingCall.change(frame, originals, action);
        }
    }
}
