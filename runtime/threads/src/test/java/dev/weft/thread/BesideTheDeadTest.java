package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.fencing.FencingMessages.Dead;
import dev.weft.thread.fencing.FencingMessages.Stopped;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameReports;
import dev.weft.thread.state.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Writes made without the monitor, into a field that a dead thread has touched and that has not been put back yet. */
class BesideTheDeadTest {
    private final LoneNode node = new LoneNode();
    private final Function<Frame, Byte> read = node.method;

    @AfterEach
    void close() {
        node.close();
    }

    /** The barrier that would fence the thread stays open. */
    private void dieAfterReaching(boolean locked) throws Exception {
        node.openBarrier();
        node.method = frame -> {
            if (locked) {
                node.threads.enter(COUNTER);
            }
            frame.reach(1);
            node.kill(node.threads.current());
            return node.threads.call(COUNTER, Reply.EMPTY)[0];
        };
        ended(node.call());
    }

    private void fence() {
        node.endBarrier();
        node.awaitTicks(5);
    }

    private void assertKept(int value) throws Exception {
        node.method = read;
        assertThat(ended(node.call()).value()).isEqualTo((byte) value);
        assertThat(node.written()).isEqualTo((byte) value);
    }

    private static byte change(Frame frame, int value) {
        frame.reach(1);
        FrameReports.changing(frame, frame.body());
        ((Counter) frame.body()).value = (byte) value;
        return 0;
    }

    @Test
    void oneThatHasReturnedIsSaved() throws Exception {
        dieAfterReaching(false);
        node.method = frame -> change(frame, 5);
        ended(node.call());

        assertThat(node.written()).isEqualTo((byte) 5);
        fence();
        assertKept(5);
    }

    @Test
    void oneToWhatADeadHolderHasChangedFails() throws Exception {
        ended(node.call());
        CompletableFuture<Boolean> leave = new CompletableFuture<>();
        node.method = frame -> {
            node.threads.enter(COUNTER);
            change(frame, 3);
            node.kill(node.threads.current());
            leave.join();
            node.threads.exit(COUNTER);
            return 0;
        };
        ended(node.call());
        node.method = frame -> change(frame, 4);

        assertThat(ended(node.call()).thrown()).isInstanceOf(ThreadFailedError.class);
        leave.complete(true);
        fence();
        assertKept(0);
    }

    /** The holder is not fenced until its origin has answered. */
    @Test
    void alsoOnceThatHolderHasLeft() throws Exception {
        ended(node.call());
        ThreadId holder = new ThreadId(LoneNode.PEER, 1);
        node.method = frame -> {
            node.threads.enter(COUNTER);
            change(frame, 3);
            node.kill(holder);
            node.threads.exit(COUNTER);
            return 0;
        };
        node.hearCall(holder, 0);
        node.next(Dead.class);
        assertThat(((Dead) node.next(Dead.class)).answer()).isEqualTo(Dead.Answer.WHEN_STOPPED);
        node.method = frame -> change(frame, 4);

        assertThat(ended(node.call()).thrown()).isInstanceOf(ThreadFailedError.class);
        node.hear(new Stopped(holder, false));
        fence();
        assertKept(0);
    }

    @Test
    void oneIsNotOverwrittenByACallThatDiedBetweenTheBarrierAndItsStore() throws Exception {
        CompletableFuture<Boolean> dead = new CompletableFuture<>();
        CompletableFuture<Boolean> goOn = new CompletableFuture<>();
        CompletableFuture<Boolean> stored = new CompletableFuture<>();
        node.method = frame -> {
            FrameReports.assigning(frame, 1);
            node.kill(node.threads.current());
            dead.complete(true);
            goOn.join();
            ((Counter) frame.body()).value = 9;
            FrameReports.assigned(frame, 1);
            stored.complete(true);
            return 0;
        };
        node.call();
        dead.get();
        node.method = frame -> change(frame, 5);
        assertThat(ended(node.call()).thrown()).isNull();
        goOn.complete(true);
        stored.get();

        assertKept(5);
    }

    @Test
    void oneThatIsUnderWayIsNotUndone() throws Exception {
        dieAfterReaching(false);
        CompletableFuture<Boolean> changed = new CompletableFuture<>();
        CompletableFuture<Boolean> leave = new CompletableFuture<>();
        node.method = frame -> {
            change(frame, 6);
            changed.complete(true);
            leave.join();
            return 0;
        };
        Outcome writer = node.call();
        changed.get();
        fence();
        leave.complete(true);

        assertThat(ended(writer).thrown()).isNull();
        assertKept(6);
    }

    @Test
    void oneMadeThroughALocalVariableAfterACallIsSavedBesideADeadHolder() throws Exception {
        dieAfterReaching(true);
        node.method = frame -> {
            change(frame, 7);
            node.method = read;
            node.threads.call(COUNTER, Reply.EMPTY);
            FrameReports.changing(frame, frame.body());
            ((Counter) frame.body()).value = 8;
            return 0;
        };
        ended(node.call());

        assertThat(node.written()).isEqualTo((byte) 8);
        fence();
        assertKept(8);
    }

    @Test
    void oneMadeThroughALocalVariableAfterAnotherObjectsBlockIsSavedBesideADeadHolder() throws Exception {
        Ref other = Ref.of("Counter", "other");
        dieAfterReaching(true);
        node.method = frame -> {
            change(frame, 7);
            node.threads.checkpoint();
            node.threads.enter(other);
            node.threads.exit(other);
            FrameReports.changing(frame, frame.body());
            ((Counter) frame.body()).value = 8;
            return 0;
        };
        ended(node.call());

        assertThat(node.written()).isEqualTo((byte) 8);
        fence();
        assertKept(8);
    }
}
