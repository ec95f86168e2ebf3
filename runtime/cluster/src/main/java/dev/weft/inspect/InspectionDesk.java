package dev.weft.inspect;

import dev.weft.loop.log.LoopLog;
import dev.weft.model.Address;
import dev.weft.net.Network;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Takes the connections of tools at a member's own port, and leaves all others to the member's links. */
public final class InspectionDesk implements Network {
    private static final Logger LOG = LoopLog.of(InspectionDesk.class);
    private static final int FRAME_BYTES = 64 << 10;

    private final Network network;
    private final LongSupplier incarnation;
    private final BooleanSupplier isNew;
    private Witness witness = (_, _) -> false;

    /** While {@code isNew} holds, the process has never been a member. It then answers with no rows, as incarnation 0. */
    public InspectionDesk(Network network, LongSupplier incarnation, BooleanSupplier isNew) {
        this.isNew = isNew;
        this.network = network;
        this.incarnation = incarnation;
    }

    public void consult(Witness newWitness) {
        witness = newWitness;
    }

    @Override
    public Connection connect(Address address, Receiver receiver) {
        return network.connect(address, receiver);
    }

    @Override
    public void accept(Function<Connection, Receiver> others) {
        network.accept(connection -> new Visitor(connection, others));
    }

    /** A connection whose first frame says whose it is. */
    private final class Visitor implements Receiver {
        private final Connection connection;
        private final Function<Connection, Receiver> others;
        private @Nullable Receiver other;

        Visitor(Connection connection, Function<Connection, Receiver> others) {
            this.connection = connection;
            this.others = others;
        }

        @Override
        public void received(In frame) {
            if (other == null && !isQuery(frame)) {
                other = others.apply(connection);
            }
            if (other != null) {
                other.received(frame);
            } else {
                serve(connection, frame);
            }
        }

        @Override
        public void closed(String reason) {
            if (other != null) {
                other.closed(reason);
            }
        }
    }

    private static boolean isQuery(In frame) {
        return frame.remaining() >= Integer.BYTES
                && new In(frame.array(), frame.position(), Integer.BYTES).i32() == Query.MAGIC;
    }

    private void serve(Connection connection, In frame) {
        long number;
        Query query;
        try {
            frame.skip(Integer.BYTES);
            int version = frame.u8();
            if (version != Query.VERSION) {
                throw new IllegalArgumentException("it speaks version " + version + ", not " + Query.VERSION);
            }
            number = frame.varint();
            query = Query.read(frame);
        } catch (IllegalArgumentException e) {
            LOG.warn("Refused a tool's question; use the tool of this release: {}", e.getMessage());
            connection.close();
            return;
        }
        Frames answer = new Frames(connection, number, incarnation.getAsLong());
        if (isNew.getAsBoolean()) {
            answer.end();
        } else if (!witness.answer(query, answer)) {
            connection.close();
        }
    }

    private static final class Frames implements Witness.Answer {
        private final Connection connection;
        private final Out frame = new Out();
        private final int header;

        Frames(Connection connection, long number, long incarnation) {
            this.connection = connection;
            this.header = frame.varint(number).varint(incarnation).bool(false).size();
        }

        @Override
        public void add(Writable row) {
            row.write(frame);
            if (frame.size() >= FRAME_BYTES) {
                connection.send(frame.array(), 0, frame.size());
                frame.truncate(header);
            }
        }

        @Override
        public void end() {
            frame.array()[header - 1] = 1;
            connection.send(frame.array(), 0, frame.size());
        }
    }
}
