package dev.weft.thread;

/** One strand's wait until some records are saved, or one of them is lost. It counts while the strand refers to it. */
final class SaveWait {
    final Strand strand;
    final long sinceNanos;
    private int undecided;

    SaveWait(Strand strand, long sinceNanos, int records) {
        this.strand = strand;
        this.sinceNanos = sinceNanos;
        this.undecided = records;
    }

    /** The fate of one of the records is known. Returns whether that ends the strand's wait. */
    boolean decided(boolean lost) {
        return (--undecided == 0 || lost) && strand.vigil == this;
    }
}
