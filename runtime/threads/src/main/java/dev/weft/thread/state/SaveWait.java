package dev.weft.thread.state;

/**
 * One segment's wait until some records are saved, or one of them is lost. The wait is over, or given up, once the
 * segment no longer refers to it.
 */
public final class SaveWait {
    public final ThreadSegment segment;
    public final long sinceNanos;

    /** When the segment began to wait, for these records or for earlier ones that others' writes have followed since. */
    public final long firstSinceNanos;

    private int undecided;

    public SaveWait(ThreadSegment segment, long sinceNanos, int records) {
        this.firstSinceNanos = segment.progress.awaitSave(sinceNanos);
        this.segment = segment;
        this.sinceNanos = sinceNanos;
        this.undecided = records;
    }

    /** The fate of one of the records is known. Returns whether that ends the segment's wait. */
    public boolean decided(boolean lost) {
        return (--undecided == 0 || lost) && segment.saveWait() == this;
    }
}
