package dev.weft.thread;

import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.deadline.DeadlineMessages.change;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.deadline.DeadlineMessages.AskVouchers;
import dev.weft.thread.deadline.DeadlineMessages.Covered;
import dev.weft.thread.deadline.DeadlineMessages.Heartbeat;
import dev.weft.thread.deadline.DeadlineMessages.Vouched;
import dev.weft.thread.fencing.FencingMessages.Dead;
import dev.weft.thread.fencing.FencingMessages.Heard;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameReports;
import dev.weft.thread.state.FrameTasks;
import dev.weft.thread.state.StreamStep;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.Bytes;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A worker of a call's parallel stream stops with that call, on whichever member it is. */
@Timeout(60)
class BoundWorkersTest {
    private static final ThreadId CALLER = new ThreadId(PEER, 1);

    /** Brings in a call with a voucher that long, whose worker does the work. The call waits for its worker. */
    private static FutureTask<?> callWithWorker(LoneNode node, long millis, Runnable work) {
        CompletableFuture<Frame> call = new CompletableFuture<>();
        CompletableFuture<Byte> over = new CompletableFuture<>();
        FutureTask<?> worker = new FutureTask<>(
                () -> {
                    StreamStep step = StreamStep.begin(call.join());
                    try {
                        work.run();
                    } finally {
                        StreamStep.end(step);
                        over.complete((byte) 0);
                    }
                },
                true);
        Thread.ofPlatform().daemon().start(worker);
        node.method = frame -> {
            FrameTasks.fork(frame);
            call.complete(frame);
            return over.join();
        };
        Baggage baggage = LoneNode.baggage(0, Bytes.NONE, 0);
        node.hear(new Call(CALLER, 1, 0, LoneNode.fromPeer(), baggage, Op.INVOKE, LoneNode.COUNTER, Reply.EMPTY));
        vouch(node, millis);
        return worker;
    }

    private static void vouch(LoneNode node, long millis) {
        node.hear(new Vouched(System.nanoTime(), new long[] {CALLER.number(), millis, 0}));
    }

    private static void callPeer(LoneNode node) {
        node.handOver();
        node.threads.call(Ref.of("Counter", "elsewhere"), Reply.EMPTY);
    }

    @Test
    void theCallsDeathIsConfirmedOnlyOnceTheWorkersCalleeHasHeard() throws Exception {
        try (LoneNode node = new LoneNode()) {
            FutureTask<?> work = callWithWorker(node, 60_000, () -> callPeer(node));
            ThreadId worker = ((Call) node.next(Call.class)).thread();
            node.hear(new Dead(CALLER, Dead.Answer.WHEN_STOPPED, 0, "by the test"));
            assertThat(((Dead) node.next(Dead.class)).thread()).isEqualTo(worker);
            node.awaitTicks(2);
            assertThat(node.hasSent(Heard.class)).isFalse();
            node.hear(new Heard(worker));
            assertThat(node.next(Heard.class)).isEqualTo(new Heard(CALLER));
            assertThatThrownBy(work::get).hasCauseInstanceOf(ThreadFailedError.class);
        }
    }

    @Test
    void aWorkerIsVouchedForNoLongerThanItsCall() throws Exception {
        try (LoneNode node = new LoneNode()) {
            var _ = callWithWorker(node, 2_000, () -> callPeer(node));
            long[] worker = {((Call) node.next(Call.class)).thread().number()};
            node.hear(new AskVouchers(0, worker));
            assertThat(((Vouched) node.next(Vouched.class)).triples()[1]).isLessThanOrEqualTo(2_000);
            node.awaitTicks(20);
            node.hear(new AskVouchers(0, worker));
            node.awaitTicks(2);
            assertThat(node.hasSent(Vouched.class)).isFalse();
            vouch(node, 60_000);
            assertThat(((Vouched) node.next(Vouched.class)).triples()[0]).isEqualTo(worker[0]);
        }
    }

    @Test
    void theBlanketOfAWorkersEarlierCallGainsItNoTime() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<ThreadSegment> segment = new CompletableFuture<>();
            var _ = callWithWorker(node, 2_500, () -> {
                StreamStep otherWork = StreamStep.begin(null);
                callPeer(node);
                StreamStep.end(otherWork);
                StreamStep.operating(segment.join());
                node.hear(new Heartbeat(0, false, Baggage.NONE, new long[] {
                    change(segment.join().id.number(), false)
                }));
                node.threads.call(Ref.of("Counter", "elsewhere"), Reply.EMPTY);
            });
            ThreadId worker = ((Call) node.next(Call.class)).thread();
            node.underLock(wiring -> segment.complete(wiring.segments.get(worker)));
            node.hear(new Heartbeat(
                    0, false, new long[] {worker.number(), 0}, new long[] {change(worker.number(), true)}));
            node.next(Covered.class);
            node.hear(new Return(worker, LoneNode.NO_BAGGAGE, Reply.done(new byte[1])));

            node.next(Call.class);
            node.hear(new AskVouchers(0, new long[] {worker.number()}));
            assertThat(((Vouched) node.next(Vouched.class)).triples()[1]).isLessThanOrEqualTo(2_500);
        }
    }

    @Test
    void aWorkersHeadSaysEachTimeThatItHasBeenBoundAnew() throws Exception {
        try (LoneNode node = new LoneNode()) {
            Ref elsewhere = Ref.of("Counter", "elsewhere");
            var _ = callWithWorker(node, 60_000, () -> {
                node.handOver();
                Frame call = StreamStep.waiting();
                StreamStep otherWork = StreamStep.begin(null);
                for (int piece = 0; piece < 2; piece++) {
                    StreamStep step = StreamStep.begin(call);
                    node.threads.call(elsewhere, Reply.EMPTY);
                    StreamStep.end(step);
                }
                node.threads.call(elsewhere, Reply.EMPTY);
                StreamStep.end(otherWork);
            });
            long[] bindings = new long[3];
            for (int i = 0; i < bindings.length; i++) {
                Call call = (Call) node.next(Call.class);
                bindings[i] = call.baggage().binding();
                node.hear(new Return(call.thread(), LoneNode.NO_BAGGAGE, Reply.done(new byte[1])));
            }
            assertThat(bindings).doesNotHaveDuplicates().endsWith(0);
        }
    }

    // On a member that the worker visits. The peer is its origin, and has no time left to give it.

    @Test
    void aMonitorThatAWorkerAlreadyHoldsGainsItNoTime() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.hear(new Call(
                    CALLER, 1, 0, LoneNode.fromPeer(), LoneNode.NO_BAGGAGE, Op.ENTER, LoneNode.COUNTER, Reply.EMPTY));
            node.next(Return.class);
            CompletableFuture<CallChain> holding = new CompletableFuture<>();
            node.underLock(wiring -> holding.complete(
                    Objects.requireNonNull(wiring.segments.get(CALLER)).callChain()));
            assertHeldUntilVouchedFor(node, holding.get(), () -> {});
        }
    }

    @Test
    void norDoesALateBlanketOfItsEarlierCall() throws Exception {
        try (LoneNode node = new LoneNode()) {
            long[] atRest = {change(CALLER.number(), true)};
            Covered late = new Covered(System.nanoTime(), 0, LoneNode.FOR_EVER, atRest);
            assertHeldUntilVouchedFor(node, LoneNode.fromPeer(), () -> node.hear(late));
        }
    }

    @Test
    void norDoesALateVoucherForItsEarlierCall() throws Exception {
        try (LoneNode node = new LoneNode()) {
            Vouched late = new Vouched(System.nanoTime(), new long[] {CALLER.number(), 60_000, LoneNode.FOR_EVER});
            assertHeldUntilVouchedFor(node, LoneNode.fromPeer(), () -> node.hear(late));
        }
    }

    /** A bound worker calls, is vouched for for 2 s, and is reported as waiting. Then that happens, and after the 2 s it stores. */
    private static void assertHeldUntilVouchedFor(LoneNode node, CallChain chain, Runnable meanwhile) throws Exception {
        CompletableFuture<Byte> value = new CompletableFuture<>();
        CompletableFuture<Boolean> stored = new CompletableFuture<>();
        node.method = frame -> {
            Byte result = value.join();
            FrameReports.assigning(frame, 1L);
            stored.complete(true);
            return result;
        };
        Baggage bound = LoneNode.baggage(0, Bytes.NONE, 0);
        bound.setBinding(1);
        node.hear(new Call(CALLER, 1, 0, chain, bound, Op.INVOKE, LoneNode.COUNTER, Reply.EMPTY));
        vouch(node, 2_000);
        node.next(Heartbeat.class);
        meanwhile.run();
        node.awaitTicks(20);
        value.complete((byte) 7);
        node.awaitTicks(3);
        assertThat(stored).isNotDone();
        vouch(node, 60_000);
        assertThat(stored.get()).isTrue();
    }

    @Test
    void aWorkerOnTheCallsOwnMemberIsHeldBackWithIt() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<ThreadSegment> inside = new CompletableFuture<>();
            CompletableFuture<Byte> value = new CompletableFuture<>();
            CompletableFuture<Boolean> stored = new CompletableFuture<>();
            FutureTask<?> work = callWithWorker(node, 2_000, () -> {
                node.method = frame -> {
                    inside.complete(frame.segment);
                    Byte result = value.join();
                    FrameReports.assigning(frame, 1L);
                    stored.complete(true);
                    return result;
                };
                node.threads.call(LoneNode.COUNTER, Reply.EMPTY);
            });
            while (!inside.get().hasVoucherLapsed()) {
                node.awaitTicks(1);
            }
            value.complete((byte) 7);
            node.awaitTicks(3);
            assertThat(stored).isNotDone();
            vouch(node, 60_000);
            assertThat(work.get()).isEqualTo(true);
        }
    }
}
