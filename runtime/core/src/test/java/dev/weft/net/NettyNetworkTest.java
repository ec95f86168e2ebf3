package dev.weft.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.config.ClusterConfig;
import dev.weft.loop.CarrierLoop;
import dev.weft.loop.Loop;
import dev.weft.model.Address;
import dev.weft.wire.In;
import io.netty.channel.unix.FileDescriptor;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyNetworkTest {
    private static final List<Address> CONTROLLERS = List.of(new Address("127.0.0.1", 1));
    private static final ClusterConfig CLUSTER = ClusterConfig.create(CONTROLLERS, 1);
    private static final ClusterConfig OTHER = ClusterConfig.create(CONTROLLERS, 1);

    private final CompletableFuture<Throwable> bug = new CompletableFuture<>();
    private final CarrierLoop serverLoop = CarrierLoop.start(bug::complete);
    private final CarrierLoop loop = CarrierLoop.start(bug::complete);
    private final AtomicInteger accepted = new AtomicInteger();
    private ClusterConfig serverConfig = CLUSTER;

    @AfterEach
    void close() {
        loop.close();
        serverLoop.close();
        assertThat(bug).isNotDone();
    }

    @Test
    void framesOfEverySizeComeBackInOrder() throws Exception {
        assertEchoes(echoServer("localhost"));
    }

    /** A batch also ends by the clock, so this tries until the echo is quick enough. */
    @Test
    void anUrgentFrameLeavesAndItsAnswerIsReadWithinOneBatch() throws Exception {
        Client client = new Client(CLUSTER, echoServer("127.0.0.1"));
        AtomicBoolean wasWithin = new AtomicBoolean();
        Runnable exchange = () -> {
            AtomicBoolean hasRoundEnded = new AtomicBoolean();
            try (var _ = loop.lock()) {
                loop.sendUrgent(() -> client.send(new byte[1]));
                loop.atBatchEnd(() -> hasRoundEnded.set(true));
            }
            while (client.frames.poll() == null) {
                Thread.yield();
            }
            wasWithin.set(!hasRoundEnded.get());
        };
        Loop.Gate open = new Loop.Gate() {
            @Override
            public boolean tryMount() {
                return true;
            }

            @Override
            public void unmounted() {}
        };
        while (!wasWithin.get()) {
            Thread thread = loop.newThread(exchange, open);
            thread.start();
            thread.join();
        }
    }

    @Test
    void offLoopbackFramesTravelInTls() throws Exception {
        Address server = echoServer(ownHost());
        assertEchoes(server);
        assertThat(talkAsStranger(server, greeting(CLUSTER.id(), Handshake.WIRE_VERSION)))
                .doesNotContain("WEFT");
        assertThat(new Client(OTHER, server).closed.get()).isNotEqualTo(Network.REFUSED);
        assertThat(accepted).hasValue(1);
    }

    @Test
    void manyTlsHandshakesAtOnceAllFinish() throws Exception {
        Address server = echoServer(ownHost());
        Network network = new NettyNetwork(loop, CLUSTER);
        List<Client> clients = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            clients.add(new Client(network, server));
            clients.getLast().send(new byte[] {(byte) i});
        }
        for (int i = 0; i < clients.size(); i++) {
            assertThat(clients.get(i).frames.take()).containsExactly(i);
        }
    }

    @Test
    void aCrowdOfNewcomersDoesNotPushOutAHandshakeThatHasBegun() throws Exception {
        Address server = new NettyNetwork(serverLoop, CLUSTER, 4).listen(new Address(ownHost(), 0));
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(1 << 16);
        engine.wrap(ByteBuffer.allocate(0), hello);
        List<Socket> crowd = new ArrayList<>();
        long start = System.nanoTime();
        try (Socket begun = new Socket(server.host(), server.port())) {
            begun.getOutputStream().write(hello.array(), 0, hello.position());
            int first = begun.getInputStream().read();
            while (crowd.size() < 12) {
                crowd.add(new Socket(server.host(), server.port()));
            }
            assertThat(crowd.get(7).getInputStream().read()).isEqualTo(-1);
            begun.setSoTimeout(100);
            Throwable stillOpen = catchThrowable(begun.getInputStream()::readAllBytes);
            // Any handshake is ended after 5 s.
            if (System.nanoTime() - start < TimeUnit.SECONDS.toNanos(5)) {
                assertThat(first).isNotNegative();
                assertThat(stillOpen).isInstanceOf(SocketTimeoutException.class);
            }
        } finally {
            for (Socket socket : crowd) {
                socket.close();
            }
        }
    }

    @Test
    void framesAreDeliveredWhenTheOtherHostHasThemThoughItsProcessHasNotRead() throws Exception {
        Client client = new Client(CLUSTER, echoServer("127.0.0.1"));
        client.send(new byte[1]);
        client.frames.take();
        try (var _ = serverLoop.lock()) {
            client.send(new byte[1]);
            while (!client.isDelivered()) {
                Thread.sleep(5);
            }
            client.send(new byte[32 << 20]);
            Thread.sleep(100);
            assertThat(client.isDelivered()).isFalse();
        }
        assertThat(client.frames.take()).hasSize(1);
        assertThat(client.frames.take()).hasSize(32 << 20);
    }

    @Test
    void anotherClusterIsToldSo() throws Exception {
        assertThat(new Client(OTHER, echoServer("127.0.0.1")).closed.get())
                .startsWith(Network.MISMATCH)
                .contains(CLUSTER.id().toString(), OTHER.id().toString());
        assertThat(accepted).hasValue(0);
    }

    @Test
    void eachStepOfNewKeysWorksWithItsNeighboursAndTheLastShutsTheOldKeysOut() throws Exception {
        List<ClusterConfig> steps = new ArrayList<>(CLUSTER.stepsToNewKeys());
        steps.addFirst(CLUSTER);
        assertThat(steps)
                .allMatch(step -> Arrays.equals(
                        step.credentials().namingSecret(), CLUSTER.credentials().secret()));
        for (String host : List.of("127.0.0.1", ownHost())) {
            for (int listener = 0; listener < steps.size(); listener++) {
                serverConfig = steps.get(listener);
                Address server = echoServer(host);
                for (int dialler = 0; dialler < steps.size(); dialler++) {
                    int before = accepted.get();
                    Client client = new Client(steps.get(dialler), server);
                    client.send(new byte[] {7});
                    if (Math.abs(dialler - listener) <= 1) {
                        assertThat(client.frames.take()).containsExactly(7);
                    } else {
                        client.closed.get();
                        assertThat(accepted).hasValue(before);
                    }
                }
            }
        }
    }

    @Test
    void aDiallerRefusesAListenerWithAnotherSecret() throws Exception {
        ClusterConfig wrong = new ClusterConfig(CLUSTER.id(), CONTROLLERS, 1, 32, OTHER.credentials());
        assertThat(new Client(wrong, echoServer("127.0.0.1")).closed.get()).contains("different secret");
        assertThat(accepted).hasValue(0);
    }

    @Test
    void aListenerDropsGarbageOtherVersionsAndFalseProofs() throws Exception {
        Address server = echoServer("127.0.0.1");
        assertThat(talkAsStranger(server, "GET / HTTP/1.1\r\n".getBytes(StandardCharsets.US_ASCII)))
                .isEmpty();
        assertThat(talkAsStranger(server, greeting(CLUSTER.id(), Handshake.WIRE_VERSION + 1)))
                .hasSize(40);
        byte[] falseProof = Arrays.copyOf(greeting(CLUSTER.id(), Handshake.WIRE_VERSION), 100);
        assertThat(talkAsStranger(server, falseProof)).hasSize(72);
        assertThat(accepted).hasValue(0);
        assertEchoes(server);
    }

    @Test
    void aHandshakeThatIsPassedOnToAnotherPortFails() throws Exception {
        Address server = echoServer("127.0.0.1");
        try (ServerSocket between = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            Client client = new Client(CLUSTER, new Address("127.0.0.1", between.getLocalPort()));
            try (Socket dialler = between.accept();
                    Socket listener = new Socket(server.host(), server.port())) {
                listener.getOutputStream().write(dialler.getInputStream().readNBytes(40));
                dialler.getOutputStream().write(listener.getInputStream().readNBytes(72));
                assertThat(dialler.getInputStream().read())
                        .as("the dialler's proof")
                        .isEqualTo(-1);
            }
            assertThat(client.closed.get()).startsWith(Network.MISMATCH).contains("proxy");
        }
        assertThat(accepted).hasValue(0);
    }

    @Test
    void aClosedProcessRefuses() throws Exception {
        Address server = echoServer("127.0.0.1");
        Client client = new Client(CLUSTER, server);
        client.opened.await();
        serverLoop.close();
        assertThat(client.closed.get()).isNotEqualTo(Network.REFUSED);
        assertThat(new Client(CLUSTER, server).closed.get()).isEqualTo(Network.REFUSED);
    }

    @Test
    void aPortInUseIsNamed() throws Exception {
        try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getByName("localhost"))) {
            Address address = new Address("localhost", taken.getLocalPort());
            assertThatThrownBy(() -> new NettyNetwork(loop, CLUSTER).listen(address))
                    .hasMessageContaining(address + ": port in use");
        }
    }

    @Test
    void connectionsThatFailAsTheyAreAcceptedHoldUpNoOthers() throws Exception {
        CountDownLatch offered = new CountDownLatch(50);
        InetAddress host = InetAddress.getLoopbackAddress();
        ListeningSocket listener = new ListeningSocket(serverLoop, new InetSocketAddress(host, 0), descriptor -> {
            new FileDescriptor(descriptor).close();
            offered.countDown();
            throw new IOException("reset by its peer");
        });
        new Outgoing(serverLoop).post(listener::start);
        for (int i = 0; i < 50; i++) {
            new Socket(host, listener.port()).close();
        }
        assertThat(offered.await(20, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void idleConnectionsCannotUseUpALowLimitOfDescriptors() throws Exception {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "ulimit -n 512 && exec \"$@\"", "sh"));
        command.add(System.getProperty("java.home") + "/bin/java");
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.startsWith("--"))
                .forEach(command::add);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Listening.class.getName()));
        Process server = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        List<Socket> idle = new ArrayList<>();
        try {
            int port = Integer.parseInt(server.inputReader().readLine());
            while (idle.size() < 600) {
                idle.add(new Socket(InetAddress.getLoopbackAddress(), port));
            }
            // A handshake's own time limit would close the oldest too, but only after the descriptors have run out.
            File descriptors = new File("/proc/" + server.pid() + "/fd");
            FutureTask<Integer> end = new FutureTask<>(idle.get(400).getInputStream()::read);
            Thread.ofPlatform().daemon().start(end);
            do {
                assertThat(descriptors.list().length).isLessThan(400);
            } while (!end.isDone());
            assertThat(end.get()).isEqualTo(-1);
        } finally {
            server.destroyForcibly();
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }

    /** Prints its port, and listens until its input ends. */
    static final class Listening {
        private Listening() {}

        public static void main(String[] args) {
            NettyNetwork network = new NettyNetwork(CarrierLoop.start(Throwable::printStackTrace), CLUSTER);
            IO.println(network.listen(new Address("127.0.0.1", 0)).port());
            IO.readln();
            System.exit(0);
        }
    }

    @Test
    void aReplySentJustBeforeCloseArrives() throws Exception {
        Client client = new Client(CLUSTER, server("127.0.0.1", (connection, _) -> {
            connection.send(new byte[8 << 20], 0, 8 << 20);
            connection.close();
        }));
        client.send(new byte[1]);
        assertThat(client.frames.take()).hasSize(8 << 20);
        assertThat(client.closed.get()).contains("closed");
    }

    @Test
    void anInterruptedSenderDisturbsNothing() throws Exception {
        Client client = new Client(CLUSTER, echoServer("127.0.0.1"));
        for (int i = 0; i < 100; i++) {
            Thread.currentThread().interrupt();
            client.send(new byte[] {(byte) i});
            assertThat(Thread.interrupted()).isTrue();
            assertThat(client.frames.take()).containsExactly(i);
        }
    }

    private void assertEchoes(Address server) throws InterruptedException {
        Client client = new Client(CLUSTER, server);
        Random random = new Random(1);
        List<byte[]> sent = new ArrayList<>();
        for (int size : new int[] {0, 1, 100, 70_000, 3, 16 << 20, 5}) {
            byte[] frame = new byte[size];
            random.nextBytes(frame);
            sent.add(frame);
            client.send(frame);
        }
        for (byte[] frame : sent) {
            assertThat(Arrays.mismatch(client.frames.take(), frame)).isEqualTo(-1);
        }
    }

    private Address echoServer(String host) {
        return server(host, (connection, frame) -> connection.send(frame.array(), frame.position(), frame.remaining()));
    }

    private Address server(String host, BiConsumer<Network.Connection, In> answer) {
        NettyNetwork network = new NettyNetwork(serverLoop, serverConfig);
        try (var _ = serverLoop.lock()) {
            network.accept(connection -> {
                accepted.incrementAndGet();
                return new Network.Receiver() {
                    @Override
                    public void received(In frame) {
                        answer.accept(connection, frame);
                    }

                    @Override
                    public void closed(String reason) {}
                };
            });
        }
        return network.listen(new Address(host, 0));
    }

    /** All that the listener says before it hangs up. */
    private static String talkAsStranger(Address server, byte[] bytes) throws IOException {
        try (Socket socket = new Socket(server.host(), server.port())) {
            socket.getOutputStream().write(bytes);
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
        }
    }

    private static byte[] greeting(UUID cluster, int version) {
        return ByteBuffer.allocate(40)
                .put("WEFT".getBytes(StandardCharsets.US_ASCII))
                .putInt(version)
                .putLong(cluster.getMostSignificantBits())
                .putLong(cluster.getLeastSignificantBits())
                .array();
    }

    private static String ownHost() throws SocketException {
        return NetworkInterface.networkInterfaces()
                .flatMap(NetworkInterface::inetAddresses)
                .filter(address -> address instanceof Inet4Address && !address.isLoopbackAddress())
                .map(InetAddress::getHostAddress)
                .findFirst()
                .orElseGet(() -> Assumptions.abort("this machine has only loopback addresses"));
    }

    private final class Client implements Network.Receiver {
        final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
        final CountDownLatch opened = new CountDownLatch(1);
        final CompletableFuture<String> closed = new CompletableFuture<>();
        private final Network.Connection connection;

        Client(ClusterConfig config, Address server) {
            this(new NettyNetwork(loop, config), server);
        }

        Client(Network network, Address server) {
            try (var _ = loop.lock()) {
                connection = network.connect(server, this);
            }
        }

        boolean isDelivered() throws Exception {
            CompletableFuture<Boolean> delivered = new CompletableFuture<>();
            loop.execute(() -> delivered.complete(connection.isDelivered()));
            return delivered.get();
        }

        void send(byte[] frame) {
            try (var _ = loop.lock()) {
                connection.send(frame, 0, frame.length);
            }
        }

        @Override
        public void opened() {
            opened.countDown();
        }

        @Override
        public void received(In frame) {
            frames.add(frame.raw(frame.remaining()));
        }

        @Override
        public void closed(String reason) {
            closed.complete(reason);
        }
    }
}
