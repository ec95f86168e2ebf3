package dev.weft.tests.differential.programs;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import java.io.IOException;
import java.io.OutputStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.h2.tools.Server;

/** An interrupt leaves a blocking socket alone, as it does on a platform thread. */
public final class Sockets {
    private static final int WAIT_MILLIS = 100;

    /** Each process's pool, by URL. */
    private static final Map<String, HikariDataSource> POOLS = new ConcurrentHashMap<>();

    private Sockets() {}

    /** Blocks on the client's end of a connection, or on a socket of its own. */
    private interface Use {
        Object of(ServerSocket server, Socket client, Socket peer) throws Exception;
    }

    private static Map<String, Use> uses() {
        Map<String, Use> uses = new TreeMap<>();
        uses.put("read", (_, client, peer) -> {
            later(() -> {
                peer.getOutputStream().write(7);
                return null;
            });
            return client.getInputStream().read();
        });
        uses.put("write", (_, client, peer) -> {
            FutureTask<Long> read = later(() -> peer.getInputStream().transferTo(OutputStream.nullOutputStream()));
            client.setSendBufferSize(4_096);
            client.getOutputStream().write(new byte[1 << 20]);
            client.shutdownOutput();
            while (!read.isDone()) {
                Thread.yield();
            }
            return read.resultNow();
        });
        uses.put("timed read", (_, client, _) -> {
            client.setSoTimeout(WAIT_MILLIS);
            return client.getInputStream().read();
        });
        uses.put("accept", (server, _, _) -> {
            server.setSoTimeout(WAIT_MILLIS);
            return server.accept();
        });
        uses.put("connect", (server, _, _) -> connectUntilFull(server));
        uses.put("TLS", (_, client, _) -> {
            client.setSoTimeout(WAIT_MILLIS);
            var factory = (SSLSocketFactory) SSLSocketFactory.getDefault();
            SSLSocket secure = (SSLSocket) factory.createSocket(client, "localhost", client.getPort(), false);
            secure.startHandshake();
            return secure.getSession();
        });
        uses.put("HTTP", (server, _, _) -> {
            URLConnection request = new URI(
                            "http",
                            null,
                            server.getInetAddress().getHostAddress(),
                            server.getLocalPort(),
                            "/",
                            null,
                            null)
                    .toURL()
                    .openConnection(java.net.Proxy.NO_PROXY);
            request.setReadTimeout(WAIT_MILLIS);
            return request.getInputStream().read();
        });
        uses.put("datagram", (server, _, _) -> {
            try (DatagramSocket socket = new DatagramSocket(0, server.getInetAddress())) {
                socket.setSoTimeout(WAIT_MILLIS);
                return Run.thrownBy(() -> socket.receive(new DatagramPacket(new byte[1], 1))) + socket.isClosed();
            }
        });
        // A channel is closed on a platform thread too.
        uses.put("channel", (server, _, _) -> {
            try (SocketChannel channel = SocketChannel.open(server.getLocalSocketAddress())) {
                return channel.read(ByteBuffer.allocate(1));
            }
        });
        return uses;
    }

    /** A listener whose queue is full leaves a connect unanswered. */
    private static Object connectUntilFull(ServerSocket server) throws IOException {
        try (Socket next = new Socket()) {
            next.connect(server.getLocalSocketAddress(), WAIT_MILLIS);
            return connectUntilFull(server);
        }
    }

    private static <T> FutureTask<T> later(Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(() -> {
            Thread.sleep(WAIT_MILLIS);
            return work.call();
        });
        Thread.ofPlatform().start(task);
        return task;
    }

    private static List<String> useEach(boolean interruptedBefore) throws Exception {
        List<String> outcomes = new ArrayList<>();
        Thread self = Thread.currentThread();
        for (var use : uses().entrySet()) {
            try (ServerSocket server = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
                    Socket client = new Socket(server.getInetAddress(), server.getLocalPort());
                    Socket peer = server.accept()) {
                Thread canceller = Thread.ofPlatform().unstarted(() -> {
                    Run.thrownBy(() -> Thread.sleep(WAIT_MILLIS / 3));
                    self.interrupt();
                });
                if (interruptedBefore) {
                    self.interrupt();
                } else {
                    canceller.start();
                }
                Object outcome;
                try {
                    outcome = use.getValue().of(server, client, peer);
                } catch (IOException e) {
                    outcome = e.getClass().getSimpleName();
                }
                while (canceller.isAlive()) {
                    Thread.yield();
                }
                outcomes.add(use.getKey() + ": " + outcome + ", closed " + (client.isClosed() || server.isClosed())
                        + ", interrupted " + Thread.interrupted());
            }
        }
        return outcomes;
    }

    public static Object anInterruptThatComesDuringTheWait(Run run) throws Exception {
        return run.box(1).call(() -> useEach(false));
    }

    public static Object anInterruptThatCameBefore(Run run) throws Exception {
        return run.box(2).call(() -> useEach(true));
    }

    public static Object onAThreadThatWeftStarted(Run run) throws Exception {
        return Weft.start(() -> useEach(false)).join();
    }

    public static Object theApplicationsOwnVirtualThreadKeepsTheRuleOfTheJdk(Run run) throws Exception {
        return run.box(0).call(() -> {
            FutureTask<List<String>> task = new FutureTask<>(() -> useEach(true));
            Thread.ofVirtual().start(task);
            return task.get().stream().filter(line -> line.startsWith("timed")).toList();
        });
    }

    /** The plan is cancelled while the database keeps its update waiting for a row. */
    public static Object aCancelledPlanLeavesItsConnectionPoolWorking(Run run) throws Exception {
        System.setProperty("h2.bindAddress", "127.0.0.1");
        String name = "mem:plans" + run.round();
        Server database = Server.createTcpServer("-tcpPort", "0", "-tcpDaemon").start();
        String url = "jdbc:h2:tcp://127.0.0.1:" + database.getPort() + "/" + name + ";LOCK_TIMEOUT=60000";
        Box planner = run.box(1);
        Class.forName("org.h2.Driver");
        try (Connection blocker = DriverManager.getConnection("jdbc:h2:" + name);
                Statement sql = blocker.createStatement()) {
            sql.execute("create table legs(booked int) as select 0");
            blocker.setAutoCommit(false);
            sql.execute("update legs set booked = booked + 100");
            LogicalThread<String> plan = Weft.start(() -> planner.locked(() -> book(url) + " " + Thread.interrupted()));
            while (plan.isAlive() && first(sql, "select count(blocker_id) from information_schema.sessions") == 0) {
                Thread.sleep(10);
            }
            plan.interrupt();
            blocker.commit();
            List<Object> outcomes = new ArrayList<>(List.of(plan.join()));
            for (int i = 0; i < 3; i++) {
                outcomes.add(planner.locked(() -> book(url)));
            }
            return outcomes;
        } finally {
            planner.call(() -> {
                POOLS.remove(url).close();
                return null;
            });
            database.stop();
        }
    }

    private static int book(String url) throws SQLException {
        try (Connection connection = POOLS.computeIfAbsent(url, Sockets::pool).getConnection();
                Statement sql = connection.createStatement()) {
            sql.execute("update legs set booked = booked + 1");
            return first(sql, "select booked from legs");
        }
    }

    private static HikariDataSource pool(String url) {
        HikariConfig config = new HikariConfig();
        config.setDriverClassName("org.h2.Driver");
        config.setJdbcUrl(url);
        config.setMaximumPoolSize(1);
        return new HikariDataSource(config);
    }

    private static int first(Statement sql, String query) throws SQLException {
        try (ResultSet rows = sql.executeQuery(query)) {
            rows.next();
            return rows.getInt(1);
        }
    }
}
