package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Stamp;
import dev.weft.model.ThreadId;
import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.wire.Bytes;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a head leaves a node ahead of its saves, and which records go with it. */
@Timeout(60)
class OverlappedSavesTest {
    private static final ThreadId VISITOR = new ThreadId(PEER, 1);

    @Test
    void aReturnToANodeLeavesAheadOfItsSaveWithItsRecord() throws Exception {
        try (LoneNode node = new LoneNode()) {
            prepareUnsavedWrite(node);
            node.hearCall(VISITOR, 0);
            assertThat(nextReturnsRecords(node)).containsExactly(Stamp.of(1, 2));
        }
    }

    @Test
    void aReturnToAClientWaitsForItsSaveAndHasNoRecord() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.peerIsClient = true;
            prepareUnsavedWrite(node);
            hearCall(node, 1, Bytes.NONE);
            assertReturnsOnlyAfterTheSave(node);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplyAwaitsItsSaveWithoutAThreadAndTakesAnInterruptAlong(boolean interrupted) throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.peerIsClient = true;
            prepareUnsavedWrite(node);
            node.hearCall(VISITOR, 0);
            AtomicBoolean waits = new AtomicBoolean();
            while (!waits.get()) {
                node.awaitTicks(1);
                node.underLock(wiring -> waits.set(wiring.segments.get(VISITOR).saveWait() != null));
            }
            node.underLock(
                    wiring -> assertThat(wiring.segments.get(VISITOR).thread()).isNull());

            if (interrupted) {
                node.hear(new Interrupt(VISITOR, PEER, 1, Bytes.NONE, Interrupt.Leg.TO_HEAD));
            }
            node.awaitTicks(1);
            assertThat(node.hasSent(Return.class)).isFalse();
            node.holdSaves(false);
            assertThat(((Return) node.next(Return.class)).baggage().interrupted())
                    .isEqualTo(interrupted);
        }
    }

    @Test
    void aWriteLogsTheRecordsThatItFollowsAndItsThreadCarriesThemOn() throws Exception {
        try (LoneNode node = new LoneNode()) {
            prepareUnsavedWrite(node);
            hearCall(node, 0, LoneNode.foreignRecord(1));
            assertThat(nextReturnsRecords(node)).containsExactlyInAnyOrder(LoneNode.FOREIGN, Stamp.of(1, 3));
            assertThat(node.guests).containsExactly(LoneNode.FOREIGN);
        }
    }

    @Test
    void makingAnObjectWaitsForNoSave() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.holdSaves(true);
            hearCall(node, 0, LoneNode.foreignRecord(1));
            assertThat(nextReturnsRecords(node)).containsExactlyInAnyOrder(LoneNode.FOREIGN, Stamp.of(1, 2));
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1300, false", "0, 1500, true", "1, 16000, false", "1, 17000, true"})
    void aLargeSetIsSavedBeforeItLeavesAndALargerOneIfOthersQueue(int contended, int bytes, boolean waits)
            throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            node.holdSaves(true);
            hearCall(node, contended, LoneNode.foreignRecord(bytes));
            if (waits) {
                assertReturnsOnlyAfterTheSave(node);
            } else {
                assertThat(nextReturnsRecords(node)).containsExactly(LoneNode.FOREIGN);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"4000, false", "4200, true"})
    void aNodeThatIsShortOfCoresLetsMoreLeaveUnsaved(int bytes, boolean waits) throws Exception {
        try (LoneNode node = LoneNode.shortOfCores()) {
            ended(node.call());
            node.holdSaves(true);
            hearCall(node, 0, LoneNode.foreignRecord(bytes));
            if (waits) {
                assertReturnsOnlyAfterTheSave(node);
            } else {
                assertThat(nextReturnsRecords(node)).containsExactly(LoneNode.FOREIGN);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"7, true", "8, false"})
    void aHolderOfTwoMonitorsTakesALargeSetAlong(long secondMonitor, boolean waits) throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            node.holdSaves(true);
            var chain = LoneNode.fromPeer();
            chain.push(LoneNode.PEER, 7);
            chain.push(LoneNode.PEER, secondMonitor);
            Baggage baggage = LoneNode.baggage(0, LoneNode.foreignRecord(1500));
            node.hear(new Call(VISITOR, 1, 0, chain, baggage, Op.INVOKE, COUNTER, Reply.EMPTY));
            if (waits) {
                assertReturnsOnlyAfterTheSave(node);
            } else {
                assertThat(nextReturnsRecords(node)).containsExactly(LoneNode.FOREIGN);
            }
        }
    }

    @Test
    void aWriteThatFollowsTooMuchWaitsUntilThatIsSaved() throws Exception {
        try (LoneNode node = new LoneNode()) {
            prepareUnsavedWrite(node);
            hearCall(node, 0, LoneNode.foreignRecord(17_000));
            node.awaitTicks(3);
            node.underLock(wiring -> wiring.segments.get(VISITOR).wake()); // any park may end for no reason
            node.awaitTicks(3);
            assertThat(node.written()).isZero();
            node.holdSaves(false);
            assertThat(nextReturnsRecords(node)).doesNotContain(LoneNode.FOREIGN);
            assertThat(node.written()).isOne();
        }
    }

    @Test
    void aReaderGetsTheUnsavedWriteOfAnObjectThatHasLeftTheHeap() throws Exception {
        try (LoneNode node = new LoneNode()) {
            prepareUnsavedWrite(node);
            node.hearCall(VISITOR, 0);
            List<Long> written = nextReturnsRecords(node);
            node.underLock(wiring -> assertThat(wiring.residents.get(COUNTER)).isNull());

            node.method = frame -> ((Counter) frame.body()).value;
            node.hearCall(new ThreadId(PEER, 2), 0);
            Return read = (Return) node.next(Return.class);
            assertThat(read.reply().payload()).containsExactly(1);
            assertThat(LoneNode.stamps(read.baggage().records())).isNotEmpty().isEqualTo(written);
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

    private static void hearCall(LoneNode node, int contended, byte[] records) {
        Baggage baggage = LoneNode.baggage(contended, records);
        node.hear(new Call(VISITOR, 1, 0, LoneNode.fromPeer(), baggage, Op.INVOKE, COUNTER, Reply.EMPTY));
    }

    private static void assertReturnsOnlyAfterTheSave(LoneNode node) throws InterruptedException {
        node.awaitTicks(3);
        assertThat(node.hasSent(Return.class)).isFalse();
        node.holdSaves(false);
        assertThat(nextReturnsRecords(node)).isEmpty();
    }

    private static List<Long> nextReturnsRecords(LoneNode node) throws InterruptedException {
        return LoneNode.stamps(((Return) node.next(Return.class)).baggage().records());
    }
}
