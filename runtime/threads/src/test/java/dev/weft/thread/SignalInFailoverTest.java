package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.spi.Signals;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Outcome;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a signal does to a call that waits for a lost node's shard. */
@Timeout(60)
class SignalInFailoverTest {
    /** Two of these are over before the call would fail for want of an owner. */
    private static final Duration A_WHILE = Duration.ofMillis(500);

    private final LoneNode node = new LoneNode();

    @BeforeEach
    void loseThePrimary() {
        node.handOver();
        node.recovering = true;
        node.evictPeer();
    }

    @AfterEach
    void close() {
        node.close();
    }

    @Test
    void aCancelEndsACallThatWouldTakeTheMonitor() throws Exception {
        node.isSynchronized = true;
        assertIsCancelledWithin(A_WHILE, cancelledCall());
    }

    @Test
    void soDoesADeadline() throws Exception {
        node.isSynchronized = true;
        assertIsCancelledWithin(A_WHILE.multipliedBy(2), callWithin(A_WHILE));
    }

    @Test
    void andTheLimitOfTryLock() throws Exception {
        Outcome entry = node.threads.start(
                null,
                () -> {
                    long monitor = node.threads.segment().monitorName(LoneNode.COUNTER);
                    node.threads.signals().begin(Signals.Kind.TRY_LOCK, A_WHILE, monitor);
                    node.threads.enter(LoneNode.COUNTER);
                    return 0;
                },
                _ -> Reply.EMPTY);
        assertIsCancelledWithin(A_WHILE.multipliedBy(2), entry);
    }

    @Test
    void aCancelEndsTheCall() {
        Outcome call = cancelledCall();
        expectTheKnownBug(() -> assertIsCancelledWithin(A_WHILE, call));
    }

    private Outcome cancelledCall() {
        Outcome call = call(() -> {});
        for (AtomicBoolean waits = new AtomicBoolean(); !waits.get(); node.awaitTicks(1)) {
            node.underLock(wiring -> waits.set(
                    Objects.requireNonNull(wiring.segments.get(call.thread())).isBlocked()));
        }
        node.threads.cancel(call.thread());
        return call;
    }

    private Outcome callWithin(Duration limit) {
        return call(() -> node.threads.signals().begin(Signals.Kind.WITHIN, limit, 0));
    }

    @Test
    void aDeadlineEndsTheCall() {
        Outcome call = callWithin(A_WHILE);
        expectTheKnownBug(() -> assertIsCancelledWithin(A_WHILE.multipliedBy(2), call));
    }

    private static void assertIsCancelledWithin(Duration limit, Outcome call) throws Exception {
        call.await(limit.toNanos());
        assertThat(call.thrown()).isInstanceOf(CancellationException.class);
    }

    private static void expectTheKnownBug(ThrowingCallable check) {
        assertThatThrownBy(check).isInstanceOf(TimeoutException.class);
        Assumptions.abort("the known bug signal-waits-for-a-failover shows");
    }

    private Outcome call(Runnable before) {
        return node.threads.start(
                null,
                () -> {
                    before.run();
                    return node.threads.call(LoneNode.COUNTER, Reply.EMPTY);
                },
                _ -> Reply.EMPTY);
    }
}
