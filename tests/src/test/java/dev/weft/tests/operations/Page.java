package dev.weft.tests.operations;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weft.tests.harness.Command;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The console's page in headless Chromium. */
record Page(ChromeDriver browser) implements AutoCloseable {
    /** Skips the tests if there is no browser. */
    static Page launch() {
        return new Page(openBrowser());
    }

    /** Loads the page afresh, signed out. It then counts its POSTs in {@code posts}, and obeys {@link #holdBack}. */
    void open(Web web) {
        browser.get(web.url() + "healthz");
        run("sessionStorage.clear()");
        resize(1280, 800);
        browser.get(web.url());
        run("""
                const send = fetch;
                Object.assign(window, {posts: 0, held: [], holding: null});
                window.fetch = async (url, options) => {
                  if (options.method === 'POST') posts++;
                  const response = await send(url, options);
                  if (holding?.test(url)) await new Promise(resolve => held.push(resolve));
                  return response;
                };""");
    }

    void signIn(String token) throws Exception {
        Await.until(() -> element("token").isDisplayed(), shown -> shown);
        element("token").sendKeys(token, Keys.ENTER);
    }

    void resize(int width, int height) {
        browser.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
    }

    /** The answers to requests that match reach the page only at {@link #release}. */
    void holdBack(String urlPattern) {
        run("holding = new RegExp(arguments[0])", urlPattern);
    }

    /** That script changes each {@code report} whose request matches, before the page has it. */
    void alter(String urlPattern, String script) {
        run("""
                const [send, pattern] = [fetch, new RegExp(arguments[0])];
                window.fetch = async (url, options) => {
                  const response = await send(url, options);
                  if (!pattern.test(url)) return response;
                  const report = await response.json();
                  %s;
                  return Response.json(report);
                };""".formatted(script), urlPattern);
    }

    void awaitHeld() throws Exception {
        Await.until(() -> run("return held.length > 0"), Boolean.TRUE::equals);
    }

    void release() {
        run("holding = null; held.splice(0).forEach(resolve => resolve())");
    }

    WebElement element(String id) {
        return browser.findElement(By.id(id));
    }

    WebElement button(String section, String text) throws Exception {
        By button = By.xpath(".//button[.='" + text + "']");
        return Await.until(
                        () -> element(section).findElements(button),
                        found -> !found.isEmpty() && found.getFirst().isDisplayed())
                .getFirst();
    }

    String text(String id) {
        return String.join("", texts("#" + id));
    }

    /** Of those that are not hidden. */
    List<String> texts(String selector) {
        List<?> texts = (List<?>) run(
                "return [...document.querySelectorAll(arguments[0])].filter(e => e.checkVisibility()).map(e => e.innerText)",
                selector);
        return texts.stream().map(String::valueOf).toList();
    }

    String awaitText(String id, String text) throws Exception {
        return Await.until(() -> text(id), shown -> shown.contains(text));
    }

    /** The first cell of each row of a table. */
    List<String> rows(String id) {
        return texts("#" + id + " td:first-child");
    }

    void type(String id, String text) {
        element(id).sendKeys(Keys.chord(Keys.CONTROL, "a"), text);
    }

    /** Whether all of it is in the window, and nothing covers its middle. */
    boolean isOnScreen(String id) {
        return (Boolean) run("""
                const {left, top, right, bottom} = arguments[0].getBoundingClientRect();
                return left >= 0 && top >= 0 && right <= innerWidth && bottom <= innerHeight
                  && arguments[0].contains(document.elementFromPoint((left + right) / 2, (top + bottom) / 2));""", element(id));
    }

    Object run(String script, Object... arguments) {
        return browser.executeScript(script, arguments);
    }

    @Override
    public void close() {
        browser.quit();
    }

    private static ChromeDriver openBrowser() {
        Optional<Path> chromium = Command.onPath("chromium");
        Optional<Path> driver = Command.onPath("chromedriver");
        assumeTrue(chromium.isPresent() && driver.isPresent(), "install chromium and chromedriver to test the page");
        ChromeOptions options = new ChromeOptions()
                .setBinary(chromium.orElseThrow().toFile())
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync")
                .addArguments(
                        "--disable-background-networking", "--disable-component-update", "--window-size=1440,1000");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        return new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(driver.orElseThrow().toFile())
                        .build(),
                options);
    }
}
