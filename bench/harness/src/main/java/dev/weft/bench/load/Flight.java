package dev.weft.bench.load;

import dev.weft.ThreadFailedError;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One attempt at a plan, and the body of its thread. The driver reads the outcome once it has left the queue. */
final class Flight implements Runnable {
    /** What the dispatcher does about a plan. */
    enum Fate {
        /** Nothing: the plan has no quote. */
        NONE,
        /** Answers at the ideal end. */
        ANSWER,
        /** Waits until the plan has reached its quote, and answers after the delay. */
        MEET,
        /** Interrupts at the ideal end, and never answers. */
        CANCEL
    }

    final Trip trip;
    final Fate fate;
    final long dueNanos;
    final long idealEndNanos;
    final long startNanos = System.nanoTime();

    long endNanos;
    int price;
    boolean leftInterrupted;

    @Nullable
    Throwable thrown;

    /** Its place in the driver's list of live flights. */
    int index;

    Supplier<String> threadId = () -> "";

    private final Planner planner;
    private final Queue<Flight> ended;

    Flight(Trip trip, Fate fate, long dueNanos, long idealEndNanos, Planner planner, Queue<Flight> ended) {
        this.trip = trip;
        this.fate = fate;
        this.dueNanos = dueNanos;
        this.idealEndNanos = idealEndNanos;
        this.planner = planner;
        this.ended = ended;
    }

    @Override
    public void run() {
        try {
            price = planner.plan(trip);
        } catch (InterruptedException | RuntimeException | Error e) {
            thrown = e;
        }
        leftInterrupted = Thread.interrupted();
        endNanos = System.nanoTime();
        ended.add(this);
    }

    void failToStart(ThreadFailedError error) {
        thrown = error;
        endNanos = System.nanoTime();
        ended.add(this);
    }

    /** Whether none of its latency can hide in a quote's delay. */
    boolean isTimedWhole() {
        return fate == Fate.NONE || fate == Fate.MEET;
    }

    boolean failed() {
        return thrown instanceof ThreadFailedError;
    }

    /** The same plan once more. Its delay has begun, so the dispatcher does not wait for it again. */
    Flight again(long newId) {
        Fate newFate = fate == Fate.MEET ? Fate.ANSWER : fate;
        return new Flight(trip.withId(newId), newFate, dueNanos, idealEndNanos, planner, ended);
    }
}
