package dev.weft.thread;

import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.Message.Call;
import dev.weft.thread.Message.Chase;
import dev.weft.thread.Message.Doubt;
import dev.weft.thread.Message.Overloaded;
import dev.weft.thread.Message.Return;
import dev.weft.thread.Message.Troubled;
import dev.weft.thread.Message.Underway;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What waits for a barrier, a save or a slow callee, and what must not. */
@Timeout(60)
class HeldUpTest {
    private static final ThreadId VISITOR = new ThreadId(PEER, 1);

    @Test
    void aDeathIsSettledWithItsCalleeAndHoldsUpNoBarrier() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Threads.Outcome caller = node.call();
            node.next(Call.class);
            node.openBarrier();
            node.kill(caller.thread());
            ended(caller);
            long fence = node.openBarrier();
            assertThat(((Message.Dead) node.next(Message.Dead.class)).thread()).isEqualTo(caller.thread());
            node.awaitTicks(3);
            assertThat(node.reports).contains(fence);
            node.underLock(site -> assertThat(site.strands).containsKey(caller.thread()));

            node.hear(new Message.Stopped(caller.thread()));
            node.awaitTicks(3);
            node.underLock(site -> assertThat(site.strands).isEmpty());
        }
    }

    @Test
    void callsOfSeveralSlicesAllFailAndTheBarrierEnds() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            List<Threads.Outcome> callers = new ArrayList<>();
            for (int i = 0; i < 2 * Slices.SIZE + 1; i++) {
                callers.add(node.call());
            }
            for (int i = 0; i < callers.size(); i++) {
                node.next(Call.class);
            }
            node.evictPeer();
            long fence = node.openBarrier();

            for (Threads.Outcome caller : callers) {
                assertThat(ended(caller).thrown()).isInstanceOf(ThreadFailedError.class);
            }
            while (!node.reports.contains(fence)) {
                node.awaitTicks(1);
            }
        }
    }

    private static void writeUnsaved(LoneNode node) throws Exception {
        ended(node.call()); // makes the counter
        node.holdSaves(true);
        node.method = frame -> {
            frame.written |= 1;
            ((Counter) frame.body()).value = 1;
            return 0;
        };
        node.hearCall(VISITOR, 0);
        while (node.written() != 1) {
            node.awaitTicks(1);
        }
    }

    @Test
    void inTroubleACallFailsUnlessItsCalleeSaysThatItIsUnderWay() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            node.openBarrier();
            node.awaitTicks(2);
            Threads.Outcome underway = node.call();
            node.next(Call.class);
            node.hear(new Underway(underway.thread()));

            assertThat(ended(node.call()).thrown())
                    .isInstanceOf(ThreadFailedError.class)
                    .hasMessageContaining("held up");
            node.hear(new Return(underway.thread(), LoneNode.NO_BAGGAGE, Reply.done(new byte[] {7})));
            assertThat(ended(underway).value()).isEqualTo((byte) 7);
        }
    }

    @Test
    void aCallThatLeftJustBeforeTheTroubleIsTimedToo() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Threads.Outcome old = node.call();
            node.awaitTicks(20);
            Threads.Outcome young = node.call();
            node.awaitTicks(2);
            node.hear(new Troubled());

            assertThat(node.next(Chase.class)).isEqualTo(new Chase(young.thread()));
            assertThat(ended(young).thrown()).hasMessageContaining("held up");
            assertThat(old.isDone()).isFalse();
        }
    }

    @Test
    void itHasTwoAndAHalfSecondsLeftButEndsWithinFive() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Threads.Outcome call = node.call();
            node.next(Call.class);
            node.awaitTicks(16);
            node.underLock(site -> {
                long sign = site.loop.nanoTime();
                site.trouble.noteFault();
                site.deadlines.tick();
                Route route = Objects.requireNonNull(Objects.requireNonNull(site.strands.get(call.thread())).route);
                assertThat(route.dueNanos() - sign).isGreaterThanOrEqualTo(2_500 * Limits.MILLI);
                assertThat(route.dueNanos() - route.sinceNanos).isLessThanOrEqualTo(4_500 * Limits.MILLI);
            });
        }
    }

    @Test
    void soIsOneWithinTheNode() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Byte> result = new CompletableFuture<>();
            node.method = _ -> result.join();
            Threads.Outcome running = node.call();
            node.awaitTicks(2);
            node.underLock(site -> Objects.requireNonNull(site.cells.get(LoneNode.COUNTER)).repairing = true);
            Threads.Outcome heldUp = node.call();
            node.awaitTicks(2);
            node.hear(new Troubled());

            assertThat(ended(heldUp).thrown()).hasMessageContaining("held up");
            node.underLock(site -> Objects.requireNonNull(site.cells.get(LoneNode.COUNTER)).repairing = false);
            result.complete((byte) 7);
            assertThat(ended(running).value()).isEqualTo((byte) 7);
        }
    }

    @Test
    void overloadAloneFailsNoCall() throws Exception {
        assertThat(callUnderOverload(false).value()).isEqualTo((byte) 7);
    }

    @Test
    void butIsNoExcuseJustAfterAnEviction() throws Exception {
        assertThat(callUnderOverload(true).thrown()).hasMessageContaining("held up");
    }

    /** The call is answered after 5 s. */
    private static Threads.Outcome callUnderOverload(boolean afterLoss) throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            node.hear(new Troubled());
            if (afterLoss) {
                node.underLock(site -> site.trouble.noteLoss());
            }
            Threads.Outcome call = node.call();
            for (int i = 0; i < 50; i++) {
                node.hear(new Overloaded());
                node.awaitTicks(1);
            }
            node.hear(new Return(call.thread(), LoneNode.NO_BAGGAGE, Reply.done(new byte[] {7})));
            return ended(call);
        }
    }

    @Test
    void aNodeThatWasPausedSaysSo() throws Exception {
        try (LoneNode node = new LoneNode(1)) {
            node.awaitTicks(2);
            node.underLock(_ -> LockSupport.parkNanos(Trouble.SIGN_NANOS + 3 * Limits.TICK_NANOS));
            assertThat(node.next(Troubled.class)).isEqualTo(new Troubled());
        }
    }

    @Test
    void oneWithoutALeaseStaysSilentUntilItHasOneAgain() throws Exception {
        try (LoneNode node = new LoneNode(1)) {
            node.leased = false;
            node.hearCall(VISITOR, 1);
            node.awaitTicks(10);
            assertThat(node.hasSent(Message.class)).isFalse();
            node.leased = true;
            assertThat(node.next(Troubled.class)).isEqualTo(new Troubled());
        }
    }

    /** Without a lease it sends no probes, so the silence says nothing about the callee. */
    @Test
    void oneWithoutALeaseHasTheUsualPatienceWithASilentCallee() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Threads.Outcome call = node.call();
            node.next(Call.class);
            node.peerSilenceNanos = 3_000 * Limits.MILLI;
            node.leased = false;
            node.awaitTicks(3);
            assertThat(call.isDone()).isFalse();
            node.peerSilenceNanos = 4_100 * Limits.MILLI;
            assertThat(ended(call).thrown()).hasMessageContaining("has not answered");
        }
    }

    @Test
    void anOriginKeepsTheTimeOfADoubtUntilItIsWithdrawn() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Threads.Outcome cleared = node.call();
            node.next(Call.class);
            Threads.Outcome doubted = node.call();
            node.next(Call.class);
            node.underLock(site -> {
                site.silences.told(PEER, new Doubt(cleared.thread(), 99, 3_900));
                site.silences.told(PEER, new Doubt(doubted.thread(), 99, 3_900));
                site.silences.told(PEER, new Doubt(cleared.thread(), 99, 0));
            });
            assertThat(ended(doubted).thrown()).hasMessageContaining("has not answered");
            node.hear(new Return(cleared.thread(), LoneNode.NO_BAGGAGE, Reply.done(new byte[] {7})));
            assertThat(ended(cleared).value()).isEqualTo((byte) 7);
        }
    }

    @Test
    void aWaitForTheLeaseCountsTowardsTheDeadline() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            node.leased = false;
            Threads.Outcome call = node.call();
            node.awaitTicks(10);
            node.leased = true;
            assertThat(((Call) node.next(Call.class)).baggage().watched()).isTrue();
            assertThat(ended(call).thrown()).hasMessageContaining("held up");
        }
    }

    @Test
    void aLoopOverCallsIsVouchedForButNotAFewCallsFarApart() {
        assertThat(vouchesForStepsEvery(4, strand -> strand.sinceDepthCheck++)).isTrue();
        assertThat(vouchesForStepsEvery(9, strand -> strand.sinceDepthCheck++)).isFalse();
    }

    @Test
    void soIsADeepChainThatUnwinds() {
        assertThat(vouchesForStepsEvery(1, strand -> strand.depth--)).isTrue();
    }

    @Test
    void evenIfItsHeadIsAwayAtEveryTick() {
        try (LoneNode node = new LoneNode()) {
            Baggage watched = new Baggage(false, false, false, true, 0, Baggage.NONE, 0, 0, Deps.NONE, Baggage.NONE);
            node.underLock(site -> {
                Strand strand = new Strand(site, VISITOR, LoneNode.fromPeer());
                site.strands.put(VISITOR, strand);
                strand.outcall = strand.new Outcall(PEER, 1, false);
                for (strand.depth = 1_000; strand.depth > 990; strand.depth--) {
                    strand.arrive(watched);
                    strand.head = false;
                    site.vouchers.tick();
                }
                site.strands.remove(VISITOR);
            });
            assertThat(node.hasSent(Underway.class)).isTrue();
        }
    }

    private static boolean vouchesForStepsEvery(int ticks, Consumer<Strand> step) {
        try (LoneNode node = new LoneNode()) {
            node.underLock(site -> {
                Strand strand = new Strand(site, VISITOR, LoneNode.fromPeer());
                site.strands.put(VISITOR, strand);
                strand.head = true;
                strand.depth = 1_000;
                site.vouchers.watch(strand, 0);
                for (int i = 0; i < 8; i++) {
                    step.accept(strand);
                    IntStream.range(0, ticks).forEach(_ -> site.vouchers.tick());
                }
                site.strands.remove(VISITOR);
            });
            return node.hasSent(Underway.class);
        }
    }

    @Test
    void aCalleeWarnsOfACallThatWaitsForASaveAndVouchesForAChasedOneThatRuns() throws Exception {
        try (LoneNode node = new LoneNode(33)) {
            writeUnsaved(node);
            node.next(Troubled.class);
            node.holdSaves(false);
            node.next(Return.class);

            CompletableFuture<Byte> result = new CompletableFuture<>();
            node.method = _ -> result.join();
            node.hearCall(VISITOR, 0);
            node.hear(new Chase(VISITOR));
            assertThat(node.next(Underway.class)).isEqualTo(new Underway(VISITOR));
            result.complete((byte) 0);
        }
    }

    /** Otherwise the deadline would rest with a member in between, which may be the next to freeze. */
    @Test
    void callingOnLiftsNoDeadlineAndAChaseFollowsTheCall() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Boolean> inside = new CompletableFuture<>();
            CompletableFuture<Boolean> moved = new CompletableFuture<>();
            ended(node.call());
            node.method = _ -> {
                inside.complete(true);
                moved.join();
                return node.threads.call(Ref.of("Counter", "another"), Reply.EMPTY)[0];
            };
            node.hearCall(VISITOR, 1);
            inside.join();
            node.handOver();
            moved.complete(true);
            assertThat(((Call) node.next(Call.class, Underway.class)).baggage().watched())
                    .isTrue();
            node.awaitTicks(10);
            assertThat(node.hasSent(Underway.class)).isFalse();

            node.hear(new Chase(VISITOR));
            assertThat(node.next(Chase.class)).isEqualTo(new Chase(VISITOR));
        }
    }

    @Test
    void inTroubleACallWithinTheNodeIsTimedButMayRunForAsLongAsItLikes() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            node.hear(new Troubled());
            CompletableFuture<Byte> result = new CompletableFuture<>();
            node.method = _ -> result.join();
            Threads.Outcome slow = node.call();
            node.awaitTicks(1);

            node.underLock(site -> Objects.requireNonNull(site.cells.get(LoneNode.COUNTER)).repairing = true);
            assertThat(ended(node.call()).thrown()).hasMessageContaining("held up");
            node.underLock(site -> Objects.requireNonNull(site.cells.get(LoneNode.COUNTER)).repairing = false);
            result.complete((byte) 7);
            assertThat(ended(slow).value()).isEqualTo((byte) 7);
        }
    }

    @Test
    void aCalleeVouchesForACallThatWaitsForAnothersBusyConstructor() throws Exception {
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
                node.hearCall(VISITOR, 1);
                assertThat(node.next(Underway.class)).isEqualTo(new Underway(VISITOR));
            } finally {
                over.set(true);
            }
        }
    }

    @Test
    void aWarmCalleeVouchesForAQueuedCallUnlessAFaultHasDelayedIt() {
        assertThat(vouchesWhileQueued(200, 1)).isTrue();
        assertThat(vouchesWhileQueued(200, 1_000)).isFalse();
        assertThat(vouchesWhileQueued(0, 1)).isFalse();
    }

    /** The test's own thread passes for one that is ready to run and not mounted. */
    private static boolean vouchesWhileQueued(int ticksSinceJoin, int delayMillis) {
        try (LoneNode node = new LoneNode()) {
            node.underLock(site -> {
                IntStream.range(0, ticksSinceJoin).forEach(_ -> site.vouchers.tick());
                Strand strand = new Strand(site, VISITOR, LoneNode.fromPeer());
                site.strands.put(VISITOR, strand);
                strand.head = true;
                strand.thread = Thread.currentThread();
                site.vouchers.watch(strand, delayMillis);
                IntStream.range(0, 35).forEach(_ -> site.vouchers.tick());
                site.strands.remove(VISITOR);
            });
            return node.hasSent(Underway.class);
        }
    }

    @Test
    void aCalleeSaysSoOfACallThatWaitsInApplicationCodeButNotOfOneThatWaitsForASave() throws Exception {
        try (LoneNode node = new LoneNode(33)) {
            writeUnsaved(node);
            node.method = _ -> 0;
            node.hearCall(new ThreadId(PEER, 2), 1);
            node.awaitTicks(10);
            assertThat(node.hasSent(Underway.class)).isFalse();
            node.holdSaves(false);
            node.next(Return.class);
            node.next(Return.class);

            CompletableFuture<Byte> result = new CompletableFuture<>();
            node.method = _ -> result.join();
            node.hearCall(VISITOR, 1);
            assertThat(node.next(Underway.class)).isEqualTo(new Underway(VISITOR));
            result.complete((byte) 0);
        }
    }
}
