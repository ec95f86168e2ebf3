package dev.weft.thread.state;

import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the edits of a thread's call chain keep on one of its members; see {@code docs/internals/edits.md}. This is a lazy part of a
 * {@link ThreadSegment}, which is made and used under the loop lock.
 */
public final class SegmentEdits {
    /** Stands in for a missing part. Nothing writes to it. */
    static final SegmentEdits NONE = new SegmentEdits();

    /** The member for which the head stays here, or 0. */
    private long pinnedBy;

    /** The head is sending a reply ahead of itself, so its caller must stay the same. */
    private boolean refusesPins;

    private long @Nullable [] editors;
    private boolean awaitsTarget;

    /** By the depth of a call that is served here: the member that has taken its caller's place. */
    private @Nullable Int2LongArrayMap callers;

    /** The objects here whose holds are in the call chain of some member further out, which is to end them. Each has what its stubs need, or null. */
    private @Nullable Map<ResidentObject, @Nullable Object> heldForOthers;

    private SegmentEdits() {}

    public static SegmentEdits of(ThreadSegment segment) {
        if (segment.edits == NONE) {
            segment.edits = new SegmentEdits();
        }
        return segment.edits;
    }

    public boolean isMade() {
        return this != NONE;
    }

    // The pin

    public long pinnedBy() {
        return pinnedBy;
    }

    public void setPinnedBy(long member) {
        pinnedBy = member;
    }

    public boolean mayBePinned() {
        return pinnedBy == 0 && editors == null && !refusesPins;
    }

    /** A step: done once no edit can change the caller of the head's call before that is over. */
    public boolean keepCaller() {
        refusesPins = pinnedBy == 0;
        return refusesPins;
    }

    // The open edit

    /** While an edit is open here: every member that has a part of the thread, before or after it. Otherwise null. */
    public long @Nullable [] editors() {
        return editors;
    }

    public void setEditors(long @Nullable [] members) {
        editors = members;
    }

    /** Whether this member has offered a hold, and does not know yet if the other has taken it. */
    public boolean awaitsTarget() {
        return awaitsTarget;
    }

    public void setAwaitsTarget(boolean awaits) {
        awaitsTarget = awaits;
    }

    // Callers

    /** Who awaits the call of that depth, which that member has made. */
    public long callerOf(int depth, long first) {
        return callers == null ? first : callers.getOrDefault(depth, first);
    }

    public void setCaller(int depth, long member) {
        callers = Objects.requireNonNullElseGet(callers, () -> new Int2LongArrayMap(1));
        callers.put(depth, member);
    }

    /** The call of that depth is no longer here. */
    public void callLeft(int depth) {
        if (this != NONE) {
            refusesPins = false;
            if (callers != null) {
                callers.remove(depth);
            }
        }
    }

    // Holds

    public boolean isHeldForOthers(ResidentObject resident) {
        return heldForOthers != null && heldForOthers.containsKey(resident);
    }

    public void holdForOthers(ResidentObject resident, @Nullable Object berth) {
        if (heldForOthers == null) {
            heldForOthers = new HashMap<>(2);
        }
        heldForOthers.put(resident, berth);
    }

    /** The values of the hold's stubs that lead into the object's state, if the hold has moved here. */
    public @Nullable Object berthIn(ResidentObject resident) {
        return heldForOthers == null ? null : heldForOthers.get(resident);
    }

    /** The hold has ended or moved, or a frame here is to end it. */
    public void stopHoldingForOthers(ResidentObject resident) {
        if (heldForOthers != null) {
            heldForOthers.remove(resident);
        }
    }
}
