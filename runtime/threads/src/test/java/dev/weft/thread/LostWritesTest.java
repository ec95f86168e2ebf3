package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.ThreadFailedError;
import dev.weft.model.Stamp;
import dev.weft.model.ThreadId;
import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.causality.SaveMessages.TellSaved;
import dev.weft.thread.change.History;
import dev.weft.thread.interrupt.InterruptMessages.Raised;
import dev.weft.thread.message.Deps;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may learn of a write that can still be lost, and what becomes of an object's threads when it is. */
@Timeout(60)
class LostWritesTest {
    private static final Deps LOST = Deps.of(0, Stamp.of(2, 100));
    private static final Deps UNSAVED = Deps.of(0, Stamp.of(1, 100));

    /** history/03, and core3/11 if nobody calls */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRepairWakesAWaiterWhoseConditionItMakesTrue(boolean somebodyCalls) throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<ResidentObject> entered = new CompletableFuture<>();
            node.method = frame -> {
                node.threads.enter(COUNTER);
                entered.complete(frame.resident);
                await(node);
                node.threads.exit(COUNTER);
                return counter(frame).value;
            };
            Outcome waiter = node.call();
            ResidentObject resident = entered.join();
            until(node, resident::hasWaiters);
            if (somebodyCalls) {
                loseAVersion(node, resident);
            } else {
                loseUnnoticed(node, resident);
                node.underLock(wiring -> wiring.memberEvents().viewChanged(wiring.local.view(), wiring.local.view()));
            }
            assertThat(ended(waiter).value()).isEqualTo((byte) 0);
        }
    }

    /** history/06 */
    @Test
    void aVoidWriteDoesNotSurviveInAFieldThatTheHolderHasReached() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<ThreadSegment> holding = new CompletableFuture<>();
            AtomicBoolean goesOn = new AtomicBoolean();
            node.method = frame -> {
                node.threads.enter(COUNTER);
                try {
                    frame.reached |= 1;
                    holding.complete(frame.segment);
                    frame.segment.await(goesOn::get); // as in a call to another node
                } finally {
                    node.threads.exit(COUNTER);
                }
                return 0;
            };
            Outcome holder = node.call();
            ThreadSegment segment = holding.join();
            until(node, segment::isBlocked);
            loseAVersion(node, Objects.requireNonNull(segment.frame()).resident);
            goesOn.set(true);
            node.underLock(_ -> segment.wake());
            ended(holder);
            assertThat(ended(node.call()).value()).isEqualTo((byte) 0);
        }
    }

    /** If the other shard's loss is accepted later, nothing says any more that the version was void. */
    @Test
    void anUndoingThatSomebodyHasSeenIsInTheLog() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            History before = History.of(new byte[] {0});
            byte[] stored = before.then(new byte[] {1}, LOST, (_, _) -> true).encode();
            node.underLock(wiring -> wiring.local.shards().write(0, COUNTER, stored));
            node.hear(new TellSaved(new long[] {1, Stamp.of(2, 50)}));
            assertThat(ended(node.call()).value()).isEqualTo((byte) 0);
            assertThat(node.written()).isZero();
        }
    }

    /** The counter is set to 1 by a version that followed a lost record, and the next caller finds that out. */
    private static void loseAVersion(LoneNode node, ResidentObject resident) throws Exception {
        loseUnnoticed(node, resident);
        node.method = frame -> counter(frame).value;
        ended(node.call());
    }

    private static void loseUnnoticed(LoneNode node, ResidentObject resident) {
        node.underLock(_ -> {
            ((Counter) Objects.requireNonNull(resident.body())).value = 1;
            resident.setHistory(Objects.requireNonNull(resident.history()).then(new byte[] {1}, LOST, (_, _) -> true));
            resident.dependOn(LOST);
        });
        node.hear(new TellSaved(new long[] {1, Stamp.of(2, 50)}));
    }

    /** history/10 */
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

            node.hear(new Interrupt(id.join(), PEER, 1, Deps.NONE, Interrupt.Leg.TO_HEAD));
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
            node.hear(new Interrupt(id.join(), PEER, 1, UNSAVED, Interrupt.Leg.TO_HEAD));
            raised.join();
            node.awaitTicks(3);
            assertThat(told).isNotDone();

            node.hear(new TellSaved(new long[] {0, UNSAVED.stamp(0)}));
            assertThat(told.join()).isTrue();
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
            assertThat(first.deps().isEmpty()).isFalse();

            node.holdSaves(false);
            Interrupt again = first;
            while (!again.deps().isEmpty()) {
                again = (Interrupt) node.next(Interrupt.class);
            }
            assertThat(again.number()).isEqualTo(first.number());
            node.hear(new Raised(again.number()));
            assertThat(ended(sender).value()).isEqualTo((byte) 0);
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
