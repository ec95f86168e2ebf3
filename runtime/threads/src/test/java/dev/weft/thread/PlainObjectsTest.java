package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameReports;
import dev.weft.thread.state.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A call without the monitor has a part of a plain object in hand, and then a holder changes that part. */
@Timeout(60)
class PlainObjectsTest {
    private final LoneNode node = new LoneNode();
    private final CompletableFuture<Void> readerIsIn = new CompletableFuture<>();
    private final CompletableFuture<Void> readerGoesOn = new CompletableFuture<>();
    private final CompletableFuture<Void> holderHasWritten = new CompletableFuture<>();
    private final CompletableFuture<Void> holderGoesOn = new CompletableFuture<>();

    @AfterEach
    void close() {
        readerGoesOn.complete(null);
        holderGoesOn.complete(null);
        node.close();
    }

    @Test
    void theReaderCostsNoSaveAndStopsNoRelease() throws Exception {
        Outcome reader = read(_ -> {});
        int saves = node.saves.get();
        holderGoesOn.complete(null);
        ended(hold());
        assertThat(node.written()).isEqualTo((byte) 10);

        readerGoesOn.complete(null);
        ended(reader);
        assertThat(node.saves).hasValue(saves);
    }

    @Test
    void aReaderThatIsInWhenTheObjectStopsBeingPlainSavesNothingOfTheHold() throws Exception {
        Outcome reader = read(frame -> FrameReports.endingPlain(frame.resident));
        hold();
        readerGoesOn.complete(null);
        ended(reader);
        assertThat(node.written()).isZero();
    }

    @Test
    void whatItChangesFromThenOnIsSavedThoughItMarksNothingAnew() throws Exception {
        Outcome reader = read(frame -> {
            FrameReports.endingPlain(frame.resident);
            ((Counter) frame.body()).value = 7;
        });
        readerGoesOn.complete(null);
        ended(reader);
        assertThat(node.written()).isEqualTo((byte) 7);
    }

    @Test
    void aReaderThatDiesLeavesNothingToSave() throws Exception {
        Outcome reader = read(frame -> frame.segment.checkAlive());
        hold();
        node.kill(reader.thread());
        readerGoesOn.complete(null);
        ended(reader);
        node.awaitTicks(3);
        assertThat(node.written()).isZero();
    }

    @Test
    void anotherCallsDeathDoesNotMakeTheReaderAWriter() throws Exception {
        Outcome reader = read(_ -> {});
        CompletableFuture<Void> otherIsIn = new CompletableFuture<>();
        node.method = _ -> {
            otherIsIn.complete(null);
            holderGoesOn.join();
            return 0;
        };
        Outcome other = node.call();
        otherIsIn.get();
        hold();
        node.kill(other.thread());
        readerGoesOn.complete(null);
        ended(reader);
        assertThat(node.written()).isZero();
    }

    private Outcome read(Consumer<Frame> then) throws Exception {
        node.isPlain = true;
        ended(node.call());
        node.method = frame -> {
            frame.reach(1);
            readerIsIn.complete(null);
            readerGoesOn.join();
            then.accept(frame);
            return 0;
        };
        Outcome reader = node.call();
        readerIsIn.get();
        return reader;
    }

    private Outcome hold() throws Exception {
        node.method = frame -> {
            node.threads.enter(COUNTER);
            frame.reach(1);
            ((Counter) frame.body()).value = 10;
            holderHasWritten.complete(null);
            holderGoesOn.join();
            node.threads.exit(COUNTER);
            return 0;
        };
        Outcome holder = node.call();
        holderHasWritten.get();
        return holder;
    }
}
