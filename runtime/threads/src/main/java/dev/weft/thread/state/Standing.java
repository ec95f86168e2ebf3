package dev.weft.thread.state;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.jvm.ThreadLocals;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one run of handed-over code may use, given its {@link Lineage} and the thread that it has landed on. A thread's standings nest.
 *
 * <p>The JDK runs other threads' code on a thread that completes a future or waits for a pool. Such a run is a <em>stranger</em> to that
 * thread's transaction unless it stems from it. An undoing would take its writes back after it had told of them.
 *
 * <p>Invariant: a stranger gets into no object.
 */
public final class Standing {
    private static final Standing PLAIN = new Standing(null, Lineage.NONE, false);
    private static final ThreadLocal<Standing> CURRENT = ThreadLocal.withInitial(() -> PLAIN);

    /** Spares a process without such runs the look-ups. A thread sets it before it has any other standing. */
    private static boolean any;

    final Lineage lineage;

    /** Whether it is a stranger to the thread's transaction. */
    final boolean isBesideTransaction;

    private final @Nullable Standing outer;

    /** The holder's frame, which woven code does not find meanwhile, so that it must ask to enter. */
    private @Nullable Frame hidden;

    /** Comes before each use of an object, and may refuse it. */
    private @Nullable Consumer<Ref> guard;

    private Standing(@Nullable Standing outer, Lineage lineage, boolean isBesideTransaction) {
        this.outer = outer;
        this.lineage = lineage;

        this.isBesideTransaction = isBesideTransaction;
    }

    static Standing current() {
        return any && ThreadLocals.areInUse() ? CURRENT.get() : PLAIN;
    }

    /** The calling thread begins to run code that was handed over. Returns what to give {@link #end}. */
    public static @Nullable Standing begin(Lineage lineage) {
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        Transaction active = Transaction.activeIn(segment);
        boolean isBeside = active != null && active != lineage.transaction() && isRunByAFuture();
        Standing outer = current();
        if (lineage.equals(outer.lineage) && isBeside == outer.isBesideTransaction) {
            return null;
        }
        Standing standing = new Standing(outer, lineage, isBeside);
        any = true;
        CURRENT.set(standing);
        Frame frame = segment == null ? null : segment.frame();
        if (frame != null && !frame.tasks().isHidden() && isBeside) {
            standing.hidden = frame;
            FrameTasks.setHidden(frame, true);
        }
        return standing;
    }

    /** Code that the transaction's body calls itself, as through {@code Executors.callable}, completes no future, and is the body's own. */
    private static boolean isRunByAFuture() {
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(stack -> stack.map(method -> method.getDeclaringClass().getNestHost())
                        .takeWhile(type -> !type.getPackageName().equals("dev.weft.thread.transaction"))
                        .anyMatch(Future.class::isAssignableFrom));
    }

    /**
     * As {@link #begin}, for a stream's function. It belongs to whoever runs the stream, so its own lineage counts only on a thread that
     * has no other, as under {@code mapConcurrent}.
     */
    public static @Nullable Standing beginStep(Lineage lineage) {
        return lineage.transaction() != null && current() == PLAIN && !mayHaveStrangers() ? begin(lineage) : null;
    }

    /** Adds a guard to the calling thread's standing. Returns what to give {@link #end}. */
    public static Standing guard(Consumer<Ref> guard) {
        Standing outer = current();
        Standing standing = new Standing(outer, outer.lineage, outer.isBesideTransaction);
        standing.guard = guard;
        any = true;
        CURRENT.set(standing);
        return standing;
    }

    public static void end(@Nullable Standing standing) {
        if (standing != null) {
            CURRENT.set(standing.outer);
            if (standing.hidden != null) {
                FrameTasks.setHidden(standing.hidden, false);
            }
        }
    }

    /** Whether code with no lineage may run on the calling thread as it stands. */
    public static boolean isForNobody() {
        return current() == PLAIN && !mayHaveStrangers();
    }

    /** Whether the calling thread has a monitor or a transaction. */
    public static boolean mayHaveStrangers() {
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        return segment != null
                && (segment.transaction() != null || segment.callChain().holdsAny());
    }

    /** Comes before the calling thread uses the object. */
    static void refuseUseOf(Ref ref) {
        Standing standing = current();
        if (standing == PLAIN) {
            return;
        }
        refuseOutsideOwnTransaction();
        if (standing.guard != null) {
            standing.guard.accept(ref);
        }
    }

    /** Throws if the calling code stems from a transaction and runs outside it, or runs in one from which it does not stem. */
    public static void refuseOutsideOwnTransaction() {
        Standing standing = current();
        if (standing.isBesideTransaction) {
            Transaction active = Transaction.activeIn(ThreadSegments.of(Thread.currentThread()));
            if (active != null) {
                // Nobody need look at the stranger's future, so the transaction's caller hears of it too.
                active.doom(
                        "The transaction is undone, because its thread ran a task from outside it that uses a shared object. Complete that task's future after the transaction.");
            }
            throw new RefusedError(
                    "This task was given out apart from a transaction, but runs on its thread, so it cannot use a shared object:"
                            + " its writes could be undone with that transaction. Complete its future after the transaction, or make it an Async stage.");
        }
        Transaction own = standing.lineage.transaction();
        ThreadSegment segment = own == null ? null : ThreadSegments.of(Thread.currentThread());
        if (own != null && (segment == null || segment.transaction() != own)) {
            throw new RefusedError(
                    "This task was started in a transaction, so it may only compute: it cannot use a shared object or change one's state. Have it return its result, or start it after the transaction.");
        }
    }
}
