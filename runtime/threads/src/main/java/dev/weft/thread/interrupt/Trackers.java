package dev.weft.thread.interrupt;

import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Collection;

/**
 * Which node, a thread's <em>tracker</em>, is told where its head is. It is consistent hashing, so members with the
 * same nodes in their views agree without a message, and a node that comes or goes changes the trackers of few threads.
 * A node that lags passes its threads on to the next on the ring.
 */
final class Trackers {
    private static final int POINTS_PER_NODE = 8;

    /** The low bits of a point on the ring are its node's index. */
    private static final long INDEX_MASK = (1 << 20) - 1;

    private Collection<View.Member> members;
    private long[] nodes;
    private LongSet lagging;

    /** Sorted, or empty until it is needed: while a cluster starts, its nodes change far more often. */
    private long[] ring = {};

    Trackers(View view) {
        this.members = view.members();
        this.nodes = nodesOf(view);
        this.lagging = view.shards().laggingNodes();
    }

    /** Returns whether some threads have another tracker now. */
    @SuppressWarnings("ReferenceEquality") // a shortcut: most views share the last one's members
    boolean viewChanged(View now) {
        long[] present = now.members() == members ? nodes : nodesOf(now);
        members = now.members();
        LongSet wereLagging = lagging;
        lagging = now.shards().laggingNodes();
        if (Arrays.equals(present, nodes)) {
            return !lagging.equals(wereLagging);
        }
        nodes = present;
        ring = new long[0];
        return true;
    }

    private static long[] nodesOf(View view) {
        return view.members().stream()
                .filter(View.Member::isNode)
                .mapToLong(View.Member::incarnation)
                .distinct()
                .sorted()
                .toArray();
    }

    /** With no node left, it is the origin. */
    long of(ThreadId thread) {
        if (nodes.length == 0) {
            return thread.origin();
        }
        int point = start(thread);
        while (lagging.size() < nodes.length && lagging.contains(nodeAt(point))) {
            point++;
        }
        return nodeAt(point);
    }

    /** All nodes of the view. The list never changes. */
    LongList nodes() {
        return LongList.of(nodes);
    }

    private int start(ThreadId thread) {
        if (ring.length == 0) {
            ring = new long[nodes.length * POINTS_PER_NODE];
            Arrays.setAll(ring, i -> hash(nodes[i / POINTS_PER_NODE], ~(i % POINTS_PER_NODE)) | (i / POINTS_PER_NODE));
            Arrays.sort(ring);
        }
        int at = Arrays.binarySearch(ring, hash(thread.origin(), thread.number()));
        return at < 0 ? ~at : at;
    }

    private long nodeAt(int point) {
        return nodes[(int) (ring[point % ring.length] & INDEX_MASK)];
    }

    private static long hash(long incarnation, long number) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(incarnation) + number) & ~INDEX_MASK;
    }
}
