package dev.weft.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.ThreadFailedError;
import dev.weft.bench.measure.Violations;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The judge must catch what it is there to catch. */
class ScorerTest {
    private static final long MS = 1_000_000;
    private static final Region REGION = new Region(0, 20);

    private final long origin = System.nanoTime() + 3_600_000 * MS;
    private final Tally tally = new Tally(REGION);
    private final Scorer scorer = new Scorer(new Step(1, at(0), at(60_000), new long[] {at(20_000)}), tally);
    private final StepResult result = scorer.result();
    private long ids;

    private long at(long millis) {
        return origin + millis * MS;
    }

    private Flight flight(Flight.Fate fate, long idealEndMillis, long endMillis, Throwable thrown) {
        Trip trip = new Trip(++ids, 1, new int[] {10, 11}, true, true, -1);
        Flight flight = new Flight(trip, fate, at(idealEndMillis), at(idealEndMillis), null, null);
        flight.endNanos = at(endMillis);
        flight.price = 2;
        flight.thrown = thrown;
        return flight;
    }

    private Flight answered(long dueMillis, long endMillis) {
        return flight(Flight.Fate.NONE, dueMillis, endMillis, null);
    }

    private long wrongCounters(long shipment, long first, long second) {
        long[] after = new long[REGION.objects()];
        after[1] = shipment;
        after[10] = first;
        after[11] = second;
        Violations violations = new Violations();
        tally.check(new long[REGION.objects()], after, violations);
        return violations.count();
    }

    @Test
    void countersMustMatchWhatWasToldPlusAtMostWhatWasPossible() {
        scorer.ended(answered(0, 1));
        assertThat(wrongCounters(2, 1, 1)).isZero();
        assertThat(wrongCounters(1, 2, 1)).isEqualTo(2);
        scorer.ended(flight(Flight.Fate.NONE, 19_999, 21_000, new ThreadFailedError("gone")));
        assertThat(wrongCounters(2, 2, 1)).isZero();
        assertThat(wrongCounters(5, 0, 2)).isEqualTo(2);
        assertThat(result.violations.count()).isZero();
    }

    @Test
    void wrongAnswersAndStrayOrLostInterruptsAreViolations() {
        Flight wrongPrice = answered(0, 1);
        wrongPrice.price = 3;
        Flight raisedTwice = flight(Flight.Fate.CANCEL, 0, 1, new InterruptedException());
        raisedTwice.leftInterrupted = true;
        List.of(
                        wrongPrice,
                        raisedTwice,
                        flight(Flight.Fate.ANSWER, 0, 1, new InterruptedException()),
                        flight(Flight.Fate.CANCEL, 0, 1, null),
                        flight(Flight.Fate.NONE, 0, 1, new IllegalMonitorStateException()))
                .forEach(scorer::ended);
        assertThat(result.violations.count()).isEqualTo(5);
    }

    @Test
    void aSlowCancelIsAViolationUnlessItsThreadFailed() {
        Flight failed = flight(Flight.Fate.CANCEL, 20_100, 23_000, new ThreadFailedError("gone"));
        scorer.interruptReturned(failed.trip.id(), 2_900 * MS);
        scorer.ended(failed);
        assertThat(result.violations.count()).isZero();

        Flight slow = flight(Flight.Fate.CANCEL, 21_000, 21_300, new InterruptedException());
        scorer.ended(slow);
        assertThat(scorer.openCancels()).isOne();
        scorer.interruptReturned(slow.trip.id(), 250 * MS);
        assertThat(scorer.openCancels()).isZero();
        assertThat(result.violations.count()).isOne();
        assertThat(result.cancels.millisAt(100)).isCloseTo(250, within(1.0));
    }

    @Test
    void aFailureNeedsAFaultAndComesWithinFiveSeconds() {
        scorer.ended(flight(Flight.Fate.NONE, 1_000, 1_001, new ThreadFailedError("no reason")));
        scorer.ended(flight(Flight.Fate.NONE, 19_000, 25_001, new ThreadFailedError("late")));
        assertThat(result.violations.count()).isEqualTo(2);
        assertThat(result.slowestFailureMillis()).isEqualTo(5_001);
    }

    @Test
    void aSlowCancelInTheWarmUpIsAViolationButNotPartOfTheFigures() {
        Flight slow = flight(Flight.Fate.CANCEL, -1_000, -700, new InterruptedException());
        scorer.ended(slow);
        scorer.interruptReturned(slow.trip.id(), 250 * MS);
        assertThat(result.violations.byKind()).isEqualTo("late_interrupt_in_warm_up=1");
        assertThat(result.cancels.count()).isZero();
    }

    @Test
    void aFaultDoesNotExcuseAPlanThatBeganLongAfterIt() {
        Scorer later = new Scorer(new Step(1, at(0), at(60_000), new long[] {System.nanoTime() - 10_001 * MS}), tally);
        Flight failed = flight(Flight.Fate.NONE, 0, 0, new ThreadFailedError("no reason"));
        failed.endNanos = failed.startNanos + MS;
        later.ended(failed);
        assertThat(later.result().violations.byKind()).isEqualTo("failure_without_fault=1");
    }

    @Test
    void latencyRunsFromWhenAPlanWasDueAndIsExcusedForTenSecondsAfterAFault() {
        scorer.ended(answered(-500, 100));
        scorer.ended(answered(19_990, 29_000));
        assertThat(result.whole.count()).isZero();
        scorer.ended(answered(25_050, 30_700));
        assertThat(result.millisAt(100)).isCloseTo(700, within(1.0));
        assertThat(result.lateUntil(20, 60)).isCloseTo(25.1, within(0.001));
        scorer.neverStarted(at(59_000), at(61_000));
        assertThat(result.millisAt(100)).isCloseTo(2_000, within(2.0));
    }
}
