package dev.weft.objects.hooks;

import dev.weft.objects.barrier.ChangeReports;
import dev.weft.objects.barrier.PartType;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.barrier.Stores;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.task.Workers;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.state.Frame;
import dev.weft.values.object.Reachable;
import java.util.DoubleSummaryStatistics;
import java.util.IntSummaryStatistics;
import java.util.LongSummaryStatistics;
import java.util.PriorityQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.PriorityBlockingQueue;
import org.jspecify.annotations.Nullable;

/** The {@link Hooks} that woven code calls around whatever may change an object. They feed the write barrier. */
public final class BarrierHooks {
    private BarrierHooks() {}

    // Values that become parts

    /** Before the value is stored in the target. */
    public static void attaching(@Nullable Object target, @Nullable Object value) {
        if (Parts.any() && target != null && value != null && !PartType.isIgnored(target)) {
            Parts.attaching(value, target, -1);
        }
    }

    /** As {@link #attaching}, for all that an array or one of the JDK's collections holds. */
    public static void attachingAll(@Nullable Object target, @Nullable Object values) {
        if (Parts.any() && target != null && values != null && !PartType.isIgnored(target)) {
            Parts.attachingAll(values, target);
        }
    }

    public static void listingEntries(@Nullable Object map) {
        if (Parts.any() && map != null && !PartType.isIgnored(map)) {
            Parts.listingEntries(map);
        }
    }

    public static void attachingToField(@Nullable Object shared, @Nullable Object value, long mask) {
        Identity identity = Identity.of(shared);
        if (identity != null && identity.owner() != null && shared != null && value != null) {
            Parts.attaching(value, shared, mask);
        }
    }

    public static @Nullable Object elementOrNull(@Nullable Object array, int index) {
        return array instanceof Object[] all && index >= 0 && index < all.length ? all[index] : null;
    }

    // Changes

    /** Before a store into the target. Gives what to pass to {@link #changed}. */
    public static @Nullable Object changing(@Nullable Object target) {
        return WriteBarrier.isOn() ? Stores.before(target) : target;
    }

    /** Before a call that may change the target. The thread may stop inside, so it always looks again. */
    public static @Nullable Object changingByCall(@Nullable Object target) {
        Workers.changing(target);
        changing(target);
        return target;
    }

    /** Before a call that may change what no operand shows: a collector's container, or whatever native code is given. */
    public static void changingUnseen() {
        if (WriteBarrier.isOn()) {
            Parts.changingUnseen();
        }
    }

    /** Before and after a call that may change any array. */
    public static void changingUnknown() {
        if (WriteBarrier.isOnNow()) {
            ChangeReports.changingUnknown();
        }
    }

    /** Before the JDK is given an array or a buffer that it will fill later. */
    public static void lending(@Nullable Object target) {
        if (Parts.any() && target != null) {
            Parts.refuseToLend(target);
        }
    }

    /** As {@link #changing}, for a getter that stores the value, which may only be a view that it keeps at hand. */
    public static @Nullable Object changingUnlessView(Object target, @Nullable Object value) {
        if (WriteBarrier.isOn() && value != null && PartType.isViewOf(target, value)) {
            return null;
        }
        return changing(target);
    }

    public static void changed(@Nullable Object target) {
        if (WriteBarrier.isOnNow()) {
            Stores.after(target);
        }
    }

    /** Takes and gives the last target of this store, which is passed to {@link #changed} when the loop ends. */
    public static @Nullable Object changingInLoop(@Nullable Object target, @Nullable Object last) {
        changed(last);
        changing(target);
        return target;
    }

    public static @Nullable Object changingTransient(@Nullable Object target) {
        return target != null
                        && ((Parts.any() && !PartType.isIgnored(target)) || WriteBarrier.isArmed())
                        && Reachable.savesTransients(target.getClass())
                ? changing(target)
                : null;
    }

    /** Before a method is run on the target by reflection. A woven method has barriers of its own. */
    public static @Nullable Object invoking(@Nullable Object target) {
        return target != null && target.getClass().getClassLoader() == null ? changingByCall(target) : null;
    }

    /** Before a call on or with a consumer of numbers. Any but the JDK's statistics has barriers of its own. */
    public static @Nullable Object consuming(@Nullable Object consumer) {
        return isStatistics(consumer) ? changingByCall(consumer) : null;
    }

    /** Before a consumer of numbers becomes half of another. */
    public static void composing(@Nullable Object consumer) {
        if (isStatistics(consumer)) {
            lending(consumer);
        }
    }

    private static boolean isStatistics(@Nullable Object value) {
        return value instanceof IntSummaryStatistics
                || value instanceof LongSummaryStatistics
                || value instanceof DoubleSummaryStatistics;
    }

    /** Before a map's {@code get} or an iterator's {@code next}. */
    public static void reading(@Nullable Object target) {
        if (Parts.anyChangedByReads() && target != null) {
            Parts.reading(target);
        }
        if (WriteBarrier.armed != 0) {
            ChangeReports.reading(target);
        }
    }

    // Updates inside the JDK. Each of the first three gives what to pass to the last.

    /** Before an update that may leave the container torn while it calls back. */
    public static @Nullable Frame updating(@Nullable Object container) {
        return beginUpdate(container, true);
    }

    public static @Nullable Frame updatingHeap(@Nullable Object queue) {
        return queue instanceof PriorityQueue || queue instanceof PriorityBlockingQueue || queue instanceof DelayQueue
                ? beginUpdate(queue, true)
                : null;
    }

    /** This map holds a lock while it calls back, which an undoing would need. */
    public static @Nullable Frame updatingEntry(@Nullable Object map) {
        return map instanceof ConcurrentHashMap ? beginUpdate(map, false) : null;
    }

    private static @Nullable Frame beginUpdate(@Nullable Object container, boolean tears) {
        Frame frame = container == null ? null : CurrentThreads.frame();
        if (frame != null && container != null) {
            frame.beginUpdate(container, tears);
        }
        return frame;
    }

    public static void updated(@Nullable Frame frame, boolean completed) {
        if (frame != null) {
            frame.endUpdate(completed);
        }
    }
}
