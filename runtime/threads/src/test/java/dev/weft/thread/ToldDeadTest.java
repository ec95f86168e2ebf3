package dev.weft.thread;

import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.ThreadFailedError;
import dev.weft.loop.Attention;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.deadline.DeadlineMessages.AskVouchers;
import dev.weft.thread.deadline.DeadlineMessages.Vouched;
import dev.weft.thread.fencing.FencingMessages.Dead;
import dev.weft.thread.fencing.FencingMessages.Heard;
import dev.weft.thread.fencing.FencingMessages.Stopped;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameReports;
import dev.weft.thread.state.Outcome;
import dev.weft.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Once anybody may have been told that a thread has failed, it neither writes nor succeeds. */
@Timeout(60)
class ToldDeadTest {
    private static final ThreadId VISITOR = new ThreadId(PEER, 1);

    @Test
    void anOrdinaryThreadGetsItsErrorOnlyOnceItsChainHasHeard() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            FutureTask<byte[]> call = new FutureTask<>(() -> node.threads.call(LoneNode.COUNTER, Reply.EMPTY));
            Thread.ofPlatform().start(call);
            ThreadId thread = ((Call) node.next(Call.class)).thread();
            node.kill(thread);
            node.awaitTicks(4);
            assertThat(call.isDone()).isFalse();

            node.hear(new Heard(thread));
            assertThatThrownBy(() -> call.get(3, TimeUnit.SECONDS)).hasCauseInstanceOf(ThreadFailedError.class);
        }
    }

    @Test
    void aMiddleConfirmsANoticeOnlyOnceItsCalleeHas() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            node.method = _ -> {
                node.handOver();
                return node.threads.call(Ref.of("Counter", "elsewhere"), Reply.EMPTY)[0];
            };
            ThreadId thread = new ThreadId(3, 1);
            CallChain chain = new CallChain(1);
            chain.push(3, 0);
            node.hear(new Call(thread, 1, 0, chain, LoneNode.NO_BAGGAGE, Op.INVOKE, LoneNode.COUNTER, Reply.EMPTY));
            node.next(Call.class);
            node.hear(new Dead(thread, Dead.Answer.WHEN_STOPPED, 0, "by the test"));
            node.awaitTicks(2);
            assertThat(node.hasSent(Heard.class)).isFalse();

            node.hear(new Heard(thread));
            assertThat(node.next(Heard.class)).isEqualTo(new Heard(thread));
        }
    }

    /** unheard-origin */
    @Test
    void withNoAnswerAJoinerGetsTheErrorWhenTheVoucherIsOver() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            long before = System.nanoTime();
            Outcome failed = node.call();
            node.next(Call.class);
            node.underLock(wiring -> wiring.memberEvents().expel("evicted by the test"));

            assertThat(ended(failed).thrown()).isInstanceOf(ThreadFailedError.class);
            assertThat(System.nanoTime() - before)
                    .isGreaterThan(Limits.FAULT_TIMEOUT_NANOS + Limits.VOUCHER_SLACK_NANOS);
        }
    }

    @Test
    void theThreadOfAnEvictedOriginIsJoinedOnlyOnceEveryNodeHasNoticed() {
        try (LoneNode node = new LoneNode()) {
            List<CompletableFuture<Reply>> replies = new ArrayList<>();
            node.underLock(wiring ->
                    replies.add(wiring.threadParts().joins().ask(VISITOR, false).reply()));
            node.noticed = false;
            node.evictPeer();
            assertThat(replies.getFirst()).isNotDone();

            node.noticed = true;
            node.underLock(wiring -> wiring.memberEvents().fencesNoticed());
            assertThat(replies.getFirst()).isCompletedWithValueMatching(reply -> reply.kind() == Reply.Kind.FAILED);
        }
    }

    private static void callWithVoucher(LoneNode node, long millis) throws InterruptedException {
        node.hearCallWithoutVoucher(VISITOR);
        vouch(node, millis);
    }

    private static void vouch(LoneNode node, long millis) throws InterruptedException {
        AskVouchers question = (AskVouchers) node.next(AskVouchers.class);
        assertThat(question.threads()).containsExactly(VISITOR.number());
        node.hear(new Vouched(question.askedNanos(), new long[] {VISITOR.number(), millis, 0}));
    }

    @Test
    void aCallThatArrivesAfterItsTimeRunsNothingUntilItIsVouchedFor() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Boolean> ran = new CompletableFuture<>();
            node.method = _ -> {
                ran.complete(true);
                return 0;
            };
            node.hearCallWithoutVoucher(VISITOR);
            node.awaitTicks(3);
            assertThat(ran).isNotDone();

            vouch(node, 60_000);
            assertThat(ran.get()).isTrue();
        }
    }

    /** cut-off-together. The head is in library code, with no poll before its store. */
    @Test
    void aRunningHeadWhoseTimeIsOverIsArmedAndWaitsAtItsNextStore() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Frame> inside = new CompletableFuture<>();
            CompletableFuture<Byte> value = new CompletableFuture<>();
            CompletableFuture<Boolean> armed = new CompletableFuture<>();
            CompletableFuture<Boolean> stored = new CompletableFuture<>();
            node.method = frame -> {
                inside.complete(frame);
                Byte result = value.join();
                armed.complete(WriteBarrier.isArmed());
                FrameReports.assigning(frame, 1L);
                stored.complete(true);
                return result;
            };
            callWithVoucher(node, 2_000);
            while (!inside.get().segment.hasVoucherLapsed()) {
                node.awaitTicks(1);
            }
            value.complete((byte) 7);
            assertThat(armed.get()).isTrue();
            node.awaitTicks(3);
            assertThat(stored).isNotDone();

            vouch(node, 60_000);
            assertThat(((Return) node.next(Return.class)).thread()).isEqualTo(VISITOR);
        }
    }

    @Test
    void aThreadThatWasWellPollsAgainOnceItsTimeIsOver() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Frame> inside = new CompletableFuture<>();
            CompletableFuture<Byte> value = new CompletableFuture<>();
            CompletableFuture<List<Boolean>> excused = new CompletableFuture<>();
            node.method = frame -> {
                Attention.excuseIf(ThreadPolls::isWell);
                inside.complete(frame);
                Byte result = value.join();
                boolean still = Attention.isExcused();
                Attention.excuseIf(ThreadPolls::isWell);
                excused.complete(List.of(still, Attention.isExcused()));
                return result;
            };
            callWithVoucher(node, 2_000);
            while (!inside.get().segment.hasVoucherLapsed()) {
                node.awaitTicks(1);
            }
            value.complete((byte) 7);
            assertThat(excused.get()).containsExactly(false, false);
        }
    }

    @Test
    void anInterruptEndsAWaitAlthoughTheOriginIsSilent() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Frame> inside = new CompletableFuture<>();
            CompletableFuture<Boolean> interrupted = new CompletableFuture<>();
            node.method = frame -> {
                node.threads.enter(LoneNode.COUNTER);
                try {
                    inside.complete(frame);
                    node.threads.await(LoneNode.COUNTER, 0);
                } catch (InterruptedException e) {
                    node.threads.pollInHandler();
                    interrupted.complete(true);
                } finally {
                    node.threads.exit(LoneNode.COUNTER);
                }
                return 0;
            };
            callWithVoucher(node, 2_000);
            while (!inside.get().segment.hasVoucherLapsed()) {
                node.awaitTicks(1);
            }

            node.hear(new Interrupt(VISITOR, PEER, 1, Bytes.NONE, Interrupt.Leg.TO_HEAD));
            assertThat(interrupted.get()).isTrue();
            node.awaitTicks(2);
            assertThat(node.hasSent(Return.class)).isFalse();

            vouch(node, 60_000);
            assertThat(((Return) node.next(Return.class)).thread()).isEqualTo(VISITOR);
        }
    }

    @Test
    void aCondemnedThreadsCallIsTurnedAway() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ThreadId condemned = new ThreadId(PEER, 1);
            node.condemn(condemned);
            node.hearCall(condemned, 0);
            ThreadId living = new ThreadId(PEER, 2);
            node.hearCall(living, 0);
            assertThat(((Return) node.next(Return.class)).thread()).isEqualTo(living);
        }
    }

    /** A node serves on for a moment while it leaves. */
    @Test
    void aHolderThatGetsTheErrorOfALeavingProcessSavesNothing() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            CompletableFuture<Boolean> left = new CompletableFuture<>();
            node.method = frame -> {
                node.threads.enter(LoneNode.COUNTER);
                try {
                    FrameReports.assigning(frame, 1L);
                    ((LoneNode.Counter) frame.body()).value = 5;
                    node.call();
                    return 0;
                } finally {
                    left.complete(true);
                    node.threads.exit(LoneNode.COUNTER);
                }
            };
            node.threads.closing().failCalls();
            node.hearCall(VISITOR, 0);
            left.get();
            node.awaitTicks(3);

            assertThat(node.written()).isZero();
        }
    }

    @Test
    void aNoticeKillsARunningHeadAndIsConfirmedBeforeThatStops() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Boolean> inside = new CompletableFuture<>();
            CompletableFuture<Byte> result = new CompletableFuture<>();
            CompletableFuture<Boolean> dead = new CompletableFuture<>();
            node.method = frame -> {
                inside.complete(true);
                Byte value = result.join();
                dead.complete(frame.isDead());
                return value;
            };
            node.hearCall(new ThreadId(PEER, 1), 0);
            inside.join();
            node.hear(new Dead(VISITOR, Dead.Answer.WHEN_STOPPED, 0, "by the test"));
            assertThat(node.next(Heard.class, Stopped.class)).isEqualTo(new Heard(VISITOR));
            result.complete((byte) 0);
            assertThat(dead.join()).isTrue();
        }
    }

    @Test
    void anOrdinaryThreadWhoseHandleIsOutHearsOfItsDeathBetweenCalls() {
        try (LoneNode node = new LoneNode()) {
            node.kill(node.threads.current());
            node.threads.call(LoneNode.COUNTER, Reply.EMPTY); // nobody could know of that one

            ThreadId named = node.threads.current();
            node.threads.segment().markNamed();
            node.kill(named);
            assertThatThrownBy(() -> node.threads.call(LoneNode.COUNTER, Reply.EMPTY))
                    .isInstanceOf(ThreadFailedError.class);
            node.threads.call(LoneNode.COUNTER, Reply.EMPTY);
            assertThat(node.threads.current()).isNotEqualTo(named);
        }
    }

    @Test
    void aThreadDoesNotSucceedWithoutALease() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.leased = false;
            Outcome regained = node.threads.start(null, () -> 1, _ -> Reply.EMPTY);
            node.awaitTicks(3);
            assertThat(regained.isDone()).isFalse();
            node.leased = true;
            assertThat(ended(regained).value()).isEqualTo(1);

            node.leased = false;
            Outcome evicted = node.threads.start(null, () -> 1, _ -> Reply.EMPTY);
            node.awaitTicks(3);
            node.underLock(wiring -> wiring.memberEvents().expel("evicted by the test"));
            assertThat(ended(evicted).thrown()).isInstanceOf(ThreadFailedError.class);
        }
    }
}
