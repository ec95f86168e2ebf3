package dev.weft.net;

import dev.weft.loop.CarrierLoop;
import dev.weft.loop.log.LoopLog;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;

/** A process's port. It is bound when it is made, and accepts in the loop's turn once it has been started there. */
final class ListeningSocket implements EpollIoHandle {
    /** Takes over the descriptor of each new connection. */
    interface Acceptor {
        void accept(int descriptor) throws IOException;
    }

    private static final Logger LOG = LoopLog.of(ListeningSocket.class);
    private static final int ACCEPTS_PER_POLL = 16;
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Socket socket = Socket.newSocketStream();
    private final CarrierLoop loop;
    private final Acceptor acceptor;

    /** Netty writes each caller's address here, with its length, scope and port. */
    private final byte[] address = new byte[26];

    ListeningSocket(CarrierLoop loop, InetSocketAddress local, Acceptor acceptor) throws IOException {
        this.loop = loop;
        this.acceptor = acceptor;
        try {
            socket.setReuseAddress(true);
            socket.bind(local);
            socket.listen(NetUtil.SOMAXCONN);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    int port() {
        return socket.localAddress().getPort();
    }

    void start() {
        try {
            loop.poller().register(this).submit(EpollIoOps.EPOLLIN);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
        int failures = 0;
        for (int left = ACCEPTS_PER_POLL; left > 0; left--) {
            try {
                int descriptor = socket.accept(address);
                if (descriptor < 0) {
                    return;
                }
                handOver(descriptor);
            } catch (IOException e) {
                // One connection's error goes with it. A want of descriptors or memory stays, and would spin the loop.
                if (++failures == ACCEPTS_PER_POLL) {
                    pause(registration, e);
                }
            }
        }
    }

    private void handOver(int descriptor) {
        try {
            acceptor.accept(descriptor);
        } catch (IOException e) {
            LOG.debug("Dropped a connection that failed as it was accepted: {}", e.getMessage());
        }
    }

    private void pause(IoRegistration registration, IOException cause) {
        LOG.warn("Cannot accept connections, and tries again in a second: {}", cause.getMessage());
        registration.submit(EpollIoOps.EPOLLERR);
        loop.runProtocol(() -> loop.schedule(PAUSE_NANOS, () -> registration.submit(EpollIoOps.EPOLLIN)));
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
