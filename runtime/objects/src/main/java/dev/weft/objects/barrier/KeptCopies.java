package dev.weft.objects.barrier;

import dev.weft.RefusedError;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.thread.state.Frame;
import dev.weft.values.lending.LentValues;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.IdentityIndex;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a callback's change to its copy of a captured value, unless a running call has borrowed that callback and will take the
 * change back. A comparison would not do: the copy is stale, so a store that leaves it as it was may have changed the original.
 *
 * <p>Each such copy has a mark. Whoever has the callback may use the same copy as its own data, so a change is refused only if the
 * callback's code is on the stack, or if the copy is <em>exclusive</em>: nothing but callbacks led to it when it was read, so whoever
 * changes it has it from one of them.
 */
public final class KeptCopies {
    /** After so many changes by other code, a walk of the state costs less than further walks of the stack. */
    private static final int MOST_STACK_WALKS = 256;

    private static final WeakIdentityMap<Holder> HOLDERS = new WeakIdentityMap<>();

    /** The code of all that have ever been holders. */
    private static final Set<CallbackCode> CODES = ConcurrentHashMap.newKeySet();

    private static final WeakTable<Mark> MARKS = new WeakTable<>();

    /** The innermost loan of the calling thread. */
    private static final ThreadLocal<@Nullable Loan> LOANS = new ThreadLocal<>();

    private static boolean any;
    private static boolean anyChangedByReads;

    /** What one running call has borrowed. */
    private record Loan(
            List<Object> callbacks,
            IdentityIndex keptCopies,
            @Nullable Loan outer) {}

    private static final class Mark extends WeakReference<Object> {
        /** At most one of each class. */
        volatile List<Holder> holders;

        volatile boolean isExclusive;

        Mark(Object copy, List<Holder> holders) {
            super(copy);
            this.holders = holders;
        }
    }

    /** One copy of a callback. */
    private static final class Holder extends WeakReference<Object> {
        final CallbackCode code;
        final List<Holder> alone = List.of(this);

        volatile boolean isBorrowed;

        /** A call has borrowed it, and nothing has shown since that it was kept. */
        volatile boolean mayBeDropped;

        /** It has taken the place of another of its class in some mark, and that one may outlive it. */
        volatile boolean standsForOthers;

        /** Threads may lose each other's counts. */
        int stackWalks;

        /** The body whose call has borrowed it last. */
        volatile WeakReference<@Nullable Object> borrower = new WeakReference<>(null);

        Holder(Object callback) {
            super(callback);
            code = CallbackCode.of(callback);
        }

        boolean isIdle() {
            return isBorrowed || (refersTo(null) && !standsForOthers && !code.mayOutliveCallback());
        }
    }

    private KeptCopies() {}

    // Marking

    /** The callback holds copies: the roots and all that they lead to, as far as the objects pass the first test. An iterator must pass the second too. */
    public static void mark(Object callback, List<Object> roots, Predicate<Object> isCopy, Predicate<Object> isPart) {
        List<Object> copies = reachedFrom(roots, isCopy);
        copies.removeIf(copy -> copy instanceof Iterator && !isPart.test(copy));
        if (copies.stream().noneMatch(copy -> copy instanceof Iterator || needsGuarding(copy))) {
            return;
        }
        Holder holder = HOLDERS.putIfAbsent(callback, new Holder(callback));
        CODES.add(holder.code);
        any = true;
        for (Object copy : copies) {
            PartType.of(copy).claiming();
            if (PartType.isChangedByReads(copy)) {
                anyChangedByReads = true;
            }
            if (copy instanceof Iterator) {
                ClaimedIterators.claiming();
            }
            Mark mark = MARKS.add(copy, new Mark(copy, holder.alone));
            List<Holder> earlier = mark.holders;
            if (!earlier.contains(holder)) {
                List<Holder> holders = new ArrayList<>(earlier);
                if (holders.removeIf(other -> other.code == holder.code)) {
                    holder.standsForOthers = true;
                }
                holders.add(holder);
                mark.holders = holders;
            }
        }
    }

    /** Notes which of the callbacks' copies their graph has in no other way. A callback that is itself a copy of a part is data too. */
    public static void markExclusive(List<Object> callbacks, List<?> graphRoots) {
        IdentityIndex holding = new IdentityIndex();
        for (Object callback : any ? callbacks : List.of()) {
            if (HOLDERS.get(callback) != null && MARKS.get(callback) == null) {
                holding.number(callback);
            }
        }
        if (holding.size() == 0) {
            return;
        }
        IdentityIndex others = new IdentityIndex();
        reachedFrom(graphRoots, one -> !(one instanceof Identity) && holding.find(one) < 0)
                .forEach(others::number);
        for (Object copy : reachedFrom(holding.items(), one -> others.find(one) < 0)) {
            Mark mark = MARKS.get(copy);
            if (mark != null) {
                mark.isExclusive = true;
            }
        }
    }

    /** The roots and what they lead to, but for shared objects and plain values, as far as the objects pass the test. */
    public static List<Object> reachedFrom(List<?> roots, Predicate<Object> test) {
        List<Object> reached = new ArrayList<>();
        Object[] start = roots.toArray();
        Reachable.walk(start, one -> one == start || (!Immutables.isAtom(one) && test.test(one) && reached.add(one)));
        return reached;
    }

    /** An iterator is there to be used up, unless it stands for a part of its sender. A semaphore may only be a lock. */
    private static boolean isExempt(Object object) {
        return (object instanceof Iterator && MARKS.get(object) == null) || object instanceof Semaphore;
    }

    public static boolean needsGuarding(Object object) {
        return !PartType.isFixed(object) && !isExempt(object);
    }

    /** A call on this thread has borrowed these callbacks, and these copies of a kept one's copies, until it runs the result. */
    public static Runnable borrow(List<Object> callbacks, List<Object> keptCopies) {
        if (keptCopies.isEmpty() && (!any || callbacks.isEmpty())) {
            return () -> {};
        }
        any = true;
        Loan loan = new Loan(callbacks, new IdentityIndex(), LOANS.get());
        for (Object copy : reachedFrom(keptCopies, _ -> true)) {
            PartType.of(copy).claiming();
            loan.keptCopies.number(copy); // this gives it an identity hash, without which the barrier passes over it
        }
        List<Holder> holders =
                callbacks.stream().map(HOLDERS::get).filter(Objects::nonNull).toList();
        for (Holder holder : holders) {
            holder.isBorrowed = true;
            holder.borrower = new WeakReference<>(maybeBody());
            holder.mayBeDropped = true;
        }
        LOANS.set(loan);
        return () -> {
            LOANS.set(loan.outer);
            // What was attached to their copies during the loan gets an original now, so it is only a copy too.
            callbacks.stream()
                    .filter(callback -> HOLDERS.get(callback) != null)
                    .forEach(callback -> mark(callback, heldBy(callback), _ -> true, _ -> false));
            holders.forEach(holder -> holder.isBorrowed = false);
        };
    }

    private static boolean anyLoan(Predicate<Loan> test) {
        Loan loan = LOANS.get();
        while (loan != null && !test.test(loan)) {
            loan = loan.outer;
        }
        return loan != null;
    }

    private static boolean isBorrowedFromKept(Object copy) {
        return !isExempt(copy) && anyLoan(loan -> loan.keptCopies.find(copy) >= 0);
    }

    /** The copies that the callback holds, whether they came with it or with the callback that has made it. */
    public static List<Object> heldBy(Object callback) {
        boolean mayHoldAny = any && HOLDERS.get(callback) != null;
        for (Object link : any ? Reachable.linksOf(callback) : new Object[0]) {
            mayHoldAny = mayHoldAny || (link != null && maybeHolder(link, callback) != null);
        }
        List<Object> copies = !mayHoldAny
                ? List.of()
                : reachedFrom(List.of(callback), _ -> true).stream()
                        .filter(one -> maybeHolder(one, callback) != null)
                        .toList();
        return copies.stream().anyMatch(KeptCopies::needsGuarding) ? copies : List.of();
    }

    /** As {@link #heldBy}, for a callback in a state. What was attached to its copies during the loan has an original by now, too. */
    public static List<Object> savedWith(Object callback) {
        List<Object> copies = heldBy(callback);
        Holder holder = copies.isEmpty() ? null : HOLDERS.get(callback);
        if (copies.isEmpty() || (holder != null && !holder.mayBeDropped)) {
            return copies;
        }
        mark(callback, copies, _ -> true, KeptCopies::needsGuarding);
        if (holder != null) {
            holder.mayBeDropped = holder.isBorrowed;
        }
        return heldBy(callback);
    }

    private static List<Holder> holdersOf(Object object) {
        Mark mark = MARKS.get(object);
        return mark == null ? List.of() : mark.holders;
    }

    private static @Nullable Holder maybeHolder(Object copy, Object callback) {
        for (Holder holder : holdersOf(copy)) {
            if (holder.code.includes(callback.getClass())) {
                return holder;
            }
        }
        return null;
    }

    // Checking

    public static boolean any() {
        return any;
    }

    public static boolean anyChangedByReads() {
        return anyChangedByReads;
    }

    /** Comes before an iterator's {@code next} or a map's {@code get}. Neither changes what an iterator walks. */
    public static void reading(Object target) {
        if (!anyChangedByReads) {
            return;
        }
        Object changed = target instanceof Iterator ? target : PartType.behind(target, PartType::isChangedByReads);
        if (changed != null && MARKS.get(changed) != null) {
            changing(changed);
        }
    }

    /** Comes before a change to the target, which may be a view of a copy. */
    static void changing(Object target) {
        PartType.behind(target, copy -> {
            Holder holder = maybeChanger(copy);
            if (holder != null && !Parts.isInCodec()) {
                throw new RefusedError("A callback of " + holder.code.host.getName() + " may not change "
                        + ChangeNames.ofCopy(
                                copy, Stream.ofNullable(holder.get()).toList()) + ": " + LentValues.KEPT + ".");
            }
            Holder giver = maybeGiver(copy);
            if (giver != null) {
                throw new RefusedError("No code may change "
                        + ChangeNames.ofCopy(
                                copy, Stream.ofNullable(giver.get()).toList()) + ", which a callback of "
                        + giver.code.host.getName() + " has handed on: " + LentValues.KEPT
                        + ". To give a value away, hand on a new object.");
            }
            if (isBorrowedFromKept(copy) && !Parts.isInCodec()) {
                throw new RefusedError("A callback may not change "
                        + ChangeNames.ofCopy(
                                copy,
                                Objects.requireNonNull(LOANS.get()).keptCopies.items()) + ": " + LentValues.KEPT + ".");
            }
            return false;
        });
    }

    /** Tells the copies that a call lends for a kept callback: one that goes with the call, or one that makes it. */
    public static Predicate<Object> lentForKept(List<Object> lentCallbacks) {
        if (!any) {
            return _ -> false;
        }
        Map<Holder, Boolean> lenders = new HashMap<>();
        return copy -> {
            for (Holder holder : isExempt(copy) ? List.<Holder>of() : holdersOf(copy)) {
                // The first answer for a holder may take the marks off some of its copies.
                if (lenders.computeIfAbsent(holder, _ -> lends(holder, copy, lentCallbacks))
                        && holdersOf(copy).contains(holder)) {
                    return true;
                }
            }
            return isBorrowedFromKept(copy);
        };
    }

    /** The copies that these objects lead to, and that belong to a kept callback which the calling thread is running. */
    public static List<Object> handedOnAmong(List<Object> objects) {
        boolean mayHaveAny =
                !objects.isEmpty() && (anyLoan(loan -> loan.keptCopies.size() > 0) || CallbackCode.isAnyRunning(CODES));
        return mayHaveAny
                ? reachedFrom(objects, _ -> true).stream()
                        .filter(lentForKept(List.of()))
                        .toList()
                : List.of();
    }

    private static boolean lends(Holder holder, Object copy, List<Object> lentCallbacks) {
        if (holder.isIdle() || lentCallbacks.stream().anyMatch(holder::refersTo)) {
            return !holder.isIdle();
        }
        boolean isInCall = lentCallbacks.stream().anyMatch(callback -> holder.code.includes(callback.getClass()));
        return (isInCall || holder.code.isChanging(copy)) && isKept(holder, copy);
    }

    /** The kept callback that has this copy, if the calling thread is running it. */
    private static @Nullable Holder maybeChanger(Object copy) {
        for (Holder holder : holdersOf(copy)) {
            if (holder.isIdle() || !needsGuarding(copy)) {
                continue;
            }
            boolean isRunning = holder.code.isChanging(copy);
            if ((isRunning || ++holder.stackWalks % MOST_STACK_WALKS == 0) && isKept(holder, copy) && isRunning) {
                return holder;
            }
        }
        return null;
    }

    /** The kept callback that has handed this exclusive copy on. A copy that has become a part of the state is the object's own. */
    private static @Nullable Holder maybeGiver(Object copy) {
        Mark mark = MARKS.get(copy);
        if (mark == null || !mark.isExclusive || !needsGuarding(copy) || Parts.isInCodec()) {
            return null;
        }
        for (Holder holder : mark.holders) {
            if (holder.isBorrowed || (holder.mayBeDropped && holder.refersTo(null))) {
                continue;
            }
            Object current = maybeBody();
            Object body = current != null ? current : holder.borrower.get();
            if (body != null) {
                ownParts(body, holder).stream()
                        .map(MARKS::get)
                        .filter(Objects::nonNull)
                        .forEach(own -> own.isExclusive = false);
            }
            if (mark.isExclusive && !holder.mayBeDropped) {
                return holder;
            }
        }
        if (mark.holders.stream().noneMatch(holder -> holder.isBorrowed)) {
            mark.isExclusive = false; // its callbacks were dropped, and this spares the next change a walk
        }
        return null;
    }

    private static @Nullable Object maybeBody() {
        Frame frame = CurrentThreads.frame();
        return frame == null ? null : frame.maybeBody();
    }

    /** What the body has other than through the holder's callback. Meeting that callback shows that it was kept. */
    private static List<Object> ownParts(Object body, Holder holder) {
        List<?> values = Fields.of(body.getClass()).stream()
                .map(field -> Fields.read(field, body))
                .toList();
        return reachedFrom(values, one -> {
            if (holder.refersTo(one)) {
                holder.mayBeDropped = false;
            }
            return !(one instanceof Identity)
                    && !(Classes.isLambdaOrInner(one.getClass()) && holder.code.includes(one.getClass()));
        });
    }

    /**
     * The stack shows only a callback's class. One that was dropped may have left the copy behind, for a later one of its class to
     * change. That is so if the object now has the copy without the callback, or if this thread has borrowed such a later one. Those
     * copies lose their marks.
     */
    private static boolean isKept(Holder holder, Object copy) {
        Object body = maybeBody();
        if (!holder.mayBeDropped || body == null) {
            return true;
        }
        List<Object> ownParts = ownParts(body, holder);
        if (holder.mayBeDropped) {
            ownParts.forEach(part -> unmark(part, holder));
            if (anyLoan(loan -> loan.callbacks.stream().anyMatch(later -> CallbackCode.of(later) == holder.code))) {
                unmark(copy, holder);
            }
        }
        return holdersOf(copy).contains(holder);
    }

    private static void unmark(Object copy, Holder holder) {
        Mark mark = MARKS.get(copy);
        if (mark != null && mark.holders.contains(holder)) {
            mark.holders =
                    mark.holders.stream().filter(other -> other != holder).toList();
        }
    }
}
