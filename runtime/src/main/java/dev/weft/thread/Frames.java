package dev.weft.thread;

/** Pauses a frame while its thread uses another object. */
final class Frames {
    private final Loans loans;
    private final UnlockedWrites unlocked;
    private final Meters meters;

    Frames(Loans loans, UnlockedWrites unlocked, Meters meters) {
        this.loans = loans;
        this.unlocked = unlocked;
        this.meters = meters;
    }

    /**
     * The thread is about to ask for an operation. Unless this throws, {@link #resume} must follow.
     *
     * @param saves false if the caller has already saved what the frame wrote without the monitor
     */
    void pause(Strand strand, boolean saves) {
        Frame frame = strand.frame;
        if (frame == null) {
            return;
        }
        if (saves) {
            unlocked.calling(strand);
        }
        try {
            loans.awaitStamp(strand, frame.cell);
        } catch (RuntimeException | Error e) {
            unlocked.resumed(strand);
            throw e;
        }
    }

    /** The operation that the thread asked for at that time is over. */
    void resume(Strand strand, Op op, long sinceNanos) {
        meters.returned(strand.frame, op, sinceNanos);
        unlocked.resumed(strand);
    }
}
