package dev.weft.thread;

import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Objects;

/**
 * Which nodes may be told where a thread's head is. It is consistent hashing, so members with the same nodes in their
 * views agree without a message, and a node that comes or goes changes the trackers of few threads.
 */
final class Trackers {
    /** A chain seldom covers the machines of this many nodes, so one of them outlasts any fault of the chain. */
    static final int CANDIDATES = 16;

    private static final int POINTS_PER_NODE = 8;

    /** The low bits of a point on the ring are its node's index. */
    private static final long INDEX_MASK = (1 << 20) - 1;

    private View view;
    private long[] nodes;

    /** Sorted, or empty until it is needed: while a cluster starts, its nodes change far more often. */
    private long[] ring = {};

    Trackers(View view) {
        this.view = view;
        this.nodes = nodesOf(view);
    }

    /** Returns whether nodes have come or gone. */
    boolean viewChanged(View now) {
        view = now;
        long[] present = nodesOf(now);
        if (Arrays.equals(present, nodes)) {
            return false;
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

    /** The tracker that an interrupt asks first. With no node left, it is the origin. */
    long first(ThreadId thread) {
        return nodes.length == 0 ? thread.origin() : nodeAt(start(thread));
    }

    /** Every node that may be a tracker of the thread, beginning with the first. */
    LongList candidates(ThreadId thread) {
        int wanted = Math.min(CANDIDATES, nodes.length);
        LongList found = new LongArrayList(wanted);
        for (int point = start(thread); found.size() < wanted; point++) {
            if (!found.contains(nodeAt(point))) {
                found.add(nodeAt(point));
            }
        }
        return found;
    }

    /**
     * The candidate that is least likely to be lost together with one of the head's callers, or 0 if no second tracker
     * is needed: the first is as good, or the head's own node is a candidate and so is asked anyway.
     */
    long second(ThreadId thread, long head, LongList callers) {
        LongList candidates = candidates(thread);
        if (candidates.isEmpty() || candidates.contains(head)) {
            return 0;
        }
        int best = 0;
        int least = risk(candidates.getLong(0), callers);
        for (int i = 1; i < candidates.size() && least > 0; i++) {
            int risk = risk(candidates.getLong(i), callers);
            if (risk < least) {
                best = i;
                least = risk;
            }
        }
        return best == 0 ? 0 : candidates.getLong(best);
    }

    /** 2 for a caller, 1 for a node on a caller's machine, and 0 for any other. */
    private int risk(long node, LongList callers) {
        if (callers.contains(node)) {
            return 2;
        }
        String machine = Objects.requireNonNull(view.member(node)).machine();
        for (int i = 0; i < callers.size(); i++) {
            View.Member caller = view.member(callers.getLong(i));
            if (caller != null && caller.machine().equals(machine)) {
                return 1;
            }
        }
        return 0;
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
