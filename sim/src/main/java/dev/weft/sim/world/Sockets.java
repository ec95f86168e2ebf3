package dev.weft.sim.world;

import dev.weft.model.Address;
import dev.weft.net.Network;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process's connections. Frames leave at the end of the batch, so a crash before that loses them. */
public final class Sockets implements Network {
    private static final long DIAL_AGAIN_NANOS = 250 * Timeline.MILLI;
    private static final int DIALS = 16;
    private static final long HANDSHAKE_LIMIT_NANOS = 5 * Timeline.SECOND;

    private final SimProcess process;
    private final Timeline timeline;
    private final Wires wires;
    private final Set<End> ends = new LinkedHashSet<>();
    private @Nullable Function<Connection, Receiver> acceptor;

    Sockets(SimProcess process, Timeline timeline, Wires wires) {
        this.process = process;
        this.timeline = timeline;
        this.wires = wires;
    }

    @Override
    public Connection connect(Address address, Receiver receiver) {
        End end = new End(wires.at(address));
        end.receiver = receiver;
        timeline.after(wires.delay(), () -> end.dial(1));
        return end;
    }

    @Override
    public void accept(Function<Connection, Receiver> newAcceptor) {
        acceptor = newAcceptor;
    }

    boolean listens() {
        return acceptor != null;
    }

    /** Breaks each connection with that probability, losing what is in flight. */
    void reset(double probability) {
        for (End end : List.copyOf(ends)) {
            End peer = end.peer;
            if (peer != null && timeline.chance(probability)) {
                end.broken("connection reset");
                peer.broken("connection reset");
            }
        }
    }

    /** The kernel closes a dead process's sockets. Without power, nobody hears of that. */
    void die() {
        for (End end : List.copyOf(ends)) {
            end.unsent.clear();
            end.shut(process.host.machine.isOn());
        }
    }

    private final class End implements Connection {
        private final Host remote;
        private final Wires.Pipe out;
        private List<byte[]> unsent = new ArrayList<>();
        private @Nullable Receiver receiver;
        private @Nullable End peer;
        private boolean open;

        private long sentPackets;
        private long acknowledgedPackets;
        private boolean closed;

        End(Host remote) {
            this.remote = remote;
            this.out = wires.new Pipe(process.host, remote);
            ends.add(this);
        }

        void dial(int attempt) {
            SimProcess running = remote.process();
            Sockets target = running == null ? null : running.listener();
            if (closed) {
                return;
            }
            if (!wires.reaches(process.host, remote) || !wires.reaches(remote, process.host)) {
                timeline.after(DIAL_AGAIN_NANOS, attempt < DIALS ? () -> dial(attempt + 1) : () -> broken("timed out"));
            } else if (target == null || target.acceptor == null) {
                timeline.after(wires.delay(), () -> broken(REFUSED));
            } else {
                End accepted = target.new End(process.host);
                accepted.peer = this;
                peer = accepted;
                Function<Connection, Receiver> accept = target.acceptor;
                out.send(() -> accepted.arrive(() -> accepted.accepted(accept)));
                process.schedule(wires.delay(), () -> {
                    if (!open && !closed) {
                        Objects.requireNonNull(receiver).reached();
                    }
                });
                process.schedule(HANDSHAKE_LIMIT_NANOS, () -> {
                    if (!open) {
                        broken("the handshake timed out");
                    }
                });
            }
        }

        private void accepted(Function<Connection, Receiver> accept) {
            End dialler = Objects.requireNonNull(peer);
            open = true;
            out.send(() -> dialler.arrive(dialler::opened));
            receiver = accept.apply(this);
        }

        private void opened() {
            open = true;
            process.atBatchEnd(this::flush);
            Objects.requireNonNull(receiver).opened();
        }

        @Override
        public void send(byte[] frame, int offset, int length) {
            if (!closed) {
                if (unsent.isEmpty()) {
                    process.atBatchEnd(this::flush);
                }
                process.host.frames++;
                process.host.bytes += length;
                unsent.add(Arrays.copyOfRange(frame, offset, offset + length));
            }
        }

        private void flush() {
            End to = peer;
            if (open && to != null && !unsent.isEmpty()) {
                List<byte[]> frames = unsent;
                unsent = new ArrayList<>();
                long packet = ++sentPackets;
                out.send(frames.stream().mapToLong(frame -> frame.length).sum(), () -> {
                    if (!to.closed && wires.reaches(remote, process.host)) {
                        acknowledgedPackets = packet;
                    }
                    to.arrive(() -> to.received(frames));
                });
            }
        }

        @Override
        public boolean isDelivered() {
            return open && unsent.isEmpty() && acknowledgedPackets == sentPackets;
        }

        private void received(List<byte[]> frames) {
            for (byte[] frame : frames) {
                if (!closed) {
                    process.host.frames++;
                    process.host.bytes += frame.length;
                    Objects.requireNonNull(receiver).received(new In(frame));
                }
            }
        }

        /** A packet has reached this machine. For a socket that is gone, its kernel answers with a reset. */
        private void arrive(Runnable packet) {
            End from = Objects.requireNonNull(peer);
            if (!closed) {
                process.deliver(SimProcess.Source.NETWORK, () -> {
                    if (!closed) {
                        packet.run();
                    }
                });
            } else if (!from.closed) {
                wires.new Pipe(process.host, remote).send(() -> from.broken("connection reset"));
            }
        }

        private void broken(String reason) {
            process.deliver(SimProcess.Source.NETWORK, () -> {
                if (!closed) {
                    shut(true);
                    if (receiver != null) {
                        receiver.closed(reason);
                    }
                }
            });
        }

        @Override
        public void close() {
            if (!closed) {
                flush();
                shut(true);
            }
        }

        private void shut(boolean tell) {
            End to = peer;
            closed = true;
            unsent.clear();
            ends.remove(this);
            if (tell && to != null && !to.closed) {
                out.send(() -> to.broken("closed by the peer"));
            }
        }
    }
}
