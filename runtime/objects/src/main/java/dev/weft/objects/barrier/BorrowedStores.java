package dev.weft.objects.barrier;

import dev.weft.values.lending.LockWatch;
import dev.weft.values.reflect.Classes;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Notes the borrowed copies that any thread stores into. A store that leaves a copy as it was still counts, since the original may
 * have changed meanwhile.
 */
public final class BorrowedStores {
    private static final WeakTable<Mark> MARKS = new WeakTable<>();

    private static final class Mark extends WeakReference<Object> {
        /** For a node or a table inside one of the JDK's collections, that collection's mark. Otherwise this one. */
        final Mark whole;

        volatile boolean isStored;

        Mark(Object copy, @Nullable Mark whole) {
            super(copy);
            this.whole = whole == null ? this : whole;
        }
    }

    private BorrowedStores() {}

    /** Returns a test of whether one of these copies has been stored into since. */
    public static Predicate<Object> watch(List<Object> copies) {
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
        return copy -> {
            Mark mark = MARKS.get(copy);
            return mark != null && mark.isStored;
        };
    }

    /** An entry or an iterator changes what lies inside its collection. */
    private static void markInside(Object collection) {
        Mark whole = MARKS.get(collection);
        Predicate<Object> isInside =
                one -> (one.getClass().isArray() || Classes.isJdk(one.getClass())) && MARKS.get(one) == null;
        for (Object inside :
                KeptCopies.reachedFrom(List.of(collection), one -> one == collection || isInside.test(one))) {
            if (!PartType.isFixed(inside) && !inside.getClass().isArray() && !(inside instanceof Semaphore)) {
                mark(inside, whole);
            }
        }
    }

    private static void mark(Object copy, @Nullable Mark whole) {
        PartType.of(copy).claiming();
        var _ = MARKS.add(copy, new Mark(copy, whole));
    }

    /** Comes with each store into the target, which may be a view of a copy. */
    public static void storing(Object target) {
        if (LockWatch.any()) {
            var _ = PartType.behind(target, copy -> {
                Mark mark = MARKS.get(copy);
                if (mark != null && !mark.whole.isStored) {
                    mark.whole.isStored = true;
                }
                return false;
            });
        }
    }
}
