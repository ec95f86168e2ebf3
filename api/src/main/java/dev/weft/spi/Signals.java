package dev.weft.spi;

import dev.weft.RefusedError;
import dev.weft.spi.UninterruptibleWaits.Wait;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's cancels, deadlines and children. A <em>signal</em> is an interrupt, a cancel or a deadline that has passed. Java has one
 * status for them all, and clears it unannounced. So each method first looks whether that has happened, which uses up one signal, and in
 * the end sets the status if another is left.
 *
 * <p>A subclass supplies the lock, the clock and the status. Methods are for the thread itself, unless they say otherwise.
 */
public abstract class Signals {
    /** What the thread can be inside of. The order is part of the wire format. */
    public enum Kind {
        WITHIN,
        /** It hides cancels, and the deadlines of the scopes around it. */
        UNCANCELLABLE,
        FIRST_OF,
        /** The wait of {@code tryLock}. Its limit is no signal. */
        TRY_LOCK
    }

    /** A forked thread's ID, and how many scopes were open at its fork. */
    public record Child(long origin, long number, int depth) {}

    protected static final long NEVER = Long.MAX_VALUE;

    /** While one signal waits behind another, the status is looked at this often. */
    private static final long LOOK_NANOS = 10_000_000;

    /** The cancels that the calling thread has yet to send in {@link #sendInTurn}. It is unset outside that. */
    private static final ThreadLocal<Queue<Runnable>> DUE_CANCELS = new ThreadLocal<>();

    private static final class Scope {
        final Kind kind;
        final long monitor;

        /** When it is due by the clock of the member on which it began. */
        final long name;

        long dueNanos;
        boolean passed;
        boolean pending;

        /** Whether any signal has been used up since it began. */
        boolean sawUse;

        /** Whether one of those was an interrupt or a cancel. */
        boolean sawInterrupt;

        /** Whether its limit has cancelled a child, and no signal has been used up since. An exception would be that signal's. */
        boolean hasCancelledChild;

        /** The number of the last use of its signal, or 0. */
        long use;

        Scope(Kind kind, long monitor, long dueNanos) {
            this.kind = kind;
            this.monitor = monitor;
            this.name = dueNanos;
            this.dueNanos = dueNanos;
        }

        boolean ownsChildren() {
            return kind == Kind.WITHIN || kind == Kind.FIRST_OF;
        }
    }

    /** The outermost comes first. */
    private final List<Scope> scopes = new ArrayList<>();

    /** How many of the outermost scopes have begun on this member. It does not travel. */
    private int ownScopes;

    private final List<Child> children = new ArrayList<>();
    private int childrenAfterPruning;
    private boolean interrupted;
    private boolean cancelled;
    private boolean cancelledByParent;

    // These two have come, and do not count yet; see deliver.
    private boolean interruptArrived;
    private boolean cancelArrived;

    /** The status as this class last left it. */
    private volatile boolean shown;

    /** That of the innermost {@code within} on this member. */
    protected volatile @Nullable InterruptWatch watch;

    private long uses;
    private long cancelUse;

    protected abstract <T> T locked(Supplier<T> action);

    protected abstract long nowNanos();

    /** The interrupt status, or {@code expected} if that says nothing of signals just now. */
    protected abstract boolean status(boolean expected);

    /** The Java thread. Null if there is none, or it waits in the runtime, which keeps its status in sight. */
    protected abstract @Nullable Thread threadOutsideRuntime();

    /** Only the thread itself is asked to clear it. */
    protected abstract void setStatus(boolean set);

    /** Has {@link #refresh} called at that time, or {@link #NEVER}, in place of the last such request. */
    protected abstract void refreshAt(long nanos);

    /** Has {@link #cancelAsChild} called for it, and does not wait. */
    protected abstract void cancelChild(Child child);

    /** False if that is not known. */
    protected abstract boolean hasEnded(Child child);

    /** Under the lock: whether Weft itself is setting the status just now, or the status is not this member's to judge. */
    protected abstract boolean isStatusExplained();

    // A plain JVM sees less than woven code does, and can end fewer waits. So it overrides these four.

    /** Whether a status that has come on unannounced is the thread's own doing. */
    boolean interruptsItselfUnseen() {
        return false;
    }

    /** Follows the body of that {@code within}. Throws {@link RefusedError} if its signal may stand for another too. */
    void requireNoneMerged(int scope) {}

    /** Whether the body that threw this had used up the signal of that {@code within}, and restored it. */
    boolean wasUsedUnseen(int scope, Exception thrown) {
        return false;
    }

    /** Follows the end of a scope or of the thread. Throws {@link RefusedError} if a signal has not had its effect. */
    void requireNoneMissed() {}

    // Any thread may call these five.

    public final void interrupt() {
        deliver(() -> interruptArrived = true);
    }

    public final void cancel() {
        deliver(() -> cancelArrived = true);
    }

    /** Counts once, however many reasons the parent gives. Returns whether this was the first. */
    public final boolean cancelAsChild() {
        return locked(() -> {
            boolean isFirst = !cancelledByParent;
            cancelledByParent = true;
            deliver(() -> cancelArrived |= isFirst);
            return isFirst;
        });
    }

    public final void refresh() {
        deliver(() -> {});
    }

    /** For an {@link InterruptWatch}. An interrupt that goes past Weft would merge with a signal that has set the status already. */
    final void statusWasSet() {
        var _ = locked(() -> {
            if (!isStatusExplained() && status(false)) {
                interrupted = true;
                shown = true;
                refresh();
            }
            return true;
        });
    }

    /** The thread has been in a channel or a selector, which takes the watch's place. A signal that comes later puts it back by itself. */
    public final void listenAgain() {
        InterruptWatch innermost = watch;
        if (innermost != null) {
            innermost.listenAgain();
        }
    }

    /** False if {@link #refresh} cannot find a signal used up. It takes no lock. */
    public final boolean mayBeStale() {
        return shown;
    }

    /**
     * A library's wait may take several signals off, and puts the status back only once. So this restores every deadline that has been
     * used up. It is an ordinary interrupt if there is none, and also if an interrupt or a cancel was used up in the scope of one.
     */
    public final void interruptSelf() {
        change(this::restoreUsed);
    }

    private void restoreUsed() {
        List<Scope> restored = restoreDeadlines();
        interrupted |= restored.isEmpty() || restored.getFirst().sawInterrupt;
    }

    private List<Scope> restoreDeadlines() {
        List<Scope> used = visible().stream().filter(scope -> scope.use != 0).toList();
        used.forEach(scope -> scope.pending = true);
        return used;
    }

    /**
     * For a thread that can interrupt itself unseen. What passes for this scope's signal may then stand for others too, so their
     * deadlines are restored. Returns false if it may stand for an interrupt or a cancel, which must not come twice.
     */
    final boolean separateFromOthers(int index) {
        return locked(() -> {
            Scope scope = scopes.get(index);
            boolean isInDoubt = scope.passed && scope.sawInterrupt;
            if (scope.passed && scope.sawUse) {
                var _ = update(this::restoreDeadlines);
            }
            return !isInDoubt;
        });
    }

    // Scopes

    /** Returns what {@link #end} takes. The monitor is that of a {@link Kind#TRY_LOCK}. */
    public final int begin(Kind kind, Duration limit, long monitor) {
        long nanos = Math.clamp(TimeUnit.NANOSECONDS.convert(limit), 0, Long.MAX_VALUE / 4);
        return update(() -> {
            ownScopes += ownScopes == scopes.size() ? 1 : 0;
            scopes.add(new Scope(kind, monitor, nowNanos() + nanos));
            return scopes.size() - 1;
        });
    }

    /** Whether the thread is in a {@code within}. */
    public final boolean isWithin() {
        return locked(() -> scopes.stream().anyMatch(scope -> scope.kind == Kind.WITHIN));
    }

    /** Discards the scope's signal. The children that were forked in it are cancelled if it owns them, and otherwise pass outwards. */
    public final void end(int scope) {
        change(() -> {
            ownScopes = Math.min(ownScopes, scope);
            while (scopes.size() > scope) {
                if (scopes.removeLast().ownsChildren()) {
                    cancelChildren(scopes.size() + 1);
                }
            }
            for (int i = children.size() - 1; i >= 0 && children.get(i).depth > scope; i--) {
                children.set(i, new Child(children.get(i).origin, children.get(i).number, scope));
            }
        });
    }

    /** Code that is not woven can use a signal up and restore it unseen. Its exception is then the only sign. */
    final boolean wasUsed(int index, boolean endedByInterrupt) {
        return update(() -> {
            Scope scope = scopes.get(index);
            return scope.use != 0 || scope.hasCancelledChild || (endedByInterrupt && scope.pending && !scope.sawUse);
        });
    }

    /** The body's exception is to leave as this scope's timeout. It may stand for a later signal, which must not go with it. */
    final void restoreUsedAfter(int index) {
        var _ = locked(() -> scopes.get(index).use != 0 && restoreSince(scopes.get(index).use));
    }

    /** Any thread may ask. */
    final boolean hasPendingDeadline() {
        return locked(() -> visible().stream().anyMatch(scope -> scope.pending));
    }

    /** Whether the status is set for that scope's signal alone, and none has been seen to be used up in it. */
    final boolean isOnlySignal(int index) {
        return update(() -> scopes.get(index).pending && !scopes.get(index).sawUse && count() == 1);
    }

    // Monitors

    /** Under the lock: false if {@link #endsEntry} would be, unless a limit has passed since the last {@link #refresh}. */
    protected final boolean mayEndEntry() {
        return shown || (!scopes.isEmpty() && scopes.getLast().kind == Kind.TRY_LOCK);
    }

    /** Whether an entry of that monitor must end now. If a signal is the reason, it is used up, unless {@code tryLock} is to do that. */
    public final boolean endsEntry(long monitor, boolean isTaken) {
        return update(() -> {
            Scope last = scopes.isEmpty() ? null : scopes.getLast();
            if (last != null && last.kind == Kind.TRY_LOCK && last.monitor == monitor) {
                return count() > 0 || (last.passed && isTaken);
            }
            cancelChildrenIfDue(); // before their reason is used up
            if (isCancelVisible()) {
                useUp();
                return true;
            }
            return useUpDeadline();
        });
    }

    // Transactions

    /** How many signals have been used up. */
    public final long uses() {
        return update(() -> uses);
    }

    /** Whether an interrupt is among the signals that are pending. */
    public final boolean hasInterrupt() {
        return update(() -> interrupted);
    }

    /** Brings back the cancel and the deadlines that have been used up since {@link #uses} gave that. Returns whether there were any. */
    public final boolean restoreSince(long earlierUses) {
        return update(() -> {
            boolean any = cancelUse > earlierUses;
            cancelled |= any;
            for (Scope scope : scopes) {
                if (scope.use > earlierUses) {
                    scope.pending = true;
                    any = true;
                }
            }
            return any;
        });
    }

    // Children

    /** Nothing ends the children of an ordinary thread but a scope, since a pool's thread outlives its task. */
    public final void requireScopeToFork() {
        if (locked(() -> scopes.stream().noneMatch(Scope::ownsChildren))) {
            throw new RefusedError(
                    "Weft.fork is refused on a thread that Weft did not start, since nothing would end the child. Put Weft.within around it, or use Weft.start.");
        }
    }

    public final void adopt(long origin, long number) {
        change(() -> {
            if (children.size() > 2 * childrenAfterPruning) {
                pruneChildren();
            }
            children.add(new Child(origin, number, scopes.size()));
        });
    }

    /** The thread has ended. */
    final void endAll() {
        change(() -> cancelChildren(0));
    }

    private void pruneChildren() {
        children.removeIf(this::hasEnded);
        childrenAfterPruning = children.size();
    }

    /** The children do not wait for their parent to notice its signal, since it may be in a wait that only they can end. */
    private void cancelChildrenIfDue() {
        if (children.isEmpty()) {
            return;
        }
        int first = scopes.size() - visible().size();
        if (first == 0 && (cancelled || cancelArrived)) {
            cancelChildren(0);
        }
        for (int i = first; !children.isEmpty() && i < children.getLast().depth; i++) {
            Scope scope = scopes.get(i);
            if (scope.kind == Kind.WITHIN && (scope.passed ? scope.pending : scope.dueNanos <= nowNanos())) {
                scope.hasCancelledChild = true;
                cancelChildren(i + 1);
            }
        }
    }

    /** The depths in the list never fall. */
    private void cancelChildren(int fromDepth) {
        while (!children.isEmpty() && children.getLast().depth >= fromDepth) {
            Child child = children.removeLast();
            sendInTurn(() -> cancelChild(child));
        }
    }

    /** A child in this process cancels its own children at once. Those wait in a queue, since forks can nest deeper than a stack. */
    private static void sendInTurn(Runnable cancel) {
        Queue<Runnable> due = DUE_CANCELS.get();
        if (due != null) {
            due.add(cancel);
            return;
        }
        due = new ArrayDeque<>();
        DUE_CANCELS.set(due);
        try {
            for (Runnable next = cancel; next != null; next = due.poll()) {
                next.run();
            }
        } finally {
            DUE_CANCELS.remove();
        }
    }

    // The status

    private void change(Runnable action) {
        var _ = update(() -> {
            action.run();
            return true;
        });
    }

    private <T> T update(Supplier<T> action) {
        return locked(() -> update(status(shown), action));
    }

    /**
     * For any thread. While the status is off but may be put back, nothing says whether a signal is used up. New ones then wait, unless
     * they could end the wait.
     */
    private void deliver(Runnable arrival) {
        var _ = locked(() -> {
            arrival.run();
            boolean status = status(shown);
            boolean areAllInterrupts = scopes.isEmpty() && !cancelled && !cancelArrived;
            if (shown && !status && !areAllInterrupts) {
                Thread thread = threadOutsideRuntime();
                Wait wait = thread == null ? Wait.NONE : UninterruptibleWaits.of(thread);
                if (wait == Wait.DEAF) {
                    cancelChildrenIfDue();
                    refreshAt(nowNanos() + LOOK_NANOS);
                    return false;
                } else if (wait == Wait.CAUGHT) {
                    return deliverBesideHidden();
                }
                status = status(shown); // it may just have been put back
            }
            return update(status, () -> true);
        });
    }

    /** The earlier signal stays pending, and a new one sets the status again. */
    private boolean deliverBesideHidden() {
        int earlier = count();
        boolean isNew = interruptArrived || (cancelArrived && visible().size() == scopes.size());
        if (update(true, this::count) > earlier || isNew) {
            setStatus(true);
        }
        return true;
    }

    private <T> T update(boolean status, Supplier<T> action) {
        if (shown && !status) {
            useUp();
        }
        if (status && !shown) {
            if (interruptsItselfUnseen()) {
                restoreUsed();
            } else {
                interrupted = true;
            }
        }
        interrupted |= interruptArrived;
        cancelled |= cancelArrived;
        interruptArrived = false;
        cancelArrived = false;
        markPassed();
        T result = action.get();
        long next = markPassed();
        int count = count();
        shown = count > 0;
        if (shown != status) {
            setStatus(shown);
        }
        refreshAt(count > 1 ? Math.min(next, nowNanos() + LOOK_NANOS) : next);
        cancelChildrenIfDue();
        return result;
    }

    /** Returns when the next limit is due. */
    private long markPassed() {
        long next = NEVER;
        for (Scope scope : scopes) {
            if (!scope.passed && (scope.kind == Kind.WITHIN || scope.kind == Kind.TRY_LOCK)) {
                scope.passed = scope.dueNanos <= nowNanos();
                scope.pending = scope.passed && scope.kind == Kind.WITHIN;
                next = scope.passed ? next : Math.min(next, scope.dueNanos);
            }
        }
        return next;
    }

    private List<Scope> visible() {
        int first = scopes.size();
        while (first > 0 && scopes.get(first - 1).kind != Kind.UNCANCELLABLE) {
            first--;
        }
        return first == 0 ? scopes : scopes.subList(first, scopes.size());
    }

    private boolean isCancelVisible() {
        return cancelled && visible().size() == scopes.size();
    }

    /** An interrupt and a cancel merge, as two interrupts do. */
    private int count() {
        int count = interrupted || isCancelVisible() ? 1 : 0;
        for (Scope scope : visible()) {
            count += scope.pending ? 1 : 0;
        }
        return count;
    }

    private void useUp() {
        boolean isInterrupt = interrupted || isCancelVisible();
        if (isCancelVisible()) {
            cancelled = false;
            cancelUse = countUse();
        } else if (interrupted || !useUpDeadline()) {
            var _ = countUse();
        }
        interrupted = false;
        for (Scope scope : scopes) {
            scope.sawUse = true;
            scope.sawInterrupt |= isInterrupt;
        }
    }

    /** Returns the number of this use of a signal. */
    private long countUse() {
        scopes.forEach(scope -> scope.hasCancelledChild = false);
        return ++uses;
    }

    /** The outermost goes first, so that no inner {@code within} takes its exception for its own. */
    private boolean useUpDeadline() {
        for (Scope scope : visible()) {
            if (scope.pending) {
                scope.pending = false;
                scope.use = countUse();
                return true;
            }
        }
        return false;
    }

    // A thread that outlives its failure, under the lock

    /** Sets the status and the timer again, when the first was taken off with no signal being used up. */
    protected final void showAgain() {
        var _ = locked(() -> update(shown, () -> true));
        if (shown) {
            setStatus(true);
        }
    }

    /** Ends the scopes that a callback has brought from other members, and whose ends were lost with a failed call. */
    protected final void endOthersScopes() {
        end(ownScopes);
    }

    // Travelling, under the lock. Limits travel as differences from a base, which the subclass moves from clock to
    // clock.

    /**
     * Empty if there is nothing to remember.
     *
     * @param mayRestore whether {@link #restoreSince} may follow, which needs the count of uses
     */
    protected final long[] pack(boolean mayRestore, long baseNanos) {
        pruneChildren();
        if (scopes.isEmpty() && children.isEmpty() && !cancelled && !cancelledByParent && (uses == 0 || !mayRestore)) {
            return new long[0];
        }
        LongBuffer out = LongBuffer.allocate(4 + 6 * scopes.size() + 3 * children.size());
        out.put((interrupted ? 1 : 0) | (cancelled ? 2 : 0) | (cancelledByParent ? 4 : 0) | (shown ? 8 : 0));
        out.put(uses).put(cancelUse).put(scopes.size());
        for (Scope scope : scopes) {
            out.put(scope.kind.ordinal())
                    .put(scope.monitor)
                    .put(scope.name)
                    .put(Math.max(0, scope.dueNanos - baseNanos))
                    .put(scope.use);
            out.put((scope.passed ? 1 : 0)
                    | (scope.pending ? 2 : 0)
                    | (scope.sawUse ? 4 : 0)
                    | (scope.hasCancelledChild ? 8 : 0)
                    | (scope.sawInterrupt ? 16 : 0));
        }
        children.forEach(child -> out.put(child.origin).put(child.number).put(child.depth));
        return out.array();
    }

    /** A member that knows a scope keeps its own time for it, so that short journeys count too. */
    protected final void unpack(long[] packed, long baseNanos) {
        LongBuffer in = LongBuffer.wrap(packed);
        long flags = in.get();
        interrupted = (flags & 1) != 0;
        cancelled = (flags & 2) != 0;
        cancelledByParent = (flags & 4) != 0;
        shown = (flags & 8) != 0;
        uses = in.get();
        cancelUse = in.get();
        List<Scope> known = List.copyOf(scopes);
        scopes.clear();
        for (long left = in.get(); left > 0; left--) {
            Scope scope = new Scope(Kind.values()[(int) in.get()], in.get(), in.get());
            scope.dueNanos = baseNanos + in.get();
            if (scopes.size() < known.size() && known.get(scopes.size()).name == scope.name) {
                scope.dueNanos = known.get(scopes.size()).dueNanos;
            }
            scope.use = in.get();
            long state = in.get();
            scope.passed = (state & 1) != 0;
            scope.pending = (state & 2) != 0;
            scope.sawUse = (state & 4) != 0;
            scope.hasCancelledChild = (state & 8) != 0;
            scope.sawInterrupt = (state & 16) != 0;
            scopes.add(scope);
        }
        children.clear();
        while (in.hasRemaining()) {
            children.add(new Child(in.get(), in.get(), (int) in.get()));
        }
    }
}
