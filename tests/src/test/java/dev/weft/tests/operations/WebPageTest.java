package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Signals;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;
import tools.jackson.databind.json.JsonMapper;

/** Uses the console's page as an operator would. The tests that harm the cluster come last, so that it needs no mending. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WebPageTest {
    private static final String MARKUP = "<img src=x><b>bold";
    private static final Path APP = TestApps.of(WebPageTest.class);

    private static Page page;
    private static TestCluster cluster;
    private static Web web;

    @BeforeAll
    static void start() throws InterruptedException {
        page = Page.launch();
        cluster = TestCluster.start("WebPageTest", ClusterSpec.of(4, List.of(APP)));
        web = Web.startWith(cluster, APP);
    }

    @AfterAll
    static void stop() {
        try (var _ = cluster;
                var _ = web;
                var _ = page) {
            // Each is closed if it was started.
        }
    }

    @Test
    void aTokenThatDoesNotOpenThePageLeadsBackToSigningIn() throws Exception {
        page.open(web);
        page.signIn("wrong");
        page.awaitText("trouble", "not this cluster's token");
        page.signIn(Files.readString(cluster.dir().resolve("dispatcher.token")).strip());
        page.awaitText("trouble", "dispatchers' token");
        page.signIn(web.token());
        page.awaitText("members", "node-3");

        page.element("logout").click();
        assertThat(page.element("token").isDisplayed()).isTrue();
        assertThat(page.text("members")).isEmpty();
    }

    @Test
    void aThreadIsCancelledByKeyboardAndUsersTextStaysText() throws Exception {
        try (Scene chain = play("chain", MARKUP, "waiting", 1)) {
            page.awaitText("threads", MARKUP);
            page.button("threads", chain.thread()).sendKeys(Keys.ENTER);
            assertThat(page.awaitText("path", "Yard.awaitOpen"))
                    .contains(chain.nodes())
                    .contains("Yard[" + MARKUP);
            page.awaitText("locks", "Yard[" + MARKUP);
            assertThat(page.browser().findElements(By.tagName("img"))).isEmpty();

            press(Keys.TAB, Keys.ENTER);
            page.awaitText("outcome", "has been cancelled");
            assertThat(chain.client().awaitLine(chain.thread() + " threw")).contains("InterruptedException");

            press(Keys.ESCAPE, "/");
            assertThat(page.text("title")).doesNotContain(chain.thread());
            assertThat(page.browser().switchTo().activeElement()).isEqualTo(page.element("search"));
        }
    }

    /** It comes first, since a crowd of calls would take its calls' places among the slowest. */
    @Test
    @Order(1)
    void slowCallsAreRankedByTheChosenPartOfTheirTime() throws Exception {
        cluster.run(SlowPlans.class, MARKUP).awaitSuccess();
        signIn(web);
        page.awaitText("slowest", "Carrier[" + MARKUP + "].quote");
        page.awaitText("methods", "Carrier.quote");
        page.awaitText("busiest", "Carrier[" + MARKUP + "].quote");
        assertThat(page.browser().findElements(By.tagName("img"))).isEmpty();

        page.browser().findElement(By.cssSelector("#by [value=wait]")).click();
        Await.until(
                () -> page.text("methods"),
                shown -> shown.contains("Shipment.linger") && !shown.contains("Carrier.quote"));
    }

    @Test
    void aLocksQueueIsNamedAndAQueuedFrameIsOnTheLocksNode() throws Exception {
        try (Scene deadlock = play("deadlock", "line", "blocked", 4)) {
            List<String> ids = deadlock.threads();
            page.button("threads", ids.get(0)).click();
            page.awaitText("path", "held by");
            assertThat(page.texts("#path li"))
                    .filteredOn(step -> step.contains("Yard.load("))
                    .singleElement()
                    .asString()
                    .startsWith(deadlock.nodes().get(1));

            page.awaitText("locks", "Yard[line/");
            assertThat(page.texts("#locks tr").get(1).split("\\s+", -1)).contains(ids.get(0), ids.get(2), ids.get(3));
        }
    }

    @Test
    void theWarningsAndTheKillButtonStayOnScreenAndAKillBreaksADeadlock() throws Exception {
        try (Scene deadlock = play("deadlock", "swap", "blocked", 4)) {
            page.button("deadlocks", deadlock.thread()).click();
            page.awaitText("path", "held by");
            for (int width : List.of(1280, 400)) {
                page.resize(width, 800);
                for (int down : List.of(0, 10_000)) {
                    page.run("scrollTo(0, arguments[0])", down);
                    Await.until(() -> page.isOnScreen("kill") && page.isOnScreen("trouble"), both -> both);
                }
                assertThat((Long) page.run("return document.documentElement.scrollWidth"))
                        .isLessThanOrEqualTo(width);
            }

            page.element("kill").click();
            page.browser().switchTo().alert().accept();
            deadlock.client().awaitLine(deadlock.threads().get(1) + " returned");
            Await.until(() -> page.text("deadlocks"), String::isEmpty);
        }
    }

    @Test
    void theHighlightTheTitleTheStackAndTheOutcomeAreOfOneThread() throws Exception {
        try (Scene deadlock = play("deadlock that no cancel ends", "pick", "blocked", 4)) {
            String first = deadlock.thread();
            String second = deadlock.threads().getLast();
            page.button("threads", first).click();
            page.awaitText("path", "Yard.swap");
            page.holdBack("threads/");
            page.element("cancel").click();
            page.awaitHeld();

            page.button("threads", second).click();
            assertThat(page.texts(".chosen")).containsOnly(second);
            assertThat(page.text("thread")).contains(second).doesNotContain("Yard.swap", "Cancel");

            page.release();
            assertThat(page.awaitText("thread", "pick behind")).doesNotContain("Yard.swap", "cancelled");
            page.button("threads", first).click();
            page.awaitText("outcome", first + " has been cancelled");
        }
    }

    @Test
    void aSavedStateIsShownAsTextUntilTheOperatorSignsOut() throws Exception {
        try (Scene _ = play("chain", MARKUP, "waiting", 1)) {
            web.post(
                    "v1/run",
                    JsonMapper.shared()
                            .writeValueAsString(
                                    Map.of("class", Yard.class.getName(), "key", MARKUP, "method", "load")));
            page.type("class", "Yard");
            page.type("key", MARKUP + Keys.ENTER);

            assertThat(page.awaitText("objects", "\"loads\": 1")).contains(MARKUP);
            assertThat(page.browser().findElements(By.tagName("img"))).isEmpty();
            page.type("key", "" + Keys.DELETE + Keys.ENTER);
            Await.until(() -> page.texts("#objects summary").size(), count -> count > 1);

            page.element("logout").click();
            assertThat(page.texts("#objects summary")).isEmpty();
        }
    }

    @Test
    void aDoubleClickInterruptsOnce() throws Exception {
        try (Scene scene = play("stubborn", "twice", "waiting", 1)) {
            page.button("threads", scene.thread()).click();
            WebElement cancel = page.button("thread", "Cancel");
            cancel.click();
            page.awaitText("outcome", "has been cancelled");
            page.run("arguments[0].dispatchEvent(new MouseEvent('click', {detail: 2}))", cancel);
            assertThat(page.run("return posts")).isEqualTo(1L);

            Await.until(() -> cancel.getDomAttribute("aria-disabled"), "false"::equals);
            cancel.sendKeys(Keys.ENTER);
            page.browser().switchTo().alert().accept();
            scene.client().awaitLine("interrupt 2");
        }
    }

    @Test
    void everyThreadAndLockOfACrowdCanBeReached() throws Exception {
        try (Scene crowd = play("crowd", "Plan", "waiting", Scenes.CROWD)) {
            List<String> ids = crowd.threads();
            page.type("search", "pLAN-");
            Await.until(() -> page.rows("threads"), ids.subList(0, 50)::equals);
            page.element("threads-more").click();
            Await.until(() -> page.rows("threads"), ids.subList(0, 100)::equals);
            page.type("search", ids.getLast());
            Await.until(() -> page.rows("threads"), List.of(ids.getLast())::equals);

            for (int shown = 20; shown < Scenes.GATES; shown *= 2) {
                Await.until(() -> page.rows("locks").size(), Integer.valueOf(shown)::equals);
                page.element("locks-more").click();
            }
            Await.until(() -> page.rows("locks").size(), count -> count == Scenes.GATES);
            assertThat(page.element("locks-more").isDisplayed()).isFalse();

            page.type("object", "GATE79");
            Await.until(() -> page.rows("locks"), List.of("Yard[Plan/gate79]")::equals);
            page.button("locks", "+22").click();
            assertThat(Await.until(() -> page.rows("threads"), rows -> rows.size() == 25))
                    .startsWith(ids.get(79))
                    .endsWith(ids.getLast());
        }
    }

    @Test
    void aRedrawKeepsTheSelectedTextAndTheFocus() throws Exception {
        try (Scene chain = play("chain", "steady", "waiting", 1)) {
            WebElement link = page.button("threads", chain.thread());
            page.run(
                    "arguments[0].focus(); getSelection().selectAllChildren(arguments[0].closest('tr').cells[1])",
                    link);
            String before = page.text("threads");

            page.run("arguments[0].dispatchEvent(new Event('input'))", page.element("search"));
            Await.until(() -> page.text("threads"), now -> !now.equals(before));

            assertThat(page.run("return [getSelection().toString(), document.activeElement.innerText]"))
                    .isEqualTo(List.of("steady", chain.thread()));
        }
    }

    @Test
    void aFrozenConsoleVouchesForNothing() throws Exception {
        signIn(web);
        Await.until(() -> page.text("health"), "ready"::equals);
        long console = web.process().process().pid();
        Signals.send("STOP", console);
        try {
            page.awaitText("trouble", "out of date");
            assertThat(page.text("health")).isEqualTo("unknown");
            assertThat(page.texts("#members .pill")).containsOnly("unknown");
        } finally {
            Signals.send("CONT", console);
        }
        Await.until(() -> page.text("health"), "ready"::equals);
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void aDeadNodeIsDownUntilItIsRetired() throws Exception {
        signIn(web);
        cluster.local().kill("node-4");

        page.awaitText("trouble", "node-4 is down");
        assertThat(web.get("metrics").text()).contains("weft_member_up{member=\"node-4\",role=\"node\"} 0");
        assertThat(page.text("members")).containsPattern("node-4\\s+down");
        assertThat(page.text("census")).contains("Nodes 3 of 4");
        page.awaitText("health", "degraded");

        Command.weft("drain", "node-4", "--dir", cluster.dir()).awaitSuccess();
        Await.until(() -> page.text("members") + page.text("trouble"), shown -> !shown.contains("node-4"));
        assertThat(web.get("metrics").text()).doesNotContain("node-4");
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void aRefusedConsoleSaysSoAndJoinsOnceTheNodesHaveItsCode(@TempDir Path more) throws Exception {
        Path source = Files.writeString(more.resolve("Added.java"), "class Added {}");
        ToolProvider.findFirst("javac").orElseThrow().run(System.out, System.err, source.toString());
        try (Web early = Web.startWith(cluster, APP, more)) {
            String call =
                    "{\"class\": \"" + Yard.class.getName() + "\", \"key\": \"k\", \"method\": \"load\", \"args\": []}";
            assertThat(early.call("early", 60, call).field("error")).contains("different application code");
            assertThat(early.get("readyz").status()).isEqualTo(503);
            signIn(early);
            page.awaitText("trouble", "different application code");

            cluster.restart(List.of(APP, more));

            Await.until(() -> early.get("readyz").status(), status -> status == 200);
            assertThat(early.call("early", 60, call).field("state")).isEqualTo("succeeded");
        }
    }

    @Test
    @Order(Order.DEFAULT + 3)
    void withAllControllersDeadNoneIsCounted() throws Exception {
        signIn(web);
        for (int i = 1; i <= 3; i++) {
            cluster.local().kill("controller-" + i);
        }
        page.awaitText("trouble", "no controller answers");
        assertThat(page.text("census")).isEqualTo("Controllers 0 of 3");
        assertThat(page.text("health")).isEqualTo("not ready");
    }

    /** Opens the page once earlier scenes are gone and that many threads are in the state, so that its first lists are right. */
    private static Scene play(String kind, String name, String state, int count) throws Exception {
        Await.until(() -> web.get("v1/threads?object=Yard").field("matching"), "0"::equals);
        Scene scene = Scene.play(cluster, kind, name);
        Await.until(() -> web.get("v1/threads?state=" + state).field("matching"), String.valueOf(count)::equals);
        // A warning that came or went would move the page under a click.
        Await.until(
                () -> web.get("v1/overview").json(),
                now -> now.get("ready").asBoolean()
                        && now.at("/coverage/complete").asBoolean());
        signIn(web);
        if (kind.startsWith("deadlock")) {
            page.awaitText("trouble", "Deadlocked");
        }
        return scene;
    }

    private static void press(CharSequence... keys) {
        new Actions(page.browser()).sendKeys(keys).perform();
    }

    private static void signIn(Web console) throws Exception {
        page.open(console);
        page.signIn(console.token());
        page.awaitText("members", "node-3");
    }
}
