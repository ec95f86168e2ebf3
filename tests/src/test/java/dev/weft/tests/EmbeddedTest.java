package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.Session;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.local.Installation;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import dev.weft.tests.manual.Embedding;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.bytebuddy.description.type.TypeDescription;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.JUnitException;
import org.opentest4j.AssertionFailedError;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/** A user's own JVM, with no Weft on its class path but the API, and no option but the agent. */
class EmbeddedTest {
    @AutoClose
    private static TestCluster cluster;

    static class Ledger {
        long balance;

        synchronized long add(long amount) {
            return balance += amount;
        }
    }

    @Shared
    static class Account extends Ledger {}

    static final class Client {
        private Client() {}

        public static void main(String[] args) {
            // The superclass is in use before any shared class has loaded.
            new Ledger().add(1);
            for (int i = 0; i < 2; i++) {
                try (Session _ = args.length == 0 ? Weft.runInProcess() : Weft.connect(Path.of(args[0]))) {
                    Ledger account = Weft.get(Account.class, "embedded");
                    synchronized (account) {
                        account.balance += 10;
                        System.out.println(
                                "balance " + account.add(1) + " " + (account == Weft.get(Account.class, "embedded")));
                    }
                }
            }
        }
    }

    record Line(String item, int count) {}

    @Shared
    static class Cart {
        private final List<Line> lines = new ArrayList<>();

        synchronized void add(Line line) {
            lines.add(line);
        }

        public synchronized List<Line> getLines() {
            return lines;
        }
    }

    /** Its sessions' states together are several times its heap. */
    static final class ManySessions {
        private ManySessions() {}

        public static void main(String[] args) {
            for (int i = 0; i < 40; i++) {
                try (Session _ = Weft.runInProcess()) {
                    Weft.get(Cart.class, "large").add(new Line("x".repeat(4 << 20), i));
                }
            }
        }
    }

    static final class JsonClient {
        private JsonClient() {}

        public static void main(String[] args) {
            JsonMapper mapper = new JsonMapper();
            try (Session _ = Weft.connect(Path.of(args[0]))) {
                Cart cart = Weft.get(Cart.class, "json");
                cart.add(mapper.readValue("{\"item\":\"rope\",\"count\":2}", Line.class));
                LoggerFactory.getLogger(JsonClient.class).info("added to {}", cart);
                System.out.println(mapper.writeValueAsString(cart));
            }
        }
    }

    static final class SocketClient {
        private SocketClient() {}

        public static void main(String[] args) throws Exception {
            try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                    Socket socket = new Socket(silent.getInetAddress(), silent.getLocalPort());
                    Session _ = Weft.connect(Path.of(args[0]))) {
                socket.setSoTimeout(50);
                Weft.start(() -> {
                            Thread.currentThread().interrupt();
                            try {
                                return socket.getInputStream().read();
                            } catch (IOException e) {
                                System.out.println(e.getMessage() + ", closed " + socket.isClosed());
                                return -1;
                            }
                        })
                        .join();
            }
        }
    }

    @BeforeAll
    static void startCluster() throws InterruptedException {
        cluster = TestCluster.start("embedded", 3);
    }

    private static Command client(boolean withAgent, String... args) throws Exception {
        return client(withAgent, Client.class, List.of(), args);
    }

    /** Each of the libraries is named by one of its classes. */
    private static Command client(boolean withAgent, Class<?> main, List<Class<?>> libraries, String... args)
            throws Exception {
        return client(withAgent ? List.of(weftAgent()) : List.of(), main, libraries, args);
    }

    private static String weftAgent() {
        return "-javaagent:" + Installation.current().app("weft-agent");
    }

    private static Command client(List<String> options, Class<?> main, List<Class<?>> libraries, String... args) {
        String classPath = Stream.concat(Stream.of(main, Weft.class), libraries.stream())
                .map(type -> TestCluster.locationOf(type).toString())
                .collect(Collectors.joining(File.pathSeparator));
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(options);
        command.addAll(List.of("-cp", classPath, main.getName()));
        command.addAll(List.of(args));
        return Command.start(new ProcessBuilder(command));
    }

    @Test
    void connectsLeavesAndConnectsAgain() throws Exception {
        try (Command client = client(true, cluster.dir().toString())) {
            assertThat(client.awaitSuccess()).containsSubsequence("balance 11 true", "balance 22 true");
        }
    }

    @Test
    void aClosedSessionsThreadsFailCleanUpAndKeepTheirLocksUntilTheyAreOut() throws Exception {
        try (Command connected = client(
                        true, ClosingClient.class, List.of(), cluster.dir().toString());
                Command inProcess = client(true, ClosingClient.class, List.of())) {
            String[] both = {
                "waiter: ThreadFailedError",
                "started: ThreadFailedError",
                "cleaned up: true",
                "holder: ThreadFailedError",
                "rival at last: 0, balance 0"
            };
            assertThat(connected.awaitSuccess()).contains(both).contains("rival: still waits");
            assertThat(inProcess.awaitSuccess()).contains(both);
        }
    }

    @Test
    void anInterruptLeavesASocketOpen() throws Exception {
        try (Command client =
                client(true, SocketClient.class, List.of(), cluster.dir().toString())) {
            assertThat(client.awaitSuccess()).contains("Read timed out, closed false");
        }
    }

    @Test
    void runsBesideJacksonAndSlf4j() throws Exception {
        List<Class<?>> libraries = List.of(JsonMapper.class, JsonParser.class, JsonProperty.class, LoggerFactory.class);
        try (Command client =
                client(true, JsonClient.class, libraries, cluster.dir().toString())) {
            assertThat(client.awaitSuccess()).contains("{\"lines\":[{\"item\":\"rope\",\"count\":2}]}");
        }
    }

    @Test
    void theManualsExamplesRun() throws Exception {
        List<Class<?>> libraries = new ArrayList<>(SpringClient.LIBRARIES);
        libraries.addAll(List.of(Test.class, JUnitException.class, AssertionFailedError.class));
        try (Command client =
                client(true, Embedding.class, libraries, cluster.dir().toString())) {
            assertThat(client.awaitExit()).as(client::output).isZero();
        }
    }

    @Test
    void runsBesideSpring() throws Exception {
        try (Command client = client(
                true, SpringClient.class, SpringClient.LIBRARIES, cluster.dir().toString())) {
            assertThat(client.awaitSuccess())
                    .containsSubsequence(
                            "one bean: true",
                            "block: 2 true",
                            "interrupted: true",
                            "through a lazy proxy: 3",
                            "cached: 1 1",
                            "lock on a proxy: is a proxy for a shared object",
                            "closed: Weft is not running");
        }
    }

    @Test
    void runsInProcessWithOrWithoutTheAgent() throws Exception {
        try (Command client = client(false)) {
            assertThat(client.awaitSuccess().lines()).containsExactly("balance 11 true", "balance 11 true");
        }
        try (Command client = client(true)) {
            // With the agent, the JDK warns of the runtime's native library.
            assertThat(client.awaitSuccess().lines().filter(line -> !line.isEmpty() && !line.startsWith("WARNING:")))
                    .containsExactly("balance 11 true", "balance 11 true");
        }
    }

    @Test
    void aClosedSessionLeavesTheHeap() throws Exception {
        try (Command client = client(List.of(weftAgent(), "-Xmx160m"), ManySessions.class, List.of())) {
            client.awaitSuccess();
        }
    }

    @Test
    void runsBesideJacocoInEitherOrder() throws Exception {
        String jacoco =
                "-javaagent:" + TestCluster.APP.resolveSibling("jacoco/org.jacoco.agent-runtime.jar") + "=output=none";
        for (List<String> agents : List.of(List.of(jacoco, weftAgent()), List.of(weftAgent(), jacoco))) {
            try (Command client = client(agents, Client.class, List.of())) {
                assertThat(client.awaitSuccess()).containsSubsequence("balance 11 true", "balance 11 true");
            }
        }
    }

    /** Mockito has Byte Buddy write the class again from this description, and the JVM refuses another shape. */
    @Test
    void byteBuddySeesASharedClassAsItIs() throws Exception {
        try (Command client = client(List.of(weftAgent()), Mocker.class, List.of(TypeDescription.class))) {
            assertThat(client.awaitSuccess()).contains("the application sees 0 interfaces, and Byte Buddy 1");
        }
    }

    static final class Mocker {
        private Mocker() {}

        @Shared
        static class Carrier {}

        public static void main(String[] args) {
            System.out.println(
                    "the application sees " + Carrier.class.getInterfaces().length + " interfaces, and Byte Buddy "
                            + TypeDescription.ForLoadedType.of(Carrier.class)
                                    .getInterfaces()
                                    .size());
        }
    }

    @Test
    void saysThatConnectingNeedsTheAgent() throws Exception {
        try (Command client = client(false, "anywhere")) {
            assertThat(client.awaitExit()).isEqualTo(1);
            assertThat(client.output()).contains("-javaagent");
        }
    }
}
