package dev.weft.thread.move;

import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.Splices;
import dev.weft.thread.edit.ChainEdits;
import dev.weft.thread.edit.Edit;
import dev.weft.thread.message.Tail;
import dev.weft.thread.move.Destinations.Destination;
import dev.weft.thread.move.Destinations.Sample;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** While this node is being drained: splices it out of each thread that has only stubs and tails here. Used under the loop lock. */
final class Splicer {
    private static final long PAUSE_NANOS = 50 * Limits.MILLI;

    /** A pass looks at every segment, so the pause grows with their number while holds are moving. */
    private static final long PAUSE_NANOS_EACH = 20_000;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final ChainEdits edits;
    private final EditQueue queue;
    private final Destinations destinations;

    /** What the present pass over the segments still waits for, counting its own scan. It is 0 while the node is not being drained. */
    private int unfinished;

    /** By the present view, which has to be searched for that. */
    private boolean isLeaving;

    Splicer(MoveParts parts, EditQueue queue, Destinations destinations) {
        local = parts.local();
        segments = parts.segments();
        edits = parts.edits();
        this.queue = queue;
        this.destinations = destinations;
    }

    void viewChanged() {
        isLeaving = local.hasShards() && local.view().shards().isDraining(local.self);
        pauseIfDraining();
    }

    private void pauseIfDraining() {
        if (unfinished == 0 && isDraining()) {
            pause();
        }
    }

    private boolean isDraining() {
        return isLeaving && local.expelled() == null;
    }

    private void pause() {
        unfinished = 1;
        local.loop.schedule(
                PAUSE_NANOS + (edits.count() == 0 ? 0 : PAUSE_NANOS_EACH * segments.size()),
                () -> segments.scan(this::examine, this::finishedOne));
    }

    private void finishedOne() {
        if (--unfinished == 0) {
            pauseIfDraining();
        }
    }

    private void examine(ThreadSegment segment) {
        if (!edits.isEditing(segment) && wants(segment)) {
            unfinished++;
            queue.add(new Job(segment), false);
        }
    }

    /** Whether the segment's innermost visit can go to its keeper, and should. */
    boolean wants(ThreadSegment segment) {
        List<Tail> tails = isDraining() ? Splices.maybeTails(segment) : null;
        return tails != null && (tails.isEmpty() || canBeFinished(tails));
    }

    /** A tail of an edited method can end only here, so it stays for as long as it may. */
    private boolean canBeFinished(List<Tail> tails) {
        Destination owner = destinations.of(
                tails.getFirst().object().shard(local.view().shards().count()));
        boolean accepts = true;
        for (Tail tail : tails) {
            accepts &= destinations.accepts(owner, new Sample(tail.object(), tail.frame()));
        }
        if (!owner.isKnown()) {
            destinations.ask(owner, () -> {});
        }
        return accepts && owner.member != local.self;
    }

    private final class Job implements EditQueue.Job {
        private final ThreadSegment segment;

        Job(ThreadSegment segment) {
            this.segment = segment;
        }

        @Override
        public @Nullable ThreadSegment maybeThread() {
            return wants(segment) ? segment : null;
        }

        @Override
        public void pinned(Edit edit) {
            if (wants(segment)) {
                edits.open(edit, 0);
                edits.commit(edit, null, true);
            } else {
                edits.cancel(edit);
            }
        }

        @Override
        public void over(String whyNot) {
            finishedOne();
        }
    }
}
