package dev.weft.thread.move;

import dev.weft.loop.Loop;
import dev.weft.thread.edit.ChainEdits;
import dev.weft.thread.edit.Edit;
import dev.weft.thread.state.ThreadSegment;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Paces the edits that this node asks for. Only a few are open at a time, so a busy member slows them down, and none has more than a batch of
 * them ahead of a call. Their messages still share packets. Used under the loop lock.
 */
final class EditQueue {
    /** An edit is a dozen messages in a row, so this many in that time is the pace. */
    private static final int MOST_OPEN = 256;

    private static final int BEGUN_PER_TURN = 32;

    /** Something that needs an edit. */
    interface Job {
        /** Its turn has come. Gives the thread to pin, or null if it is not to be done now. */
        @Nullable
        ThreadSegment maybeThread();

        /** See {@link ChainEdits#begin}. */
        void pinned(Edit edit);

        /** Comes in any case. */
        void over(String whyNot);
    }

    private final Loop loop;
    private final ChainEdits edits;
    private final SequencedSet<Job> waiting = new LinkedHashSet<>();
    private boolean isDue;

    EditQueue(Loop loop, ChainEdits edits) {
        this.loop = loop;
        this.edits = edits;
    }

    void add(Job job, boolean goesFirst) {
        if (goesFirst) {
            waiting.addFirst(job);
        } else {
            waiting.addLast(job);
        }
        beginSoon();
    }

    /** The job goes first, if it is waiting here. */
    void hurry(Job job) {
        if (waiting.contains(job)) {
            waiting.addFirst(job);
        }
    }

    private void beginSoon() {
        if (!isDue && !waiting.isEmpty() && edits.count() < MOST_OPEN) {
            isDue = true;
            loop.schedule(0, this::begin); // what is only posted would run in this very turn
        }
    }

    private void begin() {
        for (int tried = 0; tried < BEGUN_PER_TURN && !waiting.isEmpty() && edits.count() < MOST_OPEN; tried++) {
            Job job = waiting.removeFirst();
            ThreadSegment thread = job.maybeThread();
            if (thread == null || edits.isEditing(thread)) {
                job.over("");
            } else {
                edits.begin(thread, job::pinned, whyNot -> {
                    job.over(whyNot);
                    beginSoon();
                });
            }
        }
        isDue = false;
        beginSoon();
    }
}
