package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weft.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives the console's page in headless Chromium. */
class WebPageTest {
    private static final String MARKUP = "<img src=x><b>bold";

    private ChromeDriver browser;

    @Test
    void anOperatorSignsInCancelsAThreadAndBreaksADeadlock() throws Exception {
        browser = openBrowser();
        try (TestCluster cluster = TestCluster.start("WebPageTest", 3);
                Web web = Web.start(cluster);
                Scene chain = Scene.play(cluster, "chain", MARKUP);
                Scene deadlock = Scene.play(cluster, "deadlock", "swap")) {
            browser.get(web.url());
            browser.findElement(By.id("token")).sendKeys("wrong", Keys.ENTER);
            awaitText("trouble", "not this cluster's token");
            browser.findElement(By.id("token")).sendKeys(web.token(), Keys.ENTER);
            awaitText("members", "node-3");
            awaitText("threads", MARKUP);

            choose("threads", chain.thread());
            assertThat(awaitText("path", "Yard.awaitOpen"))
                    .contains(chain.nodes())
                    .contains("Yard[" + MARKUP);
            assertThat(browser.findElements(By.tagName("img"))).isEmpty();
            browser.findElement(By.id("interrupt")).click();
            assertThat(chain.client().awaitLine(chain.thread() + " threw")).contains("InterruptedException");
            awaitText("outcome", "has been interrupted");

            awaitText("deadlocks", "Deadlock");
            awaitText("locks", "Yard[swap/");
            choose("deadlocks", deadlock.thread());
            awaitText("path", "held by");
            browser.findElement(By.id("kill")).click();
            browser.switchTo().alert().accept();
            deadlock.client().awaitLine(deadlock.threads().get(1) + " returned");
            Await.until(() -> browser.findElement(By.id("deadlocks")).isDisplayed(), shown -> !shown);

            cluster.run(SlowPlans.class, MARKUP).awaitSuccess();
            awaitText("slowest", "Carrier[" + MARKUP + "].quote");
            awaitText("methods", "Carrier.quote");
            awaitText("busiest", "Carrier[" + MARKUP + "].quote");
            assertThat(browser.findElements(By.tagName("img"))).isEmpty();
            browser.findElement(By.cssSelector("#by [value=wait]")).click();
            Await.until(
                    () -> browser.findElement(By.id("methods")).getText(),
                    shown -> shown.contains("Shipment.linger") && !shown.contains("Carrier.quote"));

            cluster.local().kill("node-2");
            awaitText("trouble", "node-2");
        } finally {
            browser.quit();
        }
    }

    private String awaitText(String id, String text) throws Exception {
        return Await.until(() -> browser.findElement(By.id(id)).getText(), shown -> shown.contains(text));
    }

    /** In one step, since the page may redraw the link between finding and clicking it. */
    private void choose(String section, String thread) {
        browser.executeScript(
                "[...document.getElementById(arguments[0]).querySelectorAll('button')]"
                        + ".find(link => link.textContent === arguments[1]).click()",
                section,
                thread);
    }

    private static ChromeDriver openBrowser() {
        Optional<Path> chromium = onPath("chromium");
        Optional<Path> driver = onPath("chromedriver");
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

    private static Optional<Path> onPath(String program) {
        return Stream.of(System.getenv("PATH").split(":"))
                .map(dir -> Path.of(dir, program))
                .filter(Files::isExecutable)
                .findFirst();
    }
}
