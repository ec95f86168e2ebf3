package dev.weft.thread.fencing;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.state.SegmentEdits;
import dev.weft.thread.state.ThreadSegment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The living segments here that are pinned, or whose call chains are being edited. Each needs members that its chain may not name, and
 * dies with any of them. Each mover has only a few edits open, so they are all looked at as soon as a view comes.
 */
public final class OpenEdits {
    private final LocalMember local;
    private final Set<ThreadSegment> segments = new LinkedHashSet<>();

    OpenEdits(LocalMember local) {
        this.local = local;
    }

    /** The head stays here until that member's edit is over. With 0 it may leave again. */
    public void pin(ThreadSegment segment, long mover) {
        SegmentEdits.of(segment).setPinnedBy(mover);
        update(segment);
        if (mover == 0) {
            segment.wake();
        }
    }

    /** From now on a death is fenced among all these members, and not along the call chain. With null that is over. */
    public void open(ThreadSegment segment, long @Nullable [] editors) {
        SegmentEdits.of(segment).setEditors(editors);
        update(segment);
    }

    private void update(ThreadSegment segment) {
        SegmentEdits edits = segment.edits();
        if (segment.isDead() || (edits.pinnedBy() == 0 && edits.editors() == null)) {
            segments.remove(segment);
        } else {
            segments.add(segment);
            check(segment);
        }
    }

    void died(ThreadSegment segment) {
        if (!segments.isEmpty()) {
            segments.remove(segment);
        }
    }

    /** Comes before this member can report the view's fence. */
    void viewChanged() {
        List.copyOf(segments).forEach(this::check);
    }

    private void check(ThreadSegment segment) {
        long[] editors = segment.edits().editors();
        for (long member :
                editors != null ? editors : new long[] {segment.edits().pinnedBy()}) {
            if (local.isGone(member)) {
                segment.kill(local.view().describeGone(member));
            }
        }
    }
}
