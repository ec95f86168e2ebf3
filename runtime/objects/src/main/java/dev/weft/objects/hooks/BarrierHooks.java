package dev.weft.objects.hooks;

import dev.weft.objects.barrier.ChangeReports;
import dev.weft.objects.barrier.ClaimedIterators;
import dev.weft.objects.barrier.KeptCopies;
import dev.weft.objects.barrier.NativeArrays;
import dev.weft.objects.barrier.PartType;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.barrier.PatchReports;
import dev.weft.objects.barrier.Stores;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.task.TaskSignals;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameReports;
import dev.weft.thread.state.FrameUpdates;
import dev.weft.values.identity.ObjectHeaders;
import dev.weft.values.object.Reachable;
import dev.weft.values.patch.Change;
import dev.weft.values.reflect.QueueLocks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.PriorityQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The hooks that woven code calls around whatever may change an object. They feed the write barrier. */
public final class BarrierHooks {
    private BarrierHooks() {}

    // The quick tests. They are inlined at each change in the application, so each further step here costs compile time
    // everywhere.

    /** For a store into the target's own fields or elements; see {@link WriteBarrier#threshold}. */
    private static boolean mayConcern(Object target, long threshold) {
        return threshold != WriteBarrier.OFF && ObjectHeaders.HASH_AND_LOCK.applyAsLong(target) > threshold;
    }

    /** For a call of the JDK's, whose target may be a view of another object. The two commonest classes never are. */
    private static boolean mayConcernCall(Object target, long threshold) {
        return threshold != WriteBarrier.OFF
                && ((target.getClass() != ArrayList.class && target.getClass() != HashMap.class)
                        || ObjectHeaders.HASH_AND_LOCK.applyAsLong(target) > threshold);
    }

    // Values that become parts

    /** Before the value is stored in a field or an element of the target. */
    public static void attachingByStore(@Nullable Object target, @Nullable Object value) {
        if (target != null && mayConcern(target, WriteBarrier.threshold)) {
            Stores.attaching(target, value);
        }
    }

    /** Before a call stores the value in the target. */
    public static void attaching(@Nullable Object target, @Nullable Object value) {
        if (target != null && mayConcernCall(target, WriteBarrier.threshold)) {
            Stores.attaching(target, value);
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
        if (map != null && WriteBarrier.isOn()) {
            PatchReports.listingEntries(map);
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

    /** Before a store straight into the array of primitives that this field holds. */
    public static void filling(Frame frame, long mask) {
        if ((frame.filled & mask) != mask) {
            frame.fill(mask);
        }
    }

    /** After a store into this field of the frame's body. */
    public static void assigned(Frame frame, long mask) {
        if (WriteBarrier.isOnNow()) {
            FrameReports.assigned(frame, mask);
        }
    }

    /** Before a store into a field or an element of the target. Gives what to pass to {@link #stored}. */
    public static @Nullable Object changing(@Nullable Object target) {
        return target != null && mayConcern(target, WriteBarrier.threshold) ? Stores.beforeStore(target, null) : target;
    }

    /** Both {@link #attachingByStore} and {@link #changing}. */
    public static @Nullable Object changingTo(@Nullable Object target, @Nullable Object value) {
        return target != null && mayConcern(target, WriteBarrier.threshold)
                ? Stores.beforeStore(target, value)
                : target;
    }

    /** As {@link #changing}, for one element. */
    public static @Nullable Object changingElement(@Nullable Object array, int index) {
        return array != null && mayConcern(array, WriteBarrier.threshold)
                ? Stores.beforeStore(array, index, index + 1, null)
                : array;
    }

    /** As {@link #changingTo}, for one element. */
    public static @Nullable Object changingElementTo(@Nullable Object array, int index, @Nullable Object value) {
        return array != null && mayConcern(array, WriteBarrier.threshold)
                ? Stores.beforeStore(array, index, index + 1, value)
                : array;
    }

    /** As {@link #changing}, for a tight loop's stores into an array. {@link #indexReports} follows it. */
    public static @Nullable Object changingElements(@Nullable Object array) {
        return array != null && mayConcern(array, WriteBarrier.threshold)
                ? Stores.beforeStore(array, 0, 0, null)
                : array;
    }

    /** Gives what the loop must pass to {@link #reportIndex} at each store, or null if it need not. */
    public static @Nullable Object indexReports(@Nullable Object array) {
        return array != null && mayConcern(array, WriteBarrier.threshold) ? PatchReports.changingInLoop(array) : null;
    }

    public static void reportIndex(int index, Object reports) {
        ((IntConsumer) reports).accept(index);
    }

    public static void stored(@Nullable Object target) {
        if (target != null && mayConcern(target, WriteBarrier.thresholdNow)) {
            Stores.afterStore(target);
        }
    }

    /** Before a call that may change the target. The thread may stop inside, so it always looks again. */
    public static @Nullable Object changingByCall(@Nullable Object target) {
        if (target != null && mayConcernCall(target, WriteBarrier.threshold)) {
            Stores.before(target);
        }
        return target;
    }

    /** As {@link #changingByCall}, with the call's first argument and the ordinal of its {@link Change}. */
    public static @Nullable Object changingAs(@Nullable Object target, @Nullable Object argument, int change) {
        return target != null && mayConcernCall(target, WriteBarrier.threshold)
                ? Stores.before(target, Change.of(change), argument, 0)
                : target;
    }

    /** The same, for {@link Change#INDEX}. */
    public static @Nullable Object changingAtIndex(@Nullable Object target, int index) {
        return target != null && mayConcernCall(target, WriteBarrier.threshold)
                ? Stores.before(target, Change.INDEX, null, index)
                : target;
    }

    /** As {@link #changingByCall}, for a range of an array. */
    public static @Nullable Object changingRange(@Nullable Object array, int from, int to) {
        return array != null
                        && mayConcernCall(array, WriteBarrier.threshold)
                        && array.getClass().isArray()
                ? Stores.before(array, from, to)
                : array;
    }

    /** As {@link #changingByCall}, for an argument. The JDK may signal through that, as {@code Collections.addAll} does. */
    public static @Nullable Object changingArgument(@Nullable Object target) {
        if (target instanceof Collection) {
            ThreadHooks.publishing(target);
        }
        return changingByCall(target);
    }

    /** As {@link #changingArgument}, for a call that reaches the outside or calls back between its stores. */
    public static @Nullable Object readingInto(@Nullable Object target) {
        changingArgument(target);
        if (target != null) {
            ChangeReports.readingInto(target);
        }
        return target;
    }

    /** A stream is about to fill the target, and calls back between its stores. */
    private static @Nullable Object collectingInto(@Nullable Object target) {
        changingByCall(target);
        if (target != null) {
            PatchReports.collectingInto(target);
            ChangeReports.readingInto(target);
        }
        return target;
    }

    /** Before a call that may change what no operand shows: a collector's container, or whatever native code is given. */
    public static void changingUnseen() {
        if (WriteBarrier.isOn()) {
            Parts.changingUnseen();
            TaskSignals.changingUnseen();
            ChangeReports.changingUnseen();
        }
    }

    /** Before the calling code gives objects to code whose changes no hook reports. */
    public static void hidingParts() {
        Frame frame = CurrentThreads.frameAmongOthers();
        if (frame != null) {
            FrameReports.hidingParts(frame);
        }
    }

    /** Before a native method is given an array of primitives; see {@link NativeArrays}. */
    public static @Nullable Object lendingToNative(@Nullable Object array) {
        return Parts.any() ? NativeArrays.lend(array) : array;
    }

    public static @Nullable Object nativeArgument(@Nullable Object lent) {
        return NativeArrays.argument(lent);
    }

    public static void returnedFromNative(@Nullable Object lent) {
        NativeArrays.takeBack(lent);
    }

    /** Before and after a call that may change any array. */
    public static void changingUnknown() {
        if (WriteBarrier.isOnNow()) {
            Parts.changingUnseen();
            ChangeReports.changingUnseen();
            ChangeReports.changingUnknown();
            PatchReports.changingUnknown();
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
        if (value != null && mayConcern(target, WriteBarrier.threshold) && PartType.isViewOf(target, value)) {
            return caching(target);
        }
        return changing(target);
    }

    /** In place of {@link #changing}, for a store that only fills a cache. */
    public static @Nullable Object caching(@Nullable Object target) {
        if (WriteBarrier.armed != 0 && target != null) {
            ChangeReports.caching(target);
        }
        if (target != null && mayConcern(target, WriteBarrier.threshold)) {
            PatchReports.caching(target);
        }
        return null;
    }

    /** For a getter's store into a transient field. A cache is filled once, so a store over a value is a change. */
    public static @Nullable Object cachingIfFirst(Object target, @Nullable Object old) {
        return old == null ? caching(target) : changingTransient(target);
    }

    /** After a call that may have changed the target. */
    public static void changed(@Nullable Object target) {
        if (target != null && mayConcernCall(target, WriteBarrier.thresholdNow)) {
            Stores.after(target);
        }
    }

    /** Takes and gives the last target of this store, which is passed to {@link #stored} when the loop ends. */
    public static @Nullable Object changingInLoop(@Nullable Object target, @Nullable Object last) {
        stored(last);
        changing(target);
        return target;
    }

    /** The same, for an array. {@link #indexReports} follows it. */
    public static @Nullable Object changingElementsInLoop(@Nullable Object array, @Nullable Object last) {
        stored(last);
        changingElements(array);
        return array;
    }

    public static @Nullable Object changingTransient(@Nullable Object target) {
        return target != null
                        && mayConcern(target, WriteBarrier.threshold)
                        && Reachable.savesTransients(target.getClass())
                ? changing(target)
                : null;
    }

    /** As {@link #changingByCall}, for a store by reflection, which may be into a final field. */
    public static @Nullable Object changingByReflection(@Nullable Object target) {
        if (target != null) {
            Stores.unfixing(target);
        }
        return changingByCall(target);
    }

    /** Before a call on an interface of the application's, whose method the target may have from a class of the JDK's. */
    public static @Nullable Object changingIfInherited(@Nullable Object target) {
        return target != null && PartType.hasJdkFields(target) ? changingByCall(target) : null;
    }

    /** Before a {@code Method} or a {@code MethodHandle} is invoked with this argument. Place -1 has none. */
    public static @Nullable Object invoking(Object invoked, @Nullable Object argument, int place) {
        return IndirectCalls.before(invoked, argument, place);
    }

    /** As {@link #invoking}, for a store by a {@code VarHandle}. The target of an adapted one need not be its first argument. */
    public static @Nullable Object storingByHandle(@Nullable Object handle, @Nullable Object argument, int place) {
        return handle != null && handle.getClass() == IndirectCalls.ADAPTED_VAR_HANDLE
                ? IndirectCalls.before(handle, argument, place)
                : null;
    }

    /** As {@link #invoking}, for a list or an array of all the arguments. */
    public static @Nullable Object invokingWithAll(Object handle, @Nullable Object arguments, int place) {
        if (arguments == null) {
            return invoking(handle, null, place);
        }
        Object[] all = arguments instanceof List<?> list ? list.toArray() : (Object[]) arguments;
        Object changed = null;
        for (int i = all.length - 1; i >= 0; i--) {
            changed = invoking(handle, all[i], i);
        }
        return changed;
    }

    /** Returns what to give a collector in place of its supplier. The JDK will fill whatever that gives. */
    public static @Nullable Supplier<?> supplying(@Nullable Supplier<?> containers) {
        return containers == null ? null : () -> collectingInto(containers.get());
    }

    /** The same, for a stream's {@code toArray}. */
    public static @Nullable IntFunction<?> generating(@Nullable IntFunction<?> arrays) {
        return arrays == null ? null : length -> collectingInto(arrays.apply(length));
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

    /** Before a map's {@code get}. */
    public static void reading(@Nullable Object map) {
        if (map != null
                && (Parts.anyChangedByReads() || KeptCopies.anyChangedByReads() || WriteBarrier.armed != 0)
                && map.getClass() != HashMap.class) {
            Stores.beforeLookUp(map);
        }
    }

    /** Before an iterator's {@code next}. */
    public static void advancing(@Nullable Object iterator) {
        if (ClaimedIterators.any() && iterator != null) {
            KeptCopies.reading(iterator);
            Parts.reading(iterator);
        }
    }

    // Updates inside the JDK. Each but the last gives what to pass to that.

    /** Before an update that may leave the container torn while it calls back. */
    public static @Nullable Frame updating(@Nullable Object container) {
        return Identity.of(container) != null ? null : beginUpdate(container, true, null);
    }

    /** Before a bulk removal. A concurrent collection is whole at each callback of that, unless it must order a heap again. */
    public static @Nullable Frame sweeping(@Nullable Object container) {
        if (container == null
                || !container.getClass().getPackageName().equals("java.util.concurrent")
                || isHeap(container)) {
            return updating(container);
        }
        // A blocking queue is read without its lock, and replaced if that is held.
        return container instanceof BlockingQueue ? null : beginUpdate(container, false, null);
    }

    /** Before a {@code removeIf} or {@code replaceAll}. The JDK's plain containers, too, are whole at each callback of those. */
    public static @Nullable Frame visitingElements(@Nullable Object container) {
        return container != null
                        && container.getClass().getPackageName().equals("java.util")
                        && PartType.behind(container, BarrierHooks::isHeap) == null
                ? beginUpdate(container, false, null)
                : sweeping(container);
    }

    /** The target may be a heap, or an iterator over one. */
    public static @Nullable Frame updatingHeap(@Nullable Object target) {
        Object heap = target instanceof Iterator ? PartType.behind(target, BarrierHooks::isHeap) : target;
        return isHeap(heap) ? beginUpdate(heap, true, null) : null;
    }

    /** A thread that waits for an element is not midway, and a snapshot must not wait for it. */
    public static @Nullable Frame takingFromHeap(@Nullable Object queue) {
        Thread taker = Thread.currentThread();
        return queue != null && isHeap(queue)
                ? beginUpdate(queue, true, () -> QueueLocks.isHeldBy(queue, taker))
                : null;
    }

    private static boolean isHeap(@Nullable Object queue) {
        return queue instanceof PriorityQueue || queue instanceof PriorityBlockingQueue || queue instanceof DelayQueue;
    }

    /** This map holds a lock while it calls back, which an undoing would need. */
    public static @Nullable Frame updatingEntry(@Nullable Object map) {
        Frame frame = map instanceof ConcurrentHashMap ? CurrentThreads.frameAmongOthers() : null;
        if (frame != null && map != null) {
            FrameUpdates.beginEntry(frame, map);
        }
        return frame;
    }

    static @Nullable Frame beginUpdate(@Nullable Object container, boolean tears, @Nullable BooleanSupplier awake) {
        Frame frame = container == null ? null : CurrentThreads.frameAmongOthers();
        if (frame != null && container != null) {
            FrameUpdates.begin(frame, container, tears, awake);
        }
        return frame;
    }

    public static void updated(@Nullable Frame frame, boolean completed) {
        if (frame != null) {
            FrameUpdates.end(frame, completed);
        }
    }
}
