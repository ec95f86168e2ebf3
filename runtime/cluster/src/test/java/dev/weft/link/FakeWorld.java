package dev.weft.link;

import dev.weft.loop.ThreadlessLoop;
import dev.weft.loop.TimerQueue;
import dev.weft.model.Address;
import dev.weft.net.Network;
import dev.weft.wire.In;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** One clock, and a network with random delays that can be reset or cut. Members listen at the port of their number. */
final class FakeWorld implements ThreadlessLoop {
    final List<End> ends = new ArrayList<>();

    /** Frames and connections vanish without a word. A connection that lost a frame stays silent for good. */
    boolean cut;

    private boolean hostsAccept;

    long bytesSent;

    /** Added to each trip, one way. */
    long delayMillis;

    /** Like {@link #cut}, for what the member at this port sends. */
    int mutedPort;

    /** The host of the member at this port takes frames, and the member never reads them. */
    int deafPort;

    /** The moments at which an end has sent: frames of one moment would share a packet. */
    long packets;

    /** The connections that have been dialled. Each would be a handshake. */
    int dials;

    private final Random random;
    private final TimerQueue timers = new TimerQueue();
    private final ArrayDeque<Runnable> batchEnd = new ArrayDeque<>();
    private final Map<Integer, Function<Network.Connection, Network.Receiver>> acceptors = new HashMap<>();
    private long now;

    FakeWorld(Random random) {
        this.random = random;
    }

    void runMillis(long millis) {
        long end = now + TimeUnit.MILLISECONDS.toNanos(millis);
        do {
            timers.runDue(now);
            while (!batchEnd.isEmpty()) {
                batchEnd.remove().run();
            }
            now += Math.min(end - now, timers.nanosUntilNext(now));
        } while (now < end);
    }

    /** Time passes and nothing runs. */
    void freezeMillis(long millis) {
        now += TimeUnit.MILLISECONDS.toNanos(millis);
    }

    long openConnections() {
        return ends.stream().filter(end -> end.open).count() / 2;
    }

    void resetAll() {
        for (End end : ends) {
            end.silent = true;
            schedule(random.nextInt(3_000_000), end::hangUp);
        }
        ends.clear();
    }

    /** From now on a dial is accepted by the other host even during a cut, as when only its process is slow. */
    void letHostsAccept() {
        hostsAccept = true;
    }

    Network network(int port) {
        return new Network() {
            @Override
            public Connection connect(Address address, Receiver receiver) {
                dials++;
                End near = new End(port);
                End far = new End(address.port());
                near.other = far;
                far.other = near;
                near.receiver = receiver;
                if (hostsAccept) {
                    execute(receiver::reached);
                }
                near.transmit(() -> {
                    far.transmit(receiver::opened);
                    far.receiver = acceptors.get(address.port()).apply(far);
                });
                return near;
            }

            @Override
            public void accept(Function<Connection, Receiver> acceptor) {
                acceptors.put(port, acceptor);
            }
        };
    }

    @Override
    public long nanoTime() {
        return now;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return timers.add(now, delayNanos, task);
    }

    @Override
    public void atBatchEnd(Runnable task) {
        batchEnd.add(task);
    }

    final class End implements Network.Connection {
        private End other;
        private Network.Receiver receiver;
        private boolean open = true;
        private boolean silent;
        private int undelivered;
        private long deliveries;
        private long lastArrival;
        private long lastSend = -1;
        private final int port;

        End(int port) {
            this.port = port;
            ends.add(this);
        }

        @Override
        public void send(byte[] frame, int offset, int length) {
            if (open) {
                bytesSent += length;
                packets += lastSend == now ? 0 : 1;
                lastSend = now;
                byte[] copy = Arrays.copyOfRange(frame, offset, offset + length);
                undelivered++;
                transmit(() -> {
                    undelivered--;
                    deliveries++;
                    if (other.port != deafPort) {
                        other.receiver.received(new In(copy));
                    }
                });
            }
        }

        @Override
        public boolean isDelivered() {
            return undelivered == 0;
        }

        @Override
        public long deliveries() {
            return deliveries;
        }

        @Override
        public void close() {
            open = false;
            transmit(other::hangUp);
        }

        private void hangUp() {
            if (open && receiver != null) {
                open = false;
                receiver.closed("reset");
            }
        }

        private void transmit(Runnable arrival) {
            lastArrival = Math.max(lastArrival, now + 1 + delayMillis * 1_000_000 + random.nextInt(2_000_000));
            schedule(lastArrival - now, () -> {
                silent |= cut || port == mutedPort;
                if (!silent && other.open) {
                    arrival.run();
                }
            });
        }
    }
}
