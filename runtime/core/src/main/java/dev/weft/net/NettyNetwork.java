package dev.weft.net;

import dev.weft.config.ClusterConfig;
import dev.weft.config.Credentials;
import dev.weft.loop.CarrierLoop;
import dev.weft.loop.log.LoopLog;
import dev.weft.model.Address;
import io.netty.channel.unix.Errors.NativeIoException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * The real network, on the loop's epoll. Its sockets close with the loop. It uses Netty's sockets and TLS engine without
 * the channels above them, which took a fifth of a node's time (journal/links.md).
 */
public final class NettyNetwork implements Network {
    private static final Logger LOG = LoopLog.of(NettyNetwork.class);

    private static final int LEAST_ROOM_FOR_UNPROVEN = 2_048;
    private static final long REFUSAL_LOG_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** From Linux's errno.h. Netty has no constant for it. */
    private static final int EADDRINUSE = 98;

    final Outgoing outgoing;
    final Buffers buffers = new Buffers();
    final Handshake.Keys keys;

    private final CarrierLoop loop;
    private final Credentials credentials;
    private final Resolver resolver = new Resolver(
            host -> Optional.ofNullable(new InetSocketAddress(host, 0).getAddress()),
            pool("weft-resolver", 4),
            System::nanoTime);
    private final TlsWorkers tlsWorkers;
    private final int mostUnproven;

    /** Accepted connections still in their handshake, oldest first. Only in the loop's turn. */
    private final LinkedHashSet<NettyConnection> unproven = new LinkedHashSet<>();

    /** Made at first need, since a cluster on loopback has none. */
    private volatile @Nullable Tls tls;

    private @Nullable Function<Connection, Receiver> acceptor;
    private long nextRefusalLog;
    private long refusals;

    public NettyNetwork(CarrierLoop loop, ClusterConfig config) {
        // Every member may dial a controller twice at one moment, and a cluster has eight shards for each node that it
        // may grow to.
        this(loop, config, Descriptors.forHandshakes(Math.max(LEAST_ROOM_FOR_UNPROVEN, config.shards() / 2)));
    }

    NettyNetwork(CarrierLoop loop, ClusterConfig config, int mostUnproven) {
        this.mostUnproven = mostUnproven;
        this.loop = loop;
        this.credentials = config.credentials();
        this.keys = new Handshake.Keys(config);
        this.outgoing = new Outgoing(loop);
        this.tlsWorkers = new TlsWorkers(pool("weft-tls", 2), outgoing::post, System::nanoTime);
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
        try {
            ListeningSocket socket = new ListeningSocket(loop, local, this::admit);
            Address bound = new Address(address.host(), socket.port());
            outgoing.post(socket::start);
            return bound;
        } catch (IOException e) {
            String advice = e instanceof NativeIoException failed && failed.expectedErr() == -EADDRINUSE
                    ? "port in use; stop the process that has it, or choose another port"
                    : e.getMessage() + "; give one of this machine's addresses, and a port that this user may use";
            throw cannotListen(address, advice, e);
        }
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
            outgoing.later(() -> dial(connection, new InetSocketAddress(literal, address.port())));
        } else {
            var _ = resolver.resolve(address.host()).thenAccept(found -> resolved(connection, address, found));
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

    ByteStream encrypt(TcpSocket socket, boolean dialler, ByteStream.Reader reader) {
        return new TlsStream(
                new TlsHandshake(() -> tls().newEngine(dialler)), dialler, socket, buffers, reader, tlsWorkers);
    }

    void logRefusal(@Nullable SocketAddress from, String reason) {
        refusals++;
        long now = loop.nanoTime();
        if (now - nextRefusalLog >= 0) {
            nextRefusalLog = now + REFUSAL_LOG_GAP_NANOS;
            LOG.warn("Refused a connection from {} ({} so far): {}", from, refusals, reason);
        }
    }

    private void resolved(NettyConnection connection, Address address, Optional<InetAddress> found) {
        if (connection.isClosed()) {
            return;
        }
        outgoing.post(() -> found.ifPresentOrElse(
                host -> dial(connection, new InetSocketAddress(host, address.port())),
                () -> connection.broke("the host name " + address.host() + " is unknown")));
    }

    private void dial(NettyConnection connection, InetSocketAddress remote) {
        new Dial(loop, outgoing, buffers, remote, connection).attempt();
    }

    private void admit(int descriptor) throws IOException {
        if (unproven.size() >= mostUnproven) {
            leastPromising().broke(MISMATCH + "too many connections are in their handshake");
        }
        NettyConnection connection = new NettyConnection(this, loop, null);
        TcpSocket socket = TcpSocket.accepted(descriptor, loop.poller(), buffers, connection);
        unproven.add(connection);
        connection.attach(socket, false);
    }

    /**
     * The oldest are also the first to be served. If a crowd pushed out the handshakes that have begun, none would end. Those are spared only
     * in the older half, or strangers who begin one and stop would keep every newcomer out.
     */
    private NettyConnection leastPromising() {
        return unproven.stream()
                .limit(mostUnproven / 2)
                .filter(connection -> !connection.isBeingAnswered())
                .findFirst()
                .orElseGet(unproven::getFirst);
    }

    private Tls tls() {
        Tls made = tls;
        if (made == null) {
            made = new Tls(credentials);
            tls = made;
        }
        return made;
    }

    static boolean isLoopback(InetSocketAddress address) {
        return address.getAddress().isLoopbackAddress();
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
