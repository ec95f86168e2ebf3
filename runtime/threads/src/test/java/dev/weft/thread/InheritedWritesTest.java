package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A visitor passes through an object with an unsaved write behind it. Then another thread interrupts from in there. */
@Timeout(60)
class InheritedWritesTest {
    private static final ThreadId VISITOR = new ThreadId(PEER, 1);
    private static final ThreadId TARGET = new ThreadId(PEER, 2);

    @Test
    void anInterruptDoesNotCarryTheWriteOfAVisitorThatLeftNothing() throws Exception {
        try (LoneNode node = new LoneNode()) {
            visitThenInterrupt(node, _ -> 0);
            assertThat(carriesTheWrite(node)).isFalse();
        }
    }

    @Test
    void itDoesIfTheVisitorTookTheMonitor() throws Exception {
        try (LoneNode node = new LoneNode()) {
            visitThenInterrupt(node, _ -> {
                node.threads.enter(COUNTER);
                node.threads.exit(COUNTER);
                return 0;
            });
            assertThat(carriesTheWrite(node)).isTrue();
        }
    }

    @Test
    void itDoesIfTheVisitorMayHaveChangedTheObject() throws Exception {
        try (LoneNode node = new LoneNode()) {
            visitThenInterrupt(node, frame -> {
                frame.reached |= 1;
                return 0;
            });
            assertThat(carriesTheWrite(node)).isTrue();
        }
    }

    @Test
    void aVisitorThatWritesAndDiesLeavesItsDependencies() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            node.holdSaves(true);
            CompletableFuture<ResidentObject> visited = new CompletableFuture<>();
            node.method = frame -> {
                frame.written |= 1;
                node.kill(VISITOR);
                visited.complete(frame.resident);
                return 0;
            };
            node.hear(visit());
            ResidentObject resident = visited.join();
            for (AtomicBoolean left = new AtomicBoolean(); !left.get(); node.awaitTicks(1)) {
                node.underLock(_ -> left.set(resident.frames.first() == null));
            }
            node.underLock(
                    wiring -> assertThat(wiring.sets.isSaved(resident.deps())).isFalse());
        }
    }

    private static Call visit() {
        Baggage baggage = LoneNode.baggage(0, LoneNode.foreignRecord(1));
        return new Call(VISITOR, 1, 0, LoneNode.fromPeer(), baggage, Op.INVOKE, COUNTER, Reply.EMPTY);
    }

    private static void visitThenInterrupt(LoneNode node, Function<Frame, Byte> visit) throws Exception {
        ended(node.call());
        node.holdSaves(true);
        node.method = visit;
        node.hear(visit());
        assertThat(LoneNode.stamps(((Return) node.next(Return.class)).baggage().records()))
                .contains(LoneNode.FOREIGN);

        node.method = _ -> {
            node.threads.interrupt(TARGET);
            return 0;
        };
        node.call();
    }

    /** The write is never saved, so an interrupt that waited for it would not come. */
    private static boolean carriesTheWrite(LoneNode node) throws InterruptedException {
        Interrupt interrupt = (Interrupt) node.next(Interrupt.class);
        assertThat(interrupt.thread()).isEqualTo(TARGET);
        return LoneNode.stamps(interrupt.records()).contains(LoneNode.FOREIGN);
    }
}
