package dev.weft.tests.operations;

import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** What an operator reads on the console's page is true, and different things look different. */
@Tag("long")
class WebPageAccuracyTest {
    private static final Path APP = TestApps.of(WebPageAccuracyTest.class);
    private static final String LONG_KEY = "eu-west/warehouse-rotterdam/dock-";

    @AutoClose
    private static Page page;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Web web;

    @Shared
    static class Bin {
        Object value = "";

        synchronized void put(Object next) {
            value = next;
        }
    }

    @Shared
    static class LargeBin extends Bin {}

    @Shared
    static class NamedBin extends Bin {}

    @Shared
    static class Dock {
        synchronized boolean stay() throws InterruptedException {
            Thread.sleep(Long.MAX_VALUE);
            return true;
        }

        boolean passOnTo(Dock next) throws InterruptedException {
            return next.stay();
        }
    }

    /** Makes all the objects and threads that the tests look at. */
    static final class Harbour {
        private Harbour() {}

        public static void main(String[] args) throws InterruptedException {
            Map<Integer, String> stops = new LinkedHashMap<>();
            List.of(30, 4, 17).forEach(number -> stops.put(number, "stop-" + number));
            Weft.get(Bin.class, "route").put(stops);
            Weft.get(Bin.class, "").put(List.of(9_007_199_254_740_993L, "-1 \" 2", true));
            for (int i = 0; i < 30; i++) {
                Weft.get(LargeBin.class, "b" + i).put("x".repeat(400_000));
            }
            List.of("a b", "a  b", " a b")
                    .forEach(key -> Weft.get(NamedBin.class, key).put("same"));

            for (int i = 1; i <= 3; i++) {
                queue(LONG_KEY + i, 0);
            }
            queue("north", 8);
            queue("NORTH", 1);
            queue("rush", 120);
            queue("two\nlines", 5);
            Weft.get(Bin.class, "unseen").put("a\u202Eb\u200Bc\u00A0d e");
            Weft.start(LONG_KEY + LONG_KEY + "east", Weft.get(Dock.class, "A1")::stay);
            Weft.start(LONG_KEY + LONG_KEY + "west", Weft.get(Dock.class, "A2")::stay);
            Weft.start("passer", () -> Weft.get(Dock.class, "first").passOnTo(Weft.get(Dock.class, "second")));
            Thread.currentThread().join();
        }

        /** Starts a holder, and that many threads behind it. */
        private static void queue(String key, int length) {
            startMany(length + 1, Weft.get(Dock.class, key)::stay);
        }
    }

    @BeforeAll
    static void start() throws Exception {
        page = Page.launch();
        cluster = TestCluster.start("WebPageAccuracyTest", ClusterSpec.of(1, List.of(APP)));
        web = Web.startWith(cluster, APP);
        cluster.run(Harbour.class);
        Await.until(() -> web.get("v1/threads?state=blocked").field("matching"), "134"::equals);
        Await.until(() -> web.get("v1/locks").json().path("locks").size(), held -> held == 10);
    }

    @Test
    void aQueueOfLongIdsIsShownWhole() throws Exception {
        signIn(web);
        page.button("locks", "+5");
        // IDs are this long after a restart and some thousand threads.
        assertThat((List<?>) page.run("""
                const cell = document.querySelector('#locks [data-object]').closest('td');
                cell.querySelectorAll('[data-thread]').forEach(link => link.textContent = '32960-2016');
                return [...cell.querySelectorAll('button')]
                  .filter(button => button.getBoundingClientRect().right > cell.getBoundingClientRect().right)
                  .map(button => button.textContent);""")).as("the buttons that are cut off").isEmpty();
    }

    @Test
    void aQueuesButtonListsThatQueueInItsOrder() throws Exception {
        List<String> queue = web.get("v1/locks")
                .json()
                .get("locks")
                .valueStream()
                .filter(lock -> lock.get("object").asString().endsWith("[north]"))
                .flatMap(lock -> lock.get("queue").valueStream().map(JsonNode::asString))
                .toList();
        assertThat(queue).hasSize(8);
        signIn(web);
        page.run("arguments[0].click()", page.button("locks", "+5"));
        page.awaitText("matching", "8 of 8");
        assertThat(page.rows("threads")).as("the listed queue").isEqualTo(queue);
    }

    @Test
    void aLongQueueIsInItsOrderToTheEnd() throws Exception {
        List<String> queue = web.get("v1/locks?object=rush&named=200")
                .json()
                .at("/locks/0/queue")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
        assertThat(queue).hasSize(120);
        signIn(web);
        // Threads that queue within a millisecond have waited alike. Here all have, and the youngest is listed first.
        page.alter("^v1/threads\\?", "report.threads.reverse().forEach(thread => thread.stateMillis = 1)");
        page.run("arguments[0].click()", page.button("locks", "+117"));
        for (int shown : List.of(50, 100)) {
            page.awaitText("matching", shown + " of 120");
            page.run("arguments[0].click()", page.element("threads-more"));
        }
        page.awaitText("matching", "120 of 120");
        assertThat(page.rows("threads")).isEqualTo(queue);
    }

    @Test
    void theQueueOfAKeyWithALineBreakIsListedAndAReloadKeepsItAndTheOpenThread() throws Exception {
        signIn(web);
        page.awaitText("locks", "Dock[two\\u000alines]");
        page.run("arguments[0].click()", page.button("locks", "+2"));
        page.awaitText("matching", "5 of 5");
        List<String> queue = page.rows("threads");
        page.run("arguments[0].click()", page.button("threads", queue.getLast()));
        page.awaitText("path", "held by");

        page.browser().navigate().refresh();
        page.awaitText("path", "held by");
        assertThat(page.text("title")).contains(queue.getLast());
        Await.until(() -> page.rows("threads"), queue::equals);
        assertThat(page.element("search").getDomProperty("value")).endsWith("lines]");
    }

    @Test
    void whatCannotBeSeenInAStateIsEscaped() throws Exception {
        assertThat(look(web, Bin.class, "unseen"))
                .containsExactly("unseen {\"value\":\"a\\u202eb\\u200bc\\u00a0d e\"}");
    }

    @Test
    void longNamesThatDifferAtTheEndLookDifferent() throws Exception {
        signIn(web);
        page.type("search", LONG_KEY + LONG_KEY);
        page.awaitText("matching", "2 of 2");
        assertThat(
                        page.run(
                                "return [...document.querySelectorAll('#threads td')].some(cell => cell.scrollWidth > cell.clientWidth)"))
                .as("whether a cell is cut off")
                .isEqualTo(false);
    }

    @Test
    void classesOfOneNameAreShownWithTheirPackages() throws Exception {
        signIn(web);
        page.alter("^v1/locks", "['eu', 'us'].forEach((home, i) => report.locks[i].object = home + '.Account[A1]')");
        page.type("object", "dock");
        page.awaitText("locks", "Account[A1]");
        assertThat(page.rows("locks"))
                .startsWith("eu.Account[A1]", "us.Account[A1]")
                .anyMatch(row -> row.startsWith("WebPage"));
    }

    @Test
    void noLossIsAdvisedUntilAFailoverWouldHaveEnded() throws Exception {
        signIn(web);
        page.alter(
                "^v1/overview",
                "report.whyNotReady = ['unserved', 'shards wait for the copies on m, or accept-data-loss']");
        page.run("""
                new MutationObserver(() => window.firstBanner ??= arguments[0].textContent.match(/Not ready.*/)?.[0])
                  .observe(arguments[0], {childList: true, subtree: true, characterData: true})""", page.element("trouble"));
        page.awaitText("trouble", "accept-data-loss");
        assertThat((String) page.run("return firstBanner")).doesNotContain("accept-data-loss");
    }

    @Test
    void locksWhoseKeysDifferAtTheEndLookDifferent() throws Exception {
        signIn(web);
        page.awaitText("locks", "dock-3");
        assertThat((List<?>) page.run("""
                return [...document.querySelectorAll('#locks .object')]
                  .filter(name => name.getBoundingClientRect().right > name.closest('td').getBoundingClientRect().right)
                  .map(name => name.textContent).filter(text => text.includes('dock-'));""")).as("the names that are cut off").isEmpty();
    }

    @Test
    void aCallOnOneNodeIsShownOnlyUnderItsCallee() throws Exception {
        signIn(web);
        String id = web.get("v1/threads?name=passer").json().at("/threads/0/id").asString();
        page.type("search", "passer");
        page.run("arguments[0].click()", page.button("threads", id));
        assertThat(page.awaitText("path", "Dock[second]"))
                .as("the thread's path")
                .containsOnlyOnce("Dock.stay(");
    }

    @Test
    void aMapKeepsItsOrder() throws Exception {
        look(web, Bin.class, "route");
        assertThat(page.texts("#objects pre").getFirst())
                .as("the map's entries")
                .containsSubsequence("stop-30", "stop-4", "stop-17");
    }

    @Test
    void theEmptyKeyIsEnteredInQuotesAndItsNumbersStayExact() throws Exception {
        assertThat(look(web, Bin.class, "\"\""))
                .containsExactly("\"\" {\"value\":[9007199254740993,\"-1 \\\" 2\",true]}");
    }

    @Test
    void aListThatIsCutShortSaysSo() throws Exception {
        List<String> rows = look(web, LargeBin.class, "");
        String card = (String) page.run("return arguments[0].closest('section').innerText", page.element("objects"));
        if (!card.toLowerCase(Locale.ROOT).contains("more")) {
            assertThat(rows.size())
                    .as("the objects that are listed with no notice")
                    .isEqualTo(30);
        }
    }

    @Test
    void keysThatDifferInTheirSpacesLookDifferent() throws Exception {
        assertThat(look(web, NamedBin.class, ""))
                .hasSize(3)
                .as("the rows of three keys")
                .doesNotHaveDuplicates();
    }

    @Test
    void aKeyWithALineBreakCanBeEntered() throws Exception {
        signIn(web);
        assertThat(page.run(
                        "arguments[0].value = arguments[1]; return arguments[0].value", page.element("key"), "a\nb"))
                .as("the key that would be looked up")
                .isEqualTo("a\nb");
    }

    @Test
    void aSavedStateFadesWhenItsConsoleIsGone() throws Exception {
        try (Web doomed = Web.startWith(cluster, APP)) {
            look(doomed, Bin.class, "route");
        }
        Await.until(() -> hasFaded("members") && hasFaded("locks"), faded -> faded);
        assertThat(hasFaded("objects")).as("whether the saved state has faded").isTrue();
    }

    private static boolean hasFaded(String id) {
        return (Boolean) page.run("return arguments[0].closest('.stale') !== null", page.element(id));
    }

    /** Asks for saved states, and gives the first line of each. */
    private static List<String> look(Web console, Class<?> type, String key) throws Exception {
        signIn(console);
        page.type("class", type.getName());
        page.type("key", key + Keys.ENTER);
        return Await.until(() -> page.texts("#objects summary"), rows -> !rows.isEmpty());
    }

    private static void signIn(Web console) throws Exception {
        page.open(console);
        page.signIn(console.token());
        page.awaitText("members", "node-1");
    }
}
