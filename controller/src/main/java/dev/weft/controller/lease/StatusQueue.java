package dev.weft.controller.lease;

import dev.weft.loop.Loop;
import dev.weft.membership.Timing;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.FromController;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Answers the tools that ask for the status. Making one looks at every member and shard, so in a large cluster those that ask at about the same
 * time share one. Each is made after its question came.
 */
final class StatusQueue {
    private static final long GAP_NANOS_PER_MEMBER = 500_000;

    /** A tool waits twice this for the leader's answer. */
    private static final long LONGEST_GAP_NANOS = 250 * Timing.MILLI;

    private final Loop loop;
    private final Supplier<ClusterStatus> statuses;
    private final List<Session> waiting = new ArrayList<>();
    private long nextAt;

    StatusQueue(Loop loop, Supplier<ClusterStatus> statuses) {
        this.loop = loop;
        this.statuses = statuses;
        nextAt = loop.nanoTime();
    }

    void ask(Session session) {
        waiting.add(session);
        long wait = nextAt - loop.nanoTime();
        if (waiting.size() == 1 && wait > 0) {
            loop.schedule(wait, this::answer);
        } else if (waiting.size() == 1) {
            answer();
        }
    }

    private void answer() {
        ClusterStatus status = statuses.get();
        FromController answer = new FromController.Answer(Encodings.bytes(status));
        waiting.forEach(session -> session.send(answer));
        waiting.clear();
        nextAt = loop.nanoTime()
                + Math.min(GAP_NANOS_PER_MEMBER * status.members().size(), LONGEST_GAP_NANOS);
    }
}
