package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Stamp;
import dev.weft.model.ThreadId;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Deps;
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
    private static final long UNSAVED = Stamp.of(1, 100);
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
            node.underLock(_ -> assertThat(resident.deps().any((_, stamp) -> stamp == UNSAVED))
                    .isTrue());
        }
    }

    private static Call visit() {
        Baggage baggage = new Baggage(
                false,
                false,
                false,
                false,
                false,
                0,
                0,
                Baggage.NONE,
                0,
                Deps.of(0, UNSAVED),
                Baggage.NONE,
                Reply.EMPTY,
                LoneNode.FOR_EVER);
        CallChain holding = new CallChain(1);
        holding.push(PEER, 77); // a return to a caller that holds a monitor waits for no save
        return new Call(VISITOR, 1, 0, holding, baggage, Op.INVOKE, COUNTER, Reply.EMPTY);
    }

    private static void visitThenInterrupt(LoneNode node, Function<Frame, Byte> visit) throws Exception {
        node.method = frame -> {
            node.underLock(wiring -> wiring.residents.use(frame.resident)); // an idle object forgets its visitors
            return 0;
        };
        ended(node.call());
        node.method = visit;
        node.hear(visit());
        Deps carriedOn = ((Return) node.next(Return.class)).baggage().deps();
        assertThat(carriedOn.any((_, stamp) -> stamp == UNSAVED)).isTrue();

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
        return interrupt.deps().any((_, stamp) -> stamp == UNSAVED);
    }
}
