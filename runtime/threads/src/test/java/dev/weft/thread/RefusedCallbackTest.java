package dev.weft.thread;

import static dev.weft.thread.LoneNode.NO_BAGGAGE;
import static dev.weft.thread.LoneNode.PEER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.message.Call;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.Outcome;
import java.lang.reflect.Field;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A call can be refused before it looks for its object, as when its arguments find no room. A second answer would be taken for the next call's. */
@Timeout(60)
class RefusedCallbackTest {
    @Test
    void aCallbackThatIsRefusedAtOnceIsAnsweredOnce() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Outcome outer = node.call();
            CallChain chain = ((Call) node.next(Call.class)).callChain();
            chain.push(PEER, 0);
            node.fillMemory();
            node.underLock(RefusedCallbackTest::fillRoom);
            node.hear(
                    new Call(outer.thread(), 2, 0, chain, NO_BAGGAGE, Op.INVOKE, LoneNode.COUNTER, new byte[100_000]));
            assertThat(((Return) node.next(Return.class)).reply().text()).contains("is full");

            node.awaitTicks(2);
            assertThat(node.hasSent(Return.class)).isFalse();
            node.hear(new Return(outer.thread(), NO_BAGGAGE, Reply.done(new byte[] {7})));
            assertThat(LoneNode.ended(outer).value()).isEqualTo((byte) 7);
        }
    }

    /** Real arguments would have to take a share of the heap, however large that is. */
    private static void fillRoom(Wiring wiring) {
        try {
            Object calls = field(wiring, "calls").get(wiring);
            Object transfers = field(calls, "transfers").get(calls);
            Object arguments = field(transfers, "arguments").get(transfers);
            field(arguments, "bytes").setLong(arguments, Long.MAX_VALUE / 2);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.toString(), e);
        }
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
