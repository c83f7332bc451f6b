package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** The status page in headless Chromium, which can resolve no host name. */
class StatusPageTest {
    private static final File BROWSER = new File("/usr/bin/chromium");
    private static final File DRIVER = new File("/usr/bin/chromedriver");
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    private static ChromeDriver browser;

    @BeforeAll
    static void openBrowser() {
        assumeTrue(DRIVER.exists() || System.getenv("CI") != null, "Install Debian's chromium and chromium-driver");
        ChromeOptions options = new ChromeOptions()
                .setBinary(BROWSER)
                .addArguments(
                        "--headless",
                        "--no-sandbox",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--window-size=1400,1100")
                .addArguments(
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--no-proxy-server")
                .addArguments("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        browser = new ChromeDriver(
                new ChromeDriverService.Builder().usingDriverExecutable(DRIVER).build(), options);
    }

    @AfterAll
    static void closeBrowser() {
        if (browser != null) {
            browser.quit();
        }
    }

    @Test
    void followsABuildAndLooksUpRows(@TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(dir)) {
            Api server = cluster.start("server");
            browser.get(server.url());
            browser.manage().logs().get(LogType.BROWSER);
            expect("empty", "no tables");

            Api table = server.createTable(
                    "parcels", "'key': ['id']", "id long", "postcode string", MARKUP.replace(' ', '/') + " string");
            table.write("id,postcode\n9007199254740993,00501\n2," + MARKUP + "\n");
            table.post("/indexes", "{'name': 'by_postcode', 'columns': ['postcode']}")
                    .ok();
            expect("indexes", "by_postcode", "building", "0 of 2 rows");
            expect("timeline", "commit", "plan");
            expect("latency", "by_postcode", "(commits: 1)");
            assertThat(browser.findElements(By.cssSelector("#plot .point"))).hasSize(1);
            assertThat(browser.findElements(By.cssSelector("#plot .build"))).hasSize(1);

            cluster.start("worker", "--name", "hand");
            expect("nodes", "sequencer", "hand");
            expect("indexes", "ready");
            find("00501");
            expect("answer", "1 row", "9007199254740993", "00501");
            find(MARKUP);
            expect("answer", MARKUP);
            assertThat(browser.findElements(By.cssSelector("main img"))).isEmpty();
            find("nowhere");
            expect("answer", "Nothing matches");
            assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
                    .noneMatch(entry -> entry.getMessage().contains(server.url()));

            cluster.stopAll();
            expect("problem", "Cannot refresh");
        }
    }

    @Test
    void showsNothingWithoutTheToken(@TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(dir)) {
            String url =
                    cluster.start("server", Map.of("TIDEMARK_TOKEN", "right")).url();
            new Api(url).with("Authorization", "Bearer right").createTable("private_table", "", "n int");
            browser.get(url);
            expect("sign-in", "token");
            type(By.id("token"), "wrong");
            expect("problem", "The token is wrong");
            assertThat(browser.getPageSource()).doesNotContain("private_table");
            type(By.id("token"), "right");
            expect("tables", "private_table");
            assertThat(browser.getCurrentUrl()).doesNotContain("right");
        }
    }

    private static void find(String value) {
        type(By.cssSelector("#lookup-values input"), value);
    }

    private static void type(By input, String text) {
        browser.findElement(input).clear();
        browser.findElement(input).sendKeys(text, Keys.ENTER);
    }

    private static void expect(String id, String... texts) {
        Api.eventually()
                .ignoreExceptionsInstanceOf(WebDriverException.class)
                .untilAsserted(() ->
                        assertThat(browser.findElement(By.id(id)).getText()).contains(texts));
    }
}
