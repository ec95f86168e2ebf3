package dev.weft.replication;

/**
 * Decides when one leader's records are <em>flushed</em>: sent to a backup, and synced there and here. A flush costs far
 * more than a record, so records gather until somebody waits for them or they have grown old. And two disks make a save,
 * so the third is hurried only if the others are slow, or the node is busy.
 *
 * <pre>
 * SAVED     --a write--&gt;                                GATHERING
 * GATHERING --somebody waits, or the deadline passes--&gt; FLUSHED    to one backup
 * FLUSHED   --the deadline passes--&gt;                    HEDGED     to all; this has no deadline
 * any       --the watched record is saved--&gt;            SAVED, GATHERING or FLUSHED, as the later records are
 * </pre>
 */
final class Flusher {
    static final long GATHER_NANOS = 200_000_000;

    /** The shard's copies. */
    interface Copies {
        /** The newest record. */
        long written();

        /** Has every record so far synced soon: by all copies, or else by just enough for a save. */
        void flush(boolean all);
    }

    private enum State {
        SAVED,
        GATHERING,
        FLUSHED,
        HEDGED
    }

    private final FlushTimer timer;
    private final Copies copies;
    private State state = State.SAVED;

    /** The unsaved record whose age sets the deadline, and when it entered its state. */
    private long watched;

    private long watchedAtNanos;
    private long flushed;
    private long flushedAtNanos;

    /** Whether the timer has it in its list. */
    boolean listed;

    Flusher(FlushTimer timer, Copies copies) {
        this.timer = timer;
        this.copies = copies;
    }

    void wrote() {
        if (state == State.SAVED) {
            watch(State.GATHERING, copies.written(), timer.nanoTime());
        }
    }

    void hurry() {
        if (state == State.SAVED || flushed == copies.written()) {
            return;
        }
        flushed = copies.written();
        flushedAtNanos = timer.nanoTime();
        if (state == State.GATHERING) {
            watch(State.FLUSHED, flushed, flushedAtNanos);
        }
        copies.flush(state == State.HEDGED);
    }

    void saved(long stamp) {
        if (state == State.SAVED || stamp < watched) {
            return;
        }
        long now = timer.nanoTime();
        if (state != State.GATHERING) {
            timer.flushTook(now - watchedAtNanos);
        }
        if (stamp < flushed) {
            watch(State.FLUSHED, flushed, flushedAtNanos);
        } else {
            watch(stamp < copies.written() ? State.GATHERING : State.SAVED, copies.written(), now);
        }
    }

    /** The leader's term has ended. */
    void stop() {
        state = State.SAVED;
    }

    boolean hasDeadline() {
        return state == State.GATHERING || state == State.FLUSHED;
    }

    long deadlineNanos() {
        return watchedAtNanos + (state == State.GATHERING ? GATHER_NANOS : timer.hedgeNanos());
    }

    void deadlinePassed() {
        if (state == State.GATHERING) {
            hurry();
        } else {
            state = State.HEDGED;
            copies.flush(true);
        }
    }

    private void watch(State next, long stamp, long sinceNanos) {
        state = next;
        watched = stamp;
        watchedAtNanos = sinceNanos;
        timer.deadlineChanged(this);
    }
}
