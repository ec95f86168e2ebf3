package dev.weft.thread;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Threads that wait for room to start another, served in order. Each is woken once, when its start has been made: if
 * thousands tried again by themselves, they would take the cores and the lock that interrupts and the backlog need.
 */
final class StartQueue {
    /** A round lasts this long, and so does the gap after it. A process that is itself behind thus starts few threads. */
    private static final long ROUND_NANOS = Limits.MILLI / 2;

    private static final int LEAST_IN_A_ROUND = 8;

    /** One start. As a step, it is done once the start has been made, or has waited too long. */
    static final class Ticket implements BooleanSupplier {
        private final Strand starter;
        private final long askedNanos;
        private final Function<Site, Life> start;
        private boolean queued;
        private boolean over;

        /** The new thread. It may have started even if the starter has died since. */
        @Nullable
        Life life;

        Ticket(Strand starter, long askedNanos, Function<Site, Life> start) {
            this.starter = starter;
            this.askedNanos = askedNanos;
            this.start = start;
        }

        @Override
        public boolean getAsBoolean() {
            if (!queued) {
                queued = true;
                starter.site.origin.waiting.add(this);
            }
            return over;
        }
    }

    private final Site site;
    private final ArrayDeque<Ticket> tickets = new ArrayDeque<>();

    StartQueue(Site site) {
        this.site = site;
    }

    boolean isEmpty() {
        return tickets.isEmpty();
    }

    private void add(Ticket ticket) {
        if (tickets.isEmpty()) {
            site.loop.schedule(ROUND_NANOS, this::serve);
        }
        tickets.add(ticket);
    }

    private void serve() {
        long until = site.loop.nanoTime() + ROUND_NANOS;
        for (int served = 0;
                !tickets.isEmpty() && (served < LEAST_IN_A_ROUND || site.loop.nanoTime() - until < 0);
                served++) {
            Ticket first = tickets.element();
            if (first.starter.death == null) {
                if (site.origin.hasRoom()) {
                    first.life = first.start.apply(site);
                } else if (site.loop.nanoTime() - first.askedNanos <= Limits.START_WAIT_NANOS) {
                    break;
                }
            }
            tickets.remove();
            first.over = true;
            first.starter.wake();
        }
        if (!tickets.isEmpty()) {
            site.loop.schedule(ROUND_NANOS, this::serve);
        }
    }
}
