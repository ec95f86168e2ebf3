package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Atomic;
import dev.weft.Exposed;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Submissions over HTTP, and in the tools. */
class DurableCallsTest {
    private static final Path APP = TestApps.of(DurableCallsTest.class);

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Web web;

    public record Load(String carrier, int pallets) {}

    @Shared
    public static class Bay {
        private int entries;
        private boolean isOpen;

        @Exposed
        public synchronized Load await(Load load) throws InterruptedException {
            entries++;
            while (!isOpen) {
                wait();
            }
            return new Load(load.carrier, load.pallets + 1);
        }

        @Atomic
        @Exposed
        public void enterBothAndFail(Bay other) {
            entries++;
            other.entries = entries;
            throw new IllegalStateException("no room");
        }

        @Exposed
        public synchronized int entries() {
            return entries;
        }

        @Exposed
        public synchronized void open() {
            isOpen = true;
            notifyAll();
        }
    }

    record Waiting(String bay) implements Callable<Load> {
        @Override
        public Load call() throws InterruptedException {
            return Weft.step("wait", () -> Weft.get(Bay.class, bay).await(new Load("own", 1)));
        }

        public static void main(String[] args) {
            for (String id : List.of(args).subList(1, args.length)) {
                Weft.submit(id, new Waiting(args[0]));
            }
        }
    }

    static final class Outcome {
        private Outcome() {}

        public static void main(String[] args) throws Exception {
            for (String id : args) {
                System.out.println(id + ": " + dev.weft.tests.harness.Watch.outcomeOf(Weft.thread(id)));
            }
        }
    }

    @Shared
    public static class Pass {
        @Exposed
        public void make() {}

        @Exposed
        public void useUpAndEnter(Bay bay) throws InterruptedException {
            Weft.delete(Pass.class, Weft.keyOf(this));
            bay.await(new Load("own", 1));
        }
    }

    @BeforeAll
    static void start() throws InterruptedException {
        cluster = TestCluster.start("durable-calls", ClusterSpec.of(3, List.of(APP)));
        web = Web.startWith(cluster, APP);
    }

    private static String await(String bay, String options) {
        return "{" + options
                + Web.callOf(Bay.class, bay, "await", new Load("Kiel", 2)).substring(1);
    }

    private static void awaitEntries(String bay, int count) throws Exception {
        Await.until(() -> web.run(Web.callOf(Bay.class, bay, "entries")).field("result"), ("" + count)::equals);
    }

    private static String weft(String command, String id) throws InterruptedException {
        return Command.weft(command, id, "--dir", cluster.dir()).awaitSuccess();
    }

    @Test
    void aDurableCallOutlivesItsConsole() throws Exception {
        String request = await("north", "\"durable\": true,");
        try (Web first = Web.startWith(cluster, APP)) {
            assertThat(first.call("load-1", 0, request).text()).contains("\"id\":\"load-1\"", "running");
            first.process().process().destroyForcibly().waitFor();
        }
        awaitEntries("north", 1);
        assertThat(web.call("load-1", 0, request).status()).isEqualTo(202);
        assertThat(web.call("load-1", 0, await("north", "")).status()).isEqualTo(409);
        assertThat(web.call("load-1", 0, await("south", "\"durable\": true,")).status())
                .isEqualTo(409);

        web.run(Web.callOf(Bay.class, "north", "open"));
        assertThat(web.get("v1/calls/load-1?wait=60").text())
                .contains("\"state\":\"succeeded\",\"result\":{\"carrier\":\"Kiel\",\"pallets\":3}");
        assertThat(web.call("load-1", 0, request).field("state")).isEqualTo("succeeded");
        awaitEntries("north", 1);
        assertThat(cluster.run(Outcome.class, "load-1").awaitSuccess()).contains("pallets=3");
    }

    @Test
    void cancelsAndTimeoutsEndIt() throws Exception {
        web.call("load-2", 0, await("east", "\"durable\": true,"));
        assertThat(web.post("v1/calls/load-2/cancel?wait=60").field("state")).isEqualTo("cancelled");
        assertThat(web.call("load-3", 60, await("east", "\"durable\": true, \"timeoutMs\": 300,"))
                        .text())
                .contains("\"cancelled\"", "java.util.concurrent.TimeoutException");
    }

    @Test
    void anAtomicMethodIsUndoneWhenItThrows() throws Exception {
        String call = "{\"durable\": true,"
                + Web.callOf(Bay.class, "one", "enterBothAndFail", "other").substring(1);
        assertThat(web.call("load-5", 60, call).text()).contains("\"threw\"", "no room");
        assertThat(web.run(Web.callOf(Bay.class, "other", "entries")).field("result"))
                .isEqualTo("0");
    }

    @Test
    void aKillOfItsAttemptLeadsToTheNext() throws Exception {
        web.call("load-4", 0, await("west", "\"durable\": true,"));
        awaitEntries("west", 1);
        String attempt =
                web.get("v1/threads/load-4").json().at("/thread/attempt").asString();
        weft("kill", attempt);
        awaitEntries("west", 2);
        assertThat(weft("stack", "load-4")).contains("attempt 2 of load-4", "Bay.await");
    }

    @Test
    void aLaterAttemptDoesNotMakeAnObjectThatMustExist() throws Exception {
        web.run(Web.callOf(Pass.class, "day", "make"));
        String options = "{\"durable\": true, \"mustExist\": true,";
        web.call(
                "load-6",
                0,
                options + Web.callOf(Pass.class, "day", "useUpAndEnter", "gate").substring(1));
        awaitEntries("gate", 1);
        weft("kill", web.get("v1/threads/load-6").json().at("/thread/attempt").asString());

        assertThat(web.get("v1/calls/load-6?wait=60").text()).contains("\"threw\"", "Pass[day] has been deleted");
    }

    @Test
    void callsSeeNoOtherSubmissionAndShareNoKey() throws Exception {
        cluster.run(Waiting.class, "shut", "from-java").awaitSuccess();
        assertThat(web.get("v1/calls/from-java").status()).isEqualTo(404);
        assertThat(web.post("v1/calls/from-java/cancel").status()).isEqualTo(404);
        assertThat(web.call("from-java", 0, await("shut", "\"durable\": true,")).status())
                .isEqualTo(409);

        web.call("plain", 0, await("shut", ""));
        assertThat(web.call("plain", 0, await("shut", "\"durable\": true,")).status())
                .isEqualTo(409);
        assertThat(web.call("12-34", 0, await("shut", "\"durable\": true,")).status())
                .isEqualTo(400);
        assertThat(web.call("text", 0, await("shut", "\"durable\": \"yes\",")).status())
                .isEqualTo(400);
        assertThat(web.post("v1/run", await("shut", "\"durable\": true,")).status())
                .isEqualTo(400);
    }

    @Test
    void anIdMakesNoLineInTheLog() throws Exception {
        cluster.run(Waiting.class, "log", "first\nsecond").awaitSuccess();
        assertThat(web.post("v1/threads/first%0Asecond/cancel").status()).isEqualTo(200);
        Await.until(() -> web.process().output(), log -> log.contains("second has been cancelled"));
        assertThat(web.process().output()).contains("first?second has been cancelled");
    }

    @Test
    void theToolsShowAndTakeTheirIds() throws Exception {
        String odd = "{a}/b c?%";
        cluster.run(Waiting.class, "tools", "to-cancel", "to-interrupt", "to-kill", odd)
                .awaitSuccess();
        awaitEntries("tools", 4);
        JsonNode listed = web.get("v1/threads?search=to-cancel").json().path("threads");
        assertThat(listed.valueStream()
                        .map(row -> row.path("id").asString() + " "
                                + row.path("state").asString()))
                .containsExactly("to-cancel waiting");
        assertThat(weft("stack", odd)).contains("Bay[tools]", "Waiting.call");

        weft("cancel", "to-cancel");
        weft("interrupt", "to-interrupt");
        weft("kill", "to-kill");
        String path =
                "v1/threads/" + URLEncoder.encode(odd, StandardCharsets.UTF_8).replace("+", "%20");
        assertThat(web.post(path + "/cancel").status()).isEqualTo(200);
        assertThat(cluster.run(Outcome.class, "to-cancel", "to-interrupt", "to-kill", odd)
                        .awaitSuccess())
                .contains(
                        "to-cancel: java.lang.InterruptedException",
                        "to-interrupt: java.lang.InterruptedException",
                        "to-kill: dev.weft.ThreadFailedError",
                        odd + ": java.lang.InterruptedException");
        assertThat(web.get(path).status()).isEqualTo(404);
        awaitEntries("tools", 4);
    }
}
