package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.node.http.Tls;
import java.io.File;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** The status page in headless Chromium, which can resolve no host name. */
@Tag("slow")
class StatusPageTest {
    private static final File BROWSER = new File("/usr/bin/chromium");
    private static final File DRIVER = new File("/usr/bin/chromedriver");
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    private static ChromeDriver browser;

    @TempDir
    static Path downloads;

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
        options.setAcceptInsecureCerts(true);
        options.setExperimentalOption("prefs", Map.of("download.default_directory", downloads.toString()));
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
            Api server =
                    new Api(cluster.start("server", Map.of(), "--name", "desk").url());
            browser.get(server.url());
            browser.manage().logs().get(LogType.BROWSER);
            expect("empty", "no tables", "tidemark follow", "--index");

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

            Node worker = cluster.start("worker", Map.of(), "--name", "hand");
            expect("nodes", "desk", "sequencer", "hand");
            expect("indexes", "ready");
            find("00501");
            expect("answer", "1 row", "9007199254740993", "00501");
            find(MARKUP);
            expect("answer", MARKUP);
            assertThat(browser.findElements(By.cssSelector("main img"))).isEmpty();
            find("nowhere");
            expect("answer", "Nothing matches");
            find("00501 ");
            expect("answer", "Nothing matches", "a space");
            press("Find without it");
            expect("answer", "1 row", "9007199254740993");
            worker.close();
            expect("gone", "hand", "worker");
            expect("lost", "hand fell silent");
            assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
                    .noneMatch(entry -> entry.getMessage().contains(server.url()));

            cluster.stopAll();
            expect("problem", "Cannot refresh");
            expect("nodes", "not known");
            assertThat(text("nodes")).doesNotContain("up");
        }
    }

    @Test
    void anAnswerGoesWithItsIndexAndItsTable(@TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(dir)) {
            Api server = cluster.start("both");
            Api table = parcels(server, "old");
            browser.get(server.url());
            expect("lookup-index", "by_from", "by_to");
            browser.findElement(By.cssSelector("option[value=by_from]")).click();
            find("A");
            expect("answer", "In by_from, origin equals “A”", "old-1");
            browser.findElement(By.cssSelector("option[value=by_to]")).click();
            expectNoAnswer();
            find("A");
            expect("answer", "In by_to, dest equals “A”", "old-2");
            browser.findElement(By.cssSelector("#lookup-values input")).sendKeys("B");
            expectNoAnswer();

            find("A");
            expect("answer", "old-2");
            table.delete("/indexes/by_to").ok();
            expectNoAnswer();
            find("A");
            expect("answer", "old-1");

            browser.executeScript("""
                    const [real, held] = [fetch, new Promise((resolve) => (window.release = resolve))];
                    window.fetch = async (path, options) => (path === "v1/nodes" && (await held), real(path, options));
                    """);
            expect("problem", "has not answered");
            table.delete("").ok();
            parcels(server, "new");
            press("Download Parquet");
            expect("answer", "Nothing was saved");
            find("A");
            expect("answer", "dropped in the meantime");
            browser.executeScript("release()");
            expectNoAnswer();
            assertThat(downloads.toFile().list()).noneMatch(name -> name.endsWith(".parquet"));
        }
    }

    private static Api parcels(Api server, String age) {
        Api table = server.createTable("parcels", "", "id string", "origin string", "dest string");
        table.write("id,origin,dest\n%s-1,A,B\n%s-2,B,A\n".formatted(age, age));
        table.buildIndex("by_from", "origin");
        table.buildIndex("by_to", "dest");
        return table;
    }

    @Test
    void saysWhatAnEmptyBoxMeantAndShowsValuesAsStored(@TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(dir)) {
            Api server = cluster.start("both");
            Api table = server.createTable("homes", "", "street string", "flat string", "m map<int,long>", "d double");
            table.write("street,flat,m,d\n" + "Elm,\"\",\"{\"\"2\"\":9007199254740993,\"\"1\"\":1}\",-0.0\n"
                    + "Elm,\" \",,1.0\n");
            table.buildIndex("by_home", "street", "flat");
            browser.get(server.url());
            expect("lookup-index", "by_home");
            find("Elm");
            expect(
                    "answer",
                    "flat is anything",
                    "2 rows",
                    "“”",
                    "“ ”",
                    "{\"2\":9007199254740993,\"1\":1}",
                    "-0.0",
                    "1.0");
            press("Find where flat is empty text");
            expect("answer", "flat equals “”", "1 row");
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
            type(By.id("token"), "ri’ght");
            expect("problem", "plain ASCII");
            type(By.id("token"), "“right” ");
            expect("tables", "private_table");
            assertThat(browser.getCurrentUrl()).doesNotContain("right");

            expect("no-worker", "No worker");
            browser.executeScript("sessionStorage.setItem('tidemark-token', 'revoked')");
            expect("sign-in", "token");
            assertThat(browser.findElement(By.tagName("body")).getText()).doesNotContain("worker", "private_table");
        }
    }

    @Test
    void pagesCountsAndDownloadsALookupOverTls(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = new TestCluster(dir)) {
            String keys = cluster.selfSignedKeyStore("password").toString();
            Node secure = cluster.start(
                    "both",
                    Map.of("TIDEMARK_TLS_PASSWORD", "password"),
                    "--tls-keystore",
                    keys,
                    "--tls-truststore",
                    keys);
            HttpClient client = HttpClient.newBuilder()
                    .sslContext(Tls.trusting(Path.of(keys), "password".toCharArray()))
                    .build();
            Api table = new Api(client, secure.url(), Map.of())
                    .createTable("many", "", "n int", "tag string", "note string");
            table.write(IntStream.range(0, 250)
                    .mapToObj(n -> n + ",a,=1+1\n")
                    .collect(Collectors.joining("", "n,tag,note\n", "")));
            table.buildIndex("by_tag", "tag");
            browser.get(secure.url());
            expect("indexes", "ready");
            find("a");
            expect("answer", "1 to 100 of 250 rows");
            table.write("n,tag\n999,a\n");
            var placeOfNext = button("Next").getLocation();
            press("Next");
            expect("answer", "101 to 200 of 250 rows");
            assertThat(button("Next").getLocation()).isEqualTo(placeOfNext);
            browser.switchTo().activeElement().sendKeys(Keys.ENTER);
            expect("answer", "201 to 250 of 250 rows");
            assertThat(browser.switchTo().activeElement().getText()).isEqualTo("Next");
            assertThat(button("Next").getDomAttribute("aria-disabled")).isEqualTo("true");
            press("Previous");
            expect("answer", "101 to 200");
            press("All 3 columns");
            assertThat(browser.findElements(By.cssSelector("#answer .record dt")))
                    .hasSize(3);
            press("Download CSV");
            File[] saved = Api.eventually()
                    .until(
                            () -> downloads.toFile().listFiles((_, name) -> name.endsWith(".csv")),
                            files -> files.length == 1);
            assertThat(browser.switchTo().activeElement().getText()).isEqualTo("Download CSV");
            assertThat(Files.readAllLines(saved[0].toPath())).hasSize(251).contains("\"249\",\"a\",\"'=1+1\"");
            assertThat(saved[0].getName()).matches(".+-by_tag-[0-9]+-[0-9a-z]+\\.csv");
            expect("indexes", "lookups, 0 plans, last at");
        }
    }

    @Test
    void worksBelowAProxysPathAndSaysWhenNothingComesBack(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = new TestCluster(dir)) {
            Map<String, String> token = Map.of("TIDEMARK_TOKEN", "right");
            Node first = cluster.start("server", token);
            new Api(first.url())
                    .with("Authorization", "Bearer right")
                    .createTable("m", "", "n int")
                    .write("n\n1\n");
            Node second = cluster.start("server", token);
            Api server = new Api(second.url()).with("Authorization", "Bearer right");
            try (TestProxy proxy = new TestProxy("/ops/tidemark/", second.url())) {
                browser.get(proxy.url());
                expect("sign-in", "token");
                type(By.id("token"), "right");
                expect("takeover", "No takeover");
                first.close();
                expect("takeover", first.url() + " handed the table over, and " + second.url() + " took over");

                server.createTable("a", "'key': ['other']", "other int");
                expect("tables", "a");
                expect("facts", "none");
                server.table("m").delete("").ok();
                expect("missing", "no table “m”");

                proxy.freeze();
                expect("problem", "has not answered for");
                proxy.fail();
                expect("problem", "status 502");
            }
        }
    }

    @Test
    void estimatesWhatIsLeftOfABuildAndShowsASourcesLag(@TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(dir)) {
            browser.get(cluster.start("server").url());
            expect("empty", "no tables");
            String sorting = "{rows_done: 600, rows_merged: 0, max_rows_per_second: 10}";
            assertThat(draw(sorting)).contains("600 of 6,600 rows sorted", "about 11 min left, at 10 rows a second");
            assertThat(draw("{rows_done: 600, rows_merged: 0, max_rows_per_second: 2}"))
                    .contains("about 53 min left, at 2 rows a second", "limited to 2 rows a second");
            assertThat(Double.parseDouble(
                            browser.findElement(By.tagName("progress")).getDomAttribute("value")))
                    .isEqualTo(600.0 / 6600);
            assertThat(draw("{name: 'unlimited', rows_done: 6600, rows_merged: 0}"))
                    .contains("0 of 6,600 rows merged", "about 20 s left");
            assertThat(Double.parseDouble(
                            browser.findElement(By.tagName("progress")).getDomAttribute("value")))
                    .isLessThan(0.8);
            assertThat(browser.findElement(By.id("facts")).getDomProperty("textContent"))
                    .contains("lake.db.t", "Behind its source3 min");
        }
    }

    @Test
    void aLimitStandsInForAPaceThatHasNotShownYet(@TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(dir)) {
            browser.get(cluster.start("server").url());
            expect("empty", "no tables");
            assertThat(draw("{rows_done: 10, rows_merged: 0, max_rows_per_second: 10}"))
                    .contains("at least 12 min left");
            assertThat(draw("{rows_done: 10, rows_merged: 0, max_rows_per_second: 100}"))
                    .contains("at least 70 s left");
            assertThat(draw("{rows_done: 10, rows_merged: 0, max_rows_per_second: null}"))
                    .contains("10 of 6,600")
                    .doesNotContain("left");

            String beyondReach = "{rows_done: %d, rows_merged: 0, max_rows_per_second: 600}";
            draw(beyondReach.formatted(400), 60);
            draw(beyondReach.formatted(500), 61);
            assertThat(draw(beyondReach.formatted(600), 62))
                    .contains("about 82 s left, at 100 rows a second so far, or 11 s at its limit");
        }
    }

    @Test
    void theTimeLeftUnderALimitRunsOnWhenMergingStarts(@TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(dir)) {
            browser.get(cluster.start("server").url());
            expect("empty", "no tables");
            String limited = "{rows_done: %d, rows_merged: %d, max_rows_per_second: 100}";

            assertThat(draw(limited.formatted(6500, 0), 65)).contains("about 5 s left, at 100 rows a second");
            assertThat(draw(limited.formatted(6600, 0), 66))
                    .contains("about 4 s left")
                    .doesNotContain("left, at");
            draw(limited.formatted(6600, 2000), 67);
            assertThat(draw(limited.formatted(6600, 4000), 68)).contains("about 2 s left, at 2,000 rows a second");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1280, 360})
    void aBuildsProgressFitsTheScreen(int width, @TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(dir)) {
            Api server = cluster.start("server");
            server.createTable("parcels", "", "id long");
            browser.executeCdpCommand(
                    "Emulation.setDeviceMetricsOverride",
                    Map.of("width", width, "height", 800, "deviceScaleFactor", 1, "mobile", false));
            browser.get(server.url());
            expect("indexes", "no index");
            browser.executeScript("window.fetch = () => new Promise(() => {})");
            expect("problem", "has not answered");

            assertThat(draw("""
                            {name: "recipient_postcode", columns: ["upper(no_spaces(recipient.postcode))"], layout: "sorted", phase: "backfill",
                            rows_done: 12e9, rows_merged: 0, rows_total: 3e10, max_rows_per_second: 1e8}""")).contains("left");

            assertThat(browser.executeScript("""
                            return [document.documentElement, document.getElementById("indexes")].some((box) => box.scrollWidth > box.clientWidth)""")).isEqualTo(false);
        } finally {
            browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        }
    }

    @Test
    void aTokenThatMatchesNoTableIsNotToldToMakeOne(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            Path users = Files.writeString(dir.resolve("users"), "ana read narrow depot_*");
            browser.get(cluster.start("server", Map.of("TIDEMARK_TOKEN", "right"), "--access-file", users.toString())
                    .url());
            expect("sign-in", "token");
            type(By.id("token"), "narrow");

            expect("unseen", "certain tables only");
            assertThat(text("empty")).isEmpty();
        }
    }

    private static String draw(String progress) {
        return draw(progress, 60);
    }

    /** Shows a followed table with a build. */
    private static String draw(String progress, int secondsSinceItsPlan) {
        return String.valueOf(browser.executeAsyncScript("""
                import("./table.js").then(({showTable}) => {
                  const index = {name: "i", columns: [], state: "building", rows_total: 6600, plan_time: new Date(0).toISOString(),
                    debt_files: 0, runs: 0, bytes: 0, pinned_bytes: 0, lock_ms: {plan: null, final: null}, ...%s};
                  const table = {name: "t", key: [], instant: 1, oldest_instant: 1, files: 0, stored_rows: 0, bytes: 0, retained_bytes: 0,
                    unsettled_keys: 0, feature_level: 1, follows: {catalog: "lake", source: "db.t", lag_seconds: 180}, indexes: [index]};
                  showTable(table, [], {now_ms: %d, points: [], builds: []});
                  arguments[0](document.getElementById("indexes").textContent);
                }).catch((error) => arguments[0](error.stack));
                """.formatted(progress, 1000 * secondsSinceItsPlan)));
    }

    private static void press(String label) {
        button(label).click();
    }

    private static WebElement button(String label) {
        return browser.findElement(By.xpath("//button[text()='" + label + "']"));
    }

    private static void find(String value) {
        type(By.cssSelector("#lookup-values input"), value);
    }

    private static void type(By input, String text) {
        browser.findElement(input).clear();
        browser.findElement(input).sendKeys(text, Keys.ENTER);
    }

    private static String text(String id) {
        return browser.findElement(By.id(id)).getText();
    }

    private static void expectNoAnswer() {
        Api.eventually().until(() -> text("answer").isEmpty());
    }

    private static void expect(String id, String... texts) {
        Api.eventually()
                .ignoreExceptionsInstanceOf(WebDriverException.class)
                .untilAsserted(() ->
                        assertThat(browser.findElement(By.id(id)).getText()).contains(texts));
    }
}
