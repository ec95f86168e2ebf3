package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.ThreadFailedError;
import dev.weft.model.ThreadId;
import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.change.Intent;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.lifecycle.LifecycleMessages.Join;
import dev.weft.thread.lifecycle.LifecycleMessages.Unjoin;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.resident.LoanMessages.LoanWrite;
import dev.weft.thread.resident.LoanMessages.LoanWritten;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ResidentLoan;
import dev.weft.thread.state.ResidentObject;
import dev.weft.wire.In;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a thread leaves behind, in windows too narrow for random faults to find. */
@Timeout(60)
class CleanUpTest {
    private final LoneNode node = new LoneNode();

    @AfterEach
    void close() {
        node.close();
    }

    @Test
    void aBorrowedObjectGoesHomeIfItsWriterDiesWithTheWriteInFlight() throws Exception {
        // A reader keeps the object on loan.
        CompletableFuture<Boolean> leave = new CompletableFuture<>();
        CompletableFuture<Boolean> inside = new CompletableFuture<>();
        node.method = frame -> {
            inside.complete(true);
            leave.join();
            node.threads.enter(COUNTER);
            try {
                return ((Counter) frame.body()).value;
            } finally {
                node.threads.exit(COUNTER);
            }
        };
        Outcome reader = node.call();
        inside.get();
        node.method = frame -> {
            node.threads.enter(COUNTER);
            node.handOver();
            increment(frame);
            node.threads.exit(COUNTER);
            return 0;
        };
        Outcome writer = node.call();

        LoanWrite inFlight = (LoanWrite) node.next(LoanWrite.class);
        node.kill(writer.thread());
        ended(writer);
        node.hear(new LoanWritten(inFlight.request(), true, Reply.EMPTY));
        leave.complete(true);

        // The primary has saved 1, so nobody may now be told 0.
        assertThat(ended(reader).value()).isNotEqualTo((byte) 0);
        assertThat(((LoanWrite) node.next(LoanWrite.class)).giveBack()).isTrue();
    }

    @Test
    void thoseWhoGaveWayToABorrowedObjectWakeAsItGoesHome() {
        node.underLock(wiring -> {
            ResidentObject counter = wiring.residents.open(COUNTER, 0);
            wiring.residents.use(counter);
            node.handOver();
            ResidentLoan.markAwaited(counter);
            CompletableFuture<Boolean> woken = new CompletableFuture<>();
            wiring.local.retryLater(() -> woken.complete(true));

            wiring.residents.leave(counter);
            assertThat(woken).isDone();
        });
    }

    @Test
    void aBorrowerSendsATransactionsIntent() throws Exception {
        ended(node.call());
        node.method = frame -> {
            node.handOver();
            increment(frame);
            return 0;
        };
        var _ = node.threads.start(
                null, () -> node.threads.atomically(() -> node.threads.call(COUNTER, Reply.EMPTY)), _ -> Reply.EMPTY);

        byte[] sent =
                StoredValue.state(new In(Objects.requireNonNull(((LoanWrite) node.next(LoanWrite.class)).value())));
        assertThat(Intent.isOne(sent)).isTrue();
        assertThat(Intent.before(sent)).containsExactly(0);
        assertThat(Intent.read(sent).after()).containsExactly(1);
    }

    @Test
    void anObjectIsServedAgainAfterItsRollbackFailed() throws Exception {
        Function<Frame, Byte> read = node.method;
        node.restoreFails = true;
        node.method = frame -> {
            node.threads.enter(COUNTER);
            increment(frame);
            node.kill(node.threads.current());
            node.threads.exit(COUNTER);
            return 0;
        };
        assertThat(ended(node.call()).thrown()).isInstanceOf(ThreadFailedError.class);

        node.method = read;
        Outcome outcome;
        do {
            outcome = ended(node.call());
            assertThat(outcome.thrown())
                    .satisfiesAnyOf(
                            thrown -> assertThat(thrown).isNull(),
                            thrown -> assertThat(thrown).hasMessageNotContaining("cannot be served"));
        } while (!Objects.equals(outcome.value(), (byte) 0));
    }

    @Test
    void aNodeStopsWatchingAThreadThatHasUnlocked() throws Exception {
        ThreadId visitor = new ThreadId(PEER, 1);
        callAndPin(visitor, 1);
        Join watch = (Join) node.next(Join.class);

        callAndPin(visitor, -1);

        assertThat(node.next(Unjoin.class)).isEqualTo(new Unjoin(watch.query(), visitor));
    }

    @Test
    void aStartedThreadThatRetriesIsToldThatItStaysDead() throws Exception {
        Callable<?> retry = () -> {
            node.kill(node.threads.current());
            try {
                return node.threads.call(COUNTER, Reply.EMPTY);
            } catch (ThreadFailedError e) {
                return node.threads.call(COUNTER, Reply.EMPTY);
            }
        };
        CompletableFuture<Throwable> second = new CompletableFuture<>();
        node.threads.start(null, () -> second.complete(catchThrowable(retry::call)), _ -> Reply.EMPTY);

        assertThat(second.get()).hasMessageContaining("stays dead");
    }

    private void callAndPin(ThreadId thread, int change) throws InterruptedException {
        node.method = _ -> {
            node.threads.pin(change);
            return 0;
        };
        node.hearCall(thread, 0);
        node.next(Return.class);
    }

    private static void increment(Frame frame) {
        frame.written |= 1;
        Counter counter = (Counter) frame.body();
        counter.value = (byte) (counter.value + 1);
    }
}
