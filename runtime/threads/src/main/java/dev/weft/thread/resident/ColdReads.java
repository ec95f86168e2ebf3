package dev.weft.thread.resident;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.state.ThreadSegment;

/** Bounds the wait of a thread that reads many states, and has found one {@linkplain dev.weft.replication.Shards#fetch on disk}. */
public final class ColdReads {
    private ColdReads() {}

    /** Ends a step that has to wait, and so gives false. From that time on it fails the thread instead. */
    public static boolean waitOrFail(LocalMember local, ThreadSegment segment, int shard, long untilNanos) {
        if (local.loop.nanoTime() - untilNanos > 0) {
            segment.kill("a state of shard " + shard + " is on disk, and no copy of that could be read in time");
            segment.checkAlive();
        }
        local.retryLater(segment);
        return false;
    }
}
