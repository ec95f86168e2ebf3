package dev.weft.net;

import dev.weft.loop.CarrierLoop;
import dev.weft.loop.Loop;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection. Its user's side runs under the loop lock on any thread, and its socket's side in the loop's
 * turn, so that an application thread never touches a socket.
 *
 * <p>After the {@link Handshake} it carries frames: a little-endian length of four bytes, then that many.
 */
final class NettyConnection implements Network.Connection, TcpSocket.Listener, ByteStream.Reader {
    private static final int MAX_FRAME_BYTES = 64 << 20;
    private static final int MAX_UNREAD_BYTES = 2 * MAX_FRAME_BYTES;
    private static final long HANDSHAKE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private enum State {
        OPENING,
        UP,
        CLOSED
    }

    private final NettyNetwork network;
    private final CarrierLoop loop;
    private final Runnable deliver = this::deliver;

    /** Changes under the lock. */
    private volatile State state = State.OPENING;

    /** Null at the listening end until the handshake is done. */
    private Network.@Nullable Receiver receiver;

    /** Not yet written. While the state is UP, a connection that has any is due in {@link Outgoing}. */
    private @Nullable Out frames;

    private Loop.@Nullable Timer handshakeLimit;

    // The socket's side.
    private @Nullable TcpSocket socket;
    private @Nullable InetSocketAddress remote;
    private @Nullable ByteStream stream;
    private @Nullable Handshake handshake;

    /** What is being delivered. */
    private @Nullable In input;

    /** The start of a frame, or of a part of the handshake. */
    private @Nullable Out incomplete;

    NettyConnection(NettyNetwork network, CarrierLoop loop, Network.@Nullable Receiver receiver) {
        this.network = network;
        this.loop = loop;
        this.receiver = receiver;
    }

    @Override
    public void send(byte[] frame, int offset, int length) {
        if (length > MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("a frame takes at most " + MAX_FRAME_BYTES + " bytes, not " + length);
        }
        if (state == State.CLOSED) {
            return;
        }
        if (frames == null) {
            frames = network.outgoing.borrow();
            if (state == State.UP) {
                network.outgoing.add(this);
            }
        }
        frames.i32(length).raw(frame, offset, length);
    }

    @Override
    public boolean isDelivered() {
        return state == State.UP && frames == null && socket != null && socket.isDelivered();
    }

    @Override
    public long deliveries() {
        return state == State.UP && socket != null ? socket.deliveredBytes() : 0;
    }

    /** Frames already sent on a connection that is up still leave. */
    @Override
    public void close() {
        if (state != State.CLOSED) {
            markClosed();
            network.outgoing.later(this::drain);
        }
    }

    boolean isClosed() {
        return state == State.CLOSED;
    }

    boolean isBeingAnswered() {
        return stream != null && stream.hasBegunHandshake();
    }

    Out takeFrames() {
        Out taken = Objects.requireNonNull(frames);
        frames = null;
        return taken;
    }

    /** The socket is connected, and the handshake starts. */
    void attach(TcpSocket connected, boolean dialler) {
        socket = connected;
        connected.handOver(this);
        InetSocketAddress local = connected.local();
        remote = connected.remote();
        if (isClosed() || local == null || remote == null) {
            ended(null);
            return;
        }
        if (local.equals(remote)) {
            // TCP can connect a socket to itself when nothing listens, and that would keep a restarted member off its
            // port.
            broke(Network.REFUSED);
            return;
        }
        loop.runProtocol(this::reached);
        boolean plain = NettyNetwork.isLoopback(local) && NettyNetwork.isLoopback(remote);
        List<InetSocketAddress> ends = dialler ? List.of(local, remote) : List.of(remote, local);
        try {
            ByteStream bytes = plain
                    ? new ByteStream.Plain(connected, network.buffers, this)
                    : network.encrypt(connected, dialler, this);
            stream = bytes;
            handshake = new Handshake(network.keys, dialler, plain ? ends : List.of(), bytes);
            bytes.start();
        } catch (IOException | RuntimeException e) {
            ended(e);
        }
    }

    void write(Out written) {
        try {
            if (Objects.requireNonNull(socket).backlogBytes() > MAX_UNREAD_BYTES) {
                broke("the other end has stopped reading");
            } else {
                Objects.requireNonNull(stream).write(written.array(), written.size());
            }
        } catch (IOException e) {
            ended(e);
        }
    }

    /** Ends the connection and tells its receiver. Only in the loop's turn. */
    void broke(String reason) {
        closeStream();
        if (socket != null) {
            socket.close();
        }
        loop.runProtocol(() -> {
            if (state == State.CLOSED) {
                return;
            }
            markClosed();
            if (receiver != null) {
                receiver.closed(reason);
            } else if (reason.startsWith(Network.MISMATCH)) {
                network.logRefusal(remote, reason);
            }
        });
    }

    @Override
    public void read(ByteBuffer bytes) throws IOException {
        Objects.requireNonNull(stream).read(bytes);
    }

    @Override
    public void ready() throws IOException {
        Objects.requireNonNull(handshake).start();
    }

    @Override
    public void content(ByteBuffer bytes) throws IOException {
        byte[] scratch = network.buffers.frames;
        int length = bytes.remaining();
        bytes.get(scratch, 0, length);
        Out before = incomplete;
        In in = before == null
                ? new In(scratch, 0, length)
                : new In(before.raw(scratch, 0, length).array(), 0, before.size());
        if (handshake != null && handshake.read(in)) {
            handshake = null;
            network.settled(this);
            loop.runProtocol(this::established);
        }
        if (handshake == null) {
            input = in;
            loop.runProtocol(deliver);
            input = null;
        }
        if (in.remaining() == 0 || isClosed()) {
            incomplete = null;
        } else if (before == null || in.position() > 0) {
            incomplete = new Out(in.remaining()).raw(in.array(), in.position(), in.remaining());
        }
    }

    @Override
    public void ended(@Nullable Exception cause) {
        if (cause instanceof Handshake.Refusal) {
            broke(Network.MISMATCH + cause.getMessage());
        } else if (cause instanceof SSLException && state == State.OPENING) {
            // The exception's own text can hold a dump of whatever a stranger sent.
            broke(Network.MISMATCH + "the other end does not speak TLS with this cluster's certificate ("
                    + cause.getClass().getSimpleName() + "); check the address and the cluster's folder");
        } else {
            broke(inWords(cause));
        }
    }

    /** Operators read the reason, so it names no class and no system call. */
    static String inWords(@Nullable Exception cause) {
        if (cause == null) {
            return "closed by the other end";
        }
        return "the connection failed: "
                + Objects.requireNonNullElse(cause.getMessage(), "no reason is known")
                        .replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
    }

    private void reached() {
        if (state == State.OPENING) {
            handshakeLimit = loop.schedule(HANDSHAKE_LIMIT_NANOS, this::handshakeTimedOut);
            if (receiver != null) {
                receiver.reached();
            }
        }
    }

    private void established() {
        if (state != State.OPENING) {
            return;
        }
        state = State.UP;
        cancelHandshakeLimit();
        if (frames != null) {
            network.outgoing.add(this);
        }
        if (receiver == null) {
            receiver = network.receiverFor(this);
        } else {
            receiver.opened();
        }
    }

    /** Takes the whole frames out of the input. */
    private void deliver() {
        In in = Objects.requireNonNull(input);
        while (state == State.UP && in.remaining() >= Integer.BYTES) {
            int length = Bytes.i32(in.array(), in.position());
            if (length < 0 || length > MAX_FRAME_BYTES) {
                broke("the other end sent a frame of " + length + " bytes");
            } else if (in.remaining() - Integer.BYTES < length) {
                return;
            } else {
                int start = in.skip(Integer.BYTES + length) + Integer.BYTES;
                Objects.requireNonNull(receiver).received(new In(in.array(), start, length));
            }
        }
    }

    private void handshakeTimedOut() {
        broke("no handshake within " + TimeUnit.NANOSECONDS.toSeconds(HANDSHAKE_LIMIT_NANOS) + " s");
    }

    private void markClosed() {
        state = State.CLOSED;
        cancelHandshakeLimit();
    }

    private void cancelHandshakeLimit() {
        if (handshakeLimit != null) {
            handshakeLimit.cancel();
            handshakeLimit = null;
        }
    }

    private void drain() {
        closeStream();
        TcpSocket open = socket;
        if (open != null && open.drain()) {
            loop.runProtocol(() -> loop.schedule(LINGER_NANOS, open::close));
        }
    }

    private void closeStream() {
        network.settled(this);
        if (stream != null) {
            stream.close();
        }
    }
}
