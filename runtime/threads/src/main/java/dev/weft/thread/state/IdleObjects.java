package dev.weft.thread.state;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The objects that nobody uses and that may be dropped from the heap, oldest first. The objects themselves are its
 * links.
 */
public final class IdleObjects {
    /** The weight of an object that has left the list. One that has never been in it has 0. */
    private static final int LEFT = -1;

    private @Nullable ResidentObject oldest;
    private @Nullable ResidentObject newest;
    private long bytes;

    /** The weight is what the object is taken to cost, and is above 0. Returns whether it is new to the list. */
    public boolean add(ResidentObject resident, int weight) {
        boolean isNew = resident.idleBytes != LEFT;
        resident.idleIn = this;
        resident.idleBytes = weight;
        bytes += weight;
        resident.idleBefore = newest;
        if (newest == null) {
            oldest = resident;
        } else {
            newest.idleAfter = resident;
        }
        newest = resident;
        return isNew;
    }

    /** Does nothing if the object is not in the list. */
    public void remove(ResidentObject resident) {
        if (resident.idleIn != this) {
            return;
        }
        bytes -= resident.idleBytes;
        resident.idleIn = null;
        resident.idleBytes = LEFT;
        if (resident.idleBefore == null) {
            oldest = resident.idleAfter;
        } else {
            resident.idleBefore.idleAfter = resident.idleAfter;
        }
        if (resident.idleAfter == null) {
            newest = resident.idleBefore;
        } else {
            resident.idleAfter.idleBefore = resident.idleBefore;
        }
        resident.idleBefore = null;
        resident.idleAfter = null;
    }

    /** The list must not be empty. */
    public ResidentObject oldest() {
        return Objects.requireNonNull(oldest);
    }

    public long bytes() {
        return bytes;
    }
}
