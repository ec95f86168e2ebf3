package dev.weft.sim.load;

import org.jspecify.annotations.Nullable;

/**
 * One write to one field of an object. The field holds only the write's number, and the write remembers the one that it
 * replaced, so any value read stands for the field's whole history.
 */
public final class Write {
    /** An immutable list of released writes. */
    public record Seen(Write write, @Nullable Seen rest) {}

    final int id;

    /** Twice the object's number; plus one for its field that is written without the monitor. */
    public final int field;

    /** Null for a field's first value, which nobody wrote. */
    public final @Nullable Write parent;

    public final @Nullable Plan plan;

    /** What its thread had seen or released before. */
    public final @Nullable Seen followed;

    private final int depth;

    /** Its thread has begun to release it, so others may come to see it. */
    public boolean released;

    Write(int id, int field, @Nullable Write parent, @Nullable Plan plan) {
        this.id = id;
        this.field = field;
        this.parent = parent;
        this.plan = plan;
        this.followed = plan == null ? null : plan.causes();
        this.depth = parent == null ? 0 : parent.depth + 1;
        this.released = plan == null;
    }

    /** Whether the other is this write, or in its history. */
    public boolean includes(Write other) {
        Write write = this;
        while (write.parent != null && write.depth > other.depth) {
            write = write.parent;
        }
        return write == other;
    }

    @Override
    public String toString() {
        return "w" + id + " (o" + field / 2 + (field % 2 == 0 ? "" : " unlocked") + " #" + depth + " by " + plan + ")";
    }
}
