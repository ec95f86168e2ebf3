package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.inspect.MethodName;
import dev.weft.model.ThreadId;
import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.deadline.DeadlineMessages.AskVouchers;
import dev.weft.thread.fencing.FencingMessages.Dead;
import dev.weft.thread.fencing.FencingMessages.Stopped;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.Attempt;
import dev.weft.wire.Bytes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A call that has no segment does nothing that one with a segment could not. Each test has something happen while such a call runs. On a
 * loaded machine the call may get its segment sooner, which no test minds.
 */
@Timeout(60)
class PassingHeadsTest {
    private static final ThreadId VISITOR = new ThreadId(PEER, 1);
    private static final byte BY_THE_ATTEMPT = 7;
    private static final byte BY_A_THREAD = 8;

    private final LoneNode node = new LoneNode();
    private final CompletableFuture<Boolean> hasBegun = new CompletableFuture<>();
    private final CompletableFuture<Boolean> mayEnd = new CompletableFuture<>();
    private final CompletableFuture<Boolean> hasEnded = new CompletableFuture<>();

    @BeforeEach
    void makeTheCounter() throws Exception {
        LoneNode.ended(node.call());
        node.isSynchronized = true;
        node.method = frame -> {
            hasBegun.complete(true);
            hasEnded.complete(true);
            frame.written |= 1;
            ((Counter) frame.body()).value = BY_A_THREAD;
            return BY_A_THREAD;
        };
        node.brief = new BriefCall(new MethodName("Counter", "set")) {
            @Override
            public void run(Attempt attempt) {
                hasBegun.complete(true);
                mayEnd.join();
                attempt.frame.bind(new Counter());
                attempt.enter();
                attempt.released(() -> new byte[] {BY_THE_ATTEMPT});
                attempt.returned(new byte[] {BY_THE_ATTEMPT});
                attempt.exit();
                hasEnded.complete(true);
            }
        };
    }

    @AfterEach
    void close() {
        mayEnd.complete(true);
        node.close();
    }

    private void call(Baggage baggage) {
        node.hear(new Call(VISITOR, 1, 0, LoneNode.fromPeer(), baggage, Op.INVOKE, COUNTER, new byte[] {1}));
    }

    private void begin() {
        call(LoneNode.NO_BAGGAGE);
        hasBegun.join();
    }

    /** Nothing tells when an attempt that has failed is closed, so this gives it time. */
    private void letItEnd() {
        mayEnd.complete(true);
        hasEnded.join();
        node.awaitTicks(1);
    }

    private boolean hasSegment() {
        AtomicBoolean has = new AtomicBoolean();
        node.underLock(wiring -> has.set(wiring.segments.getListed(VISITOR) != null));
        return has.get();
    }

    private Return answer() throws InterruptedException {
        return (Return) node.next(Return.class);
    }

    private static Interrupt interrupt(Interrupt.Leg leg) {
        return new Interrupt(VISITOR, PEER, 1, Bytes.NONE, leg);
    }

    @Test
    void aCallThatMeetsNothingIsAnsweredByItsAttempt() throws Exception {
        mayEnd.complete(true);
        byte answer = 0;
        for (int tries = 0; tries < 50 && answer != BY_THE_ATTEMPT; tries++) {
            call(LoneNode.NO_BAGGAGE);
            answer = answer().reply().payload()[0];
            assertThat(node.written()).isEqualTo(answer);
        }
        assertThat(answer).isEqualTo(BY_THE_ATTEMPT);
    }

    @Test
    void anInterruptThatFollowsTheCallIsRaised() throws Exception {
        node.underLock(_ -> {
            call(LoneNode.NO_BAGGAGE);
            node.hear(interrupt(Interrupt.Leg.TO_CHAIN));
        });
        mayEnd.complete(true);

        assertThat(answer().baggage().interrupted()).isTrue();
    }

    @Test
    void anInterruptThatWaitsForTheHeadIsRaised() throws Exception {
        mayEnd.complete(true);
        node.underLock(_ -> {
            node.hear(interrupt(Interrupt.Leg.TO_ALL));
            call(LoneNode.NO_BAGGAGE);
        });

        assertThat(answer().baggage().interrupted()).isTrue();
    }

    @Test
    void aThreadThatIsSaidToHaveStoppedWritesNoMore() throws Exception {
        begin();
        node.hear(new Dead(VISITOR, Dead.Answer.WHEN_STOPPED, 1, "by the test"));
        node.next(Stopped.class);
        letItEnd();

        assertThat(node.written()).isNotEqualTo(BY_THE_ATTEMPT);
    }

    @Test
    void aThreadWhoseCallerIsEvictedWritesNoMore() {
        begin();
        node.evictPeer();
        letItEnd();

        assertThat(node.written()).isNotEqualTo(BY_THE_ATTEMPT);
    }

    @Test
    void aCallWaitsForTheLease() throws Exception {
        begin();
        node.leased = false;
        letItEnd();
        assertThat(node.written()).isNotEqualTo(BY_THE_ATTEMPT);

        node.leased = true;
        assertThat(answer().reply().payload()).containsExactly(BY_A_THREAD);
    }

    @Test
    void aCallWaitsForItsVoucher() throws Exception {
        mayEnd.complete(true);
        call(LoneNode.baggage(0, Bytes.NONE, 0));

        assertThat(node.next(AskVouchers.class, Return.class)).isInstanceOf(AskVouchers.class);
        assertThat(node.written()).isZero();
    }

    @Test
    void aSlowCallGetsItsSegmentAndRunsOnce() throws Exception {
        begin();

        assertThat(answer().reply().payload()).containsExactly(BY_A_THREAD);
        letItEnd();
        assertThat(node.written()).isEqualTo(BY_A_THREAD);
        assertThat(node.hasSent(Return.class)).isFalse();
    }

    @Test
    void aReplyToAClientWaitsForTheSaveEvenOnceItsHeadIsListed() throws Exception {
        node.peerIsClient = true;
        node.holdSaves(true);
        mayEnd.complete(true);
        begin();
        node.awaitTicks(3);
        assertThat(hasSegment()).isTrue();
        assertThat(node.hasSent(Return.class)).isFalse();

        node.holdSaves(false);
        assertThat(answer().reply().payload()).containsExactly(node.written());
        node.awaitTicks(1);
        assertThat(node.hasSent(Return.class)).isFalse();
    }
}
