package dev.weft.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Address;
import dev.weft.net.Network;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** What a tool hears from a process that is no member just now. */
class InspectionDeskTest implements Network, Network.Connection {
    private final List<Receiver> receivers = new ArrayList<>();
    private final List<byte[]> frames = new ArrayList<>();
    private boolean isClosed;

    @Test
    void oneThatIsOnlyJoiningHasNoRows() {
        ask(true);
        assertThat(frames)
                .containsExactly(new Out().varint(7).varint(0).bool(true).toBytes());
        assertThat(isClosed).isFalse();
    }

    @Test
    void oneThatWasEvictedHangsUpSinceItMayStillHaveThreads() {
        ask(false);
        assertThat(frames).isEmpty();
        assertThat(isClosed).isTrue();
    }

    private void ask(boolean isNew) {
        new InspectionDesk(this, () -> 0, () -> isNew).accept(_ -> {
            throw new AssertionError("it took a tool for a member");
        });
        Out question = new Out().i32(Query.MAGIC).u8(Query.VERSION).varint(7);
        new Query.Measure().write(question);
        receivers.getFirst().received(new In(question.toBytes()));
    }

    @Override
    public Connection connect(Address address, Receiver receiver) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void accept(Function<Connection, Receiver> acceptor) {
        receivers.add(acceptor.apply(this));
    }

    @Override
    public void send(byte[] frame, int offset, int length) {
        frames.add(Arrays.copyOfRange(frame, offset, offset + length));
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
