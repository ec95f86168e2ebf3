package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.weft.inspect.CallTime;
import dev.weft.inspect.ThreadState;
import dev.weft.local.ClusterSpec;
import dev.weft.model.ThreadId;
import dev.weft.survey.Coverage;
import dev.weft.survey.Deadlocks;
import dev.weft.survey.LockList;
import dev.weft.survey.SlowCalls;
import dev.weft.survey.StitchedStack;
import dev.weft.survey.Survey;
import dev.weft.survey.Surveyor;
import dev.weft.survey.ThreadList;
import dev.weft.survey.ThreadSummary;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class InspectionTest {
    private static final String YARD = Yard.class.getName();

    private static TestCluster cluster;
    private static Surveyor surveyor;

    @BeforeAll
    static void start() throws InterruptedException {
        cluster = TestCluster.start("InspectionTest", ClusterSpec.of(4, List.of(TestApps.of(InspectionTest.class))));
        surveyor = new Surveyor(cluster.local().config());
    }

    @BeforeEach
    void mend() throws Exception {
        cluster.mend();
        Await.until(() -> threads("", null, ""), list -> list.coverage().complete() && list.matching() == 0);
    }

    @AfterAll
    static void stop() {
        surveyor.close();
        cluster.close();
    }

    @Test
    void aStackRunsThroughEveryNodeAndBackWithoutTheRuntime() throws Exception {
        try (Scene scene = waitingChain("tour")) {
            StitchedStack stack = stack(surveyor.begin(), scene);
            List<String> nodes = scene.nodes();

            assertThat(stack.path().subList(1, stack.path().size()))
                    .extracting(StitchedStack.Step::member, StitchedStack.Step::locked, InspectionTest::methods)
                    .containsExactly(
                            tuple(nodes.get(0), true, List.of(YARD + ".relay")),
                            tuple(nodes.get(1), true, List.of(YARD + ".relay")),
                            tuple(nodes.get(0), true, List.of(YARD + ".relay")),
                            tuple(nodes.get(2), false, List.of(YARD + ".awaitOpen")));
            assertThat(methods(stack.path().getFirst())).isNotEmpty().allMatch(line -> line.contains("Scenes.lambda"));
            assertThat(stack.thread().holds())
                    .extracting(ThreadSummary.Hold::member)
                    .containsExactlyInAnyOrder(nodes.get(0), nodes.get(1));
            assertThat(weft("stack", scene.thread()).awaitSuccess())
                    .contains(
                            "\"tour\" is waiting",
                            "It has waited on " + YARD + "[tour/",
                            "at " + YARD + ".awaitOpen(Yard.java:");
        }
    }

    @Test
    void aTransactionShowsInItsStackAndItsLocks() throws Exception {
        try (Scene scene = Scene.play(cluster, "transaction", "booking")) {
            Await.until(() -> threads("booking", ThreadState.PARKED, ""), list -> list.matching() == 1);

            assertThat(weft("stack", scene.thread()).awaitSuccess())
                    .contains("It is in a transaction.", "Holds " + YARD);
            assertThat(weft("locks").awaitSuccess()).contains(scene.thread() + " (transaction)");
        }
    }

    @Test
    void aRetrysStackGoesOnInItsPresentAttempt() throws Exception {
        try (Scene scene = Scene.play(cluster, "retry", "again")) {
            Await.until(() -> threads("again", ThreadState.WAITING, ""), list -> list.matching() == 1);
            assertThat(weft("stack", scene.thread()).awaitSuccess())
                    .containsSubsequence(
                            "Thread " + scene.thread(),
                            "It is a retry",
                            "again, attempt 2 of " + scene.thread() + "\" is waiting",
                            "at " + YARD + ".awaitOpen(Yard.java:");
            assertThat(json("stack", scene.thread()).at("/attempt/thread/state").asString())
                    .isEqualTo("waiting");
        }
    }

    @Test
    void aCallThatQueuesWithinANodeIsAStepOfItsOwn() throws Exception {
        try (Scene scene = Scene.play(cluster, "queue", "local")) {
            Await.until(() -> threads("local", ThreadState.BLOCKED, ""), list -> list.matching() == 1);
            List<StitchedStack.Step> path = stack(surveyor.begin(), scene).path();
            String node = scene.nodes().getFirst();

            assertThat(path.subList(1, path.size()))
                    .extracting(StitchedStack.Step::member, StitchedStack.Step::locked, InspectionTest::methods)
                    .containsExactly(
                            tuple(node, true, List.of(YARD + ".swap")), tuple(node, false, List.of(YARD + ".load")));
            assertThat(path.getLast().object()).contains("/near");
        }
    }

    /** It comes first, since a crowd of calls would take its calls' places among the slowest. */
    @Test
    @Order(1)
    void theSlowCarrierStandsOutFromItsCallersAndFromThoseWhoQueueBehindIt() throws Exception {
        String key = "slow\u001b[2J";
        cluster.run(SlowPlans.class, key).awaitSuccess();
        double slow = SlowPlans.SLOW_MILLIS;

        SlowCalls byOwn = SlowCalls.of(surveyor.begin(), CallTime.Rank.OWN, 5, 50);
        // The cluster has run other tests' calls too.
        String program = SlowPlans.class.getName();
        SlowCalls.Call slowest = byOwn.slowest().stream()
                .filter(call -> call.type().startsWith(program))
                .findFirst()
                .orElseThrow();
        assertThat(slowest)
                .extracting(SlowCalls.Call::type, SlowCalls.Call::key, SlowCalls.Call::method)
                .containsExactly(SlowPlans.Carrier.class.getName(), key, "quote");
        assertThat(slowest.millis().own()).isGreaterThanOrEqualTo(slow);
        assertThat(slowest.member()).startsWith("node-");
        assertThat(byOwn.methods())
                .filteredOn(method -> method.type().startsWith(program))
                .first()
                .extracting(SlowCalls.Method::method, SlowCalls.Method::calls, SlowCalls.Method::longestKey)
                .containsExactly("quote", 6L, key);
        assertThat(byOwn.busiest())
                .filteredOn(
                        busy -> busy.type().startsWith(program) && busy.method().equals("quote"))
                .first()
                .satisfies(busy -> {
                    assertThat(busy.key()).isEqualTo(key);
                    assertThat(busy.calls()).isEqualTo(2);
                    assertThat(busy.percent()).isBetween(50L, 100L);
                });
        assertThat(byOwn.methods())
                .filteredOn(method -> method.method().startsWith("ask"))
                .hasSize(2)
                .allSatisfy(caller -> assertThat(caller.meanMillis().onward()).isGreaterThan(slow * 0.9));

        assertThat(SlowCalls.of(surveyor.begin(), CallTime.Rank.LOCK, 5, 50).slowest())
                .filteredOn(call -> call.millis().lock() > slow / 3)
                .extracting(SlowCalls.Call::method)
                .contains("audit", "book", "quote");
        assertThat(json("slow", "--by", "wait", "--limit", 50).get("slowest"))
                .filteredOn(call -> call.get("method").asString().equals("linger"))
                .singleElement()
                .satisfies(call -> assertThat(call.at("/millis/waiting").asDouble())
                        .isGreaterThanOrEqualTo(SlowPlans.WAIT_MILLIS));
        assertThat(weft("slow").awaitSuccess())
                .contains("Carrier[slow?[2J].quote")
                .containsPattern("2J].quote +2 +\\d+%")
                .doesNotContain("\u001b");
        Command wrong = weft("slow", "--by", "size");
        assertThat(wrong.awaitExit()).isEqualTo(1);
        assertThat(wrong.output()).contains("own, lock, wait, total");
    }

    @Test
    void threadsAreFilteredByNameAgeStateAndObject() throws Exception {
        try (Scene older = waitingChain("older");
                Scene newer = waitingChain("newer\u001b[2J")) {
            assertThat(ids(threads("ew", null, ""))).containsExactly(newer.thread());
            assertThat(ids(threads("", ThreadState.WAITING, ""))).containsExactly(older.thread(), newer.thread());
            assertThat(ids(threads("", ThreadState.BLOCKED, ""))).isEmpty();
            assertThat(ids(threads("", ThreadState.WAITING, "Yard[older/"))).containsExactly(older.thread());
            assertThat(json("threads", "--older-than", "1h").get("matching").asInt())
                    .isZero();

            JsonNode oldest = json("threads", "--state", "waiting", "--older-than", "1ms", "--limit", 1);
            assertThat(oldest.get("matching").asInt()).isEqualTo(2);
            assertThat(oldest.get("threads"))
                    .extracting(thread -> thread.get("name").asString())
                    .containsExactly("older");
            assertThat(weft("threads").awaitSuccess()).contains("newer?[2J").doesNotContain("\u001b");
        }
    }

    @Test
    void aLimitKeepsTheOldestThreadsAndTheFirstLocks() throws Exception {
        try (Scene crowd = Scene.play(cluster, "crowd", "Plan")) {
            Await.until(() -> threads("Plan", ThreadState.WAITING, "").matching(), count -> count == Scenes.CROWD);
            List<String> oldest = crowd.threads().subList(0, 50);

            assertThat(ids(threads("Plan", null, ""))).isEqualTo(oldest);
            assertThat(ids(threads("", ThreadState.WAITING, ""))).isEqualTo(oldest);
            assertThat(ids(threads("pLAN", null, "yard[plan/"))).isEqualTo(oldest);
            assertThat(json("threads", "--search", crowd.threads().getLast()).get("threads"))
                    .extracting(thread -> thread.get("id").asString())
                    .containsExactly(crowd.threads().getLast());

            LockList all = LockList.of(surveyor.begin(), "", Scenes.GATES);
            LockList few = LockList.of(surveyor.begin(), "", 3);
            assertThat(few.locks()).isEqualTo(all.locks().subList(0, 3));
            assertThat(List.of(few.moreLocks(), all.moreLocks())).containsExactly(true, false);
        }
    }

    @Test
    void aBusyObjectIsFoundByNameAmongBusierOnes() throws Exception {
        try (var _ = Scene.play(cluster, "spread", "wide")) {
            assertThat(Await.until(
                            () -> LockList.of(surveyor.begin(), "wide/cool", 5).hottest(), hot -> !hot.isEmpty()))
                    .extracting(LockList.Hot::object)
                    .containsExactly(YARD + "[wide/cool]");
        }
    }

    @Test
    void tasksOfThePoolsLeaveNoThreadsBehind() throws Exception {
        try (Scene scene = Scene.play(cluster, "pool", "pool")) {
            assertThat(scene.client().awaitLine(Scenes.SURPLUS)).endsWith(Scenes.SURPLUS + "0 0");
            Await.until(() -> threads("commonPool", null, ""), list -> list.matching() == 0);
        }
    }

    @Test
    void anInterruptReachesTheHead() throws Exception {
        try (Scene scene = waitingChain("cancel")) {
            assertThat(json("interrupt", scene.thread()).get("outcome").asString())
                    .isEqualTo("raised");

            assertThat(scene.client().awaitLine(scene.thread() + " threw")).contains("InterruptedException");
            assertRefused("there is no live thread " + scene.thread(), "stack", scene.thread());
        }
    }

    @Test
    void aCancelBreaksADeadlock() throws Exception {
        try (Scene scene = Scene.play(cluster, "deadlock", "stale")) {
            Await.until(() -> threads("stale", ThreadState.BLOCKED, "").matching(), count -> count == 4);
            assertThat(json("cancel", scene.thread()).get("outcome").asString()).isEqualTo("raised");

            assertThat(scene.client().awaitLine(scene.thread() + " threw")).contains("CancellationException");
            Await.until(() -> threads("stale", null, "").matching(), count -> count == 0);
        }
    }

    @Test
    void aCycleThroughThreeNodesIsFoundAndAKillBreaksIt() throws Exception {
        try (Scene scene = Scene.play(cluster, "deadlock", "swap")) {
            Await.until(
                    () -> threads("swap", ThreadState.BLOCKED, "").matching() == 4
                            && !deadlocks().isEmpty(),
                    yes -> yes);
            List<String> ids = scene.threads();

            Deadlocks.Deadlock found = deadlocks().getFirst();
            assertThat(found.cycle())
                    .extracting(Deadlocks.Link::thread, Deadlocks.Link::member, Deadlocks.Link::holder)
                    .containsExactlyInAnyOrder(
                            tuple(ids.get(0), scene.nodes().get(1), ids.get(1)),
                            tuple(ids.get(1), scene.nodes().get(2), ids.get(2)),
                            tuple(ids.get(2), scene.nodes().get(0), ids.get(0)));
            assertThat(weft("deadlocks").awaitSuccess()).contains("Deadlock of 3 threads, with 1 more", "weft kill ");
            LockList.Lock mostWanted =
                    LockList.of(surveyor.begin(), "", 20).locks().getFirst();
            assertThat(mostWanted.holder()).isEqualTo(ids.get(0));
            assertThat(mostWanted.queue()).containsExactlyInAnyOrder(ids.get(2), ids.get(3));
            assertThat(weft("stack", ids.get(0)).awaitSuccess()).contains("behind thread " + ids.get(1));
            assertThat(stack(surveyor.begin(), scene).path())
                    .extracting(StitchedStack.Step::member, InspectionTest::methods)
                    .endsWith(
                            tuple(scene.nodes().get(0), List.of(YARD + ".swap")),
                            tuple(scene.nodes().get(1), List.of(YARD + ".load")));

            assertThat(weft("kill", ids.get(0)).awaitSuccess()).contains("dead and fenced");

            assertThat(scene.client().awaitLine(ids.get(0) + " threw")).contains("ThreadFailedError", "an operator");
            for (String survivor : ids.subList(1, 4)) {
                scene.client().awaitLine(survivor + " returned");
            }
            assertThat(json("deadlocks").get("deadlocks")).isEmpty();
        }
    }

    @Test
    void busyLocksShowAsHotAndNeverAsADeadlock() throws Exception {
        try (Scene scene = Scene.play(cluster, "churn", "busy")) {
            for (int i = 0; i < 200; i++) {
                assertThat(deadlocks()).isEmpty();
                assertThat(stack(surveyor.begin(), scene).thread().name()).isEqualTo("busy");
            }
            LockList.Hot hottest = Await.until(
                            () -> LockList.of(surveyor.begin(), "busy/", 20).hottest(), hot -> !hot.isEmpty())
                    .getFirst();
            assertThat(hottest.member()).isEqualTo(scene.nodes().getFirst());
            assertThat(hottest.queuedPerSecond()).isPositive();
            assertThat(scene.client().output()).doesNotContain("threw");
        }
    }

    @Test
    void aKilledThreadThatIsStuckInLibraryCodeVisiblyKeepsItsLocks() throws Exception {
        try (Scene scene = Scene.play(cluster, "hang", "hung")) {
            Await.until(() -> threads("hung", ThreadState.PARKED, ""), list -> list.matching() == 1);

            Command kill = weft("kill", scene.thread());
            assertThat(kill.awaitExit()).isEqualTo(3);
            assertThat(kill.output()).contains("stuck in library code");
            assertThat(weft("locks").awaitSuccess())
                    .contains(
                            scene.thread() + " (dead)",
                            "on " + scene.nodes().get(0) + ".",
                            "on " + scene.nodes().get(1) + ".");
            assertThat(weft("stack", scene.thread()).awaitSuccess())
                    .contains("is dead", "CompletableFuture.join", YARD + ".hang");
        } finally {
            for (LockList.Lock lock : LockList.of(surveyor.begin(), "hung/", 20).locks()) {
                cluster.local().kill(lock.member()); // only a restart ends it
            }
        }
    }

    /** The survey begins before the fault, so that the node is surely asked. */
    @Test
    void aFrozenNodeLeavesAGapThatTheAnswerNames() throws Exception {
        try (Scene scene = waitingChain("frozen")) {
            String frozen = scene.nodes().get(1);
            Survey survey = surveyor.begin();
            cluster.local().pause(frozen);

            StitchedStack stack = stack(survey, scene);

            assertThat(stack.coverage().complete()).isFalse();
            assertThat(stack.coverage().missing())
                    .extracting(Coverage.Gap::member)
                    .containsExactly(frozen);
            assertThat(stack.path())
                    .filteredOn(StitchedStack.Step::missing)
                    .extracting(StitchedStack.Step::member)
                    .containsExactly(frozen);
            assertThat(stack.path().getLast().member())
                    .isIn(scene.nodes().get(0), scene.nodes().get(2), frozen);
            Command threads = weft("threads");
            assertThat(threads.awaitExit()).isIn(0, 3);
            assertThat(threads.output()).containsPattern(frozen + " is (missing|down)");
        }
    }

    @Test
    void applicationLogsCarryTheThreadsId() throws Exception {
        try (Scene scene = Scene.play(cluster, "log", "logged")) {
            scene.client().awaitLine(scene.thread() + " returned");

            assertThat(Files.readAllLines(
                            cluster.local().process(scene.nodes().getFirst()).log()))
                    .anyMatch(line ->
                            line.contains("[weft-" + scene.thread() + "]") && line.endsWith("the application's"));
        }
    }

    @Test
    void badInputIsRefusedWithTheFix() throws Exception {
        assertRefused("a thread ID looks like", "stack", "plan");
        assertRefused("there is no live thread", "kill", "999999-1");
        assertRefused("such as 500ms", "threads", "--older-than", "5");
        assertRefused("is not a state", "threads", "--state", "asleep");
        assertRefused("the limit takes 1 to", "locks", "--limit", "0");
    }

    private static Scene waitingChain(String name) throws Exception {
        Scene scene = Scene.play(cluster, "chain", name);
        Await.until(() -> threads(name, ThreadState.WAITING, ""), list -> list.matching() == 1);
        return scene;
    }

    private static StitchedStack stack(Survey survey, Scene scene) throws InterruptedException {
        return StitchedStack.of(survey, ThreadId.parse(scene.thread()));
    }

    private static List<String> methods(StitchedStack.Step step) {
        return step.lines().stream()
                .map(line -> line.substring(0, line.indexOf('(')))
                .toList();
    }

    private static ThreadList threads(String name, ThreadState state, String object) throws InterruptedException {
        return ThreadList.of(surveyor.begin(), new ThreadList.Filter(name, 0, state, object, "", 50));
    }

    private static List<String> ids(ThreadList list) {
        return list.threads().stream().map(ThreadSummary::id).toList();
    }

    private static List<Deadlocks.Deadlock> deadlocks() throws InterruptedException {
        return Deadlocks.of(surveyor.begin()).deadlocks();
    }

    private static Command weft(Object... args) {
        return Command.weft(Stream.concat(Stream.of(args), Stream.of("--dir", cluster.dir()))
                .toArray());
    }

    private static JsonNode json(Object... args) throws InterruptedException {
        return JsonMapper.shared()
                .readTree(
                        weft(Stream.concat(Stream.of(args), Stream.of("--json")).toArray())
                                .awaitSuccess());
    }

    private static void assertRefused(String words, Object... args) throws InterruptedException {
        Command command = weft(args);
        assertThat(command.awaitExit()).isEqualTo(1);
        assertThat(command.output()).contains(words).hasLineCount(1);
    }
}
