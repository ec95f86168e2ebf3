package dev.weft.thread.records;

import dev.weft.thread.base.LocalMember;

/**
 * Bounds the guests in this node's heap. A record is copied into every log that its thread goes on to write, and stays there until
 * the horizon passes. So the more guests there are, the less a write may add. One that has more waits for its saves, and then needs none.
 */
final class GuestRoom {
    /** The guests are counted again after so many more bytes, and before a refusal. */
    private static final int COUNT_BYTES = 4 * RecordSets.LARGE_BOUND;

    private final LocalMember local;
    private int bytesUntilCount;
    private int mostBytes = RecordSets.LARGE_BOUND;

    GuestRoom(LocalMember local) {
        this.local = local;
    }

    /** Whether one write may log that many bytes of guests. Under the lock. */
    boolean takes(int bytes) {
        bytesUntilCount -= bytes;
        if (bytesUntilCount < 0 || bytes > mostBytes) {
            count();
        }
        return bytes <= mostBytes;
    }

    private void count() {
        bytesUntilCount = COUNT_BYTES;
        long halvings =
                local.shards().guestBytes() / local.shards().room().budget().allowance();
        mostBytes = RecordSets.LARGE_BOUND >> Math.min(halvings, Integer.SIZE - 1);
    }
}
