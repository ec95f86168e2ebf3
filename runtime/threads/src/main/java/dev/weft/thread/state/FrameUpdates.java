package dev.weft.thread.state;

import dev.weft.thread.change.ContainerUpdate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The changes that the JDK is making on a call's behalf, where no write barrier sees them; see {@code ContainerUpdates}.
 *
 * <p>This is a {@link LazyPart}. The frame's own thread makes and writes it without the lock, and savers read it. Only
 * {@link #markAwaited} is for a saver.
 */
public final class FrameUpdates {
    /** Stands in for a missing part. Nothing writes to it. */
    static final FrameUpdates NONE = new FrameUpdates();

    private static final AtomicReferenceFieldUpdater<Frame, @Nullable FrameUpdates> PART =
            AtomicReferenceFieldUpdater.newUpdater(Frame.class, FrameUpdates.class, "updates");

    /** Each step of a priority queue is an update, which should cost no fence. */
    private static final AtomicReferenceFieldUpdater<FrameUpdates, @Nullable ContainerUpdate> INNERMOST =
            AtomicReferenceFieldUpdater.newUpdater(FrameUpdates.class, ContainerUpdate.class, "innermost");

    private volatile @Nullable ContainerUpdate innermost;

    /** Whether a saver has ever waited for one of the call's updates to end. */
    private volatile boolean awaited;

    private volatile List<Object> inputs = List.of();
    private volatile long earlierInputs;

    private FrameUpdates() {}

    private static FrameUpdates inflate(Frame frame) {
        FrameUpdates part = frame.updates;
        return part != null ? part : LazyPart.of(frame, PART, FrameUpdates::new);
    }

    /** The innermost update that the call is in the middle of, inside the JDK. */
    public @Nullable ContainerUpdate innermost() {
        return innermost;
    }

    /** Whether a container that the call is updating may be half done. */
    public boolean anyIsTorn() {
        ContainerUpdate update = innermost;
        while (update != null && !update.tears()) {
            update = update.outer();
        }
        return update != null;
    }

    /** Whether the frame is working out the value of a concurrent map's entry. */
    public boolean isInAnEntry() {
        ContainerUpdate update = innermost;
        return update != null && update.storesOnce();
    }

    /** What the call last gave to the JDK to fill, as by a read or a collector, with all that lies behind that. */
    public List<Object> inputs() {
        return inputs;
    }

    /** The fields of the call's earlier inputs. One read may run inside another, so the JDK may still be filling those. */
    public long earlierInputs() {
        return earlierInputs;
    }

    /** The fields are those of the inputs that the call had so far. */
    public static void setInputs(Frame frame, List<Object> filled, long fieldsOfLast) {
        FrameUpdates part = inflate(frame);
        long all = part.earlierInputs | fieldsOfLast;
        part.earlierInputs = all;
        part.inputs = filled;
    }

    /** The call asks the JDK to update the container, and the JDK may call back midway. */
    public static void begin(Frame frame, Object container, boolean tears, @Nullable BooleanSupplier awake) {
        FrameUpdates part = inflate(frame);
        INNERMOST.lazySet(part, new ContainerUpdate(container, tears, false, awake, part.innermost));
    }

    /** As {@link #begin}, for one entry of a map that stays whole. */
    public static void beginEntry(Frame frame, Object map) {
        FrameUpdates part = inflate(frame);
        INNERMOST.lazySet(part, new ContainerUpdate(map, false, true, null, part.innermost));
    }

    public static void end(Frame frame, boolean completed) {
        FrameUpdates part = Objects.requireNonNull(frame.updates);
        ContainerUpdate ended = Objects.requireNonNull(part.innermost);
        INNERMOST.lazySet(part, ended.outer());
        if (part.awaited) {
            try (var _ = frame.segment.loop().lock()) {
                frame.resident.wakeSleepers();
            }
        }
        if (!completed && frame.isDead()) {
            frame.segment.upcalls.updateBrokenOff(frame, ended);
        }
    }

    /** From now on the end of an update wakes the savers that wait for it. */
    public static void markAwaited(Frame frame) {
        inflate(frame).awaited = true;
    }

    /** Under the lock: the frame's thread queues for a monitor, perhaps one held by a saver that waits for its update. */
    public static void queues(Frame innermost) {
        for (Frame frame = innermost; frame != null; frame = frame.outer) {
            if (frame.updates().awaited) {
                frame.resident.wakeSleepers();
            }
        }
    }
}
