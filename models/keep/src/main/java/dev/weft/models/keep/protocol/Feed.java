package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Log;
import dev.weft.models.keep.data.LogRecord;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A primary's session with one copy, which may be its own. Answers belong to the session, and are forgotten with it. */
final class Feed {
    final Leader leader;
    final int node;

    /** The copy as it answered the probe. */
    @Nullable
    Log position;

    boolean intact;
    long stored;

    /** The guests that {@link Flaw#COPIES_WITHOUT_GUESTS} leaves out of a newcomer's copy. */
    Set<LogRecord> leftOut = Set.of();

    Feed(Leader leader, int node) {
        this.leader = leader;
        this.node = node;
    }

    long positionStamp() {
        return position == null ? -1 : position.stamp();
    }
}
