package dev.weft.bench.load;

import dev.weft.ThreadFailedError;
import dev.weft.bench.measure.Latencies;
import dev.weft.bench.measure.Violations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs one step: Poisson arrivals, each on a thread of its own, whether or not earlier ones have ended.
 *
 * <p>One thread starts the plans and scores those that have ended, in bunches, because a wake-up for each would cost
 * more than the plan's share of the client. The bunching adds to the latencies and is not taken out.
 */
final class Load {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
    private static final long BUNCH_NANOS = SECOND / 2000;
    private static final long IDLE_NANOS = SECOND / 200;
    private static final long REPORT_NANOS = 5 * SECOND;

    /** The load is at its full rate, with nothing skipped, from this long before the window to this long after. */
    private static final long MARGIN_NANOS = SECOND;

    /** Plans are given up for lost when none has ended for this long. */
    private static final long STALL_NANOS = 30 * SECOND;

    private static final double CANCELLED_SHARE = 0.1;

    /** Meeting a plan at its quote costs a hop that the workload does not have, so only a sample is met. */
    private static final double MET_SHARE = 0.125;

    private final Step step;
    private final Planner planner;
    private final Trips trips;
    private final @Nullable DispatcherLink dispatcher;
    private final Scorer scorer;
    private final RandomGenerator random = new SplittableRandom();
    private final Queue<Flight> ended = new ConcurrentLinkedQueue<>();
    private final List<Flight> live = new ArrayList<>();
    private final long beginNanos = System.nanoTime();

    private long nextDueNanos = beginNanos;
    private long lastEndNanos = beginNanos;
    private long reportedNanos = beginNanos;
    private long endedSinceReport;
    private Latencies recent = new Latencies();

    Load(Step step, Planner planner, Trips trips, Tally tally, @Nullable DispatcherLink dispatcher) {
        this.step = step;
        this.planner = planner;
        this.trips = trips;
        this.dispatcher = dispatcher;
        this.scorer = new Scorer(step, tally);
    }

    StepResult run() throws IOException {
        long stopNanos = step.toNanos() + MARGIN_NANOS;
        long previous = beginNanos;
        for (long now = beginNanos; now < stopNanos; now = System.nanoTime()) {
            if (step.covers(now)) {
                scorer.result().meanLive +=
                        live.size() * (double) (now - previous) / (step.toNanos() - step.fromNanos());
            }
            previous = now;
            startDue(now);
            collect(now);
            long wake = Math.clamp(nextDueNanos, now + BUNCH_NANOS, now + IDLE_NANOS);
            LockSupport.parkNanos(wake - System.nanoTime());
        }
        for (; nextDueNanos < step.toNanos(); nextDueNanos += gapNanos()) {
            scorer.neverStarted(nextDueNanos, System.nanoTime());
        }
        drain();
        return scorer.result();
    }

    /** Starts what is due, but for no longer than a moment, so that a backlog does not hold up the scoring. */
    private void startDue(long now) throws IOException {
        boolean warmingUp = now < step.fromNanos() - MARGIN_NANOS;
        for (; nextDueNanos <= now && System.nanoTime() - now < IDLE_NANOS; nextDueNanos += gapNanos()) {
            if (warmingUp && isOverloaded(now)) {
                continue;
            }
            if (!trips.hasNext(live.size())) {
                return;
            }
            start(newFlight(nextDueNanos));
        }
    }

    /** A cold JVM cannot hold the rate, and its backlog must not spill into the window. */
    private boolean isOverloaded(long now) {
        double seconds = 0.05 + (dispatcher == null ? 0 : Profile.MEAN_QUOTE_SECONDS);
        return now - nextDueNanos > SECOND / 10 || live.size() > 100 + step.rate() * seconds;
    }

    /** The rate rises from a tenth to the full rate over the first third of the warm-up. */
    private long gapNanos() {
        double share = 0.1 + 2.7 * (nextDueNanos - beginNanos) / Math.max(1, step.fromNanos() - beginNanos);
        return (long) (random.nextExponential() * SECOND / (step.rate() * Math.min(1, share)));
    }

    private Flight newFlight(long dueNanos) {
        if (dispatcher == null) {
            return new Flight(trips.next(), Flight.Fate.NONE, dueNanos, dueNanos, planner, ended);
        }
        double delay = random.nextExponential() * Profile.MEAN_QUOTE_SECONDS * SECOND;
        Flight.Fate fate = random.nextDouble() < MET_SHARE ? Flight.Fate.MEET : Flight.Fate.ANSWER;
        if (random.nextDouble() < CANCELLED_SHARE) {
            fate = Flight.Fate.CANCEL;
            delay *= random.nextDouble();
        }
        return new Flight(trips.next(), fate, dueNanos, dueNanos + (long) delay, planner, ended);
    }

    private void start(Flight flight) throws IOException {
        flight.index = live.size();
        live.add(flight);
        try {
            flight.threadId = planner.start(flight);
        } catch (ThreadFailedError e) {
            flight.failToStart(e); // this client is cut off
            return;
        }
        if (dispatcher != null) {
            dispatcher.order(flight);
        }
    }

    private void collect(long now) throws IOException {
        for (Flight flight; (flight = ended.poll()) != null; ) {
            Flight last = live.removeLast();
            if (last != flight) {
                last.index = flight.index;
                live.set(last.index, last);
            }
            scorer.ended(flight);
            if (flight.failed()) {
                restart(flight);
            } else {
                trips.finished(flight.trip);
                lastEndNanos = now;
                endedSinceReport++;
                if (flight.isTimedWhole()) {
                    recent.add(Math.max(0, flight.endNanos - flight.idealEndNanos));
                }
            }
        }
        if (dispatcher != null) {
            dispatcher.exchange(scorer);
        }
        report(now);
    }

    private void restart(Flight flight) throws IOException {
        if (dispatcher != null) {
            dispatcher.forget(flight);
        }
        start(flight.again(random.nextLong()));
    }

    /** Waits for the live plans. Their quotes are answered early, at the step's rate. */
    private void drain() throws IOException {
        if (dispatcher != null) {
            dispatcher.hurry(step.rate());
        }
        lastEndNanos = System.nanoTime();
        while ((!live.isEmpty() || scorer.openCancels() > 0) && System.nanoTime() - lastEndNanos < STALL_NANOS) {
            collect(System.nanoTime());
            LockSupport.parkNanos(IDLE_NANOS);
        }
        live.forEach(flight -> scorer.neverEnded(flight, flight.threadId.get()));
        if (scorer.openCancels() > 0) {
            scorer.result()
                    .violations
                    .add(Violations.Kind.NEVER_ENDED, scorer.openCancels() + " calls of interrupt() never returned");
        }
        if (dispatcher != null) {
            dispatcher.hurry(0);
            dispatcher.exchange(scorer);
        }
    }

    private void report(long now) {
        if (now - reportedNanos >= REPORT_NANOS) {
            System.err.printf(
                    Locale.ROOT,
                    "weft: %4d s  %.0f plans/s, p50 %.0f ms, p99 %.0f ms, %d live, %d failed and %d violations so far%n",
                    Math.round((now - step.fromNanos()) / 1e9),
                    endedSinceReport * 1e9 / (now - reportedNanos),
                    recent.millisAt(50),
                    recent.millisAt(99),
                    live.size(),
                    scorer.result().failed,
                    scorer.result().violations.count());
            reportedNanos = now;
            endedSinceReport = 0;
            recent = new Latencies();
        }
    }
}
