package dev.weft.thread.submission;

import dev.weft.membership.View;
import dev.weft.thread.base.LocalMember;
import java.util.Arrays;

/**
 * The order in which nodes are offered a task that one could not read: the youngest first, since in a deploy it has the newest code.
 * The list is made only while some task needs it. Guarded by the loop lock.
 */
final class NodesByAge {
    private final LocalMember local;
    private long epoch = -1;
    private long[] oldestFirst = {};
    private long youngestSeen;

    NodesByAge(LocalMember local) {
        this.local = local;
    }

    /** Whether a node has joined since the last call. */
    boolean hasNewcomer() {
        long before = youngestSeen;
        youngestSeen = Math.max(before, youngestBefore(Long.MAX_VALUE));
        return youngestSeen > before;
    }

    /** After the oldest comes the youngest again. */
    long youngestBefore(long incarnation) {
        View view = local.view();
        if (epoch != view.epoch()) {
            epoch = view.epoch();
            oldestFirst = view.members().stream()
                    .filter(View.Member::isNode)
                    .mapToLong(View.Member::incarnation)
                    .sorted()
                    .toArray();
        }
        int found = Arrays.binarySearch(oldestFirst, incarnation);
        int older = found >= 0 ? found : -found - 1;
        return oldestFirst[Math.floorMod(older - 1, oldestFirst.length)];
    }
}
