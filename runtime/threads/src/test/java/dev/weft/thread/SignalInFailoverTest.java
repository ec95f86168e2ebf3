package dev.weft.thread;

import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.ThreadFailedError;
import dev.weft.spi.Signals;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Outcome;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a signal does to a call that waits for a lost node's shard. */
@Timeout(60)
class SignalInFailoverTest {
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
    void anInterruptFailsTheThread() throws Exception {
        Outcome call = waitingCall(() -> {});
        node.threads.interrupt(call.thread());
        assertThat(ended(call).thrown()).isInstanceOf(ThreadFailedError.class).hasMessageContaining("interrupted");
    }

    @Test
    void aCancelEndsOnlyTheCall() throws Exception {
        Outcome call = waitingCall(() -> {});
        node.threads.cancel(call.thread());
        assertThat(ended(call).thrown()).isInstanceOf(CancellationException.class);
    }

    @Test
    void soDoesADeadline() throws Exception {
        Outcome call = call(() -> node.threads.signals().begin(Signals.Kind.WITHIN, Duration.ofSeconds(1), 0));
        assertThat(ended(call).thrown()).isInstanceOf(CancellationException.class);
    }

    @Test
    void anUncancellableCallWaitsOn() {
        Outcome call = waitingCall(() -> node.threads.signals().begin(Signals.Kind.UNCANCELLABLE, Duration.ZERO, 0));
        node.threads.cancel(call.thread());
        assertWaitsOn(call);
    }

    @Test
    void soDoesOneThatWasMadeWithTheStatusSet() {
        assertWaitsOn(waitingCall(() -> Thread.currentThread().interrupt()));
    }

    @Test
    void soDoesOneWhoseShardIsInService() {
        node.recovering = false;
        node.openBarrier();
        Outcome call = waitingCall(() -> {});
        node.threads.interrupt(call.thread());
        assertWaitsOn(call);
    }

    private void assertWaitsOn(Outcome call) {
        node.awaitTicks(3);
        assertThat(call.isDone()).isFalse();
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

    private Outcome waitingCall(Runnable before) {
        Outcome call = call(before);
        for (AtomicBoolean waits = new AtomicBoolean(); !waits.get(); node.awaitTicks(1)) {
            node.underLock(wiring -> waits.set(
                    Objects.requireNonNull(wiring.segments.get(call.thread())).isBlocked()));
        }
        return call;
    }
}
