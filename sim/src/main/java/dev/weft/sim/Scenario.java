package dev.weft.sim;

import dev.weft.sim.cluster.Shape;
import dev.weft.sim.fault.Scripts;
import dev.weft.sim.world.Timeline;
import java.util.function.Consumer;

/** What a run does to its cluster. In all but the first six, the seed varies only the load and the timing. */
@SuppressWarnings("ImmutableEnumChecker") // a script is a method reference
enum Scenario {
    RANDOM(0, Scripts::random),
    LARGE_RECORDS(0, Scripts::largeRecords),
    TRANSFERS(0, Scripts::random),
    SUBMISSIONS(0, Scripts::random),
    ZONES(0, Scripts::random),
    ZONES_LOST_IN_TURN(0, scripts -> scripts.zones().lostInTurn()),
    MACHINE_LOSS(100, Scripts::machineLoss),
    CHAIN_LOST_IN_TURN(5, Scripts::chainLostInTurn),
    MIDDLE_LOST_BEHIND_BLIPS(5, Scripts::middleLostBehindBlips),
    STUCK_BEFORE_A_LOST_HEAD(5, Scripts::stuckBeforeALostHead),
    STUCK_BEFORE_A_LOST_MIDDLE(5, Scripts::stuckBeforeALostMiddle),
    STUCK_FAR_BEFORE_A_LOST_HEAD(5, Scripts::stuckFarBeforeALostHead),
    STUCK_BEFORE_A_LOST_BORROWER(5, Scripts::stuckBeforeALostBorrower),
    WAITERS_LOSE_THE_MONITOR(5, Scripts::waitersLoseTheMonitor),
    WAITERS_LOSE_A_MIDDLE(5, Scripts::waitersLoseAMiddle),
    HEAD_OUTLIVES_ITS_ERROR(5, scripts -> scripts.errors().headOutlivesItsError()),
    ERROR_GOES_BY_THE_OUTSIDE(5, scripts -> scripts.errors().errorGoesByTheOutside()),
    ERROR_LEAVES_A_LONE_ORIGIN(5, scripts -> scripts.errors().errorLeavesALoneOrigin()),
    ORIGIN_CUT_OFF(5, Scripts::originCutOff),
    PERMIT_COMES_BACK(5, Scripts::permitComesBack),
    INTERRUPT_BEHIND_A_SAVE(5, Scripts::interruptBehindASave),
    ERROR_LEAVES_AN_UNHEARD_ORIGIN(5, scripts -> scripts.errors().errorLeavesAnUnheardOrigin()),
    ERROR_MISSES_A_LONE_HEAD(5, scripts -> scripts.errors().errorMissesALoneHead()),
    ERROR_MISSES_AN_UNHEARD_HEAD(5, scripts -> scripts.errors().errorMissesAnUnheardHead()),
    ERROR_REACHES_AN_ISLAND(5, scripts -> scripts.errors().errorReachesAnIsland()),
    EVICTION_MISSES_AN_ISLAND(5, scripts -> scripts.errors().evictionMissesAnIsland()),
    ERROR_LEAVES_A_MIDDLE(5, scripts -> scripts.errors().errorLeavesAMiddle()),
    EVICTED_PAIR_SAVES_ON(5, scripts -> scripts.errors().evictedPairSavesOn()),
    ORIGIN_JOINS_AGAIN(5, scripts -> scripts.errors().originJoinsAgain()),
    ORIGIN_IS_KEPT_OUT(5, scripts -> scripts.errors().originIsKeptOut()),
    SECOND_SILENT_NODE(5, scripts -> scripts.errors().secondSilentNode()),
    LAPSE_THEN_LOSS(5, Scripts::lapseThenLoss),
    BUSY_WITHOUT_EVICTIONS(5, Scripts::busyWithoutEvictions),
    FREEZES_IN_TURN(5, Scripts::freezesInTurn),
    BUSY_WITH_FREEZES(5, Scripts::busyWithFreezes),
    FAULTS_IN_A_ROW(5, Scripts::faultsInARow),
    SLOW_MEMBER(40, Scripts::slowMember),
    TWO_OUT(5, Scripts::twoOut),
    QUEUE_WITH_TWO_OUT(5, Scripts::queueWithTwoOut),
    SLOW_DISKS(5, Scripts::slowDisks),
    SLOW_LINK(5, Scripts::slowLink),
    STUTTERING_CALLEE(5, Scripts::stutteringCallee),
    STRAGGLER_GOES_ON(5, scripts -> scripts.stragglers().goesOn()),
    STRAGGLER_RECOVERS(5, scripts -> scripts.stragglers().recovers()),
    NODES_STUTTER(6, scripts -> scripts.stutters().recoverAndRelapse()),
    DISK_AND_NETWORK_ARE_SLOW(6, scripts -> scripts.stutters().diskAndNetworkAreSlow()),
    CROWD_MEETS_AN_OVERLOADED_BORROWER(40, scripts -> scripts.stutters().crowdMeetsAnOverloadedBorrower()),
    CROWD_OUTLIVES_ITS_BORROWER(6, scripts -> scripts.stutters().crowdOutlivesItsBorrower()),
    CROWD_MEETS_A_CALM_BORROWER(6, scripts -> scripts.stutters().crowdMeetsACalmBorrower()),
    SLOW_NODE_READS_LATE(40, scripts -> scripts.stutters().slowNodeReadsLate()),
    CROWD_MEETS_A_FREEZING_BORROWER(6, scripts -> scripts.stutters().crowdMeetsAFreezingBorrower()),
    CROWD_MEETS_LOCKS(6, scripts -> scripts.stutters().crowdMeetsLocks()),
    LOST_BESIDE_A_SLOW_NODE(20, scripts -> scripts.besideSlow().chainIsLost()),
    FREEZES_BESIDE_A_SLOW_NODE(20, scripts -> scripts.besideSlow().freezesAddUp()),
    UNREAD_FURTHER_ON(20, scripts -> scripts.besideSlow().unreadFurtherOn()),
    SLOW_HAND_OVER(20, scripts -> scripts.besideSlow().handOverTakesLong()),
    BORROWERS_WRITE_IS_TAKEN_LATE(20, scripts -> scripts.besideSlow().borrowersWriteIsTakenLate()),
    TRACKERS_STUTTER(100, scripts -> scripts.interrupts().trackersStutter()),
    CALLERS_OUT_OF_REACH(100, scripts -> scripts.interrupts().callersOutOfReach()),
    HEAD_CUT_OFF(100, scripts -> scripts.interrupts().headCutOff()),
    TRACKERS_AND_CALLERS_LOST(100, scripts -> scripts.interrupts().trackersAndCallersLost()),
    TRACKERS_LOST(100, scripts -> scripts.interrupts().trackersLost()),
    MACHINE_STAYS_OFF(6, scripts -> scripts.rescues().machineStaysOff()),
    TWO_OLD_DISKS(6, scripts -> scripts.rescues().twoOldDisks()),
    TOKEN_MARK_GOES_BACK(3, scripts -> scripts.rescues().tokenMarkGoesBack()),
    RECORD_PASSES_A_REPORT(6, scripts -> scripts.rescues().recordPassesAReport()),
    PAUSED_WITH_RECORDS(6, scripts -> scripts.rescues().pausedWithRecords()),
    TWO_HOMES_LOST(8, scripts -> scripts.rescues().twoHomesLost()),
    IDLE_LOCK_LOST(8, scripts -> scripts.rescues().idleLockLost()),
    GUEST_IS_HANDED_OVER(8, scripts -> scripts.rescues().guestIsHandedOver()),
    TIMER_OUTLIVES_ITS_NODE(6, scripts -> scripts.rescues().timerOutlivesItsNode()),
    PASSED_NODE_LOST(8, scripts -> scripts.travels().passedNodeLost()),
    HEAD_LOST_UNSETTLED(8, scripts -> scripts.travels().headLostUnsettled()),
    BASE_FAILS_A_POINTER(8, scripts -> scripts.travels().baseFailsAPointer()),
    BASE_LOST_UNSEEN(8, scripts -> scripts.travels().baseLostUnseen()),
    STALE_POINTER(8, scripts -> scripts.travels().stalePointer()),
    PASSED_LOST_UNSETTLED(8, scripts -> scripts.travels().passedLostUnsettled()),
    DEATH_FOLLOWS_POINTERS(8, scripts -> scripts.travels().deathFollowsPointers()),
    CALL_ARRIVES_PAST_A_LOSS(8, scripts -> scripts.travels().callArrivesPastALoss()),
    SETTLED_COMES_LATE(8, scripts -> scripts.travels().settledComesLate()),
    WAITERS_MOVE(5, scripts -> scripts.moves().waitersMove()),
    FAULTS_MEET_MOVES(5, scripts -> scripts.moves().faultsMeetMoves()),
    HOLDERS_OUTLAST_A_ROLL(5, scripts -> scripts.holds().holdersOutlastARoll()),
    EDITS_MEET_CALLS(5, scripts -> scripts.holds().editsMeetCalls()),
    FAULTS_MEET_EDITS(5, scripts -> scripts.holds().faultsMeetEdits()),
    OFFER_IS_NEVER_ANSWERED(5, scripts -> scripts.holds().offerIsNeverAnswered()),
    DEATHS_MEET_EDITS(5, scripts -> scripts.halfEdits().deathsMeetEdits()),
    HOLDER_DIES_DURING_ITS_OFFER(5, scripts -> scripts.editRaces().holderDiesDuringItsOffer()),
    VERDICT_DIES_WITH_ITS_PRIMARY(5, scripts -> scripts.editRaces().verdictDiesWithItsPrimary()),
    HEAD_MEETS_ITS_HOLD(5, scripts -> scripts.editRaces().headMeetsItsHold()),
    HOLDER_NOTIFIES_A_MOVING_WAITER(5, scripts -> scripts.editRaces().holderNotifiesAMovingWaiter()),
    ORIGIN_FORGETS_A_DRAINED_NODE(5, scripts -> scripts.editRaces().originForgetsADrainedNode()),
    SUSPECTED_HOLDER_MOVES(5, scripts -> scripts.editRaces().suspectedHolderMoves()),
    FAULTS_MEET_COMMITS(5, scripts -> scripts.commits().faultsMeetCommits()),
    SHORT_LAPSE(40, Scripts::shortLapse),
    CONTROLLERS_FREEZE(12, scripts -> scripts.lapses().controllersFreeze()),
    EVERYTHING_FREEZES(5, scripts -> scripts.lapses().everythingFreezes()),
    LOOPS_ARE_SLOW(5, scripts -> scripts.lapses().loopsAreSlow()),
    EVICTED_AND_NOT_TOLD(5, scripts -> scripts.lapses().evictedAndNotTold()),
    COLD_RETURN(40, Scripts::coldReturn);

    private final int usualNodes;
    final Consumer<Scripts> script;

    Scenario(int usualNodes, Consumer<Scripts> script) {
        this.usualNodes = usualNodes;
        this.script = script;
    }

    /** Whether it harms more disks than the promises assume. Its script then says which writes must survive. */
    boolean losesSavedWrites() {
        return this == TWO_OLD_DISKS || this == TOKEN_MARK_GOES_BACK;
    }

    /** With 0 nodes, the scenario picks the size. */
    Shape shape(int nodes, Timeline timeline) {
        if (this == ZONES || this == ZONES_LOST_IN_TURN) {
            return Shape.zoned(timeline);
        }
        int size = nodes == 0 ? usualNodes : nodes;
        return size == 0 ? Shape.random(timeline) : Shape.large(size);
    }
}
