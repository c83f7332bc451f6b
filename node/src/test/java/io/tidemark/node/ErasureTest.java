package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.part.TablePaths;
import io.tidemark.store.FolderStore;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deleted row's key, indexed value and included value leave every stored object. */
@Tag("slow")
class ErasureTest {
    // They sort last, so they are also the bounds of their runs, which the log records.
    private static final String KEY = "~key-of-the-erased";
    private static final String POSTCODE = "~postcode-of-the-erased";
    private static final String NAME = "~name-of-the-erased";

    @TempDir
    Path dir;

    private TestCluster cluster;

    @BeforeEach
    void prepare() {
        cluster = new TestCluster(dir);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void onRequest() {
        Api table = fill(cluster.start("both"), "");
        // A term that has lasted a few seconds notes the ages of instants, which hold nothing of a row.
        List<Path> hashedToo = cluster.objects("tables/[^/]+/(?!ages/).*");
        table.erase("id\n" + KEY + "\n");
        table.post("/compact", "{'purge': true}").ok();
        assertThat(holders()).as("while older instants are retained").isNotEmpty();

        table.post("/clean", "{'retain_seconds': 0, 'purge': true}").ok();
        assertThat(holders()).isEmpty();
        assertThat(hashedToo).isNotEmpty().noneMatch(Files::exists);
        assertOthersRemain(table);
    }

    @Test
    void byItself() {
        Api server = cluster.start("both", "--set", "upkeep_millis=500", "--set", "clean_millis=500");
        Api table = fill(server, ", 'retain_seconds': 1, 'erase_seconds': 2");
        table.erase("id\n" + KEY + "\n");
        Api.eventually().untilAsserted(() -> assertThat(holders()).isEmpty());
        assertOthersRemain(table);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void besideABuildAndKilledWriters(boolean onRequest) throws IOException {
        String[] settings = {"--set", "upkeep_millis=500", "--set", "clean_millis=500", "--set", "file_rows=1000"};
        Api table = fill(
                cluster.start("both", settings),
                onRequest ? ", 'erase_seconds': 3600" : ", 'retain_seconds': 1, 'erase_seconds': 2");
        table.write(IntStream.range(0, 10_000)
                .mapToObj(i -> "x" + i + ",Q,M\n")
                .collect(Collectors.joining("", "id,postcode,name\n", "")));
        table.post("/indexes", "{'name': 'slow', 'columns': ['name'], 'max_rows_per_second': 100}")
                .ok();
        Api.eventually()
                .until(() -> table.get("/indexes/slow").ok().get("rows_done").asLong() > 0);
        table.post("/indexes/slow/limit", "{'max_rows_per_second': 1}").ok();
        String id = table.get("").ok().get("id").asText();
        cluster.stopAll();
        try (FolderStore store = new FolderStore(cluster.store())) {
            // Never closed, as by writers that are killed.
            store.upload("tables/" + id + "/work/1-output.parquet").write(NAME.getBytes(StandardCharsets.UTF_8));
            store.upload("log/" + id + "/slots/0000000000000002").write(NAME.getBytes(StandardCharsets.UTF_8));
        }
        Api restarted = cluster.start("both", settings).table("people");

        restarted.erase("id\n" + KEY + "\n");

        if (onRequest) {
            purge(restarted).ok();
            assertThat(holders()).isEmpty();
        } else {
            Api.eventually().untilAsserted(() -> assertThat(holders()).isEmpty());
        }
        assertThat(restarted.get("/indexes/slow").ok().get("state").asText()).isEqualTo("building");
        restarted.post("/indexes/slow/limit", "{'max_rows_per_second': null}").ok();
        assertThat(restarted.awaitOutcome("slow").get("state").asText()).isEqualTo("ready");
        assertThat(restarted.lookup("slow", "{'in': ['N7', '" + NAME + "']}").column("id"))
                .containsExactly("k7");
        assertThat(restarted.lookup("slow", "{'equals': 'M'}").rows()).hasSize(10_000);
    }

    @Test
    void whatAPurgeMustLeaveIsNamed() throws IOException {
        Api table = fill(cluster.start("both"), "");
        Path folder =
                cluster.store().resolve("tables/" + table.get("").ok().get("id").asText());
        List<Path> left = List.of(
                Files.writeString(folder.resolve("work/.pending-1-ab"), NAME),
                Files.writeString(folder.resolve("work/.copy.partial"), NAME),
                Files.writeString(folder.resolve("stray"), NAME));
        table.erase("id\n" + KEY + "\n");

        assertThat(purge(table).ok().get("left").findValuesAsText("location"))
                .containsAll(left.stream().map(file -> file.toUri().toString()).toList());
        assertThat(holders()).hasSameSizeAs(left);
    }

    @Test
    void aPurgeDiscardsWhatAKilledServerLeftOfMetadataAndPlans() throws IOException {
        Api table = fill(cluster.start("both"), "");
        TablePaths paths = new TablePaths(table.get("").ok().get("id").asText());
        long now = System.currentTimeMillis();
        for (String folder : List.of(paths.iceberg(now), paths.plans())) {
            Path left = Files.createDirectories(cluster.store().resolve(folder)).resolve(".pending-1-object-ab");
            Files.setLastModifiedTime(Files.writeString(left, NAME), FileTime.fromMillis(now - 120_000));
        }
        table.erase("id\n" + KEY + "\n");

        assertThat(reasons(purge(table))).isEmpty();
        assertThat(holders()).isEmpty();
    }

    @Test
    void theLogIsNamedWhileItHasTheValue() {
        Api server = cluster.start("both", "--set", "clean_millis=200");
        Api table = server.createTable("people", "'key': ['id'], 'retain_seconds': 1", "id long", "name string");
        table.buildIndex("by_name", "name");
        table.write("id,name\n1," + NAME + "\n");
        table.erase("id\n1\n");
        table.post("/compact", "{'purge': true}").ok();

        Api.eventually()
                .untilAsserted(() -> assertThat(reasons(table.get("/unerased"))).containsExactly("log"));

        assertThat(holders()).isNotEmpty().allMatch(name -> name.startsWith("log/"));
        assertThat(reasons(purge(table))).isEmpty();
        assertThat(holders()).isEmpty();
    }

    @Test
    void valuesInPaths() throws IOException {
        Api server = cluster.start("both");
        String person = "erased-customer";
        StoreAudit audit = new StoreAudit(cluster, List.of(person));
        Path orders = cluster.lake().resolve("orders");
        Path original = parquet(server, orders.resolve("customer=" + person + "/a.parquet"), "1,a\n2,b\n");
        parquet(server, orders.resolve("customer=other/a.parquet"), "3,c\n");
        iceberg(
                server,
                "POST",
                "/imports",
                "{'table': 'orders', 'source': '" + orders.toUri()
                        + "', 'format': 'parquet', 'properties': {'tidemark.key': 'id'}}");
        Api table = server.table("orders");
        table.erase("id\n1\n");
        iceberg(server, "GET", "/v1/manifests/namespaces/default/tables/orders", "");
        iceberg(server, "GET", "/v1/plain/namespaces/default/tables/orders", "");
        assertThat(audit.holders())
                .anyMatch(name -> name.contains("/plans/copy-"))
                .anyMatch(name -> name.contains("/iceberg/") && name.endsWith(".avro"))
                .anyMatch(name -> name.contains("/iceberg/") && name.endsWith(".parquet"));
        table.erase("id\n2\n");
        table.post("/compact", "{'purge': true}").ok();
        iceberg(server, "GET", "/v1/manifests/namespaces/default/tables/orders", "");
        iceberg(server, "GET", "/v1/plain/namespaces/default/tables/orders", "");
        assertThat(reasons(purge(table))).containsExactly("released");

        Path away = Files.move(original, dir.resolve("away.parquet"));

        assertThat(reasons(table.get("/unerased"))).containsExactly("path_values");
        Path damaged = cluster.objects(".*/manifest-.*").getLast().resolveSibling("manifest-damaged.avro");
        Files.writeString(damaged, "no Avro");
        assertThat(reasons(purge(table))).isEmpty();
        assertThat(damaged).doesNotExist();
        Path link = Files.createSymbolicLink(orders.resolve("latest"), orders.resolve("nothing"));
        assertThat(reasons(table.get("/unerased")))
                .as("a lake that cannot be listed")
                .containsExactly("unlisted_imports");
        Files.delete(link);
        assertThat(audit.holders()).isEmpty();
        assertThat(new StoreAudit(cluster, List.of("customer=other")).holders())
                .as("the manifest of the current snapshot")
                .anyMatch(name -> name.contains("/manifest-"));
        Files.move(away, original);
        assertThat(table.get("/unerased").ok().get("left").findValuesAsText("location"))
                .as("a file that was only unmounted")
                .containsExactly(original.toUri().toString());
    }

    @Test
    void anOriginalThatWasJoinedBeforeTheDeletionIsNamed() throws IOException {
        Api server = cluster.start("both");
        Path original = parquet(server, cluster.lake().resolve("a.parquet"), "1,a\n2,b\n");
        Api table = server.createTable("events", "", "id long", "name string");
        table.write("id,name\n0,z\n");
        table.post("/commits", "{'request_id': 'a', 'files': ['" + original.toUri() + "']}")
                .ok();
        table.post("/compact", "{}").ok();
        assertThat(reasons(purge(table))).isEmpty();

        table.post("/deletes", "{'request_id': 'd', 'column': 'id', 'equals': 1}")
                .ok();
        table.post("/compact", "{'purge': true}").ok();

        assertThat(reasons(purge(table))).containsExactly("released");
    }

    @Test
    void aWaiverCoversOnlyTheListsThatWereLostBeforeIt() throws IOException {
        Api server = cluster.start("both");
        Api table = server.createTable("people", "'key': ['id']", "id long", "name string");
        for (int id = 1; id <= 3; id++) {
            Path file = parquet(server, cluster.lake().resolve(id + ".parquet"), id + ",a\n");
            table.post("/commits", "{'request_id': 'c" + id + "', 'files': ['" + file.toUri() + "']}")
                    .ok();
            table.erase("id\n" + id + "\n");
            purge(table).ok();
            Files.delete(file);
        }
        List<Path> lists =
                cluster.objects("tables/[^/]+/released/.*").stream().sorted().toList();
        List<Path> witnesses =
                cluster.objects("witness/@released/.*").stream().sorted().toList();

        for (List<Integer> lost : List.of(List.of(2, 3), List.of(1))) {
            for (int number : lost) {
                Files.delete(lists.get(number - 1));
                Files.delete(witnesses.get(number - 1));
            }
            List<String> waivers =
                    table.get("/unerased?only=imported").ok().get("left").findValuesAsText("location");
            assertThat(waivers).hasSize(1);
            Files.createFile(Path.of(URI.create(waivers.getFirst())));
            assertThat(reasons(table.get("/unerased?only=imported"))).isEmpty();
        }
    }

    @Test
    void valuesInPathsThatNoColumnTakes() throws IOException {
        Api server = cluster.start("both");
        Path original = parquet(server, cluster.lake().resolve("name=erased-customer/a.parquet"), "1,a\n2,b\n");
        Api table = server.createTable("orders", "'key': ['id']", "id long", "name string");
        table.importFiles(original).ok();
        iceberg(server, "GET", "/v1/manifests/namespaces/default/tables/orders", "");
        table.erase("id\n1\n");
        table.post("/compact", "{'purge': true}").ok();
        assertThat(reasons(purge(table))).containsExactly("released");

        Files.delete(original);

        assertThat(reasons(purge(table))).isEmpty();
        assertThat(new StoreAudit(cluster, List.of("erased-customer")).holders())
                .isEmpty();
    }

    @Test
    void aFailedIndexThatQuotesAPathIsNamed() throws IOException {
        Api server = cluster.start("both");
        Path original = parquet(server, cluster.lake().resolve("name=erased-customer/a.parquet"), "1,a\n");
        Api table = server.createTable("orders", "", "id long", "name string");
        table.importFiles(original).ok();
        Files.delete(original);
        table.post("/indexes", "{'name': 'i', 'columns': ['id']}").ok();
        Api.eventually().until(() -> table.get("/indexes/i").text().contains("erased-customer"));
        table.post("/repair", "{'give_up': ['" + original.toUri() + "']}").ok();

        assertThat(reasons(purge(table))).containsExactly("path_values");

        table.delete("/indexes/i").ok();
        assertThat(reasons(purge(table))).isEmpty();
        assertThat(new StoreAudit(cluster, List.of("erased-customer")).holders())
                .isEmpty();
    }

    @Test
    void besideAFileThatCannotBeRead() throws IOException {
        Api server = cluster.start("both");
        Api table = server.createTable("people", "'key': ['id']", "id long", "name string");
        table.post("/compact", "{}").ok();

        Path file = parquet(server, cluster.lake().resolve("a.parquet"), "1,a\n5,b\n");
        table.importFiles(file).ok();
        table.buildIndex("by_name", "name");
        Path away = Files.move(file, dir.resolve("away.parquet"));
        table.write("id,name\n2," + NAME + "\n");
        table.write("id,name\n3,c\n");
        table.erase("id\n2\n5\n");
        assertThat(table.lookup("by_name", "{'equals': 'c'}").column("id")).containsExactly("3");

        table.post("/compact", "{'purge': true}");
        table.post("/clean", "{'retain_seconds': 0, 'purge': true}").ok();

        assertThat(holders()).isEmpty();
        Files.move(away, file);
        assertThat(table.get("/rows").column("id")).containsExactlyInAnyOrder("1", "3");
        table.post("/compact", "{}").ok();
        assertThat(table.get("/rows").column("id")).containsExactlyInAnyOrder("1", "3");
    }

    @Test
    void notEvenAKeyStaysBesideAFileThatCannotBeRead() throws IOException {
        Api server = cluster.start("both");
        Api table = server.createTable("people", "'key': ['name']", "id long", "name string");
        Path file = parquet(server, cluster.lake().resolve("a.parquet"), "1,a\n5,b\n6,c\n");
        table.importFiles(file).ok();
        Path away = Files.move(file, dir.resolve("away.parquet"));
        table.write("id,name\n2," + NAME + "\n3,c\n");
        table.erase("name\n" + NAME + "\nb\n");

        table.post("/compact", "{'purge': true}");
        table.post("/clean", "{'retain_seconds': 0, 'purge': true}").ok();

        assertThat(holders()).isEmpty();
        Files.move(away, file);
        assertThat(table.get("/rows").column("id")).containsExactlyInAnyOrder("1", "3");
        table.post("/compact", "{}").ok();
        assertThat(table.get("/rows").column("id")).containsExactlyInAnyOrder("1", "3");
    }

    private static Path parquet(Api server, Path file, String rows) throws IOException {
        Api source = server.createTable("t" + Math.abs((long) file.hashCode()), "", "id long", "name string");
        source.write("id,name\n" + rows);
        Files.createDirectories(file.getParent());
        return Files.write(
                file, source.with("Accept", Api.PARQUET).get("/rows").response().body());
    }

    private static void iceberg(Api server, String method, String path, String json) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(server.url() + "/iceberg" + path))
                .method(method, HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')))
                .build();
        HttpResponse<String> reply = server.client()
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .join();
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    }

    private Api fill(Api server, String retention) {
        Api table = server.createTable(
                "people", "'key': ['id']" + retention, "id string", "postcode string", "name string");
        table.post("/indexes", "{'name': 'with_name', 'columns': ['id'], 'include': ['name']}")
                .ok();
        table.awaitOutcome("with_name");
        table.buildIndex("by_id", "id");
        table.write(IntStream.range(0, 1000)
                .mapToObj(i -> "k" + i + ",P" + i % 10 + ",N" + i + "\n")
                .collect(Collectors.joining("", "id,postcode,name\n" + KEY + "," + POSTCODE + "," + NAME + "\n", "")));
        table.buildIndex("by_postcode", "postcode");
        if (retention.isEmpty()) {
            assertThat(holders())
                    .as("the search sees into data files, key sets, runs and the log")
                    .anyMatch(name -> name.endsWith(".parquet"))
                    .anyMatch(name -> name.contains("/uploads/") && !name.endsWith(".parquet"))
                    .anyMatch(name -> name.contains("/work/"))
                    .anyMatch(name -> name.startsWith("log/"));
        }
        assertThat(holders()).isNotEmpty();
        return table;
    }

    private static void assertOthersRemain(Api table) {
        assertThat(table.get("/rows").rows()).hasSize(1000);
        assertThat(table.lookup("by_postcode", "{'equals': 'P3'}").rows()).hasSize(100);
        assertThat(table.lookup("by_id", "{'in': ['k7', '" + KEY + "']}").column("id"))
                .containsExactly("k7");
        assertThat(table.lookup("with_name", "{'in': ['k7', '" + KEY + "'], 'columns': ['name']}")
                        .column("name"))
                .containsExactly("N7");
    }

    private List<String> holders() {
        return new StoreAudit(cluster, List.of(KEY, POSTCODE, NAME)).holders();
    }

    private static List<String> reasons(Api.Reply report) {
        return report.ok().get("left").findValuesAsText("reason");
    }

    private static Api.Reply purge(Api table) {
        table.post("/compact", "{'purge': true}").ok();
        return table.post("/clean", "{'retain_seconds': 0, 'purge': true}");
    }
}
