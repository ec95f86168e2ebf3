package dev.weft.tests.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Exposed;
import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.claims.SharedClaim;
import dev.weft.config.ClusterConfig;
import dev.weft.local.ClusterSpec;
import dev.weft.local.LocalProcess;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class HttpApiTest {
    private static TestCluster cluster;
    private static Web web;

    /** Both the yard's key and the idempotency key of the call under test. */
    private final String key = fresh();

    /** It is not public, so its public subclass has a bridge for each method. */
    static class Table<K, V> {
        final Map<K, V> rows = new HashMap<>();

        @Exposed
        public synchronized void put(K key, V value) {
            rows.put(key, value);
        }

        @Exposed
        public synchronized void accept(Long item) {
            rows.remove(item);
        }
    }

    @Shared
    public static class Stock extends Table<Long, Integer> implements Consumer<Long> {
        @Exposed
        public synchronized int level(long item) {
            return rows.getOrDefault(item, 0);
        }

        @Exposed
        public Lane same(Lane lane) {
            return lane;
        }

        @Exposed
        public synchronized String print(List<Map<String, Integer>> manifest, int letters) throws InterruptedException {
            while (rows.isEmpty()) {
                wait();
            }
            return "x".repeat(letters);
        }

        @Exposed
        public synchronized void fill() {
            rows.put(0L, 0);
            notifyAll();
        }

        @Exposed
        public int restock(Delivery delivery) {
            return delivery.loads();
        }

        @Exposed
        public Map<Yard, Integer> echo(Map<Yard, Integer> levels) {
            return levels;
        }

        @Exposed
        public LogicalThread<?> thread() {
            return Weft.currentThread();
        }

        @Exposed
        public int count(Depot depot) {
            return 1;
        }

        @Exposed
        public int weigh(int tons) {
            return 1;
        }

        @Exposed
        public int weigh(String tons) {
            return 2;
        }

        @Exposed
        public int weigh(int tons, int tare) {
            return tons - tare;
        }
    }

    @Shared
    public abstract static class Depot {}

    /** Leaves a claim as an undone one is: it exists, and nobody has it. */
    static class Unclaimed {
        public static void main(String[] args) {
            assertThat(Weft.get(SharedClaim.class, args[0]).read()).isEmpty();
            assertThat(Weft.exists(SharedClaim.class, args[0])).isTrue();
        }
    }

    @Shared
    public static class Lane extends AbstractCollection<String> {
        @Override
        public Iterator<String> iterator() {
            return List.of("x").iterator();
        }

        @Override
        public int size() {
            return 1;
        }
    }

    /** Making one has an effect, and can be done only once. */
    public record Delivery(Yard yard, int loads) {
        public Delivery {
            if (Weft.nodeName().startsWith("console") && yard.load() > 1) {
                throw new IllegalArgumentException("it has been delivered");
            }
        }
    }

    @BeforeAll
    static void start() throws InterruptedException {
        cluster = TestCluster.start(
                "HttpApiTest", ClusterSpec.of(3, List.of(TestCluster.APP)).withJvmOptions(List.of("-Xmx512m")));
        web = Web.start(cluster);
    }

    @AfterAll
    static void stop() {
        web.close();
        cluster.close();
    }

    @Test
    void aRunNeedsNoKeyAndGivesItsOutcome() throws Exception {
        Web dispatcher =
                web.withToken(ClusterConfig.loadHttpTokens(cluster.dir()).dispatcher());

        assertThat(dispatcher.post("v1/run", body("load", "")).text())
                .isEqualToIgnoringNewLines("{\"state\":\"succeeded\",\"result\":1}");
        assertThat(dispatcher.post("v1/run", body("overload", "")).field("state"))
                .isEqualTo("threw");
        String rest = body("awaitOpen", "").strip().substring(1);
        assertThat(dispatcher.post("v1/run", "{\"timeoutMs\": 50, " + rest).field("state"))
                .isEqualTo("cancelled");
        assertThat(dispatcher.post("v1/run", "{\"timeoutMs\": 60001, " + rest).status())
                .isEqualTo(400);
    }

    @Test
    void aRunWithAKeyIsRefusedSinceItsRepeatWouldRunAgain() throws Exception {
        Web.Answer answer = web.postWithKey("v1/run", key, body("load", ""));

        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.field("error")).contains("/v1/calls");
        assertThat(loads()).isZero();
    }

    @Test
    void aMissingKeyIsNotTakenForTheEmptyOne() throws Exception {
        assertThat(web.get("v1/object?class=operations.Yard").status()).isEqualTo(400);
        assertThat(web.get("v1/object?class=operations.Yard&key=").status()).isEqualTo(404);
    }

    @Test
    void onlyOperatorsSeeSavedStatesAndLookingMakesNoObject() throws Exception {
        String object = "operations.Yard[" + key + "]";
        String path = "v1/object?class=operations.Yard&key=" + key;
        String line = "{\"class\":\"" + Yard.class.getName() + "\",\"key\":\"" + key
                + "\",\"state\":{\"loads\":1,\"open\":false,\"dismissed\":false}}";
        assertThat(Command.weft("get", object, "--dir", cluster.dir()).awaitExit())
                .isEqualTo(1);
        assertThat(web.get(path).status()).isEqualTo(404);

        web.post("v1/run", body("load", ""));
        assertThat(Command.weft("get", object, "--json", "--dir", cluster.dir()).awaitSuccess())
                .isEqualToIgnoringNewLines(line);
        assertThat(Command.weft("export", Yard.class.getName(), "--dir", cluster.dir())
                        .awaitSuccess())
                .containsOnlyOnce(line);
        try (Web withoutApp = Web.startWith(cluster)) {
            assertThat(withoutApp.get(path).text()).isEqualToIgnoringNewLines(line);
        }
        assertThat(web.get("v1/objects?class=Yard").field("error")).contains("give its full name");
        assertThat(web.get("v1/objects?class=Yrad").field("error"))
                .contains("no shared class Yrad", Yard.class.getName());

        Web dispatcher =
                web.withToken(ClusterConfig.loadHttpTokens(cluster.dir()).dispatcher());
        for (String guarded : List.of(path, "v1/objects?class=operations.Yard", "v1/classes")) {
            assertThat(dispatcher.get(guarded).status()).isEqualTo(403);
        }
    }

    @Test
    void argumentsAndResultsAreJsonAndSharedObjectsAreTheirKeys() throws Exception {
        String cargo = "{\"name\":\"<é>\",\"tons\":%s,\"due\":\"2031-02-03\",\"via\":[\"" + key + "\"]}";

        Web.Answer answer = web.call(key, 60, body("split", cargo.formatted("12345678901234567890.20") + ", 2"));

        assertThat(answer.status()).isEqualTo(200);
        assertThat(answer.field("state")).isEqualTo("succeeded");
        assertThat(answer.text()).contains("\"result\":" + cargo.formatted("6172839450617283945.10"));
        assertThat(web.get("v1/calls/" + key)).isEqualTo(answer);
        assertThat(loads()).isEqualTo(1);
        assertThat(web.call(fresh(), 60, body("split", cargo.formatted("1") + ", 0"))
                        .text())
                .contains("\"threw\"", "java.lang.ArithmeticException");
    }

    @Test
    void anAtomicMethodThatThrowsIsUndone() throws Exception {
        assertThat(web.call(key, 60, body("overload", "")).text()).contains("load 1 is too heavy");
        assertThat(loads()).isZero();
    }

    @Test
    void retriesThatRaceThroughTwoConsolesRunOnce() throws Exception {
        try (Web second = Web.start(cluster);
                ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Web.Answer>> answers = new ArrayList<>();
            for (int i = 0; i < 20; i++) {
                Web console = i % 2 == 0 ? web : second;
                answers.add(callers.submit(() -> console.call(key, 60, body("load", ""))));
            }
            for (Future<Web.Answer> answer : answers) {
                assertThat(answer.get().field("result")).as(answer.get().text()).isEqualTo("1");
            }
        }
        assertThat(loads()).isEqualTo(1);
        assertThat(web.call(key, 0, body("open", "")).status()).isEqualTo(409);
    }

    @Test
    void aCallIsFollowedAndCancelledFromAnotherConsole() throws Exception {
        try (Web second = Web.start(cluster)) {
            assertThat(web.call(key, 0, body("awaitOpen", "")).status()).isEqualTo(202);
            assertThat(second.get("v1/calls/" + key).field("state")).isEqualTo("running");
            assertThat(web.get("v1/threads?name=" + key).json().get("matching").asInt())
                    .isEqualTo(1);

            assertThat(second.post("v1/calls/" + key + "/cancel?wait=60").field("state"))
                    .isEqualTo("cancelled");
            assertThat(web.call(key, 0, body("awaitOpen", "")).field("state")).isEqualTo("cancelled");

            String limited =
                    "{\"timeoutMs\": 50, " + body("awaitOpen", "").strip().substring(1);
            assertThat(web.call(key + "-limited", 60, limited).field("state")).isEqualTo("cancelled");
        }
    }

    @Test
    void aCallWhoseConsoleDiedIsReportedFailedAndNotRunAgain() throws Exception {
        try (Web first = Web.start(cluster)) {
            first.call(key, 0, body("loadWhenOpen", ""));
            Await.until(this::loads, loads -> loads == 1);
        }
        try (Web restarted = Web.start(cluster)) {
            Web.Answer retry = restarted.call(key, 60, body("loadWhenOpen", ""));

            assertThat(retry.field("state")).isEqualTo("failed");
            assertThat(retry.field("message")).contains("console-");
        }
        assertThat(loads()).isEqualTo(1);
    }

    @Test
    void nothingButThePageAndTheHealthChecksIsOpenWithoutTheToken() throws Exception {
        for (Web stranger : List.of(web.withToken(""), web.withToken(web.token() + "0"))) {
            assertThat(stranger.call(key, 0, body("load", "")).status()).isEqualTo(401);
            for (String path : List.of("metrics", "v1/threads", "v1/overview", "v1/calls/" + key, "nowhere")) {
                assertThat(stranger.get(path).status()).isEqualTo(401);
            }
            assertThat(stranger.post("v1/threads/1-1/kill").status()).isEqualTo(401);
            for (String path : List.of("", "healthz", "readyz")) {
                assertThat(stranger.get(path).status()).isEqualTo(200);
            }
        }
        assertThat(loads()).isZero();
    }

    @Test
    void badRequestsAreRefusedWithTheCauseAndClaimNothing() throws Exception {
        assertRefused(404, "not exposed", body("reset", ""));
        assertRefused(404, "not exposed", body("notify", ""));
        assertRefused(404, "not exposed", "{\"class\":\"java.lang.String\",\"key\":\"k\",\"method\":\"length\"}");
        assertRefused(400, "takes 1 arguments", body("load", "1"));
        assertRefused(400, "args[1] is not a int", body("split", "null, 1.5"));
        assertRefused(400, "args[1] is not a int", body("split", "null, null"));
        assertRefused(400, "args[0] is not a", body("split", "{\"nmae\":\"x\"}, 1"));
        assertRefused(400, "as its key", body("split", "{\"via\":[{}]}, 1"));
        assertRefused(400, "at args[0].nmae:", body("split", "{\"nmae\":\"x\"}, 1"));
        assertRefused(400, "at args[0].tons:", body("split", "{\"tons\":\"many\"}, 1"));
        assertRefused(400, "at args[0].due:", body("split", "{\"due\":\"soon\"}, 1"));
        assertRefused(400, "at args[0].via[1]:", body("split", "{\"via\":[\"a\", 5]}, 1"));
        assertRefused(400, "agrs", body("load", "").replace("args", "agrs"));
        assertRefused(400, "is not a string", "{\"class\":\"c\",\"key\":7,\"method\":\"m\"}");
        assertRefused(400, "not JSON", "{");
        assertRefused(400, "wrong shape", "");
        assertRefused(413, "at most", " ".repeat((1 << 20) + 1));
        assertThat(web.get("v1/calls/" + key).status()).isEqualTo(404);
        assertThat(web.post("v1/calls/" + key + "/cancel").status()).isEqualTo(404);
        assertThat(web.post("v1/calls").field("error")).contains("Idempotency-Key");
        assertThat(web.get("v1/threads?limit=many").status()).isEqualTo(400);
        assertThat(web.get("v1/threads?nmae=x").status()).isEqualTo(400);
        assertThat(web.get("v1/threads/1-1/kill").status()).isEqualTo(405);
    }

    @Test
    void aCallThatRequiresItsObjectNeverMakesIt() throws Exception {
        String read = body("loads", "").replace("{", "{\"mustExist\": true, ");
        assertRefused(404, "there is no Yard[" + key + "]", read);
        assertRefused(404, "there is no Yard[" + key + "]", body("close", ""));
        assertRefused(404, "there is no Yard[" + key + "]", body("close", "").replace("{", "{\"mustExist\": false, "));
        assertRefused(400, "wrong shape", read.replace("true", "\"yes\""));

        web.call(fresh(), 60, body("load", ""));
        assertThat(web.call(fresh(), 60, read).field("result")).isEqualTo("1");
        Web.Answer closed = web.call(key, 60, body("close", ""));
        assertThat(closed.field("result")).isEqualTo("1");
        assertThat(web.call(key, 60, body("close", ""))).as("a retry").isEqualTo(closed);
        assertThat(web.call(fresh(), 60, read).status()).isEqualTo(404);
    }

    @Test
    void norIfItsKeyHasAClaimThatNobodyHolds() throws Exception {
        cluster.run(Unclaimed.class, key).awaitSuccess();
        assertRefused(404, "there is no Yard[" + key + "]", body("close", ""));
    }

    @Test
    void aThreadIsItsIdAsAResult() throws Exception {
        Web.Answer answer = web.call(key, 60, body(Stock.class, "thread", ""));
        assertThat(answer.field("result")).isNotEmpty().isEqualTo(answer.field("thread"));
    }

    @Test
    void anAbstractSharedClassAndOverloadsOfOneLengthAreRefused() throws Exception {
        assertRefused(400, "args[0] is not a", body(Stock.class, "count", "\"north\""));
        assertRefused(400, "weigh", body(Stock.class, "weigh", "7"));
        assertThat(web.call(key, 60, body(Stock.class, "weigh", "7, 2")).field("result"))
                .isEqualTo("5");
    }

    @Test
    void aDispatcherOnlyStartsFollowsAndCancelsCalls() throws Exception {
        Web dispatcher = web.withToken(
                Files.readString(cluster.dir().resolve("dispatcher.token")).strip());
        String thread = dispatcher.call(key, 0, body("awaitOpen", "")).field("thread");

        for (String path : List.of(
                "metrics",
                "v1/threads",
                "v1/threads/" + thread,
                "v1/locks",
                "v1/slow",
                "v1/deadlocks",
                "v1/overview")) {
            assertThat(dispatcher.get(path).status()).as(path).isEqualTo(403);
        }
        for (String action : List.of("kill", "interrupt")) {
            assertThat(dispatcher.post("v1/threads/" + thread + "/" + action).status())
                    .isEqualTo(403);
        }
        assertThat(dispatcher.get("v1/calls/" + key).field("state")).isEqualTo("running");
        assertThat(dispatcher.post("v1/calls/" + key + "/cancel?wait=60").field("state"))
                .isEqualTo("cancelled");
    }

    @Test
    void anInheritedMethodTakesTheTypesThatTheSharedClassGives() throws Exception {
        assertRefused(400, "args[0] is not a java.lang.Long", body(Stock.class, "put", "\"x\", 1"));
        assertRefused(400, "args[1] is not a java.lang.Integer", body(Stock.class, "put", "7, 1.5"));
        assertThat(web.call(key, 60, body(Stock.class, "put", "7, 12")).field("state"))
                .isEqualTo("succeeded");
        assertThat(web.call(fresh(), 60, body(Stock.class, "level", "7")).field("result"))
                .isEqualTo("12");
    }

    @Test
    void aSharedCollectionIsItsKeyAndAMethodWithTwoBridgesIsOne() throws Exception {
        assertThat(web.call(key, 60, body(Stock.class, "same", "\"north\"")).text())
                .contains("\"result\":\"north\"");
        assertThat(web.call(fresh(), 60, body(Stock.class, "accept", "7")).field("state"))
                .isEqualTo("succeeded");
    }

    @Test
    void argumentsThatOutgrowTheirTextAreRefusedBeforeTheyFillTheHeap() throws Exception {
        String manifest = "[" + String.join(",", Collections.nCopies(120_000, "{\"a\":1}")) + "], 1";
        try (Web small = Web.start(cluster, List.of("-Xmx256m"))) {
            List<Integer> statuses = new ArrayList<>();
            for (int i = 0; i < 20; i++) {
                statuses.add(small.call(key + "-" + i, 0, body(Stock.class, "print", manifest))
                        .status());
            }
            assertThat(statuses).startsWith(202).endsWith(429);
            assertThat(small.call(key + "-0", 0, body(Stock.class, "print", manifest))
                            .field("state"))
                    .as("a retry needs no room")
                    .isEqualTo("running");
            assertThat(small.call(fresh(), 60, body(Stock.class, "fill", "")).field("state"))
                    .isEqualTo("succeeded");
        }
    }

    @Test
    void hundredsOfReadersOfALargeResultEndNoNode() throws Exception {
        web.call(key, 0, body(Stock.class, "print", "[], 1000000"));
        try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Integer>> readers = Stream.generate(() -> callers.submit(
                            () -> web.get("v1/calls/" + key + "?wait=60").status()))
                    .limit(600)
                    .toList();
            Thread.sleep(2_000); // those that are not waiting by then only make it easier
            web.call(fresh(), 60, body(Stock.class, "fill", ""));
            for (Future<Integer> reader : readers) {
                assertThat(reader.get()).isEqualTo(200);
            }
        }
    }

    @Test
    void aRetryMakesNoArguments() throws Exception {
        String restock = body(Stock.class, "restock", "{\"yard\": \"" + key + "\", \"loads\": 4}");
        Web.Answer first = web.call(key, 60, restock);
        assertThat(first.field("result")).as(first.text()).isEqualTo("4");
        assertThat(web.call(key, 60, restock)).isEqualTo(first);
        assertThat(loads()).isOne();
    }

    @Test
    void aSharedObjectIsItsKeyAlsoAsTheKeyOfAMap() throws Exception {
        assertThat(web.call(key, 60, body(Stock.class, "echo", "{\"north\": 3}"))
                        .text())
                .contains("\"result\":{\"north\":3}");
    }

    @Test
    void hundredsOfIdleConnectionsStayOpen() throws Exception {
        URI url = URI.create(web.url());
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int i = 0; i < 300; i++) {
                sockets.add(new Socket(url.getHost(), url.getPort()));
            }
            for (int round = 0; round < 2; round++) {
                for (Socket socket : sockets) {
                    socket.getOutputStream().write("GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(US_ASCII));
                    assertThat(new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                                    .lines()
                                    .anyMatch("ok"::equals))
                            .isTrue();
                }
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void aSaveOfUnreleasedWritesIsForetoldLoggedAndCounted() throws Exception {
        assertThat(Command.weft("check-app", "--dir", cluster.dir(), "--app", TestCluster.APP)
                        .awaitSuccess())
                .contains("operations.Yard is not plain");
        try (Command check = Command.weft("check-app", "--plain", "--app", TestApps.of(Yard.class))) {
            check.awaitExit();
            assertThat(check.output()).contains("Yard.loadBesideTheHolder changes Yard.loads without the monitor");
        }

        web.call(fresh(), 0, body("loadAndStay", ""));
        web.call(fresh(), 60, body("loadBesideTheHolder", ""));
        web.call(fresh(), 60, body("dismiss", ""));

        assertThat(loads()).isEqualTo(2);
        assertThat(total("weft_unreleased_saves_total")).isOne();
        try (Stream<Path> files = Files.walk(cluster.dir())) {
            assertThat(files.filter(file -> file.toString().endsWith(".log")
                            && !file.startsWith(cluster.dir().resolve("data"))))
                    .anySatisfy(log -> assertThat(log).content().contains("without the monitor changed Yard.loads"));
        }
    }

    @Test
    void metricsCountCalls() throws Exception {
        double before = total("weft_calls_total");
        loads();

        assertThat(total("weft_calls_total") - before)
                .as("the claim, the call and the outcome")
                .isGreaterThanOrEqualTo(3);
        assertThat(total("weft_thread_seconds_count")).isPositive();
        assertThat(web.get("metrics").text())
                .contains(
                        "weft_member_up{member=\"node-1\",role=\"node\"} 1",
                        "# TYPE weft_call_seconds histogram",
                        "weft_cluster_ready ");
    }

    @Test
    void aClientKeepsItsSeriesWhenItsNamesakeLeaves() throws Exception {
        Callable<List<String>> series = () -> web.get("metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith("weft_member_up{") && line.contains("twin"))
                .map(line -> line.substring(0, line.indexOf('}')))
                .toList();
        ProcessBuilder twin = cluster.local().client("twin", Scenes.class.getName(), "log", key);
        try (Command elder = Command.start(twin)) {
            List<String> ofElder = Await.until(series, found -> found.size() == 1);
            try (var _ = Command.start(twin)) {
                List<String> ofBoth = Await.until(series, found -> found.size() == 2);
                elder.process().destroy();

                assertThat(Await.until(series, found -> found.size() == 1))
                        .isSubsetOf(ofBoth)
                        .isNotEqualTo(ofElder);
            }
        }
    }

    @Test
    void aKeyOfAnotherCertificateIsRefusedAtTheStart() throws Exception {
        Path dir = cluster.dir();
        try (Command console = Command.weft(
                "console",
                "--dir",
                dir,
                "--listen=127.0.0.1:0",
                "--cert",
                dir.resolve("authority.pem"),
                "--key",
                dir.resolve("member.key"))) {
            assertThat(console.awaitLine("he console")).contains("the key must be that of");
            assertThat(console.awaitExit()).isEqualTo(1);
            assertThat(console.output()).hasLineCount(1);
        }
    }

    @Test
    void metricsAndTheSlowListSplitEachMethodsTime() throws Exception {
        web.call(key, 0, body("outlastInterrupt", "300"));
        Await.until(() -> web.get("v1/threads?state=waiting&name=" + key).field("matching"), "1"::equals);
        web.post("v1/calls/" + key + "/cancel?wait=60");

        List<String> lines = web.get("metrics")
                .text()
                .lines()
                .filter(line -> line.contains("{class=\"" + Yard.class.getName() + "\",")
                        && line.contains("method=\"outlastInterrupt\""))
                .toList();
        assertThat(total(lines, "weft_method_own_seconds_sum")).isGreaterThanOrEqualTo(0.3);
        assertThat(total(lines, "weft_method_wait_seconds_total")).isPositive();
        assertThat(total(lines, "weft_method_seconds_sum")).isGreaterThan(total(lines, "weft_method_own_seconds_sum"));
        assertThat(total(lines, "weft_method_lock_wait_seconds_count")).isPositive();
        assertThat(lines).noneMatch(line -> line.contains(key));
        assertThat(web.get("v1/slow?limit=100").json().get("slowest"))
                .filteredOn(call -> call.get("key").asString().equals(key))
                .filteredOn(call -> call.get("method").asString().equals("outlastInterrupt"))
                .singleElement()
                .satisfies(call -> assertThat(call.at("/millis/own").asDouble()).isGreaterThanOrEqualTo(300));
        for (String query : List.of("by=size", "minutes=0", "minutes=16", "limit=0")) {
            assertThat(web.get("v1/slow?" + query).status()).as(query).isEqualTo(400);
        }
    }

    @Test
    void itServesTlsWithTheClustersCertificateOrAChosenOneThatItReloads() throws Exception {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        trusted.setCertificateEntry(
                "weft", cluster.local().config().credentials().authority());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        Path dir = cluster.dir();
        Path chain = Files.copy(dir.resolve("member.pem"), dir.resolve("chain.pem"));
        try (HttpClient client = HttpClient.newBuilder().sslContext(tls).build();
                Web everywhere = Web.start(cluster, "--listen=0.0.0.0:0");
                Web chosen = Web.start(
                        cluster, "--listen=127.0.0.1:0", "--cert=" + chain, "--key=" + dir.resolve("member.key"))) {
            for (Web secure : List.of(everywhere, chosen)) {
                URI health = URI.create(secure.url().replace("0.0.0.0", "127.0.0.1") + "healthz");

                assertThat(health).hasScheme("https");
                assertThat(client.send(HttpRequest.newBuilder(health).build(), HttpResponse.BodyHandlers.ofString())
                                .body())
                        .isEqualTo("ok\n");
            }

            Files.writeString(chain, Files.readString(chain) + "\n" + Files.readString(dir.resolve("authority.pem")));
            Callable<Integer> chainLength = () -> {
                SSLContext fresh = SSLContext.getInstance("TLS"); // it has no session to resume
                fresh.init(null, trust.getTrustManagers(), null);
                try (var socket = (SSLSocket) fresh.getSocketFactory()
                        .createSocket("127.0.0.1", URI.create(chosen.url()).getPort())) {
                    return socket.getSession().getPeerCertificates().length;
                }
            };
            Await.until(chainLength, length -> length == 2);
        }
    }

    @Test
    void aLocalClustersConsoleIsListedApartFromItsProcesses() throws Exception {
        LocalProcess console = cluster.local().startConsole();
        String status = Command.weft("cluster", "status", "--json", "--dir", cluster.dir())
                .awaitSuccess();

        Web.Answer listed = new Web.Answer(0, status);
        assertThat(listed.json().get("processes"))
                .extracting(entry -> entry.get("role").asString())
                .containsOnly("node", "controller");
        assertThat(listed.json().get("console").get("pid").asLong()).isEqualTo(console.pid());
        assertThat(new Web(null, listed.json().get("console").get("url").asString(), "")
                        .get("readyz")
                        .status())
                .isEqualTo(200);
    }

    private void assertRefused(int status, String words, String body) throws Exception {
        Web.Answer answer = web.call(key, 0, body);
        assertThat(answer.field("error")).contains(words);
        assertThat(answer.status()).isEqualTo(status);
    }

    private String body(String method, String args) {
        return body(Yard.class, method, args);
    }

    private String body(Class<?> type, String method, String args) {
        return "{\"class\": \"%s\", \"key\": \"%s\", \"method\": \"%s\", \"args\": [%s]}"
                .formatted(type.getName(), key, method, args);
    }

    private int loads() throws Exception {
        return web.call(fresh(), 60, body("loads", "")).json().get("result").asInt();
    }

    private static double total(String metric) throws Exception {
        return total(web.get("metrics").text().lines().toList(), metric);
    }

    private static double total(List<String> lines, String metric) {
        return lines.stream()
                .filter(line -> line.startsWith(metric + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private static String fresh() {
        return UUID.randomUUID().toString();
    }
}
