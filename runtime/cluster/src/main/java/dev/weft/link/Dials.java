package dev.weft.link;

import dev.weft.loop.Loop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the dials that a member has under way. A thousand handshakes at once would each take as long as all, and so pass their time
 * limit together, and be begun again. A dial counts until it ends, or for a time, so that peers which are out of reach or frozen do
 * not hold up the others for long.
 */
final class Dials {
    static final int AT_ONCE = 32;

    private final Loop loop;

    /** How long a dial counts while the other host has not accepted it, and from then on. */
    private final long unreachedNanos;

    private final long reachedNanos;
    private final Map<Trunk, Loop.Timer> counted = new HashMap<>();
    private final SequencedSet<PeerLink> waiting = new LinkedHashSet<>();

    /** The link whose turn it is just now. */
    private @Nullable PeerLink called;

    private boolean callIsDue;

    private Dials(Loop loop, long unreachedMillis, long reachedMillis) {
        this.loop = loop;
        this.unreachedNanos = TimeUnit.MILLISECONDS.toNanos(unreachedMillis);
        this.reachedNanos = TimeUnit.MILLISECONDS.toNanos(reachedMillis);
    }

    /** For links that have not failed. An interrupt may be waiting, so these are only spread out. */
    static Dials forFirstTries(Loop loop) {
        return new Dials(loop, 10, 10);
    }

    /** For links that have. These go only as fast as both ends finish their handshakes. */
    static Dials forRetries(Loop loop) {
        return new Dials(loop, 50, 1_000);
    }

    /** If the link may not dial now, it gets {@link PeerLink#dialTurn} when it may. */
    boolean mayDial(PeerLink link) {
        if (link == called || (counted.size() < AT_ONCE && !hasQueue())) {
            return true;
        }
        waiting.add(link);
        return false;
    }

    boolean awaitsTurn(PeerLink link) {
        return waiting.contains(link);
    }

    boolean hasQueue() {
        return !waiting.isEmpty();
    }

    void began(Trunk trunk) {
        count(trunk, unreachedNanos);
    }

    void reached(Trunk trunk) {
        if (counted.containsKey(trunk)) {
            count(trunk, reachedNanos);
        }
    }

    void ended(Trunk trunk) {
        Loop.Timer timer = counted.remove(trunk);
        if (timer != null) {
            timer.cancel();
        }
        if (hasQueue() && !callIsDue) {
            callIsDue = true;
            loop.atBatchEnd(this::callNext);
        }
    }

    private void count(Trunk trunk, long nanos) {
        Loop.Timer before = counted.put(trunk, loop.schedule(nanos, () -> ended(trunk)));
        if (before != null) {
            before.cancel();
        }
    }

    private void callNext() {
        callIsDue = false;
        while (counted.size() < AT_ONCE && hasQueue()) {
            PeerLink link = waiting.removeFirst();
            called = link;
            link.dialTurn();
            called = null;
        }
    }
}
