package dev.weft.net;

import dev.weft.loop.CarrierLoop;
import dev.weft.loop.Loop;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.codec.DecoderException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection. Its user's side runs under the loop lock on any thread, and its channel's side on the loop's
 * thread, so that an application thread, and with it an interrupt, never touches a socket.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a channel's failures arrive as its close
final class NettyConnection extends ChannelInboundHandlerAdapter implements Network.Connection {
    private static final long HANDSHAKE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long LINGER_MILLIS = 2_000;

    private enum State {
        OPENING,
        UP,
        CLOSED
    }

    private final NettyNetwork network;
    private final CarrierLoop loop;

    /** Changes under the lock. */
    private volatile State state = State.OPENING;

    /** Null at the listening end until the handshake is done. */
    private Network.@Nullable Receiver receiver;

    /** Not yet written. While the state is UP, a connection that has any is due in {@link Outgoing}. */
    private @Nullable Out frames;

    private @Nullable Channel channel;
    private Loop.@Nullable Timer handshakeLimit;

    NettyConnection(NettyNetwork network, CarrierLoop loop, Network.@Nullable Receiver receiver) {
        this.network = network;
        this.loop = loop;
        this.receiver = receiver;
    }

    @Override
    public void send(byte[] frame, int offset, int length) {
        if (length > FrameReader.MAX_FRAME_BYTES) {
            throw new IllegalArgumentException(
                    "a frame takes at most " + FrameReader.MAX_FRAME_BYTES + " bytes, not " + length);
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

    /** Frames already sent on a connection that is up still leave. */
    @Override
    public void close() {
        if (state != State.CLOSED) {
            boolean wasUp = state == State.UP;
            markClosed();
            network.outgoing.onLoopThread(() -> closeChannel(wasUp));
        }
    }

    @Override
    public boolean isDelivered() {
        if (state != State.UP
                || frames != null
                || !(channel instanceof EpollSocketChannel socket)
                || !socket.isActive()) {
            return false;
        }
        // Bytes that could not leave this host are not counted as unacknowledged, but the attempt is timed.
        EpollTcpInfo tcp = socket.tcpInfo();
        return tcp.unacked() == 0 && tcp.lastAckRecv() <= tcp.lastDataSent();
    }

    boolean isClosed() {
        return state == State.CLOSED;
    }

    Out takeFrames() {
        Out taken = Objects.requireNonNull(frames);
        frames = null;
        return taken;
    }

    /** The socket is connected, and the handshake starts. */
    void attach(Channel connected) {
        channel = connected;
        loop.runProtocol(() -> {
            handshakeLimit = loop.schedule(HANDSHAKE_LIMIT_NANOS, this::handshakeTimedOut);
            if (receiver != null) {
                receiver.reached();
            }
        });
    }

    void established() {
        network.settled(this);
        loop.runProtocol(() -> {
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
        });
    }

    void deliver(ByteBuf in, int length) {
        byte[] bytes = network.scratch(length);
        in.readBytes(bytes, 0, length);
        loop.runProtocol(() -> {
            if (state == State.UP) {
                Objects.requireNonNull(receiver).received(new In(bytes, 0, length));
            }
        });
    }

    void write(ByteBuf bytes) {
        Channel open = Objects.requireNonNull(channel);
        if (open.isActive() && !open.isWritable()) {
            bytes.release();
            broke("the other end has stopped reading");
        } else {
            open.writeAndFlush(bytes, open.voidPromise());
        }
    }

    /** Ends the connection and tells its receiver. Only on the loop's thread. */
    void broke(String reason) {
        network.settled(this);
        loop.runProtocol(() -> {
            if (state == State.CLOSED) {
                return;
            }
            markClosed();
            if (receiver != null) {
                receiver.closed(reason);
            } else if (reason.startsWith(Network.MISMATCH)) {
                network.logRefusal(Objects.requireNonNull(channel).remoteAddress(), reason);
            }
        });
        closeChannel(false);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        broke("closed by the other end");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
        Throwable cause = thrown instanceof DecoderException && thrown.getCause() != null ? thrown.getCause() : thrown;
        if (cause instanceof SSLException && state == State.OPENING) {
            // The exception's own text can hold a dump of whatever a stranger sent.
            broke(Network.MISMATCH + "the other end does not speak TLS with this cluster's certificate ("
                    + cause.getClass().getSimpleName() + "); check the address and the cluster's folder");
        } else {
            broke(cause.toString());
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

    private void closeChannel(boolean afterWrites) {
        Channel open = channel;
        if (open == null || !open.isOpen()) {
            return;
        }
        if (afterWrites) {
            var limit = open.eventLoop().schedule(() -> open.close(), LINGER_MILLIS, TimeUnit.MILLISECONDS);
            open.closeFuture().addListener(_ -> limit.cancel(false));
            open.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        } else {
            open.close();
        }
    }
}
