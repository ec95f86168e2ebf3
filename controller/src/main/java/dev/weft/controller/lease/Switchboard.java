package dev.weft.controller.lease;

import dev.weft.loop.Loop;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.ToController;
import dev.weft.net.Network;
import dev.weft.wire.In;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller has one port, which belongs to its lease loop. Renewals are answered there. Every other frame is passed to the main
 * loop, which sees an ordinary connection.
 */
final class Switchboard {
    private static final Logger log = LoggerFactory.getLogger(Switchboard.class);

    /** While more than this waits for the main loop, frames are dropped. Whoever sent them repeats what has had no effect. */
    private static final long MOST_WAITING_BYTES = 32 << 20;

    /** Gets a connection on the main loop, with its place in the order of arrival. */
    interface Acceptor {
        Network.Receiver accept(Network.Connection connection, long arrival);
    }

    private final Loop leaseLoop;
    private final Loop main;
    private final Grants grants;
    private final Acceptor acceptor;
    private final AtomicLong waitingBytes = new AtomicLong();
    private final AtomicLong sentBytes = new AtomicLong();
    private long arrivals;

    Switchboard(Loop leaseLoop, Loop main, Grants grants, Acceptor acceptor) {
        this.leaseLoop = leaseLoop;
        this.main = main;
        this.grants = grants;
        this.acceptor = acceptor;
    }

    Function<Network.Connection, Network.Receiver> acceptor() {
        return connection -> new Caller(connection, ++arrivals);
    }

    /** To members and tools, so far. Any thread may ask. */
    long sentBytes() {
        return sentBytes.get();
    }

    /** It receives on the lease loop. Either loop may send on it. */
    private final class Caller implements Network.Receiver, Network.Connection {
        private final Network.Connection connection;
        private final long arrival;
        private final Grants.Line line = new Grants.Line(this);
        private boolean hasPassedOn;

        // Only the main loop uses these.
        private Network.@Nullable Receiver receiver;
        private boolean isClosed;

        Caller(Network.Connection connection, long arrival) {
            this.connection = connection;
            this.arrival = arrival;
        }

        @Override
        public void received(In frame) {
            int start = frame.position();
            try {
                int tag = Encodings.tag(frame);
                if (!ToController.isForLeaseLoop(tag)) {
                    frame.rewind(start);
                    passOn(frame.raw(frame.remaining()));
                    return;
                }
                switch (ToController.read(tag, frame)) {
                    case ToController.Renew renew -> grants.renew(line, renew);
                    case ToController.Stalled stalled -> grants.stalled(stalled);
                    default -> throw new IllegalStateException("message type " + tag + " is not for the lease loop");
                }
            } catch (IllegalArgumentException e) {
                log.warn("Dropping a connection: {}", e.getMessage());
                connection.close();
                closed("bad message");
            }
        }

        private void passOn(byte[] frame) {
            if (waitingBytes.get() > MOST_WAITING_BYTES) {
                return;
            }
            hasPassedOn = true;
            waitingBytes.addAndGet(frame.length);
            main.execute(() -> {
                waitingBytes.addAndGet(-frame.length);
                if (!isClosed) {
                    receiver = receiver == null ? acceptor.accept(this, arrival) : receiver;
                    receiver.received(new In(frame));
                }
            });
        }

        @Override
        public void closed(String reason) {
            grants.closed(line);
            if (hasPassedOn) {
                main.execute(() -> {
                    if (!isClosed && receiver != null) {
                        isClosed = true;
                        receiver.closed(reason);
                    }
                });
            }
        }

        @Override
        public void send(byte[] frame, int offset, int length) {
            sentBytes.addAndGet(length);
            try (var _ = leaseLoop.lock()) {
                connection.send(frame, offset, length);
            }
        }

        /** Only the main loop calls this. */
        @Override
        public void close() {
            isClosed = true;
            try (var _ = leaseLoop.lock()) {
                connection.close();
                grants.closed(line);
            }
        }
    }
}
