package dev.weft.thread;

import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.call.Settling.Known;
import dev.weft.thread.call.Settling.Settled;
import dev.weft.thread.fencing.PointerMessages.Doubt;
import dev.weft.thread.fencing.PointerMessages.Release;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Follow;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Passed;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What follows a call reaches it, wherever it has travelled. The simulation has the races that need more members. */
@Timeout(60)
class TravellingCallsTest {
    private static final ThreadId VISITOR = new ThreadId(PEER, 1);

    private static Interrupt chasing(ThreadId thread) {
        return new Interrupt(thread, PEER, 1, Bytes.NONE, Interrupt.Leg.TO_CHAIN);
    }

    /** The first copy may still be among the pointers, which are now let go. */
    @Test
    void aBaseThatPointsPastItsPointersSendsAChasingInterruptAgain() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            node.call();
            Call call = (Call) node.next(Call.class);
            ThreadId thread = call.thread();
            node.hear(chasing(thread));
            assertThat(node.next(Follow.class)).isEqualTo(new Follow(thread, call.depth(), 0, chasing(thread)));

            Passed passed = Passed.NONE.leaving(PEER, call.depth(), 0).leaving(3, call.depth(), 1);
            node.hear(new Settled(thread, call.depth(), 2, passed));

            assertThat(((Follow) node.next(Follow.class)).inner()).isInstanceOf(Known.class);
            assertThat(node.hasSent(Follow.class)).as("a second copy").isTrue();
            assertThat(node.next(Follow.class)).isEqualTo(new Follow(thread, call.depth(), 2, chasing(thread)));
        }
    }

    @Test
    void aPointerPassesOnWhatFollowsItsCall() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.underLock(wiring -> wiring.threadParts().fencing().pointers.add(VISITOR, 1, 4, 3, PEER, 5));

            node.hear(new Follow(VISITOR, 1, 4, chasing(VISITOR)));

            assertThat(node.hasSent(Follow.class)).isTrue();
            Follow passedOn = (Follow) node.next(Follow.class);
            assertThat(passedOn.hop()).isEqualTo(5);
        }
    }

    @Test
    void aDrainWaitsForAPointerAndHasItAskItsBase() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.underLock(wiring -> wiring.threadParts().fencing().pointers.add(VISITOR, 1, 4, PEER, SELF + 2, 5));
            assertThat(holdsUpADrain(node)).isTrue();
            assertThat(node.next(Doubt.class)).isEqualTo(new Doubt(VISITOR, 1, 4, SELF + 2, 5));

            Out named = new Out();
            VISITOR.write(named);
            Message release = new Release(named.varint(1).varint(4));
            node.hear(release);

            assertThat(holdsUpADrain(node)).isFalse();
        }
    }

    private static boolean holdsUpADrain(LoneNode node) {
        AtomicBoolean holds = new AtomicBoolean();
        node.underLock(
                wiring -> holds.set(wiring.threadParts().fencing().pointers.holdUpADrain()));
        return holds.get();
    }
}
