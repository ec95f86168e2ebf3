package dev.weft.thread.state;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.jvm.ThreadLocals;
import dev.weft.thread.state.TaskGroup.Ties;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one run of handed-over code may use, given its {@link Lineage} and the thread that it has landed on. A thread's standings nest.
 *
 * <p>The JDK runs other threads' code on a thread that completes a future or waits for a pool. Such a run is a <em>stranger</em> to each
 * hold and transaction of that thread from which it does not stem. An undoing would take its writes back after it had told of them.
 *
 * <p>Invariant: a stranger to a hold never gets into the held object, and a stranger to a transaction into no object.
 */
public final class Standing {
    private static final Standing PLAIN = new Standing(null, Lineage.NONE, List.of(), false);
    private static final ThreadLocal<Standing> CURRENT = ThreadLocal.withInitial(() -> PLAIN);

    /** Spares a process without such runs the look-ups. A thread sets it before it has any other standing. */
    private static boolean any;

    final Lineage lineage;

    /** The names of the thread's monitors to whose holds the run is a stranger. */
    final List<Long> barred;

    /** Whether it is a stranger to the thread's transaction. */
    final boolean isBesideTransaction;

    private final @Nullable Standing outer;

    /** The holder's frame, which woven code does not find meanwhile, so that it must ask to enter. */
    private @Nullable Frame hidden;

    /** Comes before each use of an object, and may refuse it. */
    private @Nullable Consumer<Ref> guard;

    private Standing(@Nullable Standing outer, Lineage lineage, List<Long> barred, boolean isBesideTransaction) {
        this.outer = outer;
        this.lineage = lineage;
        this.barred = barred;
        this.isBesideTransaction = isBesideTransaction;
    }

    static Standing current() {
        return any && ThreadLocals.areInUse() ? CURRENT.get() : PLAIN;
    }

    /** The calling thread begins to run code that was handed over. Returns what to give {@link #end}. */
    public static @Nullable Standing begin(Lineage lineage, Ties ties) {
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        Transaction active = Transaction.activeIn(segment);
        boolean isBeside = active != null && active != lineage.transaction();
        List<Long> barred =
                segment == null || active != null || !segment.callChain().holdsAny()
                        ? List.of()
                        : barredOn(segment, lineage, ties);
        Standing outer = current();
        if (lineage.equals(outer.lineage) && isBeside == outer.isBesideTransaction && barred.equals(outer.barred)) {
            return null;
        }
        Standing standing = new Standing(outer, lineage, barred, isBeside);
        any = true;
        CURRENT.set(standing);
        Frame frame = segment == null ? null : segment.frame();
        if (frame != null && !frame.tasks().isHidden() && (isBeside || standing.bars(frame.segment, frame.ref()))) {
            standing.hidden = frame;
            FrameTasks.setHidden(frame, true);
        }
        return standing;
    }

    /** A tie that is released shows that the code stems from an earlier hold of the same monitor. */
    private static List<Long> barredOn(ThreadSegment segment, Lineage lineage, Ties ties) {
        List<Long> own = new ArrayList<>(segment.id.equals(lineage.holder()) ? lineage.monitors() : List.of());
        for (TaskGroup hold : ties.startedBy()) {
            if (hold.state() == TaskGroup.State.RELEASED) {
                own.remove(Long.valueOf(segment.monitorName(hold.ref)));
            }
        }
        return without(segment.callChain().monitors(), own);
    }

    static List<Long> without(List<Long> monitors, List<Long> others) {
        return others.isEmpty()
                ? monitors
                : monitors.stream().filter(name -> !others.contains(name)).toList();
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
        Standing standing = new Standing(outer, outer.lineage, outer.barred, outer.isBesideTransaction);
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

    boolean bars(ThreadSegment segment, Ref ref) {
        return !barred.isEmpty() && barred.contains(segment.monitorName(ref));
    }

    /** Whether the calling code is a stranger to that hold of its thread. */
    public static boolean isStrangerTo(RemoteHold hold) {
        return current().bars(hold.holder, hold.ref);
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
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        if (segment != null && standing.bars(segment, ref)) {
            throw new RefusedError(
                    "This task was given out apart from a hold of " + ref
                            + ", but runs on the holder's thread, so it may not use"
                            + " that object: its writes could be undone with the hold. Complete its future after the release, or make it an Async stage.");
        }
    }

    /** Throws if the calling code stems from a transaction and runs outside it, or runs in one from which it does not stem. */
    public static void refuseOutsideOwnTransaction() {
        Standing standing = current();
        if (standing.isBesideTransaction) {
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

    /** The ties that a call names, so that it does not come back into a held object by way of another member. */
    public static Ties named(ThreadSegment segment, Ties ties) {
        Standing standing = current();
        if (standing.barred.isEmpty()) {
            return ties;
        }
        List<Ref> held = new ArrayList<>();
        for (ResidentObject resident = segment.heldMonitor; resident != null; resident = resident.heldBelow) {
            held.add(resident.ref);
        }
        for (RemoteHold hold = segment.remoteHolds(); hold != null; hold = hold.outer) {
            held.add(hold.ref);
        }
        List<TaskGroup> groups = new ArrayList<>(ties.startedBy());
        for (Ref ref : held) {
            if (standing.bars(segment, ref)) {
                groups.add(TaskGroup.relayed(ref, new TaskGroup.Name(segment.id, 0, null), true));
            }
        }
        return new Ties(ties.joined(), groups);
    }
}
