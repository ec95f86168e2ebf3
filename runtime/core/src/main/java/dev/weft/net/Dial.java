package dev.weft.net;

import dev.weft.loop.CarrierLoop;
import dev.weft.loop.Loop;
import io.netty.channel.unix.Errors;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Opens one TCP connection. The kernel waits a second before it repeats a lost SYN, so fresh attempts notice a healed
 * network sooner. They overlap, since an answer may be slow rather than lost, and the first to end decides. Runs in the
 * loop's turn.
 */
final class Dial implements TcpSocket.Listener {
    /** From each attempt to the next, and from the last to giving up. */
    private static final int[] GAP_MILLIS = {250, 250, 250, 500, 750, 2_000};

    private final CarrierLoop loop;
    private final Outgoing outgoing;
    private final Buffers buffers;
    private final InetSocketAddress remote;
    private final NettyConnection connection;
    private final List<TcpSocket> attempts = new ArrayList<>();
    private Loop.@Nullable Timer retry;
    private boolean over;

    Dial(CarrierLoop loop, Outgoing outgoing, Buffers buffers, InetSocketAddress remote, NettyConnection connection) {
        this.loop = loop;
        this.outgoing = outgoing;
        this.buffers = buffers;
        this.remote = remote;
        this.connection = connection;
    }

    void attempt() {
        if (over || connection.isClosed()) {
            finish();
            return;
        }
        try {
            if (attempts.size() == GAP_MILLIS.length) {
                throw new ConnectException("connection timed out: " + remote);
            }
            long gapNanos = TimeUnit.MILLISECONDS.toNanos(GAP_MILLIS[attempts.size()]);
            attempts.add(TcpSocket.connect(remote, loop.poller(), buffers, this));
            loop.runProtocol(() -> retry = loop.schedule(gapNanos, () -> outgoing.later(this::attempt)));
        } catch (IOException | RuntimeException e) {
            ended(e);
        }
    }

    @Override
    public void connected(TcpSocket socket) {
        attempts.remove(socket);
        finish();
        connection.attach(socket, true);
    }

    @Override
    public void ended(@Nullable Exception cause) {
        finish();
        boolean refused = cause instanceof Errors.NativeIoException failed
                && failed.expectedErr() == Errors.ERROR_ECONNREFUSED_NEGATIVE;
        connection.broke(refused ? Network.REFUSED : NettyConnection.inWords(cause));
    }

    private void finish() {
        over = true;
        attempts.forEach(TcpSocket::close);
        if (retry != null) {
            loop.runProtocol(retry::cancel);
        }
    }
}
