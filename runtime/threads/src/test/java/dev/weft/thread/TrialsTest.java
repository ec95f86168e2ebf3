package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.inspect.MethodName;
import dev.weft.model.ThreadId;
import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.api.Locking;
import dev.weft.thread.fencing.FencingMessages.Dead;
import dev.weft.thread.fencing.FencingMessages.Stopped;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FramePath;
import dev.weft.wire.Bytes;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A waiter that goes on in an attempt does nothing that it could not on a thread. Each test has something happen while that attempt runs. */
@Timeout(60)
class TrialsTest {
    private static final byte BY_THE_ATTEMPT = 7;
    private static final byte BY_A_THREAD = 8;

    private final LoneNode node = new LoneNode();
    private final CompletableFuture<Boolean> hasBegun = new CompletableFuture<>();
    private final CompletableFuture<Boolean> mayEnd = new CompletableFuture<>();
    private final CompletableFuture<Boolean> hasEnded = new CompletableFuture<>();

    /** For each call, whether it waits. One that a loaded machine has given a thread at once returns instead. */
    private final BlockingQueue<Boolean> waits = new LinkedBlockingQueue<>();

    private ThreadId visitor = new ThreadId(PEER, 0);

    private final class AwaitAnInterrupt extends BriefCall {
        AwaitAnInterrupt() {
            super(new MethodName("Counter", "await"));
        }

        @Override
        public void run(Attempt attempt) {
            Frame frame = attempt.frame;
            frame.bind(new Counter());
            if (attempt.resumed() == null) {
                frame.setCode(this);
                frame.offerPath(FramePath.FIRST_PATH | FramePath.HAS_HANDLER | FramePath.IS_GUARDED, null);
                attempt.enterMethod();
                attempt.waits(0);
                frame.beginUnwinding(List::of);
                frame.saveLocals(0, 0, 0, null, null);
                frame.endUnwinding();
                attempt.unwound(true);
                return;
            }
            hasBegun.complete(true);
            mayEnd.join();
            attempt.released(() -> new byte[] {BY_THE_ATTEMPT});
            attempt.returned(new byte[] {BY_THE_ATTEMPT});
            attempt.exitMethod();
            hasEnded.complete(true);
        }

        @Override
        public void kept(Attempt attempt) {
            waits.add(true);
        }
    }

    private byte[] onAThread(Frame frame) {
        if (!frame.isRewinding()) {
            waits.add(false);
            return new byte[] {0};
        }
        var _ = frame.takeLocals();
        frame.endRewinding();
        assertThat(node.threads.resumeWait(frame)).isEqualTo(Locking.Wait.INTERRUPTED);
        frame.written |= 1;
        ((Counter) frame.body()).value = BY_A_THREAD;
        return new byte[] {BY_A_THREAD};
    }

    @BeforeEach
    void interruptAWaiter() throws Exception {
        node.isPlain = true;
        LoneNode.ended(node.call());
        node.isSynchronized = true;
        node.unwindingMethod = this::onAThread;
        while (!callWaits()) {
            var _ = answer();
        }
        interrupt(1);
        hasBegun.join();
    }

    private boolean callWaits() throws InterruptedException {
        node.brief = new AwaitAnInterrupt();
        visitor = new ThreadId(PEER, visitor.number() + 1);
        node.hear(
                new Call(visitor, 1, 0, LoneNode.fromPeer(), LoneNode.NO_BAGGAGE, Op.INVOKE, COUNTER, new byte[] {1}));
        return waits.take();
    }

    @AfterEach
    void close() {
        mayEnd.complete(true);
        node.close();
    }

    private void interrupt(int number) {
        node.hear(new Interrupt(visitor, PEER, number, Bytes.NONE, Interrupt.Leg.TO_CHAIN));
    }

    /** Nothing tells when an attempt that has failed is closed, so this gives it time. */
    private void letItEnd() {
        mayEnd.complete(true);
        hasEnded.join();
        node.awaitTicks(1);
    }

    private Return answer() throws InterruptedException {
        return (Return) node.next(Return.class);
    }

    /** A pause of the machine gives the waiter a thread, so either may answer. */
    @Test
    void theInterruptCountsOnce() throws Exception {
        mayEnd.complete(true);

        Return answer = answer();
        assertThat(answer.reply().payload()).containsExactly(node.written());
        assertThat(node.written()).isIn(BY_THE_ATTEMPT, BY_A_THREAD);
        assertThat(answer.baggage().interrupted()).isFalse();
    }

    @Test
    void anotherInterruptDoesNotWaitForTheAttempt() throws Exception {
        interrupt(2);

        assertThat(answer().reply().payload()).containsExactly(BY_A_THREAD);
        letItEnd();
        assertThat(node.written()).isEqualTo(BY_A_THREAD);
        assertThat(node.hasSent(Return.class)).isFalse();
    }

    @Test
    void aThreadThatIsSaidToHaveStoppedWritesNoMore() throws Exception {
        node.hear(new Dead(visitor, Dead.Answer.WHEN_STOPPED, 1, "by the test"));
        node.next(Stopped.class);
        letItEnd();

        assertThat(node.written()).isZero();
    }

    @Test
    void aWaiterWaitsForTheLease() throws Exception {
        node.leased = false;
        letItEnd();
        assertThat(node.written()).isZero();

        node.leased = true;
        assertThat(answer().reply().payload()).containsExactly(BY_A_THREAD);
    }

    @Test
    void aHoldThatComesBetweenLosesIt() throws Exception {
        LoneNode.ended(node.call());
        mayEnd.complete(true);

        assertThat(answer().reply().payload()).containsExactly(BY_A_THREAD);
    }
}
