package dev.weft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static List<Result> sweep(int seeds, Scenario scenario) throws InterruptedException {
        List<Result> results = new ArrayList<>();
        Sweep.run(0, seeds, scenario, 0, false, results::add);
        results.sort(Comparator.comparingLong(Result::seed));
        return results;
    }

    private static List<String> trace(long seed) {
        List<String> lines = new ArrayList<>();
        Simulation.run(seed, Scenario.RANDOM, 0, lines::add);
        return lines;
    }

    @Test
    void everyPromiseHoldsThroughRandomFaults() throws InterruptedException {
        List<Result> results = sweep(500, Scenario.RANDOM);
        assertThat(results).filteredOn(result -> result.violation() != null).isEmpty();
        assertThat(results).filteredOn(result -> result.knownBug() != null).isEmpty();
        assertThat(results).hasSize(500).allMatch(result -> result.faults() >= 3 && result.succeeded() > 0);
    }

    @Test
    void alsoWithRecordsThatAreTooLargeToTravel() throws InterruptedException {
        assertPasses(60, Scenario.LARGE_RECORDS);
    }

    @Test
    void transfersAreAllOrNothingThroughRandomFaults() throws InterruptedException {
        assertPasses(60, Scenario.TRANSFERS);
    }

    @Test
    void andThroughFaultsThatMeetTheirCommits() throws InterruptedException {
        assertPasses(20, Scenario.FAULTS_MEET_COMMITS);
    }

    @Test
    void submissionsEndOnceThroughRandomFaults() throws InterruptedException {
        assertPasses(30, Scenario.SUBMISSIONS);
    }

    @Test
    void aZoneIsLostLikeAMachine() throws InterruptedException {
        assertPasses(20, Scenario.ZONES);
        assertPasses(20, Scenario.ZONES_LOST_IN_TURN);
    }

    @Test
    void waitersAndStubsMoveWithTheirObjects() throws InterruptedException {
        assertPasses(20, Scenario.WAITERS_MOVE);
        assertPasses(40, Scenario.FAULTS_MEET_MOVES);
    }

    @Test
    void holdsMoveAndCallChainsAreEdited() throws InterruptedException {
        assertPasses(8, Scenario.HOLDERS_OUTLAST_A_ROLL);
        assertPasses(10, Scenario.EDITS_MEET_CALLS);
        assertPasses(30, Scenario.FAULTS_MEET_EDITS);
    }

    @Test
    void eachRuleOfAnEditMeetsItsRace() throws InterruptedException {
        assertPasses(6, Scenario.DEATHS_MEET_EDITS);
        assertPasses(6, Scenario.HOLDER_DIES_DURING_ITS_OFFER);
        assertPasses(6, Scenario.VERDICT_DIES_WITH_ITS_PRIMARY);
        assertPasses(6, Scenario.HEAD_MEETS_ITS_HOLD);
        assertPasses(6, Scenario.HOLDER_NOTIFIES_A_MOVING_WAITER);
        assertPasses(6, Scenario.ORIGIN_FORGETS_A_DRAINED_NODE);
        assertPasses(6, Scenario.SUSPECTED_HOLDER_MOVES);
    }

    @Test
    void aLargerClusterSurvivesTheLossOfAMachine() {
        assertThat(Simulation.run(0, Scenario.MACHINE_LOSS, 100, null).violation())
                .isNull();
    }

    @Test
    void theErrorIsInTimeWhenAChainLosesTwoNodesAndTheControllersTheirMajority() throws InterruptedException {
        assertPasses(100, Scenario.CHAIN_LOST_IN_TURN);
    }

    @Test
    void theErrorIsInTimeWhenOnlyANodeThatKeepsFreezingKnowsOfTheLostOne() throws InterruptedException {
        assertPasses(30, Scenario.MIDDLE_LOST_BEHIND_BLIPS);
    }

    @Test
    void aStuckHandlerKeepsALostNodesMonitorsButFailsNoCaller() throws InterruptedException {
        assertPasses(10, Scenario.STUCK_BEFORE_A_LOST_HEAD);
    }

    @Test
    void aStuckHandlerKeepsOnlyItsThreadsMonitorsIfTheHeadCanNameThem() throws InterruptedException {
        assertPasses(10, Scenario.STUCK_BEFORE_A_LOST_MIDDLE);
        assertPasses(10, Scenario.STUCK_FAR_BEFORE_A_LOST_HEAD);
        assertPasses(10, Scenario.STUCK_BEFORE_A_LOST_BORROWER);
    }

    @Test
    void aThreadOutlivesTheNodesThatItsCallsHavePassed() throws InterruptedException {
        assertPasses(8, Scenario.PASSED_NODE_LOST);
        assertPasses(4, Scenario.STALE_POINTER);
        assertPasses(4, Scenario.SETTLED_COMES_LATE);
    }

    @Test
    void aPointerKeepsTheMonitorsOfALostHeadForTheFramesFurtherOut() throws InterruptedException {
        assertPasses(4, Scenario.HEAD_LOST_UNSETTLED);
        assertPasses(20, Scenario.BASE_FAILS_A_POINTER);
        assertPasses(8, Scenario.BASE_LOST_UNSEEN);
    }

    @Test
    void aHeadThatItsBaseHasNotHeardOfStopsBeforeTheBasesMonitorIsFree() throws InterruptedException {
        assertPasses(8, Scenario.PASSED_LOST_UNSETTLED);
        assertPasses(4, Scenario.DEATH_FOLLOWS_POINTERS);
        assertPasses(12, Scenario.CALL_ARRIVES_PAST_A_LOSS);
    }

    @Test
    void deadWaitersRunTheirHandlersAlone() throws InterruptedException {
        assertPasses(30, Scenario.WAITERS_LOSE_THE_MONITOR);
        assertPasses(30, Scenario.WAITERS_LOSE_A_MIDDLE);
    }

    @Test
    void aHeadThatOutlivesItsErrorOverwritesNothing() throws InterruptedException {
        assertPasses(20, Scenario.HEAD_OUTLIVES_ITS_ERROR);
        assertPasses(50, Scenario.ERROR_GOES_BY_THE_OUTSIDE);
    }

    /** lone-origin */
    @Test
    void norIfItsOriginReachesNoNode() throws InterruptedException {
        assertPasses(60, Scenario.ERROR_LEAVES_A_LONE_ORIGIN);
    }

    /** unheard-origin */
    @Test
    void norIfItReachesNoControllerEitherAndTheErrorIsInTime() throws InterruptedException {
        assertPasses(150, Scenario.ERROR_LEAVES_AN_UNHEARD_ORIGIN);
    }

    /** lone-head */
    @Test
    void aHeadThatOnlyAnotherClientReachesOverwritesNothing() throws InterruptedException {
        assertPasses(45, Scenario.ERROR_MISSES_A_LONE_HEAD);
        assertPasses(45, Scenario.ERROR_MISSES_AN_UNHEARD_HEAD);
    }

    /** cut-off-together */
    @Test
    void norIfThatClientIsCutOffWithIt() throws InterruptedException {
        assertPasses(45, Scenario.ERROR_REACHES_AN_ISLAND);
    }

    @Test
    void norIfItDiedOfAnEvictionThatItsNodeHasNotSeen() throws InterruptedException {
        assertPasses(20, Scenario.EVICTION_MISSES_AN_ISLAND);
    }

    @Test
    void norIfAFrameInTheMiddleOfItsChainTellsOfTheError() throws InterruptedException {
        assertPasses(20, Scenario.ERROR_LEAVES_A_MIDDLE);
    }

    @Test
    void norIfItsNodeAndABackupAreEvictedWithTheirLeases() throws InterruptedException {
        assertPasses(20, Scenario.EVICTED_PAIR_SAVES_ON);
    }

    @Test
    void aCallInABlockOnASilentNodeDoesNotPutItsErrorOff() throws InterruptedException {
        assertPasses(10, Scenario.SECOND_SILENT_NODE);
    }

    @Test
    void anEvictedOriginWaitsForNoVoucherOnceEveryNodeHasNoticed() throws InterruptedException {
        assertPasses(10, Scenario.ORIGIN_JOINS_AGAIN);
        assertPasses(10, Scenario.ORIGIN_IS_KEPT_OUT);
    }

    @Test
    void aThreadThatWasSaidNotToBeAliveDoesNotSucceed() throws InterruptedException {
        assertPasses(10, Scenario.ORIGIN_CUT_OFF);
    }

    @Test
    void aWaiterIsWokenWhenAnUndoingGivesItsPermitBack() throws InterruptedException {
        assertPasses(10, Scenario.PERMIT_COMES_BACK);
    }

    /** The open bug {@code interrupt-behind-a-save}. All else must hold, also that the late interrupt follows the save. */
    @Test
    void anInterruptIsInTimeBehindAStalledSave() throws InterruptedException {
        assertThat(sweep(10, Scenario.INTERRUPT_BEHIND_A_SAVE))
                .as("if interrupt-behind-a-save is fixed, require these seeds to pass, and let no invariant know of it")
                .allMatch(result -> result.violation() == null)
                .anyMatch(result -> String.valueOf(result.knownBug()).startsWith("interrupt-behind-a-save"));
        Assumptions.abort("the known bug interrupt-behind-a-save shows");
    }

    @Test
    void theErrorIsInTimeWhenLeasesLapseFirst() throws InterruptedException {
        assertPasses(50, Scenario.LAPSE_THEN_LOSS);
    }

    @Test
    void theErrorIsInTimeUnderLoadWhenTheControllersCannotEvict() throws InterruptedException {
        assertPasses(20, Scenario.BUSY_WITHOUT_EVICTIONS);
    }

    @Test
    void theErrorIsInTimeWhenThreeNodesFreezeInTurn() throws InterruptedException {
        assertPasses(5, Scenario.FREEZES_IN_TURN);
    }

    /** The open bug {@code busy-errors}. It is reported as skipped while it shows, and fails once it does not. */
    @Test
    void alsoIfEveryMemberIsShortOfCpu() throws InterruptedException {
        assertThat(sweep(5, Scenario.BUSY_WITH_FREEZES))
                .as("if busy-errors is fixed, require these seeds to pass, and take its line from the known issues")
                .allMatch(result -> String.valueOf(result.violation()).endsWith("has no error after 5 s"));
        Assumptions.abort("the known bug busy-errors shows");
    }

    @Test
    void alsoIfOneMethodMeetsFourFreezesInARow() throws InterruptedException {
        assertPasses(5, Scenario.FAULTS_IN_A_ROW);
    }

    @Test
    void aSlowMemberHoldsUpNoBarrierAndIsNotEvicted() throws InterruptedException {
        assertPasses(2, Scenario.SLOW_MEMBER);
    }

    @Test
    void errorsAreInTimeBehindALockWithTwoNodesOut() throws InterruptedException {
        assertPasses(30, Scenario.TWO_OUT);
    }

    @Test
    void aQueueOfAHundredFailsInTimeWithTwoNodesOut() throws InterruptedException {
        assertPasses(12, Scenario.QUEUE_WITH_TWO_OUT);
    }

    @Test
    void aLoopOfSlowSavesDoesNotFail() throws InterruptedException {
        assertPasses(6, Scenario.SLOW_DISKS);
    }

    @Test
    void aLoopOverASlowLinkDoesNotFail() throws InterruptedException {
        assertPasses(6, Scenario.SLOW_LINK);
    }

    @Test
    void aLoopOfCallsToANodeThatKeepsFreezingFailsInTime() throws InterruptedException {
        assertPasses(12, Scenario.STUTTERING_CALLEE);
    }

    @Test
    void aStallingNodeIsEvictedOnce() throws InterruptedException {
        assertPasses(5, Scenario.STRAGGLER_GOES_ON);
    }

    @Test
    void butNotAfterItHasRecovered() throws InterruptedException {
        assertPasses(20, Scenario.STRAGGLER_RECOVERS);
    }

    @Test
    void nodesThatStutterLoseTheirShardsAndTrackersAndFailNoThread() throws InterruptedException {
        assertPasses(6, Scenario.NODES_STUTTER);
        assertPasses(2, Scenario.TRACKERS_STUTTER);
    }

    @Test
    void soDoNodesWithASlowDiskOrNetwork() throws InterruptedException {
        assertPasses(4, Scenario.DISK_AND_NETWORK_ARE_SLOW);
    }

    @Test
    void aHotObjectsCallsWaitAtItsPrimaryOnlyWhileASlowBorrowerIsOverloaded() throws InterruptedException {
        assertPasses(2, Scenario.CROWD_MEETS_AN_OVERLOADED_BORROWER);
        assertPasses(4, Scenario.CROWD_MEETS_A_CALM_BORROWER);
        assertPasses(10, Scenario.CROWD_OUTLIVES_ITS_BORROWER);
        assertPasses(4, Scenario.CROWD_MEETS_LOCKS);
        assertPasses(4, Scenario.CROWD_MEETS_A_FREEZING_BORROWER);
    }

    @Test
    void aSlowNodeOfALargeClusterFailsNoCallThatItHasYetToRead() throws InterruptedException {
        assertPasses(2, Scenario.SLOW_NODE_READS_LATE);
        assertPasses(2, Scenario.UNREAD_FURTHER_ON);
    }

    @Test
    void norOneThatWaitsForItsHandOverOrItsWrite() throws InterruptedException {
        assertPasses(2, Scenario.SLOW_HAND_OVER);
        assertPasses(2, Scenario.BORROWERS_WRITE_IS_TAKEN_LATE);
    }

    @Test
    void aSlowNodeDelaysNoErrorOfACallThatItHasNoPartIn() throws InterruptedException {
        assertPasses(12, Scenario.LOST_BESIDE_A_SLOW_NODE);
        assertPasses(2, Scenario.FREEZES_BESIDE_A_SLOW_NODE);
    }

    @Test
    void anExpelledBorrowersThreadsEndThoughItsOfferIsOpen() throws InterruptedException {
        assertPasses(20, Scenario.OFFER_IS_NEVER_ANSWERED);
    }

    @Test
    void aShortLapseOfEveryLeaseFailsNoThreadInALargeCluster() throws InterruptedException {
        assertPasses(4, Scenario.SHORT_LAPSE);
    }

    @Test
    void frozenControllersCostAPauseAndNoRejoin() throws InterruptedException {
        assertPasses(8, Scenario.CONTROLLERS_FREEZE);
        assertPasses(8, Scenario.EVERYTHING_FREEZES);
    }

    @Test
    void slowMainLoopsCostNoLease() throws InterruptedException {
        assertPasses(8, Scenario.LOOPS_ARE_SLOW);
    }

    @Test
    void aNodeThatKeepsAnEvictedIncarnationHarmsNobody() throws InterruptedException {
        assertPasses(20, Scenario.EVICTED_AND_NOT_TOLD);
    }

    @Test
    void aNodeThatReturnsToALargeClusterTakesItsShardsBackOneByOne() throws InterruptedException {
        assertPasses(2, Scenario.COLD_RETURN);
    }

    @Test
    void anInterruptIsInTimeWhateverTheCallersOfItsHeadDo() throws InterruptedException {
        assertPasses(3, Scenario.CALLERS_OUT_OF_REACH);
    }

    @Test
    void anInterruptIsInTimeIfOnlyItsSenderCanReachTheHead() throws InterruptedException {
        assertPasses(1, Scenario.HEAD_CUT_OFF);
    }

    @Test
    void anInterruptIsInTimeWithoutItsTrackerAndCallers() throws InterruptedException {
        assertPasses(2, Scenario.TRACKERS_AND_CALLERS_LOST);
    }

    @Test
    void anInterruptTakesTwoHopsAlsoAfterItsTrackerIsLost() throws InterruptedException {
        assertPasses(1, Scenario.TRACKERS_LOST);
    }

    @Test
    void goingOnWithoutOneMachineAfterAPowerCutLosesNothing() throws InterruptedException {
        assertPasses(20, Scenario.MACHINE_STAYS_OFF);
    }

    /** two-old-disks */
    @Test
    void twoOldDisksUndoNoWriteOfAnotherShard() throws InterruptedException {
        assertPasses(20, Scenario.TWO_OLD_DISKS);
    }

    @Test
    void oldDisksRepeatNoFencingTokenOfARestoredShard() throws InterruptedException {
        assertPasses(10, Scenario.TOKEN_MARK_GOES_BACK);
    }

    @Test
    void aRecordIsRescuedByANodeThatGotItAfterItsReport() throws InterruptedException {
        assertPasses(20, Scenario.RECORD_PASSES_A_REPORT);
    }

    @Test
    void aNodeThatWakesWithLostRecordsNeitherShowsNorSpreadsThem() throws InterruptedException {
        assertPasses(10, Scenario.PAUSED_WITH_RECORDS);
    }

    @Test
    void aRescuedRecordBringsItsAncestors() throws InterruptedException {
        assertPasses(5, Scenario.TWO_HOMES_LOST);
    }

    @Test
    void aLockThatFailsOverStillFollowsWhatWasWrittenUnderIt() throws InterruptedException {
        assertPasses(5, Scenario.IDLE_LOCK_LOST);
    }

    @Test
    void aLogsSuccessorRescuesItsGuests() throws InterruptedException {
        assertPasses(5, Scenario.GUEST_IS_HANDED_OVER);
    }

    @Test
    void aRescuedTimerHasItsWakeUp() throws InterruptedException {
        assertPasses(5, Scenario.TIMER_OUTLIVES_ITS_NODE);
    }

    private static void assertPasses(int seeds, Scenario scenario) throws InterruptedException {
        assertThat(sweep(seeds, scenario))
                .hasSize(seeds)
                .allSatisfy(result -> assertThat(result.violation()).isNull())
                .allSatisfy(result -> assertThat(result.knownBug()).isNull());
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 0; seed < 10; seed++) {
            List<String> first = trace(seed);
            assertThat(first).anyMatch(line -> line.contains("FAULT"));
            assertThat(trace(seed)).isEqualTo(first);
        }
    }

    @Test
    void aSeedRunsTheSameBesideOthersAndWhenTraced() throws InterruptedException {
        for (Result result : sweep(20, Scenario.RANDOM)) {
            assertThat(Simulation.run(result.seed(), Scenario.RANDOM, 0, _ -> {}))
                    .isEqualTo(result);
        }
    }
}
