package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Stamp;
import dev.weft.model.ThreadId;
import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.causality.SaveMessages.AskSaved;
import dev.weft.thread.causality.SaveMessages.TellSaved;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Deps;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.ThreadSegment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** When a head leaves a node ahead of its saves, and how the news follows it. */
@Timeout(60)
class OverlappedSavesTest {
    private static final ThreadId VISITOR = new ThreadId(PEER, 1);

    @Test
    void aReturnToAMonitorsHolderLeavesAheadOfItsSaveAndTheNoticeFollowsUnasked() throws Exception {
        try (LoneNode node = new LoneNode()) {
            prepareUnsavedWrite(node);
            callHoldingAMonitor(node, VISITOR);
            Deps deps = ((Return) node.next(Return.class)).baggage().deps();
            assertThat(deps.size()).isEqualTo(1);

            node.holdSaves(false);
            long[] pairs;
            do {
                pairs = ((TellSaved) node.next(TellSaved.class)).pairs();
            } while (pairs[1] < deps.stamp(0));
            assertThat(pairs).containsExactly(0, deps.stamp(0));
        }
    }

    @Test
    void aReturnThatHasNothingToOverlapWithWaitsForItsSave() throws Exception {
        try (LoneNode node = new LoneNode()) {
            prepareUnsavedWrite(node);
            node.hearCall(VISITOR, 0);
            while (node.written() != 1) {
                node.awaitTicks(1);
            }
            node.awaitTicks(3);
            assertThat(node.hasSent(Return.class)).isFalse();
            node.holdSaves(false);
            assertThat(((Return) node.next(Return.class)).baggage().deps().isEmpty())
                    .isTrue();
        }
    }

    @Test
    void aCallOnAQuietLinkWaitsForItsSavesUnlessOthersQueueBehindIt() throws Exception {
        for (boolean holds : new boolean[] {true, false}) {
            try (LoneNode node = new LoneNode()) {
                node.handOver();
                Deps unsaved = Deps.of(0, Stamp.of(1, 100));
                node.threads.start(
                        null,
                        () -> {
                            node.underLock(wiring -> {
                                ThreadSegment segment = node.threads.segment();
                                segment.headArrives(LoneNode.baggage(holds ? 1 : 0, unsaved), false);
                            });
                            return node.threads.call(COUNTER, Reply.EMPTY);
                        },
                        _ -> Reply.EMPTY);
                if (!holds) {
                    node.next(AskSaved.class);
                    assertThat(node.hasSent(Call.class)).isFalse();
                    node.hear(new TellSaved(new long[] {0, unsaved.stamp(0)}));
                }
                assertThat(((Call) node.next(Call.class)).baggage().deps().size())
                        .isEqualTo(holds ? 1 : 0);
            }
        }
    }

    @Test
    void aReaderDependsOnTheUnsavedWriteOfAnObjectThatHasLeftTheHeap() throws Exception {
        try (LoneNode node = new LoneNode()) {
            prepareUnsavedWrite(node);
            callHoldingAMonitor(node, VISITOR);
            long stamp = ((Return) node.next(Return.class)).baggage().deps().stamp(0);
            node.underLock(wiring -> assertThat(wiring.residents.get(COUNTER)).isNull());

            node.method = frame -> ((Counter) frame.body()).value;
            callHoldingAMonitor(node, new ThreadId(PEER, 2));
            Return read = (Return) node.next(Return.class);
            assertThat(read.reply().payload()).containsExactly(1);
            assertThat(read.baggage().deps().stamp(0)).isEqualTo(stamp);
        }
    }

    private static void prepareUnsavedWrite(LoneNode node) throws Exception {
        ended(node.call()); // makes the counter
        node.holdSaves(true);
        node.method = frame -> {
            frame.written |= 1;
            ((Counter) frame.body()).value = 1;
            return 0;
        };
    }

    private static void callHoldingAMonitor(LoneNode node, ThreadId thread) {
        CallChain callChain = new CallChain(1);
        callChain.push(PEER, 77);
        node.hear(new Call(thread, 1, 0, callChain, LoneNode.NO_BAGGAGE, Op.INVOKE, COUNTER, Reply.EMPTY));
    }
}
