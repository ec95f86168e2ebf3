package dev.weft.net;

import dev.weft.loop.Poller;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Errors;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A non-blocking TCP socket. It reads into a buffer that all sockets share, and keeps only what the kernel would not take
 * at once. Used in the loop's turn only.
 *
 * <pre>
 * CONNECTING -> OPEN -> DRAINING -> CLOSED, and from each to CLOSED
 * </pre>
 */
final class TcpSocket implements EpollIoHandle {
    /** Hears one socket, until that is closed or draining. */
    interface Listener {
        default void connected(TcpSocket socket) {}

        /** The bytes are valid only during the call. */
        default void read(ByteBuffer bytes) throws IOException {}

        /** The socket has been closed. There is no cause if the other end did that. */
        void ended(@Nullable Exception cause);
    }

    private enum State {
        CONNECTING,
        OPEN,
        DRAINING,
        CLOSED
    }

    private static final EpollIoOps READING_AND_WRITING = EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLOUT);

    /** So that one busy socket cannot keep the loop from the others. */
    private static final int READS_PER_POLL = 4;

    // From asm-generic/socket.h.
    private static final int SOL_SOCKET = 1;
    private static final int SO_ERROR = 4;

    // From linux/tcp.h: the option, and three offsets in struct tcp_info.
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;
    private static final int TCPI_UNACKED = 24;
    private static final int TCPI_BYTES_ACKED = 120;
    private static final int TCPI_NOTSENT_BYTES = 144;

    private final Socket socket;
    private final Buffers buffers;
    private final IoRegistration registration;
    private State state;
    private Listener listener;

    /** Null while the kernel has taken everything. */
    private @Nullable ArrayDeque<ByteBuffer> backlog;

    private long backlogBytes;

    private TcpSocket(Socket socket, State state, Poller poller, Buffers buffers, Listener listener)
            throws IOException {
        this.socket = socket;
        this.state = state;
        this.buffers = buffers;
        this.listener = listener;
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        registration = poller.register(this);
        registration.submit(state == State.OPEN ? EpollIoOps.EPOLLIN : EpollIoOps.EPOLLOUT);
    }

    static TcpSocket accepted(int descriptor, Poller poller, Buffers buffers, Listener listener) throws IOException {
        Socket socket = new Socket(descriptor);
        try {
            return new TcpSocket(socket, State.OPEN, poller, buffers, listener);
        } catch (IOException | RuntimeException e) {
            socket.close();
            throw e;
        }
    }

    static TcpSocket connect(InetSocketAddress remote, Poller poller, Buffers buffers, Listener listener)
            throws IOException {
        Socket socket = Socket.newSocketStream();
        try {
            socket.connect(remote);
            return new TcpSocket(socket, State.CONNECTING, poller, buffers, listener);
        } catch (IOException | RuntimeException e) {
            socket.close();
            throw e;
        }
    }

    void handOver(Listener next) {
        listener = next;
    }

    /** Null once the connection is gone. */
    @Nullable
    InetSocketAddress local() {
        return socket.localAddress();
    }

    /** Null once the connection is gone. */
    @Nullable
    InetSocketAddress remote() {
        return socket.remoteAddress();
    }

    long backlogBytes() {
        return backlogBytes;
    }

    /** Takes the first {@code length} bytes of {@link Buffers#output}. */
    void write(int length) throws IOException {
        if (state != State.OPEN || length == 0) {
            return;
        }
        int sent = backlog == null ? socket.sendAddress(buffers.outputAddress, 0, length) : 0;
        if (sent < length) {
            if (backlog == null) {
                backlog = new ArrayDeque<>();
                registration.submit(READING_AND_WRITING);
            }
            byte[] rest = new byte[length - sent];
            buffers.output.clear().get(sent, rest);
            backlog.add(ByteBuffer.wrap(rest));
            backlogBytes += rest.length;
        }
    }

    /** Whether the other host has acknowledged all that was written. */
    boolean isDelivered() {
        ByteBuffer info = backlog == null ? info() : null;
        return info != null && info.getInt(TCPI_UNACKED) == 0 && info.getInt(TCPI_NOTSENT_BYTES) == 0;
    }

    /** How many bytes it has acknowledged. 0 if the socket is not open. */
    long deliveredBytes() {
        ByteBuffer info = info();
        return info == null ? 0 : info.getLong(TCPI_BYTES_ACKED);
    }

    private @Nullable ByteBuffer info() {
        if (state != State.OPEN) {
            return null;
        }
        try {
            socket.getRawOpt(IPPROTO_TCP, TCP_INFO, buffers.tcpInfo.clear());
            return buffers.tcpInfo;
        } catch (IOException e) {
            return null;
        }
    }

    /** Closes once the backlog has been written. Returns whether that is still to come. */
    boolean drain() {
        if (state == State.OPEN && backlog != null) {
            state = State.DRAINING;
        } else {
            close();
        }
        return state == State.DRAINING;
    }

    @Override
    public void close() {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            backlog = null;
            registration.cancel();
            try {
                socket.close();
            } catch (IOException _) {
                // Linux frees the descriptor all the same.
            }
        }
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    @Override
    public void handle(IoRegistration same, IoEvent event) {
        try {
            if (state == State.CONNECTING) {
                finishConnect();
                return;
            }
            if (backlog != null) {
                writeBacklog(backlog);
            }
            if (!((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLOUT)) {
                read();
            }
        } catch (IOException | RuntimeException e) {
            end(e);
        }
    }

    /** Netty's own finishConnect reads the same option, but gives the error's number only as text. */
    private void finishConnect() throws IOException {
        int errno = socket.getIntOpt(SOL_SOCKET, SO_ERROR);
        if (errno != 0) {
            throw Errors.newIOException("connect", -errno);
        }
        state = State.OPEN;
        registration.submit(EpollIoOps.EPOLLIN);
        listener.connected(this);
    }

    private void read() throws IOException {
        int length = Buffers.BYTES;
        for (int left = READS_PER_POLL; left > 0 && length == Buffers.BYTES && state != State.CLOSED; left--) {
            length = socket.recvAddress(buffers.inputAddress, 0, Buffers.BYTES);
            if (length < 0) {
                end(null);
            } else if (length > 0 && state == State.OPEN) {
                listener.read(buffers.input.clear().limit(length));
            }
        }
    }

    private void writeBacklog(ArrayDeque<ByteBuffer> waiting) throws IOException {
        for (ByteBuffer first = waiting.peek(); first != null; first = waiting.peek()) {
            buffers.output.clear().put(0, first, first.position(), first.remaining());
            int sent = socket.sendAddress(buffers.outputAddress, 0, first.remaining());
            backlogBytes -= sent;
            if (first.position(first.position() + sent).hasRemaining()) {
                return;
            }
            waiting.remove();
        }
        backlog = null;
        if (state == State.DRAINING) {
            close();
        } else {
            registration.submit(EpollIoOps.EPOLLIN);
        }
    }

    private void end(@Nullable Exception cause) {
        boolean heard = state == State.CONNECTING || state == State.OPEN;
        close();
        if (heard) {
            listener.ended(cause);
        }
    }
}
