package dev.weft.thread.lifecycle;

import dev.weft.loop.Loop;
import dev.weft.thread.base.Limits;
import dev.weft.thread.state.Lifetime;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Threads that wait for room to start another, served in order. Each is woken once, when its start has been made: if
 * thousands tried again by themselves, they would take the cores and the lock that interrupts and the backlog need.
 */
public final class StartQueue {
    /**
     * A round lasts this long, and so does the gap after it. A process that is itself behind thus starts few threads.
     */
    private static final long ROUND_NANOS = Limits.MILLI / 2;

    private static final int LEAST_IN_A_ROUND = 8;

    /** One start. As a step, it is done once the start has been made, or has waited too long. */
    public final class Ticket implements BooleanSupplier {
        private final ThreadSegment starter;
        private final long askedNanos;
        private final Supplier<Lifetime> start;
        private boolean queued;
        private boolean over;

        /** The new thread. It may have started even if the starter has died since. */
        @Nullable
        Lifetime lifetime;

        public Ticket(ThreadSegment starter, long askedNanos, Supplier<Lifetime> start) {
            this.starter = starter;
            this.askedNanos = askedNanos;
            this.start = start;
        }

        @Override
        public boolean getAsBoolean() {
            if (!queued) {
                queued = true;
                add(this);
            }
            return over;
        }

        /** The same step, but the start is made out of turn as soon as the condition holds. */
        public BooleanSupplier orAtOnceIf(BooleanSupplier condition) {
            return () -> {
                if (!over && condition.getAsBoolean()) {
                    lifetime = start.get();
                    over = true;
                }
                return over || getAsBoolean();
            };
        }

        public @Nullable Lifetime lifetime() {
            return lifetime;
        }
    }

    private final Loop loop;
    private final BooleanSupplier hasRoom;
    private final ArrayDeque<Ticket> tickets = new ArrayDeque<>();

    StartQueue(Loop loop, BooleanSupplier hasRoom) {
        this.loop = loop;
        this.hasRoom = hasRoom;
    }

    boolean isEmpty() {
        return tickets.isEmpty();
    }

    int size() {
        return tickets.size();
    }

    /** How long the first has waited. */
    long waitedNanos(long now) {
        return tickets.isEmpty() ? 0 : now - tickets.element().askedNanos;
    }

    private static void setWaiting(ThreadSegment starter, boolean waits) {
        if (starter.lifetime() != null) {
            starter.lifetime().setAwaitsStart(waits);
        }
    }

    private void add(Ticket ticket) {
        setWaiting(ticket.starter, true);
        if (tickets.isEmpty()) {
            loop.schedule(ROUND_NANOS, this::serve);
        }
        tickets.add(ticket);
    }

    private void serve() {
        long until = loop.nanoTime() + ROUND_NANOS;
        for (int served = 0;
                !tickets.isEmpty() && (served < LEAST_IN_A_ROUND || loop.nanoTime() - until < 0);
                served++) {
            Ticket first = tickets.element();
            if (!first.over && first.starter.death() == null) {
                if (hasRoom.getAsBoolean()) {
                    first.lifetime = first.start.get();
                } else if (loop.nanoTime() - first.askedNanos <= Limits.START_WAIT_NANOS) {
                    break;
                }
            }
            tickets.remove();
            first.over = true;
            setWaiting(first.starter, false);
            first.starter.wake();
        }
        if (!tickets.isEmpty()) {
            loop.schedule(ROUND_NANOS, this::serve);
        }
    }
}
