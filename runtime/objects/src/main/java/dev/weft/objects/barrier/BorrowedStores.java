package dev.weft.objects.barrier;

import dev.weft.values.lending.LockWatch;
import dev.weft.values.lending.StoreWatch;
import dev.weft.values.reflect.Classes;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Notes the borrowed copies that any thread stores into. A store that leaves a copy as it was still counts, since the original may
 * have changed meanwhile.
 */
public final class BorrowedStores implements StoreWatch {
    private static final WeakTable<Mark> MARKS = new WeakTable<>();

    private static final class Mark extends WeakReference<Object> {
        /** For a node or a table inside one of the JDK's collections, that collection's mark. Otherwise this one. */
        final Mark whole;

        /** A part of the borrower may join one loan after another. */
        volatile BorrowedStores watch;

        volatile boolean isStored;

        /** Whether it has been stored into since its loan's last comparison began. */
        volatile boolean isLate;

        /** Null unless the copy is an ordinary argument too, and only that callee has stored into it so far. */
        volatile @Nullable Callee callee;

        Mark(Object copy, @Nullable Mark whole, BorrowedStores watch) {
            super(copy);
            this.watch = watch;
            this.whole = whole == null ? this : whole;
        }

        void noteStore() {
            Callee only = callee;
            if (only != null && !only.isActing()) {
                callee = null;
            }
            if (!isStored) {
                isStored = true;
            }
            BorrowedStores loan = watch;
            if (!loan.hasNewStores) {
                loan.hasNewStores = true;
            }
            if (loan.hasEnded && !isLate) {
                isLate = true;
            }
        }
    }

    /** The thread that runs a call, and the code of the callbacks that it has borrowed. Any other thread may work for those. */
    private record Callee(long threadId, Set<CallbackCode> callbacks) {
        boolean isActing() {
            return Thread.currentThread().threadId() == threadId && !CallbackCode.isAnyRunning(callbacks);
        }
    }

    /** Whether any copy may have outlasted its loan. */
    private static volatile boolean anyKept;

    private volatile boolean hasNewStores;
    private volatile boolean hasEnded;

    /** See {@link StoreWatch.Source}. */
    public BorrowedStores(List<Object> copies, List<Object> arguments, List<Object> callbacks) {
        markAll(copies);
        if (!arguments.isEmpty()) {
            Callee callee = new Callee(
                    Thread.currentThread().threadId(),
                    callbacks.stream().map(CallbackCode::of).collect(Collectors.toSet()));
            arguments.stream().map(MARKS::get).filter(Objects::nonNull).forEach(mark -> mark.callee = callee);
        }
    }

    private void markAll(List<Object> copies) {
        for (Object copy : copies) {
            // A reader may take a permit and give it back.
            if (!(copy instanceof Semaphore)) {
                mark(copy, null);
            }
        }
        for (Object copy : copies) {
            if (copy instanceof Map || (copy instanceof Collection && !(copy instanceof ArrayList))) {
                markInside(copy);
            }
        }
    }

    @Override
    public boolean hasNewStores() {
        return hasNewStores;
    }

    @Override
    public void forgetNewStores() {
        hasNewStores = false;
    }

    @Override
    public void settled(List<Object> copies) {
        markAll(copies);
        copies.stream().map(MARKS::get).filter(Objects::nonNull).forEach(mark -> mark.isStored = false);
    }

    @Override
    public void end() {
        anyKept = true;
        hasEnded = true;
    }

    /** Whether the copy has been stored into since the {@link #end} of its loan. */
    public static boolean isChangedLate(Object copy) {
        Mark mark = MARKS.get(copy);
        return mark != null && mark.isLate;
    }

    @Override
    public boolean isStoredInto(Object copy) {
        Mark mark = MARKS.get(copy);
        return mark != null && mark.isStored;
    }

    @Override
    public boolean isChangedOnlyByCallee(Object copy) {
        Mark mark = MARKS.get(copy);
        return mark != null && mark.isStored && mark.callee != null;
    }

    @Override
    public List<Object> stayingBehind(List<Object> attached) {
        return CollectedCopies.withOriginalsAmong(attached);
    }

    /** An entry or an iterator changes what lies inside its collection. */
    private void markInside(Object collection) {
        Mark whole = MARKS.get(collection);
        Predicate<Object> isInside = one -> {
            Mark mark = MARKS.get(one);
            return (one.getClass().isArray() || Classes.isJdk(one.getClass())) && (mark == null || mark.whole == whole);
        };
        for (Object inside :
                KeptCopies.reachedFrom(List.of(collection), one -> one == collection || isInside.test(one))) {
            if (!PartType.isFixed(inside) && !inside.getClass().isArray() && !(inside instanceof Semaphore)) {
                mark(inside, whole);
            }
        }
    }

    private void mark(Object copy, @Nullable Mark whole) {
        PartType.of(copy).claiming();
        MARKS.add(copy, new Mark(copy, whole, this)).watch = this;
    }

    /** The object has been lent, and a callback has stored into its copy. It may be a borrowed copy itself. */
    public static void storedElsewhere(Object object) {
        Mark mark = MARKS.get(object);
        if (mark != null) {
            mark.callee = null;
            mark.noteStore();
        }
    }

    /** Comes with each store into the target, which may be a view of a copy. */
    static void storing(Object target) {
        if (LockWatch.any() || anyKept) {
            var _ = PartType.behind(target, copy -> {
                Mark mark = MARKS.get(copy);
                if (mark != null) {
                    mark.whole.noteStore();
                }
                return false;
            });
        }
    }
}
