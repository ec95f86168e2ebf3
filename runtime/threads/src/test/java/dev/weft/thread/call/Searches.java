package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.thread.message.Op;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.Bytes;

/** Shows a {@link Route}'s clock to the tests that have a node. */
public final class Searches {
    private Searches() {}

    /** How long a call has been searching at its first look here. It had searched for so many milliseconds, and has then queued for that long. */
    public static long millisAtFirstLook(ThreadSegment segment, int earlierMillis, long queuedNanos) {
        try (var _ = segment.loop().lock()) {
            long now = segment.loop().heldNanos();
            Route route = new Route(
                    segment, Op.INVOKE, Ref.of("Thing", "moved"), Bytes.NONE, now - queuedNanos, earlierMillis);
            route.looks(now);
            return route.delayMillis();
        }
    }
}
