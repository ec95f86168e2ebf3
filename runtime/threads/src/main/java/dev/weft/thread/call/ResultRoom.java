package dev.weft.thread.call;

import dev.weft.thread.state.ThreadSegment;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;

/**
 * Bounds the bytes of results that have yet to leave. Past the bound, the threads that would make more for one member
 * go in order, each when the results before it have left. So a slow member uses up no other's turn.
 *
 * <p>While a thread waits, its member has a result under way, or a thread that has been given its turn and will pass it on.
 */
final class ResultRoom {
    private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 16;

    /** A member that has results under way, or threads that wait. */
    private static final class Peer {
        final SequencedSet<ThreadSegment> waiting = new LinkedHashSet<>();
        int results;
    }

    private final Map<Long, Peer> peers = new HashMap<>();

    /** Written under the loop lock. */
    private volatile long bytes;

    long bytes() {
        return bytes;
    }

    boolean isFull() {
        return bytes > MOST_BYTES;
    }

    /** On the segment's own thread, without the lock. */
    void awaitTurn(ThreadSegment segment, long caller) {
        Peer peer;
        try (var _ = segment.loop().lock()) {
            peer = peers.get(caller);
            if (peer == null) {
                return;
            }
            peer.waiting.add(segment);
        }
        try {
            segment.await(() -> !peer.waiting.contains(segment));
        } finally {
            try (var _ = segment.loop().lock()) {
                peer.waiting.remove(segment);
                offerTurn(caller, peer);
            }
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    void take(long to, int size) {
        bytes += size;
        peers.computeIfAbsent(to, _ -> new Peer()).results++;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    void giveBack(long to, int size) {
        bytes -= size;
        Peer peer = Objects.requireNonNull(peers.get(to));
        peer.results--;
        offerTurn(to, peer);
    }

    /** The member takes nothing, so those that wait for it make no progress. */
    void stall(long to, long now) {
        Peer peer = peers.get(to);
        if (peer != null) {
            peer.waiting.forEach(segment -> segment.stallAt(now));
        }
    }

    private void offerTurn(long to, Peer peer) {
        if (!peer.waiting.isEmpty() && (peer.results == 0 || !isFull())) {
            peer.waiting.removeFirst().wake();
        }
        if (peer.waiting.isEmpty() && peer.results == 0) {
            peers.remove(to, peer);
        }
    }
}
