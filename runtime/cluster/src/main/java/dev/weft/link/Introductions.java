package dev.weft.link;

import dev.weft.loop.Loop;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Connects a member that has just joined to the others, a few at a time. Hundreds of handshakes take it seconds, which
 * are better spent before calls wait for each.
 */
final class Introductions {
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int AT_ONCE = 4;

    private record Pending(PeerLink peer, long sinceNanos) {}

    private final Loop loop;
    private final Iterator<Long> strangers;
    private final LongFunction<@Nullable PeerLink> links;
    private final ArrayDeque<Pending> pending = new ArrayDeque<>();

    /** {@code links} gives null once either end is gone. */
    Introductions(Loop loop, Iterator<Long> strangers, LongFunction<@Nullable PeerLink> links) {
        this.links = links;
        this.loop = loop;
        this.strangers = strangers;
    }

    void step() {
        long now = loop.nanoTime();
        pending.removeIf(entry -> !entry.peer.isConnecting() || now - entry.sinceNanos > GIVE_UP_NANOS);
        while (pending.size() < AT_ONCE && strangers.hasNext()) {
            PeerLink peer = links.apply(strangers.next());
            if (peer != null) {
                peer.connect();
                pending.add(new Pending(peer, now));
            }
        }
        if (strangers.hasNext()) {
            loop.schedule(STEP_NANOS, this::step);
        }
    }
}
