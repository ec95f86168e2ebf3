package dev.weft.thread.fencing;

import dev.weft.model.ThreadId;
import dev.weft.thread.fencing.PointerMessages.Doubt;
import dev.weft.wire.In;
import org.jspecify.annotations.Nullable;

/** Where a call has gone that came to this member with that hop; see {@link Pointers}. The thread, the depth and the hop name it. */
final class Pointer {
    // The ID is taken apart, so that a pointer is one object and keeps no other alive.
    private long origin;
    private long number;
    private int depth;
    private long hop;

    final long base;
    final long next;
    final long nextHop;

    /** When it was made, or last asked its base whether it is needed. */
    long sinceNanos;

    Pointer(ThreadId thread, int depth, long hop, long base, long next, long nextHop) {
        this.origin = thread.origin();
        this.number = thread.number();
        this.depth = depth;
        this.hop = hop;
        this.base = base;
        this.next = next;
        this.nextHop = nextHop;
    }

    /** One to search by. */
    static Pointer named(ThreadId thread, int depth, long hop) {
        return new Pointer(thread, depth, hop, 0, 0, 0);
    }

    /** Makes one that is only for searches name the pointer that comes next in a {@link PointerMessages.Release}. */
    Pointer readName(In in) {
        ThreadId thread = ThreadId.read(in);
        origin = thread.origin();
        number = thread.number();
        depth = in.count();
        hop = in.varint();
        return this;
    }

    ThreadId thread() {
        return new ThreadId(origin, number);
    }

    Doubt doubt() {
        return new Doubt(thread(), depth, hop, next, nextHop);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Pointer it
                && number == it.number
                && hop == it.hop
                && origin == it.origin
                && depth == it.depth;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(((origin * 0x9E3779B97F4A7C15L + number) * 0x9E3779B97F4A7C15L + hop) * 31 + depth);
    }
}
