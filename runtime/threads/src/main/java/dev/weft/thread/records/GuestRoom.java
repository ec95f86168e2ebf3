package dev.weft.thread.records;

import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;

/**
 * Bounds the guests in this node's heap. A record is copied into every log that its thread goes on to write, and stays there until
 * the horizon passes. So the more guests there are, the less a write may add. One that has more waits for its saves, and then needs none.
 */
final class GuestRoom {
    /** A count looks at every copy. */
    private static final long COUNT_NANOS = 2 * Limits.MILLI;

    private final LocalMember local;
    private long countedNanos;
    private int mostBytes = RecordSets.LARGE_BOUND;

    GuestRoom(LocalMember local) {
        this.local = local;
        countedNanos = local.loop.nanoTime();
    }

    /** Whether one write may log that many bytes of guests. Under the lock. */
    boolean takes(int bytes) {
        if (bytes > 0 && local.loop.heldNanos() - countedNanos >= COUNT_NANOS) {
            countedNanos = local.loop.heldNanos();
            long halvings =
                    local.shards().guestBytes() / local.shards().room().budget().allowance();
            mostBytes = RecordSets.LARGE_BOUND >> Math.min(halvings, Integer.SIZE - 1);
        }
        return bytes <= mostBytes;
    }
}
