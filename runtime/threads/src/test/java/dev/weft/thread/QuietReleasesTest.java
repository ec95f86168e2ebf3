package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.interrupt.InterruptMessages.HeadStatus;
import dev.weft.thread.interrupt.InterruptMessages.ToHead;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Monitor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Roundabout ways in which the outside could learn of a release that is not saved. */
@Timeout(60)
class QuietReleasesTest {
    private static final ThreadId WRITER = new ThreadId(PEER, 1);
    private static final ThreadId READER = new ThreadId(PEER, 2);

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

    private static byte write(Frame frame) {
        frame.written |= 1;
        ((Counter) frame.body()).value = 1;
        return 0;
    }

    private void releaseAWrite() throws InterruptedException {
        node.method = QuietReleasesTest::write;
        node.hearCall(WRITER, 0);
        node.next(Return.class);
    }

    private void awaitUnderLock(BooleanSupplier condition) {
        for (AtomicBoolean holds = new AtomicBoolean(); !holds.get(); node.awaitTicks(1)) {
            node.underLock(_ -> holds.set(condition.getAsBoolean()));
        }
    }

    @Test
    void codeThatALoadRunsReachesTheOutsideOnlyAfterTheSave() throws Exception {
        releaseAWrite();
        CompletableFuture<Boolean> loading = new CompletableFuture<>();
        CompletableFuture<Boolean> outside = new CompletableFuture<>();
        node.whileLoading = () -> {
            loading.complete(true);
            node.threads.expose();
            outside.complete(true);
        };
        node.hearCall(READER, 0);
        loading.get();
        node.awaitTicks(3);
        assertThat(outside).isNotDone();
        node.holdSaves(false);
        outside.get();
    }

    @Test
    void aThreadIsSeenToWaitOnlyOnceItsReleaseIsSaved() throws Exception {
        CompletableFuture<Frame> inside = new CompletableFuture<>();
        node.method = frame -> {
            node.threads.enter(COUNTER);
            write(frame);
            inside.complete(frame);
            try {
                node.threads.await(COUNTER, 0);
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
            return 0;
        };
        node.hearCall(WRITER, 0);
        Frame waiter = inside.get();
        awaitUnderLock(() -> waiter.segment.place() == Monitor.Place.WAITING);

        node.hear(new ToHead(WRITER, PEER, 1));
        assertThat(((HeadStatus) node.next(HeadStatus.class)).state()).isEqualTo(Thread.State.RUNNABLE);
        node.hear(new ToHead(WRITER, PEER, 2));
        node.holdSaves(false);
        assertThat(((HeadStatus) node.next(HeadStatus.class)).state()).isEqualTo(Thread.State.WAITING);
    }

    @Test
    void aFailedReaderTakesAlongWhatItHasSeen() throws Exception {
        CompletableFuture<Frame> inside = new CompletableFuture<>();
        CompletableFuture<Boolean> written = new CompletableFuture<>();
        CompletableFuture<Boolean> dependsOnIt = new CompletableFuture<>();
        node.method = frame -> {
            inside.complete(frame);
            written.join();
            node.kill(frame.segment.id);
            frame.hasRead = true;
            return ((Counter) frame.body()).value;
        };
        var _ = node.threads.start(
                null,
                () -> {
                    try {
                        return node.threads.call(COUNTER, Reply.EMPTY);
                    } finally {
                        node.underLock(wiring -> dependsOnIt.complete(
                                !wiring.sets.isSaved(inside.join().segment.deps())));
                    }
                },
                _ -> Reply.EMPTY);
        inside.get();
        releaseAWrite();
        written.complete(true);
        assertThat(dependsOnIt.get()).isTrue();
    }
}
