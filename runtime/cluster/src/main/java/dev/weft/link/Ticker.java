package dev.weft.link;

import dev.weft.loop.Loop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The one timer of a member's links. It ticks those that have lately been used or are in trouble, and shares a fixed rate
 * of routine probes among the rest. So its cost follows the traffic, and not the number of peers. With no link to tick or
 * probe it stops.
 */
final class Ticker {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(125);

    /** A longer gap between ticks is a pause of this process. */
    private static final long LONGEST_STEP_NANOS = 2 * TICK_NANOS;

    private static final int PROBES_PER_SECOND = 4;

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long PROBE_NANOS = SECOND_NANOS / PROBES_PER_SECOND;

    private final Loop loop;
    private final Runnable tick = this::tick;
    private final ArrayDeque<PeerLink> ticked = new ArrayDeque<>();
    private final ArrayDeque<PeerLink> turns = new ArrayDeque<>();
    private boolean running;
    private long lastTickNanos;

    /** The time that has not been spent on probes, up to a second. */
    private long creditNanos = SECOND_NANOS;

    Ticker(Loop loop) {
        this.loop = loop;
        this.lastTickNanos = loop.nanoTime();
    }

    /** Ticks the link until it has no more need. */
    void watch(PeerLink peer) {
        if (!peer.ticked) {
            peer.ticked = true;
            ticked.add(peer);
            if (!running) {
                running = true;
                advance();
                loop.schedule(TICK_NANOS, tick);
            }
        }
    }

    /** Called from the link's tick. */
    void awaitTurn(PeerLink peer) {
        if (!peer.queued) {
            peer.queued = true;
            turns.add(peer);
        }
    }

    private void tick() {
        long step = Math.min(advance(), LONGEST_STEP_NANOS);
        for (int left = ticked.size(); left > 0; left--) {
            PeerLink peer = ticked.remove();
            if (peer.tick(step)) {
                ticked.add(peer);
            } else {
                peer.ticked = false;
            }
        }
        while (creditNanos >= PROBE_NANOS && !turns.isEmpty()) {
            PeerLink peer = turns.remove();
            peer.queued = false;
            if (peer.takeTurn()) {
                creditNanos -= PROBE_NANOS;
            }
        }
        running = !ticked.isEmpty() || !turns.isEmpty();
        if (running) {
            loop.schedule(TICK_NANOS, tick);
        }
    }

    /** Returns the time since the last call. */
    private long advance() {
        long step = loop.nanoTime() - lastTickNanos;
        lastTickNanos += step;
        creditNanos = Math.min(creditNanos + step, SECOND_NANOS);
        return step;
    }
}
