package dev.weft.check.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.check.record.Event;
import dev.weft.check.record.Event.Kind;
import dev.weft.check.record.Event.Outcome;
import dev.weft.check.record.Event.Way;
import dev.weft.check.record.Fault;
import dev.weft.check.record.Ids;
import dev.weft.check.record.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each violation is planted in a small record that is otherwise clean. */
class JudgeTest extends PlantedRecord {
    private static final long A = Ids.operation(9, 1);
    private static final long B = Ids.operation(9, 2);
    private static final long C = Ids.operation(9, 3);

    @Test
    void acceptsWritesOfFailedThreadsWhetherTheySurvivedOrNot() throws IOException {
        fault(15, 30, "killed node-1");
        wrote(0, 10, 1, 1, A);
        op(Kind.PLAN, 10, 20, Outcome.FAILED, _ -> List.of());
        op(Kind.PLAN, 10, 20, Outcome.FAILED, _ -> List.of());
        swept(1, A, B);
        Verdict verdict = judge();
        assertThat(verdict.broken()).isEmpty();
        assertThat(verdict.cases(Rule.P5)).isEqualTo(1);
    }

    @Test
    void catchesTwoHoldersOfALock() throws IOException {
        op(Kind.HOLD, 0, 50, op -> List.of(new Event.Held(op, 1, 7, at(1), at(40))));
        op(Kind.HOLD, 0, 50, op -> List.of(new Event.Held(op, 1, 8, at(30), at(45))));
        assertBroken(Rule.P1);
    }

    @Test
    void catchesATokenThatDoesNotRise() throws IOException {
        op(Kind.HOLD, 0, 10, op -> List.of(new Event.Held(op, 1, 8, at(1), at(9))));
        op(Kind.HOLD, 20, 30, op -> List.of(new Event.Held(op, 1, 7, at(21), at(29))));
        assertBroken(Rule.P1);
    }

    @Test
    void catchesATokenUsedTwice() throws IOException {
        op(Kind.HOLD, 0, 10, op -> List.of(new Event.Held(op, 1, 8, at(1), at(9))));
        op(Kind.HOLD, 20, 30, op -> List.of(new Event.Held(op, 1, 8, at(21), at(29))));
        assertBroken(Rule.P1);
    }

    @Test
    void catchesACallbackThatBlocks() throws IOException {
        op(Kind.HOLD, 0, 7_000, op -> List.of(new Event.Reentered(op, true, 6_000_000)));
        assertBroken(Rule.P2);
    }

    @Test
    void catchesACallbackThatMissesItsOwnWrite() throws IOException {
        op(Kind.PLAN, 0, 7, op -> List.of(new Event.Reentered(op, false, 0)));
        assertBroken(Rule.P2);
    }

    @Test
    void catchesAnInterruptRaisedTwice() throws IOException {
        cancel(2, 5);
        assertBroken(Rule.P3);
    }

    @Test
    void catchesALateInterruptThoughAMiddleNodeWasPaused() throws IOException {
        fault(50, 1_000, "paused node-2");
        cancel(1, 201);
        assertBroken(Rule.P3);
    }

    @ParameterizedTest
    @EnumSource(Way.class)
    void catchesALateInterruptToAHeadThatArrivedWithoutIt(Way way) throws IOException {
        cancelInFlight(way, 101, 250, 301);
        assertBroken(Rule.P3);
    }

    @ParameterizedTest
    @EnumSource(Way.class)
    void acceptsASlowHeadThatArrivesWithItsInterrupt(Way way) throws IOException {
        cancelInFlight(way, 101, 900, 900);
        assertBroken();
    }

    @ParameterizedTest
    @EnumSource(Way.class)
    void catchesALateReturnOfAnInterruptThatWasRaisedOnTheWay(Way way) throws IOException {
        cancelInFlight(way, 301, 900, 900);
        assertBroken(Rule.P3);
    }

    @Test
    void catchesALateInterruptToAHeadThatHasJustThawed() throws IOException {
        fault(0, 50, "paused node-1");
        cancel(1, 201);
        assertBroken(Rule.RESUMED);
    }

    @Test
    void catchesAFailureWhoseObjectsNoFaultTouched() throws IOException {
        fault(1_000, 2_000, "killed node-3");
        failedOn("node-2", 900, 1_500);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void excusesAnyFailureWhileTwoNodesAreDown() throws IOException {
        fault(1_000, 2_000, "killed node-3");
        fault(2_500, 3_000, "killed node-4");
        failedOn("node-2", 900, 3_000);
        assertBroken();
    }

    @Test
    void doesNotExcuseAFailureThatCameBeforeTheSecondNodeWentDown() throws IOException {
        fault(1_000, 2_000, "killed node-3");
        fault(2_500, 3_000, "killed node-4");
        failedOn("node-2", 900, 2_400);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void doesNotTakeTwoFaultsAsOneIfTheClusterWasReadyInBetween() throws IOException {
        fault(1_000, 2_000, "killed node-3");
        events.add(new Event.Ready(at(2_400)));
        fault(2_500, 3_000, "killed node-4");
        failedOn("node-2", 900, 3_000);
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void catchesAFailureAfterTheClusterHasRecovered() throws IOException {
        fault(1_000, 2_000, "killed node-2");
        events.add(new Event.Ready(at(7_100)));
        op(Kind.PLAN, 7_200, 7_300, Outcome.FAILED, _ -> List.of());
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void catchesALateErrorOfAChain() throws IOException {
        fault(1_000, 2_000, "killed node-2");
        failedOn("node-2", 900, 6_001);
        assertBroken(Rule.P6);
    }

    @Test
    void catchesALateErrorOfAPlan() throws IOException {
        fault(1_000, 9_000, "cut-off node-2");
        op(Kind.PLAN, 1_200, 6_201, Outcome.FAILED, _ -> List.of());
        assertBroken(Rule.QUEUED);
    }

    @Test
    void catchesADeadHolderThatRunsOnANodeWhichOnlyLosesPackets() throws IOException {
        fault(0, 1_000, "disturbed node-3");
        op(Kind.GUARD, 0, 900, op -> List.of(new Event.Overlapped(op, "node-3", at(800))));
        assertBroken(Rule.P7);
    }

    @Test
    void catchesEvictionsOverAndOverInALongFault() throws IOException {
        fault(0, 11_000, "disturbed node-1");
        LongStream.range(1, 6).forEach(i -> events.add(new Event.Evicted("node-1", at(2_000 * i), "")));
        assertBroken(Rule.HEALTH);
    }

    @Test
    void namesThePromisesThatWentUntried() throws IOException {
        fault(15, 30, "powered-off *");
        assertThat(judge().untried()).contains(Rule.P3, Rule.P10).doesNotContain(Rule.P9);
    }

    @Test
    void excusesALateInterruptToAPausedHead() throws IOException {
        fault(50, 1_000, "paused node-1");
        cancel(1, 900);
        assertBroken();
    }

    @Test
    void catchesALostInterrupt() throws IOException {
        fault(50, 1_000, "paused node-1");
        cancel(0, 1_000);
        assertBroken(Rule.P4);
    }

    @Test
    void timesEachCallOfAnInterrupterByItself() throws IOException {
        fault(100, 20_000, "cut-off client-1");
        op(
                Kind.CANCEL,
                0,
                4_100,
                Outcome.FAILED,
                op -> List.of(interrupterFailed(op, 0, 4_100), interrupterFailed(op, 4_100, 8_100)));
        assertBroken();
    }

    @Test
    void catchesALateErrorOfAnInterruptersFirstCall() throws IOException {
        fault(100, 20_000, "cut-off client-1");
        op(
                Kind.CANCEL,
                0,
                4_100,
                Outcome.FAILED,
                op -> List.of(interrupterFailed(op, 0, 5_101), interrupterFailed(op, 5_101, 5_200)));
        assertBroken(Rule.P6);
    }

    @Test
    void catchesALateErrorOfAnInterruptersSecondCall() throws IOException {
        fault(100, 20_000, "cut-off client-1");
        op(
                Kind.CANCEL,
                0,
                4_100,
                Outcome.FAILED,
                op -> List.of(interrupterFailed(op, 0, 4_100), interrupterFailed(op, 4_100, 9_101)));
        assertBroken(Rule.P6);
    }

    @Test
    void catchesAnInterrupterThatFailsForNoFault() throws IOException {
        op(Kind.CANCEL, 0, 100, op -> List.of(interrupterFailed(op, 0, 50)));
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void catchesAThreadThatOutlivesItsFailedInterrupter() throws IOException {
        fault(100, 20_000, "cut-off client-1");
        op(
                Kind.CANCEL,
                0,
                40_000,
                op -> List.of(interrupterFailed(op, 0, 4_100), new Event.Raised(op, 0, "node-1", at(10), at(40_000))));
        assertBroken(Rule.P4);
    }

    @Test
    void tellsWhatIsWrongFromWhatIsLateOrUnexplained() throws IOException {
        cancel(2, 5);
        cancel(1, 201);
        cancel(1, 202);
        op(Kind.PLAN, 0, 1, Outcome.THREW, _ -> List.of());
        op(Kind.PLAN, 0, 1, Outcome.FAILED, _ -> List.of());
        assertThat(judge().toString())
                .containsPattern("lost or wrong: +1 of P3, 1 of PROGRESS\\n")
                .containsPattern("for no fault: +1 of PROGRESS\\n")
                .containsPattern("only late: +2 of P3\\n");
    }

    @Test
    void doesNotPassARecordWithoutTheShardsOwners() throws IOException {
        assertThat(Judge.judge(folder, Duration.ZERO).findings())
                .anyMatch(finding -> finding.startsWith("UNKNOWN RECORD it lacks watch.record"));
    }

    @Test
    void catchesAnAcknowledgedWriteThatIsReplaced() throws IOException {
        fault(15, 30, "killed node-1");
        wrote(0, 10, 1, 1, A);
        wrote(40, 50, 1, 1, B);
        swept(1, B);
        assertBroken(Rule.P5, Rule.TOLD);
    }

    @Test
    void catchesAWriteThatTakesEffectTwice() throws IOException {
        wrote(0, 10, 1, 2, A);
        swept(1, A, A);
        assertBroken(Rule.P5);
    }

    @Test
    void catchesAStaleRead() throws IOException {
        wrote(0, 10, 1, 1, A);
        op(Kind.PLAN, 20, 30, op -> List.of(new Event.Saw(op, 1, 0, 0, false, 1, new long[0])));
        swept(1, A);
        assertBroken(Rule.P5);
    }

    @Test
    void catchesALateFailureError() throws IOException {
        fault(1_000, 9_000, "paused node-2");
        op(Kind.WAIT, 0, 6_001, Outcome.FAILED, op -> List.of(calls(op, 7), parkedOn(op, "node-2")));
        assertBroken(Rule.P6);
    }

    @Test
    void catchesACallThatNeitherEndsNorFailsInTime() throws IOException {
        fault(0, 9_000, "killed node-2");
        op(Kind.PROBE, 100, 5_200, _ -> List.of());
        assertBroken(Rule.P6);
    }

    @Test
    void catchesAnObjectThatIsNotServedFiveSecondsAfterItsZoneWasLost() throws IOException {
        fault(1_000, 12_000, "paused node-1 node-2 controller-1 # zone-pause");
        op(Kind.PROBE, 2_000, 5_500, Outcome.FAILED, _ -> List.of());
        op(Kind.PROBE, 2_000, 5_500, _ -> List.of());
        op(Kind.PROBE, 8_000, 8_010, _ -> List.of());
        op(Kind.PROBE, 6_100, 6_110, Outcome.FAILED, _ -> List.of());
        assertThat(judge().findings()).singleElement().asString().startsWith("LATE ZONE 5100.0 ms");
    }

    @Test
    void catchesALateAnswerHoweverManyFaultsOverlap() throws IOException {
        fault(0, 3_000, "killed node-2");
        fault(3_500, 9_000, "killed node-3");
        op(Kind.PROBE, 100, 6_000, _ -> List.of());
        assertBroken(Rule.P6);
    }

    @Test
    void catchesALateErrorHoweverManyFaultsOverlap() throws IOException {
        fault(0, 3_000, "killed node-2");
        fault(3_500, 9_000, "killed node-3");
        op(Kind.PROBE, 100, 6_000, Outcome.FAILED, _ -> List.of());
        assertBroken(Rule.P6);
    }

    @Test
    void timesAFrozenCallerFromWhenItThaws() throws IOException {
        fault(1_000, 9_000, "paused client-1");
        op(Kind.WAIT, 0, 9_100, Outcome.FAILED, op -> List.of(calls(op, 7), parkedOn(op, "node-2")));
        Verdict verdict = judge();
        assertThat(verdict.broken()).isEmpty();
        assertThat(verdict.worst(Rule.P6)).isEqualTo(Duration.ofMillis(100));
    }

    @Test
    void catchesALockFreedWhileItsDeadHolderRuns() throws IOException {
        fault(0, 1_000, "killed node-2");
        op(Kind.GUARD, 0, 900, op -> List.of(new Event.Overlapped(op, "node-3", at(800))));
        assertBroken(Rule.P7);
    }

    @Test
    void catchesAnUnreleasedWriteOfADeadThread() throws IOException {
        op(Kind.PLAN, 0, 9, op -> List.of(new Event.Clashed(op, "cell 1", A)));
        assertBroken(Rule.P7);
    }

    @Test
    void catchesAWaiterThatNeverWakes() throws IOException {
        events.add(new Event.Began(A, Kind.WAIT, at(0), "1-1"));
        events.add(new Event.Notified(A, at(5), at(6)));
        assertBroken(Rule.P8, Rule.PROGRESS);
    }

    @Test
    void catchesASpuriousWakeUpWhileNothingFails() throws IOException {
        op(Kind.WAIT, 0, 9, op -> List.of(new Event.WokeSpuriously(op)));
        assertBroken(Rule.P8);
    }

    @Test
    void catchesAWriteLostInAPowerCut() throws IOException {
        fault(15, 30, "powered-off *");
        wrote(0, 10, 1, 1, A);
        swept(1);
        assertBroken(Rule.P9, Rule.TOLD);
    }

    @Test
    void catchesAnOldDiskThatAnswers() throws IOException {
        fault(15, 30, "disk-changed node-1");
        wrote(0, 10, 1, 2, B);
        op(Kind.PLAN, 40, 50, op -> List.of(new Event.Saw(op, 1, 1, A, false, 1, new long[0])));
        swept(1, A, B);
        assertBroken(Rule.P10);
    }

    @Test
    void catchesAReadOfAWriteThatIsThenLost() throws IOException {
        op(Kind.PLAN, 0, 9, op -> List.of(new Event.Saw(op, 1, 1, A, false, 1, new long[] {A, 0, 0})));
        op(Kind.SWEEP, 90, 99, op -> List.of(new Event.Swept(op, 1, 1, Ids.digest(0, B))));
        assertBroken(Rule.TOLD);
    }

    @Test
    void catchesAWriteThatOutlivesWhatItSaw() throws IOException {
        sweptJournal(1, A, 0, 0, B, C, A);
        assertBroken(Rule.CAUSE);
    }

    @Test
    void catchesAWriteThatOutlivesWhatItFollowed() throws IOException {
        sweptJournal(1, A, 0, 0, B, A, C);
        assertBroken(Rule.CAUSE);
    }

    @Test
    void catchesAFailureWhenOnlyOneControllerIsDown() throws IOException {
        fault(0, 100, "killed controller-1");
        op(Kind.PLAN, 10, 20, Outcome.FAILED, _ -> List.of());
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void catchesAFailedWaiterWhoseNodesNoFaultTouched() throws IOException {
        fault(1_000, 2_000, "killed node-3");
        op(Kind.WAIT, 0, 1_500, Outcome.FAILED, op -> List.of(calls(op, 7), parkedOn(op, "node-2")));
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void catchesALockThatIsNeverFreed() throws IOException {
        events.add(new Event.Began(A, Kind.SWEEP, at(0), "booth 7"));
        assertBroken(Rule.PROGRESS);
    }

    @Test
    void catchesTheEvictionOfAHealthyNode() throws IOException {
        fault(0, 100, "killed node-1");
        events.add(new Event.Evicted("node-1", at(50), "it is gone"));
        events.add(new Event.Evicted("node-2", at(50), "it was silent"));
        assertBroken(Rule.HEALTH);
    }

    @Test
    void letsARollRestartItsNode() throws IOException {
        fault(0, 9_000, "harmless node-1 # roll");
        events.add(new Event.Evicted("node-1", at(5_000), "its process died"));
        assertBroken();
    }

    @Test
    void catchesAnEvictionInTheDrainBeforeThatRestart() throws IOException {
        fault(0, 9_000, "harmless node-1 # roll");
        events.add(new Event.Evicted("node-1", at(1_000), "it was frozen for most of the time"));
        events.add(new Event.Evicted("node-1", at(5_000), "its process died"));
        assertBroken(Rule.HEALTH);
    }

    @Test
    void catchesEvictionsOverAndOver() throws IOException {
        fault(0, 9_000, "disturbed node-1 node-2");
        LongStream.of(2_500, 5_000, 7_500).forEach(time -> events.add(new Event.Evicted("node-1", at(time), "")));
        assertBroken(Rule.HEALTH);
    }

    @Test
    void doesNotPassARecordWithoutItsSweep() throws IOException {
        wrote(0, 10, 1, 1, A);
        Verdict verdict = judge();
        assertThat(verdict.broken()).containsExactly(Rule.RECORD);
        assertThat(verdict.toString()).containsPattern("lost or wrong: +unknown");
    }

    @Test
    void readsAFaultListAsPeopleSaveIt() throws IOException {
        Files.writeString(
                folder.resolve(Fault.FILE), "\uFEFF# mine\r\n\r\n " + EPOCH + "  " + EPOCH + " paused a b \r\n");
        assertThat(Fault.under(folder))
                .containsExactly(new Fault(at(0), at(0), Fault.Effect.PAUSED, List.of("a", "b"), ""));
        Files.writeString(folder.resolve(Fault.FILE), "1 2 paused a");
        assertThatThrownBy(() -> Fault.under(folder)).hasMessageContaining("milliseconds since 1970");
    }

    @Test
    void readsARecordCutShortButNotADamagedOne() throws IOException {
        assertBroken();
        Path file = RecordFile.under(folder).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
        RecordFile.read(file, event -> assertThat(event).isNotInstanceOf(Event.Closed.class));
        bytes[bytes.length - 1] ^= 1;
        Files.write(file, bytes);
        assertThatThrownBy(() -> RecordFile.read(file, _ -> {})).hasMessageContaining("damaged");
    }

    private static Event interrupterFailed(long op, long from, long to) {
        return new Event.InterrupterFailed(op, at(from), at(to), "");
    }

    private static Event parkedOn(long op, String node) {
        return new Event.Parked(op, at(200), List.of(node));
    }

    /** A chain whose only object is on this node. */
    private void failedOn(String node, long from, long to) {
        owner(0, node);
        op(Kind.CANCEL, from, to, Outcome.FAILED, op -> List.of(calls(op, 7)));
    }

    private void cancel(int raises, long after) {
        op(
                Kind.CANCEL,
                0,
                2_000,
                op -> List.of(
                        new Event.Interrupted(op, Way.HANDLE, "client-1", at(100), at(100 + after), false),
                        new Event.Raised(op, raises, "node-1", at(10), at(100 + after))));
    }

    private void cancelInFlight(Way way, long returned, long arrived, long raised) {
        op(
                Kind.CANCEL,
                0,
                2_000,
                op -> List.of(
                        new Event.Interrupted(op, way, "client-1", at(100), at(returned), false),
                        new Event.Raised(op, 1, "node-1", at(arrived), at(raised))));
    }

    private void wrote(long from, long to, int cell, long version, long write) {
        op(
                Kind.PLAN,
                from,
                to,
                op -> List.of(new Event.Saw(op, cell, version, write, true, version, new long[] {write, 0, 0})));
    }

    private void swept(int cell, long... writes) {
        sweptJournal(
                cell,
                LongStream.of(writes)
                        .flatMap(write -> LongStream.of(write, 0, 0))
                        .toArray());
    }

    private void sweptJournal(int cell, long... journal) {
        long[] writes = IntStream.range(0, journal.length / 3)
                .mapToLong(i -> journal[3 * i])
                .toArray();
        long last = writes.length == 0 ? 0 : writes[writes.length - 1];
        op(
                Kind.SWEEP,
                90_000,
                90_001,
                op -> List.of(
                        new Event.Saw(op, cell, writes.length, last, false, 1, journal),
                        new Event.Swept(
                                op, cell, writes.length, LongStream.of(writes).reduce(0, Ids::digest))));
    }
}
