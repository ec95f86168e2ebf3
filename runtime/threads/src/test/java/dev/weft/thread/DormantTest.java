package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.api.Locking;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.deadline.DeadlineMessages;
import dev.weft.thread.deadline.DeadlineMessages.AskVouchers;
import dev.weft.thread.deadline.DeadlineMessages.Covered;
import dev.weft.thread.deadline.DeadlineMessages.Vouched;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FramePath;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.Bytes;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Waiters without a Java thread or a handler cost a fault next to nothing, and still never run when they must not. */
@Timeout(30)
class DormantTest {
    private static final int CROWD = 4 * SlicedScan.SIZE;

    private static final ThreadId NOTIFIER = new ThreadId(PEER, 1_000_000);

    private final LoneNode node = new LoneNode();
    private final AtomicInteger wentOn = new AtomicInteger();

    @AfterEach
    void close() {
        node.close();
    }

    @Test
    void theBarrierWaitsForNoneOfThem() {
        park(CROWD, FramePath.HAS_HANDLER, 60_000); // it does not cover the wait
        node.underLock(wiring -> {
            node.reports.clear();
            node.evictPeer();
            assertThat(node.reports).contains(wiring.local.view().fenceEpoch());
            assertThat(wiring.segments.values()).hasSize(CROWD).noneMatch(ThreadSegment::keepsThread);
        });
        node.endBarrier();
        awaitAll(_ -> false);
        assertThat(wentOn).hasValue(0);
    }

    @Test
    void norForACallThatStillAwaitsItsTurn() {
        node.hasMembers(2);
        node.method = _ -> (byte) wentOn.incrementAndGet();
        node.underLock(wiring -> {
            node.hearCall(NOTIFIER, 0);
            node.reports.clear();
            node.evictPeer();
            assertThat(node.reports).contains(wiring.local.view().fenceEpoch());
        });
        node.endBarrier();
        awaitAll(_ -> false);
        assertThat(wentOn).hasValue(0);
    }

    @Test
    void itWaitsForOneWithAHandler() {
        park(1, FramePath.HAS_HANDLER | FramePath.IS_GUARDED, 60_000);
        node.underLock(wiring -> {
            node.reports.clear();
            node.evictPeer();
            assertThat(wiring.segments.values()).allMatch(ThreadSegment::isDead);
            assertThat(node.reports).doesNotContain(wiring.local.view().fenceEpoch());
        });
    }

    @Test
    void oneThatWakesBeforeTheSweepHasComeDoesNotGoOn() {
        park(CROWD, 0, 60_000);
        node.underLock(wiring -> {
            node.evictPeer();
            wiring.segments.values().stream()
                    .filter(segment -> !segment.isDead())
                    .forEach(ThreadSegment::interruptJavaThread);
        });
        node.endBarrier();
        awaitAll(_ -> false);
        assertThat(wentOn).hasValue(0);
    }

    @Test
    void aLapsedBlanketWakesNoneButHoldsOneThatIsNotified() throws Exception {
        park(10, 0, 1_000);
        node.awaitTicks(12);
        assertThat(all(ThreadSegment::isDormant)).isTrue();
        node.hearCall(NOTIFIER, 0);
        AskVouchers question;
        do {
            question = (AskVouchers) node.next(AskVouchers.class);
        } while (question.threads().length == 0);
        node.awaitTicks(2);
        assertThat(wentOn).hasValue(0);

        node.hear(new Vouched(question.askedNanos(), new long[] {question.threads()[0], 60_000, 0}));
        while (wentOn.get() == 0) {
            node.awaitTicks(1);
        }
    }

    /** The peer's threads wait at the counter, at rest under a blanket of that length. Their own vouchers are over by then. */
    private void park(int threads, long pathFlags, long blanketMillis) {
        node.isSynchronized = true;
        node.hasMembers(2);
        node.unwindingMethod = frame -> await(frame, pathFlags);
        CallChain chain = LoneNode.fromPeer();
        chain.setQuietSoFar(true);
        for (int number = 1; number <= threads; number++) {
            ThreadId thread = new ThreadId(PEER, number);
            node.hear(
                    new Call(thread, 1, 0, chain, LoneNode.baggage(0, Bytes.NONE, 0), Op.INVOKE, COUNTER, Reply.EMPTY));
        }
        long[] atRest = LongStream.rangeClosed(1, threads)
                .map(number -> DeadlineMessages.change(number, true))
                .toArray();
        long[] briefly = LongStream.rangeClosed(1, threads)
                .flatMap(number -> LongStream.of(number, 500, 0))
                .toArray();
        while (!all(segment -> segment.place().isWaiting() && segment.lacksThread() && !segment.isActive())) {
            if (all(segment -> segment.place().isWaiting() && segment.isReported())) {
                node.hear(new Covered(System.nanoTime(), blanketMillis, 0, atRest));
            } else {
                node.hear(new Vouched(System.nanoTime(), briefly));
                node.awaitTicks(1);
            }
        }
        node.hear(new Vouched(System.nanoTime(), briefly)); // no question is left open
        node.skipSent();
    }

    /** What a woven {@code wait()} does. */
    private byte[] await(Frame frame, long pathFlags) {
        if (frame.segment.id.equals(NOTIFIER)) {
            node.threads.signal(COUNTER, false);
            return Reply.EMPTY;
        }
        try {
            if (frame.isRewinding()) {
                frame.skipRewinding();
                if (node.threads.resumeWait(frame) != Locking.Wait.GOES_ON) {
                    wentOn.incrementAndGet();
                    return Reply.EMPTY;
                }
            } else {
                frame.offerPath(FramePath.FIRST_PATH | pathFlags, null);
                if (node.threads.awaitOrUnwind(COUNTER, 0)) {
                    throw new AssertionError("it could not unwind");
                }
            }
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
        frame.beginUnwinding(List::of);
        frame.saveLocals(0, 0, 0, null, null);
        frame.endUnwinding();
        return Reply.UNWOUND.payload();
    }

    private boolean all(Predicate<ThreadSegment> test) {
        boolean[] holds = {false};
        node.underLock(wiring -> holds[0] = wiring.segments.values().stream().allMatch(test));
        return holds[0];
    }

    private void awaitAll(Predicate<ThreadSegment> test) {
        while (!all(test)) {
            node.awaitTicks(1);
        }
    }
}
