package dev.weft.objects.hooks;

import dev.weft.objects.barrier.Stores;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.thread.state.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has code without the monitor sort a copy, and store the result at once. The list or the array is then whole at each comparison, so
 * the object can be saved there: before a signal of the comparator's, or for another thread.
 */
public final class SortHooks {
    private SortHooks() {}

    /** A holder saves nothing before its release. */
    private static boolean sortsACopy(@Nullable Object container) {
        Frame frame = container != null && (container.getClass() == ArrayList.class || container instanceof Object[])
                ? CurrentThreads.frameAmongOthers()
                : null;
        return frame != null && !frame.isInHold();
    }

    /** As {@link BarrierHooks#updating}. */
    public static @Nullable Frame sorting(@Nullable Object container) {
        return sortsACopy(container)
                ? BarrierHooks.beginUpdate(container, false, null)
                : BarrierHooks.updating(container);
    }

    public static void sortList(List<@Nullable Object> list, @Nullable Comparator<@Nullable Object> order) {
        if (!sortsACopy(list)) {
            list.sort(order);
            return;
        }
        Iterator<?> unchanged = list.iterator();
        @Nullable Object[] sorted = list.toArray();
        Arrays.sort(sorted, order);
        Stores.before(list);
        if (list.size() != sorted.length) {
            throw new ConcurrentModificationException();
        }
        if (sorted.length > 0) {
            unchanged.next(); // throws if the comparator has added or removed an element
        }
        Iterator<@Nullable Object> elements = Arrays.asList(sorted).iterator();
        list.replaceAll(_ -> elements.next());
    }

    public static void sortArray(@Nullable Object[] array, @Nullable Comparator<@Nullable Object> order) {
        if (!sortsACopy(array)) {
            Arrays.sort(array, order);
            return;
        }
        @Nullable Object[] sorted = array.clone();
        Arrays.sort(sorted, order);
        Stores.before(array);
        System.arraycopy(sorted, 0, array, 0, sorted.length);
    }
}
