package dev.weft.bench.load;

import dev.weft.bench.measure.Latencies;
import dev.weft.bench.measure.Violations;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Checks how each flight of one step ended, and records its times. */
final class Scorer {
    private static final long FAILURE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long CANCEL_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Step step;
    private final Tally tally;
    private final StepResult result;

    // A cancel counts once both its duration and its plan's end are known. They come in either order.
    private final Map<Long, Flight> awaitingDuration = new HashMap<>();
    private final Map<Long, Long> awaitingEnd = new HashMap<>();

    Scorer(Step step, Tally tally) {
        this.step = step;
        this.tally = tally;
        this.result = new StepResult(step);
    }

    StepResult result() {
        return result;
    }

    void ended(Flight flight) {
        if (flight.fate == Flight.Fate.CANCEL) {
            Long nanos = awaitingEnd.remove(flight.trip.id());
            if (nanos == null) {
                awaitingDuration.put(flight.trip.id(), flight);
            } else {
                scoreCancel(flight, nanos);
            }
        }
        if (flight.failed()) {
            scoreFailure(flight);
            return;
        }
        checkAnswer(flight);
        if (step.covers(flight.endNanos)) {
            result.finished++;
        }
        // A plan that met a fault on its way out has its answer put off, so it is excused by when it set out.
        boolean excused = flight.fate == Flight.Fate.MEET
                && step.countedNanos(flight.dueNanos, flight.dueNanos + StepResult.LATE_NANOS) < 0;
        scoreLatency(
                flight.idealEndNanos, flight.endNanos, excused, flight.isTimedWhole() ? result.whole : result.partial);
    }

    /** A plan that the overloaded driver never started counts with its wait so far. */
    void neverStarted(long dueNanos, long nowNanos) {
        scoreLatency(dueNanos, nowNanos, false, result.whole);
    }

    void neverEnded(Flight flight, String threadId) {
        tally.addPossible(flight.trip);
        result.violations.add(Violations.Kind.NEVER_ENDED, "thread " + threadId + " never ended: " + describe(flight));
    }

    void interruptReturned(long planId, long nanos) {
        Flight flight = awaitingDuration.remove(planId);
        if (flight == null) {
            awaitingEnd.put(planId, nanos);
        } else {
            scoreCancel(flight, nanos);
        }
    }

    /** Cancelled plans whose {@code interrupt()} has not returned. */
    long openCancels() {
        return awaitingDuration.values().stream()
                .filter(flight -> !flight.failed())
                .count();
    }

    private void checkAnswer(Flight flight) {
        boolean cancelled = flight.fate == Flight.Fate.CANCEL;
        if (flight.thrown == null) {
            tally.addTold(flight.trip);
            if (cancelled || flight.price != flight.trip.price()) {
                result.violations.add(
                        Violations.Kind.WRONG_ANSWER, "wrong price " + flight.price + ": " + describe(flight));
            }
        } else {
            tally.addPossible(flight.trip);
            if (!cancelled || !(flight.thrown instanceof InterruptedException)) {
                result.violations.add(
                        Violations.Kind.WRONG_ANSWER,
                        flight.thrown + " at " + Arrays.toString(flight.thrown.getStackTrace()) + ": "
                                + describe(flight));
            }
        }
        if (flight.leftInterrupted) {
            result.violations.add(
                    Violations.Kind.STRAY_INTERRUPT, "an interrupt was raised twice, or unasked: " + describe(flight));
        }
    }

    private void scoreLatency(long idealEndNanos, long endNanos, boolean excused, Latencies latencies) {
        if (!step.covers(idealEndNanos)) {
            return;
        }
        long counted = step.countedNanos(idealEndNanos, endNanos);
        if (counted >= 0 && !excused) {
            latencies.add(counted);
        }
        int slot = (int) ((idealEndNanos - step.fromNanos()) / StepResult.SLOT_NANOS);
        result.due[slot]++;
        if (!excused && endNanos - idealEndNanos > StepResult.LATE_NANOS) {
            result.late[slot]++;
        }
    }

    /** The head of a thread that failed may have been out of reach, and then no time is promised. */
    private void scoreCancel(Flight flight, long nanos) {
        if (flight.failed()) {
            return;
        }
        if (step.covers(flight.idealEndNanos)) {
            result.cancels.add(nanos);
        }
        if (nanos > CANCEL_LIMIT_NANOS) {
            result.violations.add(
                    flight.idealEndNanos < step.fromNanos()
                            ? Violations.Kind.LATE_INTERRUPT_IN_WARM_UP
                            : Violations.Kind.LATE_INTERRUPT,
                    "an interrupt took " + nanos / 1_000_000 + " ms: " + describe(flight));
        }
    }

    private void scoreFailure(Flight flight) {
        tally.addPossible(flight.trip);
        result.failed++;
        OptionalLong fault = step.latestFault(flight.endNanos);
        if (fault.isEmpty() || flight.startNanos > fault.getAsLong() + Step.EXCUSE_NANOS) {
            result.violations.add(
                    Violations.Kind.FAILURE_WITHOUT_FAULT,
                    "a plan failed, though no fault came during it or in the 10 s before: " + flight.thrown);
            return;
        }
        long nanos = flight.endNanos - Math.max(fault.getAsLong(), flight.startNanos);
        result.slowestFailureNanos = Math.max(result.slowestFailureNanos, nanos);
        if (nanos > FAILURE_LIMIT_NANOS) {
            result.violations.add(
                    Violations.Kind.LATE_FAILURE,
                    "a failure error took " + nanos / 1_000_000 + " ms: " + flight.thrown);
        }
    }

    private static String describe(Flight flight) {
        Trip trip = flight.trip;
        return "plan " + trip.id() + " (" + flight.fate + "), shipment " + trip.shipment() + ", facilities "
                + Arrays.toString(trip.facilities()) + ", quote " + trip.quote();
    }
}
