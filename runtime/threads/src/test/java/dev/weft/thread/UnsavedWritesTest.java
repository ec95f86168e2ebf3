package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.ThreadFailedError;
import dev.weft.model.ThreadId;
import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.interrupt.InterruptMessages.Raised;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Follow;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.Bytes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Who may learn of a write that can still be lost. */
@Timeout(60)
class UnsavedWritesTest {
    private static final byte[] UNSAVED = LoneNode.foreignRecord(1);

    @Test
    void aDeadWaitersHandlerSeesAReleaseOnlyIfItIsSaved() throws Exception {
        for (boolean saved : new boolean[] {true, false}) {
            try (LoneNode node = new LoneNode()) {
                CompletableFuture<Frame> entered = new CompletableFuture<>();
                CompletableFuture<String> told = new CompletableFuture<>();
                node.method = frame -> {
                    node.threads.enter(COUNTER);
                    try {
                        node.threads.expose();
                        entered.complete(frame);
                        await(node);
                    } catch (ThreadFailedError e) {
                        node.threads.pollInHandler();
                        told.complete("value " + counter(frame).value);
                    } finally {
                        told.complete("nothing");
                        node.threads.exit(COUNTER);
                    }
                    return 0;
                };
                node.call();
                Frame waiter = entered.join();
                until(node, waiter.resident::hasWaiters);
                node.holdSaves(!saved);
                node.method = frame -> {
                    node.threads.enter(COUNTER);
                    frame.written |= 1;
                    counter(frame).value = 1;
                    node.threads.exit(COUNTER);
                    return 0;
                };
                Outcome writer = node.call();
                until(node, () -> node.written() == 1 && waiter.resident.holder() == null);
                if (saved) {
                    ended(writer);
                }
                node.kill(waiter.segment.id);
                assertThat(told.join()).isEqualTo(saved ? "value 1" : "nothing");
            }
        }
    }

    /** interrupt-behind-a-save */
    @Test
    void aThreadOutsideAllObjectsIsInterruptedOnlyOnceTheSendersWritesAreSaved() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<ThreadId> id = new CompletableFuture<>();
            CompletableFuture<Boolean> raised = new CompletableFuture<>();
            node.threads.start(
                    null,
                    () -> {
                        id.complete(node.threads.current());
                        return raised.complete(sleepUntilInterrupted());
                    },
                    _ -> Reply.EMPTY);
            Interrupt interrupt = new Interrupt(id.join(), PEER, 1, UNSAVED, Interrupt.Leg.TO_HEAD);
            node.hear(interrupt);
            node.awaitTicks(3);
            assertThat(raised).isNotDone();
            assertThat(node.hasSent(Raised.class)).isFalse();

            node.hear(new Interrupt(id.join(), PEER, 1, Bytes.NONE, Interrupt.Leg.TO_HEAD));
            node.next(Raised.class);
            assertThat(raised.join()).isTrue();
        }
    }

    /** interrupt-behind-a-save */
    @Test
    void inAnObjectItIsRaisedAtOnceAndTheThreadWaitsBeforeItTellsTheOutside() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<ThreadId> id = new CompletableFuture<>();
            CompletableFuture<Boolean> raised = new CompletableFuture<>();
            CompletableFuture<Boolean> told = new CompletableFuture<>();
            node.method = frame -> {
                id.complete(frame.segment.id);
                raised.complete(sleepUntilInterrupted());
                node.threads.expose();
                told.complete(true);
                return 0;
            };
            node.call();
            id.join();
            node.holdSaves(true);
            node.hear(new Interrupt(id.join(), PEER, 1, UNSAVED, Interrupt.Leg.TO_HEAD));
            raised.join();
            node.awaitTicks(3);
            assertThat(told).isNotDone();

            node.holdSaves(false);
            assertThat(told.join()).isTrue();
            assertThat(node.guests).contains(LoneNode.FOREIGN);
        }
    }

    /** interrupt-behind-a-save */
    @Test
    void aSenderRepeatsItsInterruptWhenItsWritesAreSaved() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            node.holdSaves(true);
            node.method = frame -> {
                node.threads.enter(COUNTER);
                frame.written |= 1;
                counter(frame).value = 1;
                node.threads.exit(COUNTER);
                node.threads.interrupt(new ThreadId(PEER, 2));
                return 0;
            };
            Outcome sender = node.call();
            Interrupt first = (Interrupt) node.next(Interrupt.class);
            assertThat(first.hasRecords()).isTrue();

            node.holdSaves(false);
            Interrupt again = first;
            while (again.hasRecords()) {
                again = (Interrupt) node.next(Interrupt.class);
            }
            assertThat(again.number()).isEqualTo(first.number());
            node.hear(new Raised(again.number()));
            assertThat(ended(sender).value()).isEqualTo((byte) 0);
        }
    }

    @Test
    @Timeout(10)
    void itsNodeDoesSoIfTheSenderHasFailedMeanwhile() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            node.holdSaves(true);
            CompletableFuture<ThreadSegment> segment = new CompletableFuture<>();
            node.method = frame -> {
                segment.complete(frame.segment);
                node.underLock(wiring -> frame.segment.dependOn(wiring.sets.arrive(UNSAVED)));
                node.threads.interrupt(new ThreadId(PEER, 2));
                return 0;
            };
            Outcome sender = node.call();
            Interrupt first = (Interrupt) node.next(Interrupt.class);
            assertThat(first.hasRecords()).isTrue();
            node.underLock(_ -> segment.join().kill("a test"));
            assertThat(ended(sender).thrown()).hasMessageContaining("a test");

            node.holdSaves(false);
            Interrupt again = first;
            while (again.hasRecords()) {
                again = (Interrupt) node.next(Interrupt.class);
            }
            assertThat(again.number()).isEqualTo(first.number());
        }
    }

    @Test
    void aNodeRemembersTheRecordsOfAnInterruptThatItOnlyPassesOn() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.hear(new Interrupt(new ThreadId(PEER, 2), PEER, 1, UNSAVED, Interrupt.Leg.TO_HEAD));
            assertThat(((Interrupt) node.next(Interrupt.class)).records()).isEqualTo(UNSAVED);
            node.underLock(wiring -> assertThat(wiring.sets.remembered()).containsExactly(UNSAVED));
        }
    }

    @Test
    void aClientPassesOnAnInterruptOnlyIfItHasNoRecord() throws Exception {
        try (LoneNode client = LoneNode.client()) {
            ThreadId caller = client.call().thread();
            client.next(Call.class);
            client.hear(new Interrupt(caller, PEER, 1, UNSAVED, Interrupt.Leg.TO_CHAIN));
            assertThat(client.hasSent(Interrupt.class) || client.hasSent(Follow.class))
                    .isFalse();

            client.hear(new Interrupt(caller, PEER, 1, Bytes.NONE, Interrupt.Leg.TO_CHAIN));
            assertThat(((Follow) client.next(Follow.class)).inner()).isInstanceOf(Interrupt.class);
        }
    }

    private static boolean sleepUntilInterrupted() {
        try {
            new CountDownLatch(1).await();
            return false;
        } catch (InterruptedException e) {
            return true;
        }
    }

    private static Counter counter(Frame frame) {
        return (Counter) frame.body();
    }

    private static void await(LoneNode node) {
        try {
            node.threads.await(COUNTER, 0);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static void until(LoneNode node, BooleanSupplier condition) {
        for (AtomicBoolean met = new AtomicBoolean(); !met.get(); node.awaitTicks(1)) {
            node.underLock(_ -> met.set(condition.getAsBoolean()));
        }
    }
}
