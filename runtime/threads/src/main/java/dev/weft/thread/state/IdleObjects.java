package dev.weft.thread.state;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The objects that nobody uses and that may be dropped from the heap, oldest first. Guarded by the loop lock. */
public final class IdleObjects {
    /**
     * The part of a {@link ResidentObject} that has ever been kept while idle. It is made under the lock, and used again each
     * time. Most objects are dropped as soon as they are idle, and never have one.
     */
    static final class Link {
        private final ResidentObject resident;
        private int weight;
        private @Nullable IdleObjects list;
        private @Nullable Link before;
        private @Nullable Link after;

        private Link(ResidentObject resident) {
            this.resident = resident;
        }
    }

    private @Nullable Link oldest;
    private @Nullable Link newest;
    private long bytes;

    /** The weight is what the object is taken to cost, and is above 0. Returns whether the object was never in such a list. */
    public boolean add(ResidentObject resident, int weight) {
        Link known = resident.idleLink;
        Link link = known == null ? new Link(resident) : known;
        resident.idleLink = link;
        link.list = this;
        link.weight = weight;
        bytes += weight;
        link.before = newest;
        if (newest == null) {
            oldest = link;
        } else {
            newest.after = link;
        }
        newest = link;
        return known == null;
    }

    /** Does nothing if the object is not in the list. */
    public void remove(ResidentObject resident) {
        Link link = resident.idleLink;
        if (link == null || link.list != this) {
            return;
        }
        bytes -= link.weight;
        link.list = null;
        if (link.before == null) {
            oldest = link.after;
        } else {
            link.before.after = link.after;
        }
        if (link.after == null) {
            newest = link.before;
        } else {
            link.after.before = link.before;
        }
        link.before = null;
        link.after = null;
    }

    /** The list must not be empty. */
    public ResidentObject oldest() {
        return Objects.requireNonNull(oldest).resident;
    }

    public long bytes() {
        return bytes;
    }
}
