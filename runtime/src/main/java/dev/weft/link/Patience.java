package dev.weft.link;

import dev.weft.membership.View;
import java.util.concurrent.TimeUnit;

/**
 * How long a link waits, by the size of the cluster. A few members keep their links busy, so watching them closely is
 * free. Among many, most links carry a message every few seconds, and each probe costs three packets of its own. They
 * also have so many links that some are always in a short outage.
 */
enum Patience {
    FEW_MEMBERS(750, 1_250, 1_500),
    MANY_MEMBERS(1_500, 3_000, 3_000);

    /** Until a probe, when only an answer is awaited. That leaves the peer at least a lease of its caller's 4 s. */
    final long unansweredNanos;

    /** The least time from the first probe to a complaint. */
    final long probedNanos;

    /** For a new connection, which may be in a slow handshake that starting again would not help. */
    final long unprovenNanos;

    Patience(long unansweredMillis, long probedMillis, long unprovenMillis) {
        unansweredNanos = TimeUnit.MILLISECONDS.toNanos(unansweredMillis);
        probedNanos = TimeUnit.MILLISECONDS.toNanos(probedMillis);
        unprovenNanos = TimeUnit.MILLISECONDS.toNanos(unprovenMillis);
    }

    static Patience of(View view) {
        return view.isLarge() ? MANY_MEMBERS : FEW_MEMBERS;
    }
}
