package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.ThreadFailedError;
import dev.weft.thread.call.CallMessages.Piece;
import dev.weft.thread.call.CallMessages.PieceTaken;
import dev.weft.thread.call.LargeTransfers;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.Outcome;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The peer owns the counter, and takes pieces only when the test says so. */
@Timeout(120)
class LargeTransfersTest {
    private final LoneNode node = new LoneNode();
    private final byte[] large = new byte[100 * LargeTransfers.PIECE_BYTES + 1];

    @BeforeEach
    void giveTheCounterAway() {
        new Random(1).nextBytes(large);
        node.handOver();
    }

    @AfterEach
    void close() {
        node.close();
    }

    private Outcome call(byte[] request) {
        return node.threads.start(null, () -> node.threads.call(LoneNode.COUNTER, request), _ -> Reply.EMPTY);
    }

    private Message next() throws InterruptedException {
        return node.next(Piece.class, Call.class);
    }

    @Test
    void aSmallCallOvertakesALargeOneWhichCanBeInterruptedMeanwhile() throws Exception {
        Outcome slow = call(large);
        ByteArrayOutputStream arrived = new ByteArrayOutputStream();
        for (int i = 0; i < LargeTransfers.WINDOW; i++) {
            arrived.writeBytes(((Piece) next()).bytes());
        }
        node.underLock(wiring -> {
            var _ = wiring.interrupts.send(slow.thread());
        });
        call(new byte[] {7});
        assertThat(((Call) next()).payload()).containsExactly(7);

        node.hear(new PieceTaken());
        Message message = next();
        for (; message instanceof Piece piece; message = next()) {
            arrived.writeBytes(piece.bytes());
            node.hear(new PieceTaken());
        }
        assertThat(Arrays.mismatch(arrived.toByteArray(), large)).isEqualTo(-1);
        assertThat(((Call) message).payload()).isEmpty();
        assertThat(((Call) message).baggage().interrupted()).isTrue();
    }

    @Test
    void aResultIsPutTogetherFromItsPieces() throws Exception {
        Outcome outcome = call(new byte[1]);
        node.next(Call.class);
        node.hear(new Piece(outcome.thread(), true, new byte[] {1, 2}));
        node.hear(new Piece(outcome.thread(), false, new byte[] {3}));
        node.hear(new Return(outcome.thread(), LoneNode.NO_BAGGAGE, Reply.DONE));

        assertThat((byte[]) LoneNode.ended(outcome).value()).containsExactly(1, 2, 3);
    }

    @Test
    void aPeerThatTakesNothingFailsTheThreadAndIsToldToDropItsPieces() throws Exception {
        Outcome outcome = call(large);

        assertThat(LoneNode.ended(outcome).thrown()).isInstanceOf(ThreadFailedError.class);
        Piece last;
        do {
            last = (Piece) next();
        } while (last.bytes().length > 0);
        assertThat(last.thread()).isEqualTo(outcome.thread());
    }
}
