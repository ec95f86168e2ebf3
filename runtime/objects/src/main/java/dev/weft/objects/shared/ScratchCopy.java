package dev.weft.objects.shared;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.jvm.ThreadLocals;
import dev.weft.thread.state.Frame;
import dev.weft.values.codec.KeyUse;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A body that has been read only to be looked at. One rule holds for all such copies, whatever they are for:
 *
 * <ul>
 *   <li>The copy's <em>own code</em> is what {@link #run} runs, and every task that stems from that, however late. To it the copy is a plain object.
 *   <li>That code may not reach the cluster: each way there begins with {@link #refuse}. Only a reader's questions to its keys pass, as probes, which
 *       saved states answer.
 *   <li>To all other code the copy is a handle, from the start. So one that is left in a static or with a listener leads to the real object.
 *   <li>A thread that has got a scan's copy by a queue may work for either side. See {@link #admitsOwnLambdas} and {@link #awaitEnd}.
 * </ul>
 */
public final class ScratchCopy implements AutoCloseable {
    /** What a copy is for, with the words of its refusals. */
    public enum Purpose {
        SCAN("The scan", " Have the view return what is needed, and use other objects in the stream."),
        LOOK("A look at the saved state", " Call one of its methods first, which saves its new fields."),
        CHECK("The check", ""),
        MIGRATION("The migration", " Call a method that changes the object, which saves it in the new format."),
        KEY("A question to the saved state", "");

        private final String subject;
        private final String advice;

        Purpose(String subject, String advice) {
            this.subject = subject;
            this.advice = advice;
        }

        /** Nothing is saved or decided by such a copy, so a task's refusal goes only to that task. */
        private boolean onlyShows() {
            return this == SCAN || this == LOOK;
        }
    }

    private static final ThreadLocal<@Nullable ScratchCopy> CURRENT = new ThreadLocal<>();

    /** It spares every call a look at {@link #CURRENT} until this process has made a copy. */
    private static volatile boolean any;

    private static final long LONGEST_WAIT_SECONDS = 3;

    public final Identity identity;
    public final Purpose purpose;

    /** The copy's own monitor. */
    public final ReentrantLock monitor = new ReentrantLock();

    /** The thread that has made the copy may use it also between runs. Null once the look is over. */
    private @Nullable Thread maker = Thread.currentThread();

    private volatile @Nullable RefusedError refusal;

    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    /** Encodes the copy. Null unless it is {@linkplain #markPrivate private}. */
    private volatile @Nullable Supplier<byte[]> state;

    /** Has the write barrier refuse each change to the copy's parts. Null once that is done. */
    private volatile @Nullable Runnable freezeOfParts;

    /** Notes the fields that are assigned after the scan. A comparison would miss a store of the value that the copy has. */
    private final Frame lateStores = FieldMarks.notingOnlyStores();

    /** Whether a job has changed the copy after the scan. It stays so, since the same change again would show no difference. */
    private volatile boolean isChangedLate;

    private @Nullable Runnable lastStep;

    /** One that has no body yet. */
    public ScratchCopy(SharedType type, Ref ref, Purpose purpose) {
        this.identity = new Identity(type, ref);
        this.purpose = purpose;
        identity.markScratch(this);
    }

    public static ScratchCopy blank(SharedType type, Ref ref, Purpose purpose) {
        ScratchCopy copy = new ScratchCopy(type, ref, purpose);
        copy.identity.bind(type.blank(copy.identity));
        return copy;
    }

    public Object body() {
        return Objects.requireNonNull(identity.body());
    }

    /** The copy whose own code is calling, if any. */
    public static @Nullable ScratchCopy current() {
        return any && ThreadLocals.areInUse() ? CURRENT.get() : null;
    }

    /** From now on the calling thread runs that copy's own code, or with null no copy's. Returns what to go back to. */
    public static @Nullable ScratchCopy switchTo(@Nullable ScratchCopy next) {
        ScratchCopy before = current();
        if (next != before) {
            any = true;
            CURRENT.set(next);
        }
        return before;
    }

    /** Runs the code as the copy's own. */
    public <T extends @Nullable Object, X extends Throwable> T run(ScopedValue.CallableOp<T, X> code) throws X {
        ScratchCopy outer = switchTo(this);
        try {
            return code.call();
        } finally {
            var _ = switchTo(outer);
        }
    }

    boolean isPlainHere() {
        return maker == Thread.currentThread() || current() == this;
    }

    /** The frame in which code that uses the copy as a plain object makes its marks. */
    Frame marks() {
        return ended.isDone() ? lateStores : FieldMarks.PLAIN;
    }

    /** Its load has run no code that could have given it to others. */
    public void markPrivate(Supplier<byte[]> encoder, Runnable freezeParts) {
        freezeOfParts = freezeParts;
        state = encoder;
    }

    /** Whether its lambdas and inner objects are its own code on any thread. That is so if only the scan can have handed them out. */
    boolean admitsOwnLambdas() {
        return state != null;
    }

    /**
     * Runs one of those. After the scan it may be the view's job, or a listener that real events reach. A change must neither
     * reach the real object nor be lost in silence, so it is refused.
     */
    public <T extends @Nullable Object, X extends Throwable> T runLambda(ScopedValue.CallableOp<T, X> code) throws X {
        Supplier<byte[]> encoder = state;
        if (encoder == null || !ended.isDone() || current() == this) {
            return run(code);
        }
        Runnable freeze = freezeOfParts;
        if (freeze != null) {
            freeze.run(); // jobs that begin together each do it
            freezeOfParts = null;
        }
        byte[] before = encoder.get();
        T result = run(code);
        if (isChangedLate || lateStores.written != 0 || !Arrays.equals(before, encoder.get())) {
            isChangedLate = true;
            throw new RefusedError("This code was made by a scan's copy of " + identity.ref
                    + ", and has changed that copy after the scan, so the change is not saved."
                    + " Have the scan call only methods that leave no job or listener behind.");
        }
        return result;
    }

    /** Comes before other code uses the copy as a handle. A job that the scan waits for never sees the end, and so never reaches the real object. */
    void awaitEnd() {
        if (purpose == Purpose.SCAN
                && current() == null
                && !ended.copy()
                        .completeOnTimeout(false, LONGEST_WAIT_SECONDS, TimeUnit.SECONDS)
                        .join()) {
            throw new RefusedError(
                    "This is a scan's copy of " + identity.ref + ", and the scan is still using it."
                            + " If this thread works for the scan, hand it the work through an ExecutorService or a CompletableFuture.");
        }
    }

    /** Comes before each call on a shared object. */
    public static void calling(Operation operation) {
        if (current() != null && KeyUse.current() == KeyUse.NONE) {
            refuse("calls", operation);
        }
    }

    /** Comes before each other step that would reach a shared object or a logical thread. */
    public static void refuse(String verb, Object target) {
        ScratchCopy copy = current();
        if (copy != null) {
            RefusedError error = new RefusedError(copy.purpose.subject + " of " + copy.identity.ref + " runs code that "
                    + verb + " " + target + ", but it sees only a copy of that one object." + copy.purpose.advice);
            if (copy.maker == Thread.currentThread() || !copy.purpose.onlyShows()) {
                copy.refusal = error;
            }
            throw error;
        }
    }

    /** The last refusal of its own code, which that may have caught. */
    public @Nullable RefusedError refusal() {
        return refusal;
    }

    /** A load goes on after an initialiser has caught a refusal, but the copy is then not what a node would load. */
    public void requireNoRefusal() {
        RefusedError error = refusal;
        if (error != null) {
            throw error;
        }
    }

    /** The closing thread runs the step. */
    public void whenClosed(Runnable step) {
        lastStep = step;
    }

    @Override
    public void close() {
        maker = null;
        ended.complete(true);
        if (lastStep != null) {
            lastStep.run();
        }
    }
}
