package dev.weft.thread.state;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.jvm.ThreadLocals;
import dev.weft.thread.state.TaskGroup.Ties;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one run of handed-over code may use, given its {@link Lineage} and the thread that it has landed on. A thread's standings nest.
 *
 * <p>The JDK runs other threads' code on a thread that completes a future or waits for a pool. Such a run is a <em>stranger</em> to that
 * thread's transaction, and to each of its holds, unless it stems from it. An undoing would take its writes back after it had told of them.
 *
 * <p>Invariant: a stranger to a transaction gets into no object. A stranger to a hold has frames of its own in the held object, and they save.
 */
public final class Standing {
    private static final Standing PLAIN = new Standing(null, Lineage.NONE, List.of(), false);
    private static final ThreadLocal<Standing> CURRENT = ThreadLocal.withInitial(() -> PLAIN);

    /** Spares a process without such runs the look-ups. A thread sets it before it has any other standing. */
    private static boolean any;

    final Lineage lineage;

    /** The names of the thread's monitors to whose holds the run is a stranger. */
    final List<Long> foreign;

    /** Whether it is a stranger to the thread's transaction. */
    final boolean isBesideTransaction;

    private final @Nullable Standing outer;

    /** The holder's frame, which woven code does not find meanwhile, so that it must ask to enter. */
    private @Nullable Frame hidden;

    /** Comes before each use of an object, and may refuse it. */
    private @Nullable Consumer<Ref> guard;

    private Standing(@Nullable Standing outer, Lineage lineage, List<Long> foreign, boolean isBesideTransaction) {
        this.outer = outer;
        this.lineage = lineage;
        this.foreign = foreign;
        this.isBesideTransaction = isBesideTransaction;
    }

    static Standing current() {
        return any && ThreadLocals.areInUse() ? CURRENT.get() : PLAIN;
    }

    /** The calling thread begins to run code that was handed over. Returns what to give {@link #end}. */
    public static @Nullable Standing begin(Lineage lineage, Ties ties) {
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        Transaction active = Transaction.activeIn(segment);
        boolean isBeside = active != null && active != lineage.transaction() && isRunByAFuture();
        Standing outer = current();
        List<Long> foreign = segment == null || active != null ? List.of() : foreignTo(segment, lineage, ties);
        if (lineage.equals(outer.lineage) && isBeside == outer.isBesideTransaction && foreign.equals(outer.foreign)) {
            return null;
        }
        Standing standing = new Standing(outer, lineage, foreign, isBeside);
        any = true;
        CURRENT.set(standing);
        Frame frame = segment == null ? null : segment.frame();
        if (frame != null && !frame.tasks().isHidden() && isBeside) {
            standing.hidden = frame;
            FrameTasks.setHidden(frame, true);
        }
        return standing;
    }

    /** A tie that is released shows that the code stems from an earlier hold of the same monitor. */
    private static List<Long> foreignTo(ThreadSegment segment, Lineage lineage, Ties ties) {
        if (!segment.callChain().holdsAny()) {
            return List.of();
        }
        List<Long> own = new ArrayList<>(segment.id.equals(lineage.holder()) ? lineage.monitors() : List.of());
        for (TaskGroup hold : ties.startedBy()) {
            if (hold.state() == TaskGroup.State.RELEASED) {
                own.remove(Long.valueOf(segment.monitorName(hold.ref)));
            }
        }
        List<Long> foreign = heldBut(segment, own);
        return foreign.isEmpty() || isRunByAFuture() ? foreign : current().foreign;
    }

    static List<Long> heldBut(ThreadSegment segment, List<Long> others) {
        List<Long> held = segment.callChain().monitors();
        return others.isEmpty()
                ? held
                : held.stream().filter(name -> !others.contains(name)).toList();
    }

    /** The names of the monitors to whose holds the calling code is a stranger. Its calls carry them. */
    public static List<Long> foreignHolds() {
        return current().foreign;
    }

    /** Runs a call that has come from a stranger to those holds. */
    public static <T> T serve(List<Long> foreign, Supplier<T> call) {
        Standing outer = current();
        Standing standing = new Standing(outer, outer.lineage, foreign, outer.isBesideTransaction);
        any = true;
        CURRENT.set(standing);
        try {
            return call.get();
        } finally {
            end(standing);
        }
    }

    /** Whether the calling thread holds the frame's object, and runs a stranger to that hold. */
    public static boolean isStrangerToHoldOf(Frame frame) {
        List<Long> foreign = foreignHolds();
        ResidentObject resident = frame.resident;
        return !foreign.isEmpty()
                && resident != null
                && resident.holder == frame.segment
                && foreign.contains(frame.segment.monitorName(resident))
                && TaskGroup.joinedIn(resident) == null;
    }

    /** Code that a holder or a transaction calls itself, as through {@code Executors.callable}, completes no future, and is its own. */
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
        return lineage.transaction() != null && current() == PLAIN && !mayHaveStrangers()
                ? begin(lineage, Ties.NONE)
                : null;
    }

    /** Adds a guard to the calling thread's standing. Returns what to give {@link #end}. */
    public static Standing guard(Consumer<Ref> guard) {
        Standing outer = current();
        Standing standing = new Standing(outer, outer.lineage, outer.foreign, outer.isBesideTransaction);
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
