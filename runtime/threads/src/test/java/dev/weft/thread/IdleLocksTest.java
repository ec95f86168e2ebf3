package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.FOREIGN;
import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static dev.weft.thread.LoneNode.stamps;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.resident.LoanMessages.LoanWrite;
import dev.weft.wire.Out;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A hold that changes nothing makes no record. The next holder must still get all that the last one had released. */
@Timeout(60)
class IdleLocksTest {
    private final LoneNode node = new LoneNode();

    @BeforeEach
    void makeTheCounter() throws Exception {
        ended(node.call());
        node.holdSaves(true);
    }

    @AfterEach
    void close() {
        node.close();
    }

    /** A thread with an unsaved record of another shard does that under the monitor. */
    private void hold(Runnable inside) throws InterruptedException {
        node.method = _ -> {
            node.threads.enter(COUNTER);
            inside.run();
            node.threads.exit(COUNTER);
            return 0;
        };
        Baggage baggage = LoneNode.baggage(0, LoneNode.foreignRecord(1));
        node.hear(new Call(new ThreadId(PEER, 1), 1, 0, LoneNode.fromPeer(), baggage, Op.INVOKE, COUNTER, Reply.EMPTY));
    }

    private List<Long> recordsOfTheNextCaller() throws InterruptedException {
        node.method = _ -> (byte) 0;
        node.hearCall(new ThreadId(PEER, 2), 0);
        return stamps(((Return) node.next(Return.class)).baggage().records());
    }

    private void assertGoesHomeWithTheRecord() throws InterruptedException {
        LoanWrite sent = (LoanWrite) node.next(LoanWrite.class);
        assertThat(sent.giveBack()).isTrue();
        assertThat(stamps(sent.followed())).containsExactly(FOREIGN);
    }

    @Test
    void afterTheObjectHasLeftTheHeap() throws Exception {
        hold(() -> {});
        node.next(Return.class);
        node.underLock(wiring -> assertThat(wiring.residents.get(COUNTER)).isNull());
        assertThat(recordsOfTheNextCaller()).containsExactly(FOREIGN);
    }

    @Test
    void whenItsShardMovesAfterTheHold() throws Exception {
        hold(() -> {});
        node.next(Return.class);
        node.handOver();
        assertGoesHomeWithTheRecord();
    }

    @Test
    void whenItsShardMovesDuringTheHold() throws Exception {
        hold(node::handOver);
        assertGoesHomeWithTheRecord();
    }

    @Test
    void afterABorrowerHasGivenItBack() throws Exception {
        Out note = new Out();
        COUNTER.write(note);
        node.underLock(
                wiring -> wiring.loans.serving(0, note.varint(PEER).varint(1).toBytes()));
        node.hear(new LoanWrite(1, COUNTER, 1, true, LoneNode.foreignRecord(1), null));
        assertThat(recordsOfTheNextCaller()).containsExactly(FOREIGN);
    }
}
