package dev.weft.net;

import dev.weft.config.ClusterConfig;
import dev.weft.config.Credentials;
import dev.weft.loop.CarrierLoop;
import dev.weft.model.Address;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real network, on the loop's epoll. Its sockets close with the loop. */
@SuppressWarnings("FutureReturnValueIgnored") // a channel's failures arrive as its close
public final class NettyNetwork implements Network {
    static final ByteBufAllocator ALLOCATOR = ByteBufAllocator.DEFAULT;

    private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

    private static final int MAX_UNPROVEN = 2_048;
    private static final int MAX_UNREAD_BYTES = 2 * FrameReader.MAX_FRAME_BYTES;
    private static final int SCRATCH_BYTES = 128 << 10;
    private static final long REFUSAL_LOG_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

    final Outgoing outgoing;

    private final CarrierLoop loop;
    private final Credentials credentials;
    private final Handshake.Keys keys;
    private final Executor resolver = pool("weft-resolver", 4);
    private final byte[] scratch = new byte[SCRATCH_BYTES];

    /** Accepted connections still in their handshake, oldest first. Only on the loop's thread. */
    private final LinkedHashSet<NettyConnection> unproven = new LinkedHashSet<>();

    /** Made at first need, since a cluster on loopback has none. */
    private volatile @Nullable Tls tls;

    private @Nullable Function<Connection, Receiver> acceptor;
    private long nextRefusalLog;
    private long refusals;

    public NettyNetwork(CarrierLoop loop, ClusterConfig config) {
        this.loop = loop;
        this.credentials = config.credentials();
        this.keys = new Handshake.Keys(config);
        this.outgoing = new Outgoing(loop);
        this.nextRefusalLog = loop.nanoTime();
    }

    /** Starts listening, and returns the address with its real port. Blocks, so the caller must not hold the lock. */
    public Address listen(Address address) {
        InetSocketAddress local = new InetSocketAddress(address.host(), address.port());
        if (local.isUnresolved()) {
            throw cannotListen(address, "the host name is unknown; give one of this machine's addresses", null);
        }
        if (!isLoopback(local)) {
            tls();
        }
        ChannelFuture bound = new ServerBootstrap()
                .group(loop.sockets())
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        admit(channel);
                    }
                })
                .bind(local)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            String cause = String.valueOf(bound.cause().getMessage());
            String advice = cause.contains("(-98)") // EADDRINUSE
                    ? "port in use; stop the process that has it, or choose another port"
                    : cause + "; give one of this machine's addresses, and a port that this user may use";
            throw cannotListen(address, advice, bound.cause());
        }
        return new Address(address.host(), ((InetSocketAddress) bound.channel().localAddress()).getPort());
    }

    @Override
    public void accept(Function<Connection, Receiver> newAcceptor) {
        acceptor = newAcceptor;
    }

    @Override
    public Connection connect(Address address, Receiver receiver) {
        NettyConnection connection = new NettyConnection(this, loop, receiver);
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
        if (literal != null) {
            outgoing.onLoopThread(() -> dial(connection, new InetSocketAddress(literal, address.port())));
        } else {
            resolver.execute(() -> resolve(connection, address));
        }
        return connection;
    }

    /** Null, with the connection closed, if nobody accepts yet. */
    @Nullable
    Receiver receiverFor(NettyConnection connection) {
        if (acceptor == null) {
            connection.close();
            return null;
        }
        return acceptor.apply(connection);
    }

    /** The connection's handshake is over, for better or worse. */
    void settled(NettyConnection connection) {
        unproven.remove(connection);
    }

    /** An array for one frame, valid until the next call. */
    byte[] scratch(int length) {
        return length <= scratch.length ? scratch : new byte[length];
    }

    void logRefusal(@Nullable SocketAddress from, String reason) {
        refusals++;
        long now = loop.nanoTime();
        if (now - nextRefusalLog >= 0) {
            nextRefusalLog = now + REFUSAL_LOG_GAP_NANOS;
            LOG.warn("Refused a connection from {} ({} so far): {}", from, refusals, reason);
        }
    }

    private void resolve(NettyConnection connection, Address address) {
        if (connection.isClosed()) {
            return;
        }
        InetSocketAddress remote = new InetSocketAddress(address.host(), address.port());
        outgoing.onLoopThread(() -> {
            if (remote.isUnresolved()) {
                connection.broke("the host name " + address.host() + " is unknown");
            } else {
                dial(connection, remote);
            }
        });
    }

    private void dial(NettyConnection connection, InetSocketAddress remote) {
        if (connection.isClosed() || loop.sockets().isShuttingDown()) {
            return;
        }
        Future<Channel> dialled = Dial.start(loop.sockets(), remote, connection::isClosed);
        dialled.addListener(_ -> {
            if (dialled.isSuccess()) {
                open(dialled.getNow(), connection, true);
            } else {
                connection.broke(describe(dialled.cause()));
            }
        });
    }

    private void admit(Channel channel) {
        if (unproven.size() >= MAX_UNPROVEN) {
            unproven.getFirst().broke(MISMATCH + "too many connections are in their handshake");
        }
        NettyConnection connection = new NettyConnection(this, loop, null);
        unproven.add(connection);
        open(channel, connection, false);
    }

    private void open(Channel channel, NettyConnection connection, boolean dialler) {
        if (connection.isClosed()) {
            channel.close();
            return;
        }
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNREAD_BYTES, MAX_UNREAD_BYTES));
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        connection.attach(channel);
        if (Objects.equals(channel.localAddress(), channel.remoteAddress())) {
            // TCP can connect a socket to itself when nothing listens, and it would keep a restarted member off its
            // port.
            connection.broke(REFUSED);
            return;
        }
        boolean plain = isLoopback(channel.localAddress()) && isLoopback(channel.remoteAddress());
        if (!plain) {
            channel.pipeline().addLast(tls().newHandler(channel, dialler));
        }
        channel.pipeline().addLast(new Handshake(keys, dialler, connection, plain ? channel : null), connection);
    }

    private Tls tls() {
        Tls made = tls;
        if (made == null) {
            made = new Tls(credentials, pool("weft-tls", 2));
            tls = made;
        }
        return made;
    }

    private static String describe(Throwable cause) {
        // Netty makes a ConnectException of most errors, so only the number tells ECONNREFUSED.
        boolean refused = cause instanceof ConnectException
                && String.valueOf(cause.getMessage()).contains("(-111)");
        return refused ? REFUSED : cause.toString();
    }

    private static boolean isLoopback(@Nullable SocketAddress address) {
        return address instanceof InetSocketAddress inet && inet.getAddress().isLoopbackAddress();
    }

    private static UncheckedIOException cannotListen(Address address, String why, @Nullable Throwable cause) {
        String message = "cannot listen on " + address + ": " + why;
        return new UncheckedIOException(message, new IOException(message, cause));
    }

    /** Has no threads while it has no work. */
    private static Executor pool(String name, int threads) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads,
                threads,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name + "-", 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
