package dev.weft.sim.world;

import dev.weft.model.Address;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;

/** What lies between hosts: bandwidth, delay, loss and partitions, as they show through TCP. */
public final class Wires {
    private static final long RETRANSMIT_NANOS = 200 * Timeline.MILLI;

    /** Each host sends a gigabit a second, on all its connections together. */
    private static final long NANOS_PER_BYTE = 8;

    private record Packet(Runnable arrival, long leavesAt) {}

    private final Timeline timeline;
    private final long latencyNanos;
    private final Map<Address, Host> hosts = new HashMap<>();
    private final List<BiPredicate<Host, Host>> cuts = new ArrayList<>();
    private final List<Host> lossy = new ArrayList<>();
    private final Map<Set<Host>, Long> distances = new HashMap<>();

    public Wires(Timeline timeline) {
        this.timeline = timeline;
        this.latencyNanos = timeline.any(List.of(50L, 300L, 1_000L)) * Timeline.MICRO;
    }

    void register(Address address, Host host) {
        hosts.put(address, host);
    }

    Host at(Address address) {
        return Objects.requireNonNull(hosts.get(address));
    }

    /** Stops packets from one host to another wherever the test holds. Returns what heals it. */
    public Runnable cut(BiPredicate<Host, Host> separates) {
        cuts.add(separates);
        return () -> cuts.remove(separates);
    }

    /** Loses some of the host's packets, in and out. Returns what ends that. */
    public Runnable losePackets(Host host) {
        lossy.add(host);
        return () -> lossy.remove(host);
    }

    /** Packets between the two take that much longer, for good. */
    public void moveApart(Host one, Host other, long nanos) {
        distances.put(Set.of(one, other), nanos);
    }

    public boolean reaches(Host from, Host to) {
        for (BiPredicate<Host, Host> cut : cuts) {
            if (cut.test(from, to)) {
                return false;
            }
        }
        return to.machine.isOn();
    }

    public long delay() {
        return timeline.between(latencyNanos / 2, latencyNanos * (timeline.chance(0.02) ? 8 : 2));
    }

    /** One direction of a connection. Packets arrive in order, as soon as they can. */
    final class Pipe {
        private final Host from;
        private final Host to;
        private final int powerCuts;
        private final ArrayDeque<Packet> packets = new ArrayDeque<>();
        private long backOffNanos = RETRANSMIT_NANOS;

        Pipe(Host from, Host to) {
            this.from = from;
            this.to = to;
            this.powerCuts = from.powerCuts;
        }

        void send(Runnable arrival) {
            send(0, arrival);
        }

        void send(long bytes, Runnable arrival) {
            from.sendsUntil = Math.max(from.sendsUntil, timeline.now()) + bytes * NANOS_PER_BYTE;
            Packet packet = new Packet(arrival, from.sendsUntil);
            Long distance = distances.isEmpty() ? null : distances.get(Set.copyOf(List.of(from, to)));
            if (distance == null) {
                enqueue(packet);
            } else {
                timeline.after(distance, () -> enqueue(packet));
            }
        }

        private void enqueue(Packet packet) {
            packets.add(packet);
            if (packets.size() == 1) {
                timeline.after(untilNextLeaves() + delay(), this::arrive);
            }
        }

        private long untilNextLeaves() {
            return Math.max(0, packets.element().leavesAt - timeline.now());
        }

        private void arrive() {
            boolean lost = !lossy.isEmpty() && (lossy.contains(from) || lossy.contains(to)) && timeline.chance(0.1);
            if (!lost && reaches(from, to)) {
                backOffNanos = RETRANSMIT_NANOS;
                packets.element().arrival.run();
                packets.remove();
                if (!packets.isEmpty()) {
                    timeline.after(untilNextLeaves() + delay() / 4, this::arrive);
                }
            } else if (from.powerCuts == powerCuts) {
                timeline.after(backOffNanos, this::arrive);
                backOffNanos *= 2;
            }
        }
    }
}
