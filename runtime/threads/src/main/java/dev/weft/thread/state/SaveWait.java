package dev.weft.thread.state;

/** One segment's wait until some records are saved. */
public final class SaveWait {
    public static final int NO_SHARD = -1;

    public final ThreadSegment segment;
    public final long sinceNanos;

    /** When the segment began to wait, for these records or for earlier ones that others' writes have followed since. */
    public final long firstSinceNanos;

    /** The shard whose outage would explain a long wait, or {@link #NO_SHARD}. */
    public final int shard;

    /** Whether its records are saved, and it only queues to run in an exposed object. */
    private boolean awaitsTurn;

    public SaveWait(ThreadSegment segment, long sinceNanos, int shard) {
        this.firstSinceNanos =
                segment.mayHaveWritten() ? segment.countSaveWait(sinceNanos) : segment.countWaitForOthers(sinceNanos);
        this.segment = segment;
        this.sinceNanos = sinceNanos;
        this.shard = shard;
    }

    public void awaitTurn() {
        awaitsTurn = true;
    }

    public boolean awaitsTurn() {
        return awaitsTurn;
    }

    /** Whether the records are saved, or the segment has given this wait up. */
    public boolean isOver() {
        return segment.saveWait() != this;
    }
}
