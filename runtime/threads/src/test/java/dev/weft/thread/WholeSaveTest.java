package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameReports;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ResidentObject;
import dev.weft.wire.Bytes;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A call without the monitor changes the field that a holder has changed, and so saves the holder's work too. */
@Timeout(60)
class WholeSaveTest {
    private final CompletableFuture<ResidentObject> callIsIn = new CompletableFuture<>();
    private final CompletableFuture<Void> holderHasWritten = new CompletableFuture<>();
    private final CompletableFuture<Void> over = new CompletableFuture<>();

    @Test
    void theCallReturnsWhileTheHolderStays() throws Exception {
        try (LoneNode node = new LoneNode()) {
            assertThat(ended(callBesideAHolder(node, Bytes.NONE)).value()).isEqualTo((byte) 11);
            assertThat(node.written()).isEqualTo((byte) 11);
            node.underLock(_ -> assertThat(callIsIn.join().holder()).isNotNull());
            over.complete(null);
        }
    }

    @Test
    void itsSaveComesAfterTheHoldersEarlierReleases() throws Exception {
        try (LoneNode node = new LoneNode()) {
            Outcome call = callBesideAHolder(node, LoneNode.foreignRecord(1));
            while (node.written() != 11) {
                node.awaitTicks(1);
            }
            node.awaitTicks(3);
            assertThat(call.isDone())
                    .as("acknowledged before the holder's release is saved")
                    .isFalse();
            assertThat(node.guests).contains(LoneNode.FOREIGN);
            over.complete(null);
        }
    }

    /** The call is in the object first, so it has met nothing of the holder's on its way in. */
    private Outcome callBesideAHolder(LoneNode node, byte[] holdersReleases) throws Exception {
        ended(node.call());
        node.holdSaves(holdersReleases.length > 0);
        node.method = frame -> {
            callIsIn.complete(frame.resident);
            holderHasWritten.join();
            return add(frame, 1);
        };
        Outcome call = node.call();
        callIsIn.join();
        node.method = frame -> {
            node.threads.enter(COUNTER);
            add(frame, 10);
            holderHasWritten.complete(null);
            over.join();
            node.threads.exit(COUNTER);
            return 0;
        };
        Baggage baggage = LoneNode.baggage(0, holdersReleases);
        node.hear(new Call(new ThreadId(PEER, 1), 1, 0, LoneNode.fromPeer(), baggage, Op.INVOKE, COUNTER, Reply.EMPTY));
        return call;
    }

    private static byte add(Frame frame, int amount) {
        Counter counter = (Counter) frame.body();
        FrameReports.assigning(frame, 1);
        counter.value = (byte) (counter.value + amount);
        return counter.value;
    }
}
