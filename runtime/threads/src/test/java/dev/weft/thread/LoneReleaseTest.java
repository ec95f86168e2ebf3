package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameReports;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ResidentObject;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A body is loaded, and a release is encoded, with nobody kept out. Neither may count if another thread has come between. */
@Timeout(60)
class LoneReleaseTest {
    private final CompletableFuture<Void> hasBegun = new CompletableFuture<>();
    private final CompletableFuture<Void> mayGoOn = new CompletableFuture<>();

    @Test
    void aHolderThatIsAloneNeedsNoSave() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            AtomicInteger drafts = new AtomicInteger();
            node.afterDrafting = drafts::incrementAndGet;
            int saves = node.saves.get();

            node.method = frame -> addInHold(node, frame, 3);
            ended(node.call());

            assertThat(node.written()).isEqualTo((byte) 3);
            assertThat(drafts).hasValue(1);
            assertThat(node.saves).hasValue(saves);
        }
    }

    @Test
    void aDraftDoesNotOverwriteWhatACallHasSavedSince() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            node.afterDrafting = this::stopOnce;
            node.isSynchronized = true;
            node.method = frame -> add(frame, 10);
            Outcome holder = node.call();
            hasBegun.get();

            node.isSynchronized = false;
            node.method = frame -> add(frame, 1);
            ended(node.call());
            mayGoOn.complete(null);
            ended(holder);

            assertThat(node.written()).isEqualTo((byte) 11);
        }
    }

    @Test
    void aBodyThatWasLoadedAheadGivesWayToALaterState() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            node.afterLoadingAhead = this::stopOnce;
            CompletableFuture<ResidentObject> resident = new CompletableFuture<>();
            node.method = frame -> {
                resident.complete(frame.resident);
                return addInHold(node, frame, 1);
            };
            Outcome slow = node.call();
            hasBegun.get();

            ended(node.call());
            node.underLock(_ -> resident.join().dropBody());
            mayGoOn.complete(null);
            ended(slow);

            assertThat(node.written()).isEqualTo((byte) 2);
        }
    }

    private void stopOnce() {
        if (hasBegun.complete(null)) {
            mayGoOn.join();
        }
    }

    private static byte addInHold(LoneNode node, Frame frame, int amount) {
        node.threads.enter(COUNTER);
        add(frame, amount);
        node.threads.exit(COUNTER);
        return 0;
    }

    private static byte add(Frame frame, int amount) {
        Counter counter = (Counter) frame.body();
        FrameReports.assigning(frame, 1);
        counter.value = (byte) (counter.value + amount);
        return counter.value;
    }
}
