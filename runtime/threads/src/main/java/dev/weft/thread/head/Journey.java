package dev.weft.thread.head;

import dev.weft.thread.message.Tail;
import dev.weft.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A travelling call's stay on one member, from its arrival, or the leaving of its first frame, until the head takes it away. Guarded by
 * the loop lock, but its thread adds tails without that.
 */
public class Journey {
    /** The member that awaits the answer, and the depth of its call. */
    public final long base;

    public final int baseDepth;

    /** The thread's count of hops when the call came here. */
    public final long hop;

    /** The journey on this member that this one is inside, by way of a callback. */
    public final @Nullable Journey outer;

    /** The time of this member's clock from which the tails' times count. */
    public final long beganNanos;

    /** See {@link Tail}. */
    private byte[] tails;

    public Journey(long base, int baseDepth, long hop, @Nullable Journey outer, long beganNanos, byte[] tails) {
        this.base = base;
        this.baseDepth = baseDepth;
        this.hop = hop;
        this.outer = outer;
        this.beganNanos = beganNanos;
        this.tails = tails;
    }

    /** The same stay, inside that one. */
    public Journey(Journey same, @Nullable Journey outer) {
        this(same.base, same.baseDepth, same.hop, outer, same.beganNanos, same.tails);
    }

    public final byte[] tails() {
        return tails;
    }

    /** Its tails have had the reply. */
    public final void dropTails() {
        tails = Bytes.NONE;
    }

    /** Makes it the innermost. */
    public final void add(Tail tail) {
        tails = tail.inside(tails);
    }
}
