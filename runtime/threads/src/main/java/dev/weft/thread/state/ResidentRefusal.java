package dev.weft.thread.state;

import dev.weft.RefusedError;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ResidentObject} that was discarded because a save was refused, and undoing it left the body in doubt.
 *
 * <p>The saver makes and writes it under the loop lock. Every thread calls {@link #refuseAgain} without the lock, but only that saver
 * can find itself there.
 */
public final class ResidentRefusal {
    /** Stands in for a missing part. Nothing writes to it. */
    static final ResidentRefusal NONE = new ResidentRefusal();

    /** The thread whose refusal has discarded the object. It lives on, and is refused again until it has left. */
    private @Nullable ThreadSegment refused;

    /** What the refused save threw. */
    private @Nullable Throwable thrown;

    private ResidentRefusal() {}

    private static ResidentRefusal inflate(ResidentObject resident) {
        if (resident.refusal == null) {
            resident.refusal = new ResidentRefusal();
        }
        return resident.refusal;
    }

    /** The saver's undoing has left the body in doubt. The saver has an error of its own to throw. */
    public static void discardBy(ResidentObject resident, ThreadSegment saver) {
        resident.discard();
        inflate(resident).refused = saver;
    }

    /** A save has thrown this, and its writes have been undone. */
    public static void note(ResidentObject resident, Throwable thrown) {
        if (resident.isDiscarded()) {
            inflate(resident).thrown = thrown;
        }
    }

    public boolean wasDiscardedBy(ThreadSegment segment) {
        return refused == segment;
    }

    /** For the segment's own thread, before a save or a call. Nothing may come of what it does in a discarded body. */
    public static void refuseAgain(ResidentObject resident, ThreadSegment segment) {
        ResidentRefusal part = resident.refusal();
        if (part.refused == segment) {
            throw new RefusedError(
                    part.thrown == null ? whyDiscarded(resident) : String.valueOf(part.thrown.getMessage()));
        }
    }

    /** For the error of a thread that finds the object discarded, by a refusal or otherwise. */
    public static String whyDiscarded(ResidentObject resident) {
        Throwable thrown = resident.refusal().thrown;
        return thrown == null
                ? "the service of " + resident.ref + " was broken off as it entered"
                : "it was inside " + resident.ref + ", which is loaded afresh after a refusal: " + thrown.getMessage();
    }
}
