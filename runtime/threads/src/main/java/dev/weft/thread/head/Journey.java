package dev.weft.thread.head;

import dev.weft.thread.message.Tail;
import dev.weft.wire.Bytes;
import java.util.Arrays;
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

    /** See {@link Tail}. They are the first so many bytes, which never change. Another thread reads the length first, since that is written last. */
    private byte[] tails;

    private volatile int tailBytes;

    /** The array is its own, as long as it lasts. */
    public Journey(
            long base, int baseDepth, long hop, @Nullable Journey outer, long beganNanos, byte[] tails, int tailBytes) {
        this.base = base;
        this.baseDepth = baseDepth;
        this.hop = hop;
        this.outer = outer;
        this.beganNanos = beganNanos;
        this.tails = tails;
        this.tailBytes = tailBytes;
    }

    /** The same stay, inside that one. It shares no array with the other. */
    public Journey(Journey same, @Nullable Journey outer) {
        this(same.base, same.baseDepth, same.hop, outer, same.beganNanos, same.tails(), same.tailBytes);
    }

    /** A copy of them. */
    public final byte[] tails() {
        int length = tailBytes;
        return length == 0 ? Bytes.NONE : Bytes.copy(tails, 0, length);
    }

    public final int tailBytes() {
        return tailBytes;
    }

    /** The array that begins with the tails. It must not be kept beyond the journey. */
    public final byte[] array() {
        return tails;
    }

    /** Its tails have had the reply. */
    public final void dropTails() {
        tailBytes = 0;
    }

    /** Makes it the innermost. */
    public final void add(Tail tail) {
        int length = tailBytes;
        if (tails.length < length + tail.mostBytes()) {
            tails = Arrays.copyOf(tails, length + tail.mostBytes());
        }
        tailBytes = tail.putInside(tails, length);
    }
}
