package dev.weft.thread;

import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.ThreadFailedError;
import dev.weft.membership.Membership;
import dev.weft.model.ThreadId;
import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.deadline.DeadlineMessages.Heartbeat;
import dev.weft.thread.deadline.DeadlineMessages.Held;
import dev.weft.thread.deadline.DeadlineMessages.Ping;
import dev.weft.thread.deadline.DeadlineMessages.Unserved;
import dev.weft.thread.deadline.DeadlineMessages.Vouched;
import dev.weft.thread.fencing.FencingMessages.Dead;
import dev.weft.thread.fencing.FencingMessages.Stopped;
import dev.weft.thread.head.Progress;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.OutageLength;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ThreadSegments;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What waits for a barrier, a save or a slow callee, and what must not. */
@Timeout(60)
@Tag("slow")
class HeldUpTest {
    private static final ThreadId VISITOR = new ThreadId(PEER, 1);

    @Test
    void aDeathIsSettledWithItsCalleeAndHoldsUpNoBarrier() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Outcome caller = node.call();
            node.next(Call.class);
            node.openBarrier();
            node.kill(caller.thread());
            ended(caller);
            long fence = node.openBarrier();
            assertThat(((Dead) node.next(Dead.class)).thread()).isEqualTo(caller.thread());
            node.awaitTicks(3);
            assertThat(node.reports).contains(fence);
            node.underLock(
                    wiring -> assertThat(wiring.segments.get(caller.thread())).isNotNull());

            node.hear(new Stopped(caller.thread(), false));
            node.awaitTicks(3);
            node.underLock(wiring -> assertThat(wiring.segments.values()).isEmpty());
        }
    }

    @Test
    void callsOfSeveralSlicesAllFailAndTheBarrierEnds() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            List<Outcome> callers = new ArrayList<>();
            for (int i = 0; i < 2 * SlicedScan.SIZE + 1; i++) {
                callers.add(node.call());
            }
            for (int i = 0; i < callers.size(); i++) {
                node.next(Call.class);
            }
            node.evictPeer();
            long fence = node.openBarrier();

            for (Outcome caller : callers) {
                assertThat(ended(caller).thrown()).isInstanceOf(ThreadFailedError.class);
            }
            while (!node.reports.contains(fence)) {
                node.awaitTicks(1);
            }
        }
    }

    @Test
    void aCallFailsAfterFourSecondsUnlessItsHeadAndItsChainAreHeardOf() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Outcome gettingOn = node.call();
            Outcome unheardOf = node.call();
            Outcome behindASilentMember = node.call();
            long[] heads = {
                gettingOn.thread().number(), 0, behindASilentMember.thread().number(), 99, 0
            };
            beat(node, 3, new Heartbeat(0, false, heads, Baggage.NONE));
            assertThat(node.hasSent(Ping.class)).isTrue();
            assertThat(List.of(gettingOn, unheardOf, behindASilentMember)).noneMatch(Outcome::isDone);

            beat(node, 2, new Heartbeat(0, false, heads, Baggage.NONE));
            assertThat(unheardOf.thrown()).isInstanceOf(ThreadFailedError.class).hasMessageContaining("held up");
            assertThat(behindASilentMember.thrown()).hasMessageContaining("has not answered");
            assertReturns(node, gettingOn);
        }
    }

    @Test
    void loadFailsNoCallEvenJustAfterAFenceButExcusesNoOutageOrLapse() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            node.openBarrier();
            Outcome slow = node.call();
            Outcome outlastsTheLease = node.call();
            Outcome unserved = node.call();
            Outcome delayed = node.call();
            beat(node, 3, new Heartbeat(0, true, new long[] {unserved.thread().number(), 0}, Baggage.NONE));
            node.hear(new Unserved(unserved.thread(), 0, OutageLength.LONG));
            node.hear(new Unserved(delayed.thread(), 0, OutageLength.SHORT));
            beat(node, 2, new Heartbeat(0, true, Baggage.NONE, Baggage.NONE));

            assertThat(unserved.thrown()).hasMessageContaining("cannot be served");
            assertThat(delayed.thrown()).hasMessageContaining("held up");
            assertReturns(node, slow);

            assertThat(outlastsTheLease.isDone()).isFalse();
            node.leased = false;
            beat(node, 1, new Heartbeat(0, true, Baggage.NONE, Baggage.NONE));
            assertThat(outlastsTheLease.thrown()).hasMessageContaining("held up");
        }
    }

    @Test
    void loadExcusesACallThatHasMadeProgressThoughItMetAShortOutage() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Outcome call = node.call();
            beat(node, 1, new Heartbeat(0, true, new long[] {call.thread().number(), 0}, Baggage.NONE));
            node.hear(new Unserved(call.thread(), 0, OutageLength.SHORT));
            beat(node, 5, new Heartbeat(0, true, Baggage.NONE, Baggage.NONE));
            assertReturns(node, call);
        }
    }

    @Test
    void neitherProgressNorANodeThatHasJustJoinedRestartsTheTimeOfAnOutage() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            node.recovering = true;
            node.openBarrier();
            Outcome call = node.call();
            beat(node, 2, new Heartbeat(0, false, new long[] {call.thread().number(), 0}, Baggage.NONE));
            node.hear(new Unserved(call.thread(), 0, OutageLength.SHORT));
            node.awaitTicks(25);
            assertThat(node.hasSent(Dead.class)).isTrue();
        }
    }

    @Test
    void aWaitForRoomToStartCountsOnlyInALongOutage() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            long asked = System.nanoTime();
            node.awaitTicks(35);
            List<Outcome> calls = new ArrayList<>();
            for (int i = 0; i < 3; i++) {
                node.underLock(wiring -> calls.add(wiring.origin.start(
                        null, () -> node.threads.call(LoneNode.COUNTER, Reply.EMPTY)[0], _ -> Reply.EMPTY, asked)));
                node.next(Call.class);
            }
            node.hear(new Unserved(calls.get(0).thread(), 0, OutageLength.LONG));
            node.hear(new Unserved(calls.get(1).thread(), 0, OutageLength.SHORT));
            beat(node, 2, new Heartbeat(0, true, Baggage.NONE, Baggage.NONE));
            node.underLock(wiring -> assertThat(calls)
                    .map(call -> Objects.requireNonNull(wiring.segments.get(call.thread()))
                            .isDead())
                    .containsExactly(true, false, false));

            beat(node, 3, new Heartbeat(0, true, Baggage.NONE, Baggage.NONE));
            assertReturns(node, calls.get(1));
        }
    }

    @Test
    void timeInTheQueueOfAnOwnerThatHasMovedIsNoSearch() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Outcome call = node.call();
            node.next(Call.class);
            beat(node, 4, new Heartbeat(0, true, Baggage.NONE, Baggage.NONE));
            node.hear(new Return(call.thread(), LoneNode.NO_BAGGAGE, Reply.moved(PEER, Reply.EMPTY)));
            assertThat(node.next(Call.class, Dead.class))
                    .isInstanceOfSatisfying(
                            Call.class, again -> assertThat(again.delayMillis()).isLessThan(2_000));
            assertReturns(node, call);
        }
    }

    @Test
    void aHeartbeatThatALinkHasHeldBackCountsFromWhenItLeft() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Outcome call = node.call();
            node.awaitTicks(32);
            long[] heads = {call.thread().number(), 0};
            node.hear(new Heartbeat(LoneNode.THREE_SECONDS_AGO, false, heads, Baggage.NONE));
            node.awaitTicks(25);
            assertThat(node.hasSent(Dead.class)).isTrue();
        }
    }

    @Test
    void aCallThatComesToWorkJustAfterALongOutageIsSpared() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Outcome call = node.call();
            Heartbeat atWork = new Heartbeat(0, false, new long[] {call.thread().number(), 0}, Baggage.NONE);
            beat(node, 3, atWork);
            node.hear(new Unserved(call.thread(), 0, OutageLength.LONG));
            node.hear(atWork);
            node.awaitTicks(15);
            assertReturns(node, call);
        }
    }

    @Test
    void aThreadBehindADeadHolderWaitsForAShardThatLacksItsQuorum() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Boolean> holds = new CompletableFuture<>();
            CompletableFuture<Byte> result = new CompletableFuture<>();
            node.method = _ -> {
                node.threads.enter(LoneNode.COUNTER);
                try {
                    holds.complete(true);
                    return result.join();
                } finally {
                    node.threads.exit(LoneNode.COUNTER);
                }
            };
            node.hearCall(VISITOR, 0);
            holds.join();
            ThreadId behind = new ThreadId(PEER, 2);
            node.hearCall(behind, 0);
            node.awaitTicks(3);
            node.kill(VISITOR);
            node.awaitTicks(8);
            assertThat(node.hasSent(Unserved.class)).isFalse();

            node.lacksQuorum = true;
            node.openBarrier();
            assertThat(node.next(Unserved.class)).isEqualTo(new Unserved(behind, 0, OutageLength.LONG));
            result.complete((byte) 0);
        }
    }

    @Test
    void oneMembersLoadDoesNotExcuseAnothersSilence() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Outcome call = node.call();
            beat(node, 5, new Heartbeat(0, true, new long[] {call.thread().number(), 99, 0}, Baggage.NONE));
            assertThat(call.thrown()).hasMessageContaining("has not answered");
        }
    }

    @Test
    void loadGainsACallNoTime() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Outcome call = node.call();
            beat(node, 2, new Heartbeat(0, true, Baggage.NONE, Baggage.NONE));
            node.awaitTicks(27);
            assertThat(call.thrown()).hasMessageContaining("held up");
        }
    }

    @Test
    void aSlowPaceSparesAYoungCallOnlyWhileNoFaultIsInSight() throws Exception {
        try (LoneNode calm = new LoneNode();
                LoneNode troubled = new LoneNode()) {
            calm.handOver();
            troubled.handOver();
            troubled.openBarrier();
            Outcome spared = calm.call();
            Outcome failed = troubled.call();
            calm.awaitTicks(25);
            calm.hear(new Heartbeat(0, false, new long[] {-spared.thread().number(), 0}, Baggage.NONE));
            troubled.hear(new Heartbeat(0, false, new long[] {-failed.thread().number(), 0}, Baggage.NONE));
            calm.awaitTicks(25);
            assertThat(failed.thrown()).hasMessageContaining("held up");
            assertReturns(calm, spared);
        }
    }

    @Test
    void amongManyMembersOneThatIsBusyExcusesOnlyTheCallsThatItHas() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.hasMembers(40);
            node.handOver();
            Outcome named = node.call();
            Outcome elsewhere = node.call();
            for (int i = 0; i < 10; i++) {
                node.awaitTicks(5);
                node.hearFrom(7, new Held(false, new long[] {named.thread().number()}));
                node.hearFrom(7, new Heartbeat(0, true, Baggage.NONE, Baggage.NONE));
            }
            assertThat(elsewhere.thrown()).hasMessageContaining("held up");
            assertReturns(node, named);
        }
    }

    @Test
    void amongManyMembersAFenceThatMissesACallLeavesItItsSlowPace() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.hasMembers(40);
            node.handOver();
            node.openBarrier();
            Outcome spared = node.call();
            node.awaitTicks(25);
            node.hear(new Heartbeat(0, false, new long[] {-spared.thread().number(), 0}, Baggage.NONE));
            node.awaitTicks(25);
            assertReturns(node, spared);
        }
    }

    @Test
    void aDiskThatHasJustFailedIsSuchAFault() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Outcome call = node.call();
            node.failedDisks = 1;
            node.awaitTicks(25);
            node.hear(new Heartbeat(0, false, new long[] {-call.thread().number(), 0}, Baggage.NONE));
            node.awaitTicks(25);
            assertThat(call.thrown()).hasMessageContaining("held up");
        }
    }

    @Test
    void oneEarlyWaitAtAGateGainsACallNoTime() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Outcome call = node.call();
            node.awaitTicks(7);
            node.hear(new Heartbeat(0, false, new long[] {-call.thread().number(), 0}, Baggage.NONE));
            node.awaitTicks(36);
            assertThat(node.hasSent(Dead.class)).isTrue();
        }
    }

    @Test
    void aWaitForTheLeaseCountsTowardsTheCallThatFollowsAtOnce() throws Exception {
        assertThat(delayAfterALapse(0)).isGreaterThan(500);
        assertThat(delayAfterALapse(500)).isZero();
    }

    @Test
    void soDoesAFailedStartersWaitForItsMemberToJoinAgain() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.threads.call(LoneNode.COUNTER, Reply.EMPTY); // this thread now has a segment
            node.handOver();
            node.underLock(wiring -> {
                node.listeners.forEach(listener -> listener.expelled("it was cut off"));
                wiring.local.loop.schedule(1_000_000_000, () -> node.listeners.forEach(Membership.Listener::joined));
            });
            node.call();
            assertThat(((Call) node.next(Call.class)).delayMillis()).isGreaterThan(500);
        }
    }

    private static int delayAfterALapse(long sleepMillis) throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            node.threads.start(
                    null,
                    () -> {
                        node.leased = false;
                        Objects.requireNonNull(ThreadSegments.of(Thread.currentThread()))
                                .holdAtPoll();
                        Thread.sleep(sleepMillis);
                        return node.threads.call(LoneNode.COUNTER, Reply.EMPTY);
                    },
                    _ -> Reply.EMPTY);
            while (node.leased) {
                node.awaitTicks(1);
            }
            node.awaitTicks(12);
            node.leased = true;
            return ((Call) node.next(Call.class)).delayMillis();
        }
    }

    private static void beat(LoneNode node, int seconds, Heartbeat heartbeat) {
        for (int i = 0; i < 2 * seconds; i++) {
            node.awaitTicks(5);
            node.hear(heartbeat);
        }
    }

    private static void assertReturns(LoneNode node, Outcome call) throws Exception {
        node.hear(new Return(call.thread(), LoneNode.NO_BAGGAGE, Reply.done(new byte[] {7})));
        assertThat(ended(call).value()).isEqualTo((byte) 7);
    }

    @Test
    void aCallWithinTheNodeIsTimedButMayRunForAsLongAsItLikes() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            CompletableFuture<Byte> result = new CompletableFuture<>();
            node.method = _ -> result.join();
            Outcome slow = node.call();
            node.awaitTicks(1);

            node.holdSaves(true);
            node.method = frame -> {
                frame.written |= 1;
                ((Counter) frame.body()).value = 1;
                return 0;
            };
            node.leased = false; // so that the call is due long before the wait for its save is
            Outcome heldUp = node.call();
            node.awaitTicks(20);
            node.leased = true;
            assertThat(ended(heldUp).thrown()).hasMessageContaining("held up");
            node.holdSaves(false);
            result.complete((byte) 7);
            assertThat(ended(slow).value()).isEqualTo((byte) 7);
        }
    }

    @Test
    void aWaitForTheLeaseCountsTowardsTheDeadline() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            node.leased = false;
            Outcome call = node.call();
            node.awaitTicks(20);
            node.leased = true;
            node.next(Call.class);
            node.awaitTicks(30);
            assertThat(call.thrown()).hasMessageContaining("held up");
        }
    }

    @Test
    void aHeadInApplicationCodeIsReportedButOnlyWithALease() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Boolean> inside = new CompletableFuture<>();
            CompletableFuture<Byte> result = new CompletableFuture<>();
            node.method = _ -> {
                node.leased = false;
                inside.complete(true);
                return result.join();
            };
            node.hearCall(VISITOR, 0);
            inside.join();
            node.hear(new Ping());
            node.awaitTicks(15);
            assertThat(node.hasSent(Heartbeat.class)).isFalse();

            node.leased = true;
            awaitReport(node);
            result.complete((byte) 0);
        }
    }

    @Test
    void justAfterALengthyOutageAHeadIsReportedAheadOfTheNextScan() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Byte> result = new CompletableFuture<>();
            node.method = _ -> result.join();
            node.recovering = true;
            node.openBarrier();
            node.hearCall(VISITOR, 0);
            node.awaitTicks(16);
            node.skipSent();
            awaitReport(node); // the next scan is a whole period away

            node.recovering = false;
            node.openBarrier();
            ThreadId newcomer = new ThreadId(PEER, 2);
            node.hearCall(newcomer, 0);
            assertThat(((Heartbeat) node.next(Heartbeat.class)).heads()).containsExactly(newcomer.number(), 0);
            result.complete((byte) 0);
        }
    }

    @Test
    void soIsOneWhoseCallIsNearlyOutOfTime() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Byte> result = new CompletableFuture<>();
            node.method = _ -> result.join();
            node.hearCall(VISITOR, 0);
            awaitReport(node); // the next scan is a whole period away

            ThreadId late = new ThreadId(PEER, 2);
            node.hearCallWithoutVoucher(late);
            node.hear(new Vouched(System.nanoTime(), new long[] {late.number(), 1_700, 0}));
            node.awaitTicks(5);
            node.underLock(wiring -> assertThat(
                            Objects.requireNonNull(wiring.segments.get(late)).isReported())
                    .isTrue());
            result.complete((byte) 0);
        }
    }

    @Test
    void aHeadThatWaitsForAnothersBusyConstructorIsReportedToo() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Boolean> begun = new CompletableFuture<>();
            AtomicBoolean over = new AtomicBoolean();
            node.constructor = () -> {
                begun.complete(true);
                while (!over.get()) {
                    node.threads.poll();
                }
                return new Counter();
            };
            try {
                node.call();
                begun.join();
                node.hearCall(VISITOR, 0);
                awaitReport(node);
            } finally {
                over.set(true);
            }
        }
    }

    @Test
    void oneThatWaitsForASaveIsNotAndItsOriginHearsOfALongOutage() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.holdSaves(true);
            node.peerIsClient = true;
            node.lacksQuorum = true;
            node.openBarrier();
            node.hearCall(VISITOR, 0); // the return waits until the new counter is saved
            while (node.next(Heartbeat.class, Unserved.class) instanceof Heartbeat heartbeat) {
                assertThat(heartbeat.heads()).isEmpty();
            }
        }
    }

    @Test
    void aVisitorWhoseRecordsNoLogSavesFailsAfterFourSeconds() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.holdSaves(true);
            node.peerIsClient = true;
            node.hearCall(VISITOR, 0);
            node.awaitTicks(35);
            assertThat(node.hasSent(Dead.class)).isFalse();
            assertThat(((Dead) node.next(Dead.class)).reason()).contains("could not save");
            assertThat(node.hasSent(Return.class)).isFalse();
        }
    }

    private static void awaitReport(LoneNode node) throws InterruptedException {
        long[] heads;
        do {
            heads = ((Heartbeat) node.next(Heartbeat.class)).heads();
        } while (heads.length == 0);
        assertThat(heads).startsWith(VISITOR.number(), 0);
    }

    @Test
    void aLongChainOrLoopGetsOnButNotAFewStepsFarApart() {
        assertThat(isReportedWithinFourSeconds(100, true)).as("hops").isTrue();
        assertThat(isReportedWithinFourSeconds(250, true)).isFalse();
        assertThat(isReportedWithinFourSeconds(450, false)).as("saves").isTrue();
        assertThat(isReportedWithinFourSeconds(600, false)).isFalse();
    }

    private static boolean isReportedWithinFourSeconds(int stepMillis, boolean hops) {
        Progress progress = new Progress();
        progress.beginProgress(0);
        boolean enough = false;
        for (long now = 0; now < Limits.FAULT_TIMEOUT_NANOS && !enough; now += stepMillis * Limits.MILLI) {
            if (hops) {
                progress.progressArrives(progress.progressMillis(), Progress.Activity.APPLICATION, now);
            }
            enough = progress.endStretch(Progress.Activity.RUNTIME, now, -1);
        }
        return enough;
    }
}
