package dev.weft.thread.lifecycle;

import dev.weft.link.Links;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.state.ThreadSegment;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** Each joiner gets a copy of a thread's result. The threads that make those wait in order while the link to their member is full. */
final class JoinResults {
    private static final long FULL_LANE_BYTES = 4 << 20;

    /** Nothing announces that a lane has room again, so the first thread looks this often. */
    private static final long LOOK_NANOS = 2 * Limits.MILLI;

    private final LocalMember local;
    private final Map<Long, SequencedSet<ThreadSegment>> waiting = new HashMap<>();

    JoinResults(LocalMember local) {
        this.local = local;
    }

    /** On the segment's own thread, without the lock. */
    void awaitRoom(ThreadSegment segment, long member) {
        segment.block(() -> {
            SequencedSet<ThreadSegment> queue = waiting.computeIfAbsent(member, _ -> new LinkedHashSet<>());
            queue.add(segment);
            if (segment.death() == null) {
                if (queue.getFirst() != segment) {
                    return false;
                }
                if (local.links.backlog(member, Links.Lane.THREADS) > FULL_LANE_BYTES) {
                    local.loop.schedule(LOOK_NANOS, segment::wake);
                    return false;
                }
            }
            queue.remove(segment);
            if (queue.isEmpty()) {
                waiting.remove(member);
            } else {
                queue.getFirst().wake();
            }
            return true;
        });
    }
}
