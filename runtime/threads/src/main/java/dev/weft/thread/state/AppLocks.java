package dev.weft.thread.state;

import dev.weft.thread.base.MonitorNames;
import dev.weft.thread.message.Baggage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The application's own locks, such as a {@code ReentrantLock} in a shared object, that one thread holds. Unlike
 * monitors, they may be held from one call to the next. The thread then keeps its Java thread on that member, which is
 * called an <em>anchor</em>, and the lock's object is <em>pinned</em> in the heap. Guarded by the loop lock.
 */
public final class AppLocks {
    /** Shared by the threads that have had none, which is nearly all. Nothing may be added to it. */
    static final AppLocks NONE = new AppLocks();

    private int held;
    private @Nullable Set<ResidentObject> pinned;

    /**
     * Pairs of an anchor and 0, and of an anchor and each object that is pinned or locked there. It travels with the head, so it is
     * current only where that is.
     */
    private long[] anchors = Baggage.NONE;

    /** It had an anchor on another member when its outermost call left this one. */
    private boolean leftAnchored;

    /** How many it holds on this member. */
    public int held() {
        return held;
    }

    public void count(int change) {
        held += change;
    }

    public void clear() {
        held = 0;
    }

    /** One of the locks may be in this object. Returns false if it is pinned already. */
    public boolean pin(ResidentObject resident) {
        if (pinned == null) {
            pinned = new LinkedHashSet<>();
        }
        return pinned.add(resident);
    }

    public boolean hasPinned() {
        return pinned != null;
    }

    public Set<ResidentObject> takePinned() {
        if (pinned == null) {
            return Set.of();
        }
        Set<ResidentObject> taken = pinned;
        pinned = null;
        return taken;
    }

    public long[] anchors() {
        return anchors;
    }

    void arrive(long[] brought) {
        anchors = brought;
    }

    /**
     * The head leaves this member, which is an anchor from now on exactly if a lock is held here. The objects that its open
     * frames have locked are named too, so that a failover does not free their locks while the thread runs elsewhere.
     */
    void updateAnchors(long self, Set<ResidentObject> lockedIn, MonitorNames names) {
        if (held == 0 && anchors.length == 0 && lockedIn.isEmpty()) {
            return;
        }
        LongArrayList pairs = new LongArrayList();
        for (int i = 0; i < anchors.length; i += 2) {
            if (anchors[i] != self) {
                pairs.addElements(pairs.size(), anchors, i, 2);
            }
        }
        if (held > 0) {
            pairs.addAll(LongList.of(self, 0));
            for (ResidentObject resident : pinned == null ? Set.<ResidentObject>of() : pinned) {
                pairs.addAll(LongList.of(self, names.ofPrivateLocks(resident.ref)));
            }
        }
        for (ResidentObject resident : lockedIn) {
            pairs.addAll(LongList.of(self, names.ofPrivateLocks(resident.ref)));
        }
        anchors = pairs.toLongArray();
    }

    /** The thread's outermost call leaves its origin. */
    void leavesOrigin(long self) {
        if (leftAnchored || anchors.length > 0) {
            leftAnchored = isAnchoredBeside(self);
        }
    }

    /** For the origin. In a callback the anchors also have the locks of open frames, which those frames give back. */
    boolean areKeptBetweenCalls(ThreadSegment segment) {
        return hasPinned() || (segment.outcall() == null ? isAnchoredBeside(segment.member()) : leftAnchored);
    }

    private boolean isAnchoredBeside(long self) {
        return anchorMembers().longStream().anyMatch(member -> member != self);
    }

    public LongList anchorMembers() {
        LongList members = new LongArrayList(0);
        for (int i = 0; i < anchors.length; i += 2) {
            if (anchors[i + 1] == 0) {
                members.add(anchors[i]);
            }
        }
        return members;
    }

    /** The {@linkplain MonitorNames#ofPrivateLocks names} of the objects that the anchors' locks may be in. */
    public LongList anchoredObjects() {
        LongList objects = new LongArrayList(0);
        for (int i = 1; i < anchors.length; i += 2) {
            if (anchors[i] != 0) {
                objects.add(anchors[i]);
            }
        }
        return objects;
    }
}
