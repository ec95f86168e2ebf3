package dev.weft.controller.lease;

import dev.weft.loop.Loop;
import dev.weft.membership.LeasePath;
import dev.weft.membership.Timing;
import dev.weft.membership.process.ProcessId;
import dev.weft.membership.process.Processes;
import dev.weft.model.Address;
import dev.weft.net.Network;
import dev.weft.wire.In;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Processes on one fake clock and network. Events run one at a time, in an order that only the seed decides. */
final class World {
    static final long MILLI = Timing.MILLI;

    final Random random;
    long now;
    Runnable afterEachEvent = () -> {};

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final Map<Address, Host> listening = new HashMap<>();
    private final Map<ProcessId, Host> processes = new HashMap<>();
    private final Set<List<Address>> cuts = new HashSet<>();
    private long order;

    World(long seed) {
        random = new Random(seed);
    }

    void after(long nanos, Runnable task) {
        events.add(new Event(now + nanos, order++, task));
    }

    void run(long millis) {
        runUntil(millis, () -> false);
    }

    /** Returns the milliseconds that it took, and fails if that would be more than the limit. */
    long await(long limitMillis, BooleanSupplier condition) {
        long start = now;
        if (!runUntil(limitMillis, condition)) {
            throw new AssertionError("still not so after " + limitMillis + " ms");
        }
        return (now - start) / MILLI;
    }

    private boolean runUntil(long millis, BooleanSupplier condition) {
        long end = now + millis * MILLI;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().at > end) {
                now = end;
                return false;
            }
            Event event = events.remove();
            now = event.at;
            event.task.run();
            afterEachEvent.run();
        }
        return true;
    }

    /** Holds back what the first sends to the second. */
    void cut(Host from, Host to) {
        cuts.add(List.of(from.address, to.address));
    }

    void separate(Host one, Host other) {
        cut(one, other);
        cut(other, one);
    }

    void heal() {
        cuts.clear();
    }

    private boolean passes(Address from, Address to) {
        return cuts.isEmpty() || !cuts.contains(List.of(from, to));
    }

    boolean inTouch(Host one, Host other) {
        return one.runs() && other.runs() && passes(one.address, other.address) && passes(other.address, one.address);
    }

    private record Event(long at, long order, Runnable task) {}

    /** One run of a process. Its clock starts anywhere, and may be up to 4% fast or slow. */
    final class Host extends Part implements Processes {
        final Address address;
        final ProcessId id;
        boolean dead;
        boolean refuses;
        long framesSent;
        long bytesSent;
        long dials;

        /** A longer frame never reaches it, and holds up those behind it. */
        int longestFrame = Integer.MAX_VALUE;

        /** A cold process on a busy machine is slow to shake hands, and to get round to what it receives. */
        long handshakeMillis;

        long readingMillis;

        private final long clockOrigin = random.nextLong();
        private final double clockRate = 0.96 + 0.08 * random.nextDouble();
        private final Set<End> ends = new LinkedHashSet<>();
        private Part listener = this;
        private Function<Connection, Receiver> acceptor = _ -> new Deaf();
        private boolean paused;
        private final Part side = new Part() {
            @Override
            Host host() {
                return Host.this;
            }
        };
        final LeasePath leasePath = new LeasePath(side, side);

        Host(String name, String machine) {
            address = new Address(name, 1);
            id = new ProcessId(machine, processes.size() + 1L, 0);
            processes.put(id, this);
            listening.put(address, this);
        }

        /** New connections to that address reach this host. Open ones stay as they are. */
        void takeName(Address name) {
            listening.put(name, this);
        }

        boolean runs() {
            return !dead && !paused;
        }

        void kill() {
            dead = true;
            resetConnections();
        }

        void resetConnections() {
            List.copyOf(ends).forEach(end -> {
                end.close();
                end.part.execute(() -> end.receiver.closed("reset"));
            });
        }

        /** As behind a firewall that lets only its own connections through. */
        void closePort() {
            refuses = true;
            ends.stream().filter(end -> end.wasAccepted).toList().forEach(End::close);
        }

        void pause() {
            paused = true;
        }

        void resume() {
            paused = false;
            runHeld();
            side.runHeld();
        }

        /** Its main loop stands still, and its lease loop runs on. */
        void stall() {
            stalled = true;
        }

        void endStall() {
            stalled = false;
            resume();
        }

        @Override
        Host host() {
            return this;
        }

        @Override
        public boolean isGone(ProcessId process) {
            return id.sees(process) && processes.get(process).dead;
        }
    }

    /** One loop of a process, with its connections. */
    abstract class Part implements Loop, Network {
        final List<Runnable> held = new ArrayList<>();
        boolean stalled;

        abstract Host host();

        final void runHeld() {
            List<Runnable> due = List.copyOf(held);
            held.clear();
            due.forEach(this::run);
        }

        final void run(Runnable task) {
            if (host().runs() && !stalled) {
                task.run();
            } else if (!host().dead) {
                held.add(task);
            }
        }

        @Override
        public Held lock() {
            return () -> {};
        }

        @Override
        public long nanoTime() {
            return host().clockOrigin + (long) (now * host().clockRate);
        }

        @Override
        public void execute(Runnable task) {
            after(0, () -> run(task));
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            boolean[] cancelled = {false};
            after(
                    (long) (delayNanos / host().clockRate) + 2,
                    () -> run(() -> {
                        if (!cancelled[0]) {
                            task.run();
                        }
                    }));
            return () -> cancelled[0] = true;
        }

        @Override
        public void atBatchEnd(Runnable task) {
            execute(task);
        }

        @Override
        public Thread newThread(Runnable body, Gate gate) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void accept(Function<Connection, Receiver> newAcceptor) {
            host().acceptor = newAcceptor;
            host().listener = this;
        }

        @Override
        public Connection connect(Address to, Receiver receiver) {
            Host target = listening.get(to);
            host().dials++;
            End near = new End(this, receiver);
            End far = new End(target.listener, new Deaf());
            far.wasAccepted = true;
            near.other = far;
            far.other = near;
            if (target.refuses) {
                execute(() -> receiver.closed(REFUSED));
                return near;
            }
            if (host().handshakeMillis > 0 && passes(host().address, to) && !target.dead) {
                near.opensAt = now + host().handshakeMillis * MILLI;
                execute(receiver::reached);
            }
            near.transmit(() -> {
                far.receiver = target.acceptor.apply(far);
                far.transmit(receiver::opened);
            });
            if (target.dead) {
                far.close();
            }
            return near;
        }
    }

    /** One end of a connection. Like TCP, it keeps what it cannot deliver, in order. */
    private final class End implements Network.Connection {
        final Part part;
        final Host host;
        final ArrayDeque<Runnable> inFlight = new ArrayDeque<>();
        Network.Receiver receiver;
        End other;
        long opensAt;
        boolean wasAccepted;
        boolean isClogged;
        boolean closed;

        End(Part part, Network.Receiver receiver) {
            this.part = part;
            this.host = part.host();
            this.receiver = receiver;
            host.ends.add(this);
        }

        @Override
        public void send(byte[] frame, int offset, int length) {
            byte[] copy = Arrays.copyOfRange(frame, offset, offset + length);
            host.framesSent++;
            host.bytesSent += length;
            isClogged |= length > other.host.longestFrame;
            if (!closed && !isClogged) {
                transmit(() -> other.receiver.received(new In(copy)));
            }
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                host.ends.remove(this);
                transmit(() -> {
                    other.close();
                    other.receiver.closed("closed");
                });
            }
        }

        @Override
        public boolean isDelivered() {
            return inFlight.isEmpty() && passes(other.host.address, host.address);
        }

        void transmit(Runnable arrival) {
            inFlight.add(arrival);
            if (inFlight.size() == 1) {
                long delay = Math.max(0, opensAt - now) + other.host.readingMillis * MILLI;
                after(delay + 100_000 + random.nextInt(400_000), this::deliver);
            }
        }

        private void deliver() {
            if (!passes(host.address, other.host.address) && !other.closed) {
                after(200 * MILLI, this::deliver);
                return;
            }
            List<Runnable> arrivals = List.copyOf(inFlight);
            inFlight.clear();
            arrivals.forEach(arrival -> other.part.run(() -> {
                if (!other.closed) {
                    arrival.run();
                }
            }));
        }
    }

    static final class Deaf implements Network.Receiver {
        @Override
        public void received(In frame) {}

        @Override
        public void closed(String reason) {}
    }
}
