package dev.weft.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.check.record.Event;
import dev.weft.check.record.Event.Kind;
import dev.weft.check.record.Event.Outcome;
import dev.weft.check.record.Ids;
import dev.weft.check.record.KilledProcess;
import dev.weft.check.record.RecordFile;
import dev.weft.model.Ref;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The one shard moves from node-3 to node-2 at time 0. What became of an object decides whose faults excuse its callers. */
class WhereaboutsTest extends PlantedRecord {
    private static final long OBJECT = 7;

    @BeforeEach
    void moveTheShard() {
        owner(-20_000, "node-3");
        owner(0, "node-2");
    }

    @Test
    void excusesAFailureOnANodeWhereABusyObjectStayedForAMinute() throws IOException {
        used(-1_000, 40_000, "node-3");
        used(30_000, 60_001, "node-3");
        fault(60_000, 61_000, "killed node-3");
        failed(59_000, 61_000);
        Verdict verdict = judge();
        assertThat(verdict.findings()).isEmpty();
        assertThat(verdict.toString())
                .contains(" 1 failed after a fault that hit a node where an object was seen on loan");
    }

    @Test
    void catchesAFailureSoonAfterAnIdleObjectMoved() throws IOException {
        used(-2_000, -1_000, "node-3");
        fault(2_000, 3_000, "killed node-3");
        failed(1_000, 2_500);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void catchesAFailureOnceTheObjectHasFallenIdle() throws IOException {
        used(-1_000, 58_999, "node-3");
        fault(60_000, 61_000, "killed node-3");
        failed(59_000, 61_000);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void catchesAFailureOfAnotherObjectThanTheOneOnLoan() throws IOException {
        used(-1_000, 60_001, "node-3");
        fault(60_000, 61_000, "killed node-3");
        op(Kind.CANCEL, 59_000, 61_000, Outcome.FAILED, op -> List.of(calls(op, OBJECT + 1)));
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void catchesAFailureOnceTheObjectWasFoundElsewhere() throws IOException {
        used(-1_000, 60_001, "node-3");
        used(50_000, 50_010, "node-2");
        fault(60_000, 61_000, "killed node-3");
        failed(59_000, 61_000);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void doesNotEndALoanByAThreadThatMetTheObjectOnAnEarlierOwner() throws IOException {
        owner(-30_000, "node-1");
        used(-25_000, 10, "node-1");
        used(-1_000, 60_001, "node-3");
        fault(60_000, 61_000, "killed node-3");
        failed(59_000, 61_000);
        assertBroken();
    }

    @Test
    void catchesAFailureOnceTheBorrowerHasBeenEvicted() throws IOException {
        used(-1_000, 60_001, "node-3");
        fault(20_000, 21_000, "killed node-3");
        events.add(new Event.Evicted("node-3", at(20_500), ""));
        fault(60_000, 61_000, "killed node-3");
        failed(59_000, 61_000);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void excusesACallThatWaitedForAFailover() throws IOException {
        fault(-3_000, 50_000, "paused node-3");
        failed(500, 4_600);
        assertBroken();
    }

    @Test
    void catchesAFailureLongAfterAFailoverThoughTheOldOwnerIsStillDown() throws IOException {
        fault(-3_000, 50_000, "paused node-3");
        failed(5_001, 5_100);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void catchesAFailureDuringAFaultOfALaterOwner() throws IOException {
        fault(50_000, 58_000, "killed node-4");
        owner(62_000, "node-4");
        failed(59_000, 61_000);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void excusesAFailureOnAnOwnerThatCameBetweenTwoLooks() throws IOException {
        fault(60_950, 62_000, "killed node-4");
        owner(61_100, "node-4");
        failed(59_000, 61_000);
        assertThat(judge().findings()).isEmpty();
    }

    @Test
    void listsAnExcuseFromATimeInWhichNobodySawTheOwners() throws IOException {
        fault(60_000, 62_000, "killed node-4");
        events.add(new Event.Owners(at(58_000), at(63_000), List.of("node-4")));
        failed(59_000, 61_000);
        assertThat(judge().findings()).singleElement().asString().startsWith("DOUBT PROGRESS");
    }

    @Test
    void timesAnErrorFromTheFaultOfTheBorrower() throws IOException {
        used(-1_000, 60_001, "node-3");
        fault(51_000, 51_500, "paused node-2");
        events.add(new Event.Ready(at(57_000)));
        fault(60_000, 61_000, "killed node-3");
        failed(50_000, 65_000);
        assertBroken();
    }

    @Test
    void catchesALateErrorOnLoanAndGivesItsRouteAndFault() throws IOException {
        used(-1_000, 60_001, "node-3");
        fault(60_000, 61_000, "killed node-3");
        failed(59_000, 65_001);
        Verdict verdict = judge();
        assertThat(verdict.findings())
                .singleElement()
                .asString()
                .startsWith("LATE P6 5001.0 ms")
                .contains("route: client-1 > [node-3 or node-2]", "at +1000 ms", "killed node-3");
        assertThat(verdict.toString())
                .containsPattern("lost or wrong: +nothing")
                .containsPattern("only late: +1 of P6");
    }

    @Test
    void listsAnExcuseThatRestsOnALoanWhichNobodySaw() throws IOException {
        used(-1_000, 59_500, "node-3");
        fault(60_000, 61_000, "killed node-3");
        failed(59_000, 61_000);
        Verdict verdict = judge();
        assertThat(verdict.broken()).isEmpty();
        assertThat(verdict.findings()).singleElement().asString().startsWith("DOUBT PROGRESS");
        assertThat(verdict.doubts()).isEqualTo(1);
        assertThat(verdict.toString()).containsPattern("excused without proof: +1 of PROGRESS");
    }

    @Test
    void countsTheThreadsOfAKilledClientAsUsers() throws IOException {
        long waiter = Ids.operation(2, 1);
        Path file = folder.resolve("b" + RecordFile.SUFFIX);
        KilledProcess.record(
                file,
                List.of(
                        new Event.Opened("client-2"),
                        new Event.Began(waiter, Kind.WAIT, at(-1_000), ""),
                        calls(waiter, OBJECT),
                        new Event.Began(Ids.operation(2, 2), Kind.PLAN, at(58_000), "")));
        fault(60_000, 61_000, "killed node-3");
        failed(59_000, 61_000);
        assertBroken();
    }

    @Test
    void excusesAGuardByTheNodeThatKeptItsLock() throws IOException {
        used(-1_000, 60_001, "node-3");
        fault(60_000, 61_000, "killed node-3");
        op(Kind.GUARD, 59_000, 61_000, Outcome.FAILED, op -> List.of(calls(op, OBJECT)));
        assertBroken();
    }

    @Test
    void catchesAGuardThatFailsInAFaultOfAnotherNode() throws IOException {
        fault(60_000, 61_000, "killed node-4");
        op(Kind.GUARD, 59_000, 61_000, Outcome.FAILED, op -> List.of(calls(op, OBJECT)));
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void doesNotExcuseAThreadWhoseObjectsAreNotOnRecord() throws IOException {
        fault(60_000, 61_000, "killed node-2");
        op(Kind.CANCEL, 59_000, 61_000, Outcome.FAILED, _ -> List.of());
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void excusesAWaiterThatAFaultHeldUpBeforeItParked() throws IOException {
        fault(-3_000, 9_000, "paused node-3");
        waiterFailed(-2_900, 1_000, 1_200);
        assertBroken();
    }

    @Test
    void catchesAWaiterThatTheFaultDidNotHoldUp() throws IOException {
        fault(-3_000, 9_000, "paused node-3");
        waiterFailed(800, 1_000, 1_201);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void catchesAWaiterThatFailsLongAfterItParked() throws IOException {
        fault(-3_000, 9_000, "disturbed node-3");
        waiterFailed(-9_000, 1_000, 6_001);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void catchesAWaiterThatFailsAfterThatFaultIsOver() throws IOException {
        fault(-6_000, -5_000, "paused node-3");
        events.add(new Event.Ready(at(1_100)));
        waiterFailed(-2_900, 1_000, 1_200);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void catchesAWaiterThatFailsByALaterFaultOffItsRoute() throws IOException {
        fault(1_100, 9_000, "paused node-3");
        waiterFailed(-2_900, 1_000, 1_200);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void letsAWaiterOutliveANodeThatItsObjectHasLeft() throws IOException {
        owner(30_000, "node-1");
        fault(40_000, 41_000, "killed node-2");
        op(Kind.WAIT, 20_000, 60_000, op -> List.of(calls(op, OBJECT), parkedAt(op, 20_200)));
        assertBroken();
    }

    @Test
    void catchesAWaiterThatOutlivesTheOwnerOfItsObject() throws IOException {
        fault(40_000, 41_000, "killed node-2");
        owner(43_000, "node-1");
        op(Kind.WAIT, 20_000, 60_000, op -> List.of(calls(op, OBJECT), parkedAt(op, 20_200)));
        assertBroken(Rule.P6);
    }

    @Test
    void excusesAWaiterByTheNodeThatItsObjectHasMovedTo() throws IOException {
        owner(30_000, "node-1");
        fault(40_000, 41_000, "killed node-1");
        waiterFailed(20_000, 20_200, 40_100);
        assertBroken();
    }

    @Test
    void catchesAWaiterThatADrainFails() throws IOException {
        owner(30_000, "node-1");
        fault(29_000, 35_000, "harmless node-2 # roll");
        waiterFailed(20_000, 20_200, 34_000);
        assertBroken(Rule.PROGRESS);
    }

    private void waiterFailedBesideADrainThatNamed(String error) {
        owner(30_000, "node-1");
        fault(29_000, 35_000, "harmless node-2 # could not move: 7-1 7-23");
        op(Kind.WAIT, 20_000, 34_000, Outcome.FAILED, error, op -> List.of(calls(op, OBJECT), parkedAt(op, 20_200)));
    }

    @Test
    void excusesAWaiterThatTheDrainHasNamed() throws IOException {
        waiterFailedBesideADrainThatNamed("thread 7-23 failed: the drain of node-2 reached its deadline");
        assertBroken();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "thread 7-2 failed: the drain of node-2 reached its deadline",
                "thread 7-23 failed: the drain of node-1 reached its deadline",
                "thread 7-23 failed: its call has moved, and could not be resumed"
            })
    void butNoOtherThreadOrFailure(String error) throws IOException {
        waiterFailedBesideADrainThatNamed(error);
        assertBroken(Rule.PROGRESS);
    }

    @ParameterizedTest
    @CsvSource({"PLAN,''", "PROBE,''", "WAIT,movable 1-1"})
    void norAThreadThatShouldHaveMoved(Kind kind, String detail) throws IOException {
        fault(29_000, 35_000, "harmless node-2 # could not move: 7-23");
        long op = Ids.operation(1, 1_000);
        events.add(new Event.Began(op, kind, at(33_000), detail));
        events.add(new Event.Ended(
                op, at(34_000), Outcome.FAILED, "thread 7-23 failed: the drain of node-2 reached its deadline"));
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void excusesAWaiterByANodeThatMayStillHaveItsStub() throws IOException {
        owner(30_000, "node-1");
        used(31_000, 31_010, "node-1");
        fault(50_000, 51_000, "killed node-2");
        waiterFailed(20_000, 20_200, 50_100);
        assertBroken();
    }

    @Test
    void catchesAWaiterThatFailsWithANodeWhichHasBeenRolledSinceItLeft() throws IOException {
        owner(30_000, "node-1");
        fault(29_000, 35_000, "harmless node-2 # roll");
        events.add(new Event.Evicted("node-2", at(34_000), "its process died"));
        fault(50_000, 51_000, "killed node-2");
        waiterFailed(20_000, 20_200, 50_100);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void givesALateErrorNoMoreTimeForASecondKillOfTheSameNode() throws IOException {
        fault(30_000, 31_000, "killed node-2");
        events.add(new Event.Evicted("node-2", at(31_000), "its process died"));
        owner(31_000, "node-1");
        fault(50_000, 51_000, "killed node-2");
        failed(29_000, 50_100);
        assertBroken(Rule.P6);
    }

    @Test
    void catchesAWaiterThatFailsWithANodeWhichItHasPassedLongBefore() throws IOException {
        failWithAPassedNode(40_000);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void excusesAWaiterThatFailsWithANodeWhichItHasJustPassed() throws IOException {
        failWithAPassedNode(20_300);
        assertBroken();
    }

    /** Its first object is on node-2 and its second on node-1. */
    private void failWithAPassedNode(long faultAt) {
        events.clear();
        events.add(new Event.Owners(at(-250), at(0), List.of("node-2", "node-1")));
        fault(faultAt, faultAt + 1_000, "killed node-1");
        op(
                Kind.WAIT,
                20_000,
                faultAt + 100,
                Outcome.FAILED,
                op -> List.of(calls(op, inShard(0), inShard(1)), parkedAt(op, 20_200)));
    }

    private static long inShard(int shard) {
        return LongStream.iterate(1, object -> object * 31 + 7)
                .filter(object -> Ref.shard(object, 2) == shard)
                .findFirst()
                .orElseThrow();
    }

    private static Event parkedAt(long op, long millis) {
        return new Event.Parked(op, at(millis), List.of("node-2"));
    }

    private void used(long from, long to, String node) {
        op(Kind.HOLD, from, to, op -> List.of(calls(op, OBJECT), new Event.Visited(op, at(to), List.of(node))));
    }

    private void failed(long from, long to) {
        op(Kind.CANCEL, from, to, Outcome.FAILED, op -> List.of(calls(op, OBJECT)));
    }

    private void waiterFailed(long from, long parked, long to) {
        op(Kind.WAIT, from, to, Outcome.FAILED, op -> List.of(calls(op, OBJECT), parkedAt(op, parked)));
    }
}
