package dev.weft.thread;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The application's own locks, such as a {@code ReentrantLock} in a shared object, that one thread holds. Unlike monitors,
 * they may be held from one call to the next. The thread then keeps its Java thread on that member, which is called an
 * <em>anchor</em>, and the lock's object is <em>pinned</em> in the heap. Guarded by the loop lock.
 */
final class AppLocks {
    /** Shared by the threads that have had none, which is nearly all. Nothing may be added to it. */
    static final AppLocks NONE = new AppLocks();

    private int held;
    private @Nullable Set<Cell> pinned;

    /** It travels with the head, so it is current only where that is. */
    private long[] anchors = Baggage.NONE;

    /** How many it holds on this member. */
    int held() {
        return held;
    }

    void count(int change) {
        held += change;
    }

    void clear() {
        held = 0;
    }

    /** One of the locks may be in this object. Returns false if it is pinned already. */
    boolean pin(Cell cell) {
        if (pinned == null) {
            pinned = new LinkedHashSet<>();
        }
        return pinned.add(cell);
    }

    boolean hasPinned() {
        return pinned != null;
    }

    Set<Cell> takePinned() {
        if (pinned == null) {
            return Set.of();
        }
        Set<Cell> taken = pinned;
        pinned = null;
        return taken;
    }

    long[] anchors() {
        return anchors;
    }

    void arrive(long[] brought) {
        anchors = brought;
    }

    /** The head leaves this member, which is an anchor from now on exactly if a lock is held here. */
    void updateAnchors(long self) {
        if (held > 0 || anchors.length > 0) {
            LongStream others = Arrays.stream(anchors).filter(anchor -> anchor != self);
            anchors = (held > 0 ? LongStream.concat(others, LongStream.of(self)) : others).toArray();
        }
    }
}
