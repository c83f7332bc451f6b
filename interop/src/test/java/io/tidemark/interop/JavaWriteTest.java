package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.node.http.Lane;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StatisticsFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Iceberg's Java client writes. */
@Tag("slow")
class JavaWriteTest extends WithJavaCatalog {
    private static final Schema SCHEMA = new Schema(
            Types.NestedField.optional(1, "id", Types.IntegerType.get()),
            Types.NestedField.optional(2, "v", Types.StringType.get()));
    private static final Map<String, String> KEYED = Map.of("tidemark.key", "id");
    private static final Map<String, String> UPSERTS = Map.of("warehouse", "upserts");

    @Test
    void aCommitToAnOverloadedServerIsRepeatedAndLandsOnce() throws Exception {
        create("crowded", Map.of());
        Table table = catalog.loadTable(name("crowded"));
        TableOperations operations = ((HasTableOperations) table).operations();
        // A transaction's own commit would first load the table, and so wait for the server before it sent anything.
        Transaction staged = table.newTransaction();
        staged.newAppend()
                .appendFile(StockClients.writeFile(table, List.<Object[]>of(new Object[] {1, "a"})))
                .commit();
        TableMetadata appended = ((BaseTransaction) staged).currentMetadata();
        TableMetadata base = operations.current();
        URI server = URI.create(cluster.url(0));
        List<Socket> crowd = new ArrayList<>();
        CompletableFuture<Void> commit;
        try {
            while (crowd.size() <= Lane.CATALOG.maxConcurrent()) {
                crowd.add(new Socket(server.getHost(), server.getPort()));
                crowd.getLast()
                        .getOutputStream()
                        .write("GET /iceberg/v1/config HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n"
                                .getBytes(StandardCharsets.UTF_8));
            }
            await().atMost(Duration.ofMinutes(2)).until(() -> refusals(server) > 0);
            commit = CompletableFuture.runAsync(() -> operations.commit(base, appended));
            await().atMost(Duration.ofMinutes(2)).until(() -> refusals(server) > 1);
        } finally {
            for (Socket socket : crowd) {
                socket.close();
            }
        }
        commit.get();
        assertThat(cluster.scan("crowded")).containsExactly(List.of("1", "a"));
    }

    private static double refusals(URI server) throws IOException {
        return get(server, "/metrics")
                .lines()
                .filter(line -> line.matches("tidemark_http_requests_seconds_count.*iceberg.*503.*"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private static String get(URI server, String path) throws IOException {
        try (InputStream body = server.resolve(path).toURL().openStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    @Test
    void anIndexIsBuiltExactlyWhileWritersWithNoRetriesAppend() throws Exception {
        create("busy", Map.of("tidemark.key", "id", "commit.retry.num-retries", "0"));
        AtomicBoolean building = new AtomicBoolean(true);
        Set<List<String>> written = ConcurrentHashMap.newKeySet();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<? extends Future<?>> writers = IntStream.range(0, 8)
                    .mapToObj(writer -> threads.submit(() -> {
                        try (RESTCatalog own = StockClients.connect(cluster.url(writer % 2), UPSERTS)) {
                            Table table = own.loadTable(name("busy"));
                            for (int id = writer + 1; building.get(); id += 8) {
                                table.newAppend()
                                        .appendFile(StockClients.writeFile(
                                                table, List.of(new Object[] {id, "new"}, new Object[] {0, "hot"})))
                                        .commit();
                                written.add(List.of(String.valueOf(id), "new"));
                            }
                        }
                        return null;
                    }))
                    .toList();
            try {
                await().atMost(Duration.ofMinutes(2)).until(() -> written.size() >= 16);
                var index = cluster.client.table("busy").createIndex(IndexDefinition.of("v", "v"));
                index.awaitReady();
                assertThat(index.verify().exact()).isTrue();
            } finally {
                building.set(false);
            }
            for (Future<?> writer : writers) {
                writer.get();
            }
        }
        written.add(List.of("0", "hot"));
        assertThat(cluster.scan("busy")).containsExactlyInAnyOrderElementsOf(written);
        assertThat(cluster.client.table("busy").index("v").verify().exact()).isTrue();
    }

    @Test
    void aRepeatedRequestCommitsOnceEvenAfterItsManifestsAreGone() throws Exception {
        Table table = create("repeated", Map.of());
        String request = appendRequest(table, file(table, 1, "a"));
        assertThat(post(0, "repeated", request).statusCode()).isEqualTo(200);
        await().until(() -> filesIn(table, "metadata").isEmpty());
        assertThat(post(1, "repeated", request).statusCode()).isEqualTo(200);
        assertThat(cluster.scan("repeated")).hasSize(1);
    }

    @Test
    void aStaleAppendIsRebasedUnlessTheTableForbidsIt() throws Exception {
        for (boolean rebase : List.of(true, false)) {
            String name = "rebase_" + rebase;
            Table table = create(name, Map.of("tidemark.rebase-appends", String.valueOf(rebase)));
            String stale = appendRequest(table, file(table, 1, "stale"));
            table.newAppend().appendFile(file(table, 2, "first")).commit();
            assertThat(post(1, name, stale).statusCode()).isEqualTo(rebase ? 200 : 409);

            table.newAppend().appendFile(file(table, 3, "more")).commit();
            String beforeCompaction = appendRequest(table, file(table, 4, "last"));
            cluster.client.table(name).compact();
            assertThat(post(1, name, beforeCompaction).statusCode()).isEqualTo(200);
            assertThat(cluster.scan(name)).hasSize(rebase ? 4 : 3);
        }
    }

    @Test
    void aRepeatedEpochOfAStreamCommitsOnce() {
        Table table = create("stream", Map.of());
        for (String epoch : List.of("1", "2", "1")) {
            table.newFastAppend()
                    .appendFile(file(table, 1, epoch))
                    .set("spark.sql.streaming.queryId", "q")
                    .set("spark.sql.streaming.epochId", epoch)
                    .commit();
        }
        assertThat(cluster.scan("stream")).containsExactly(List.of("1", "1"), List.of("1", "2"));
    }

    @Test
    void anInsertAsTrinoMakesItIsRebasedAndMayBringStatistics() {
        Table table = create("trino", Map.of());
        table.newAppend().appendFile(file(table, 0, "first")).commit();
        Transaction insert = insertAsTrino(table);
        StatisticsFile statistics = insert.table().statisticsFiles().getFirst();
        table.newAppend().appendFile(file(table, 2, "other")).commit();
        insert.commitTransaction();
        table.updateStatistics().setStatistics(statistics).commit();
        assertThat(cluster.scan("trino")).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 1", "true, 0", "true, 1"})
    void theFirstInsertIntoAnEmptyTableCommitsBesideOthers(boolean keyed, int others) {
        String name = "first_" + keyed + others;
        Table table = create(name, keyed ? KEYED : Map.of());
        Transaction insert = insertAsTrino(table);
        for (int other = 0; other < others; other++) {
            table.newAppend().appendFile(file(table, 2, "other")).commit();
        }
        insert.commitTransaction();
        assertThat(cluster.scan(name)).hasSize(1 + others).contains(List.of("1", "trino"));
    }

    private static Transaction insertAsTrino(Table table) {
        Transaction insert = table.newTransaction();
        insert.newAppend()
                .appendFile(file(table, 1, "trino"))
                .set("trino_query_id", "20270106_1")
                .set("trino_user", "analyst")
                .commit();
        long snapshot = insert.table().currentSnapshot().snapshotId();
        StatisticsFile statistics =
                new GenericStatisticsFile(snapshot, table.location() + "/metadata/1.stats", 1, 1, List.of());
        insert.updateStatistics().setStatistics(statistics).commit();
        return insert;
    }

    @Test
    void anAppendIsConfirmedThoughItsManifestsCannotBeWritten() throws Exception {
        Table table = create("confirmed", Map.of());
        String request = appendRequest(table, file(table, 1, "a"));
        String id = table.uuid().toString().replace("-", "");
        Path store = Path.of(table.location().replace("file://", ""))
                .getParent()
                .getParent()
                .getParent();
        Path manifests = store.resolve(new TablePaths(id).iceberg());
        if (Files.exists(manifests)) {
            Files.move(manifests, folder.resolve("moved"));
        }
        Files.createDirectories(manifests.getParent());
        Files.createFile(manifests);
        for (int server = 0; server < 2; server++) {
            HttpResponse<String> reply = post(server, "confirmed", request);
            assertThat(reply.statusCode()).isEqualTo(200);
            assertThat(TableMetadataParser.fromJson(Json.parse(reply.body()).get("metadata"))
                            .currentSnapshot()
                            .manifestListLocation())
                    .contains("is-committed");
        }
        assertThat(cluster.scan("confirmed")).hasSize(1);
    }

    @Test
    void commitsHaveTheirOwnMetricCountInTheTablesLatencyAndLogNoWarning() throws IOException {
        Table table = create("measured", Map.of());
        table.newAppend().appendFile(file(table, 1, "a")).commit();
        URI server = URI.create(cluster.url(0));
        String route = "/iceberg/v1/{prefix}/namespaces/{namespace}/tables/{table}";
        assertThat(get(server, "/metrics")).contains("\"POST " + route + "\"", "\"GET " + route + "\"");
        await().untilAsserted(() -> assertThat(Json.parse(get(server, "/v1/tables/measured/commit-latency"))
                        .get("points"))
                .isNotEmpty());
        assertThat(cluster.nodes.log("server-1")).content().doesNotContain("deprecated");
    }

    @Test
    void anIncrementalScanSeesOnlyTheNewFiles() throws IOException {
        Table table = create("incremental", Map.of());
        table.newAppend().appendFile(file(table, 1, "old")).commit();
        long from = table.currentSnapshot().snapshotId();
        List<DataFile> added = List.of(file(table, 2, "new"), file(table, 3, "new"));
        added.forEach(file -> table.newAppend().appendFile(file).commit());
        cluster.client.table("incremental").compact();
        table.refresh();
        try (var tasks =
                table.newIncrementalAppendScan().fromSnapshotExclusive(from).planFiles()) {
            assertThat(tasks)
                    .map(task -> Path.of(task.file().location().replaceFirst("/copies/[0-9a-f]{32}-", "/"))
                            .getFileName())
                    .containsExactlyInAnyOrderElementsOf(added.stream()
                            .map(file -> Path.of(file.location()).getFileName())
                            .toList());
        }
    }

    @Test
    void cleanupDeletesAppendedFilesOnceTheyAreCompactedAndAPurgeDeletesTheRest() {
        Table table = create("cleaned", KEYED);
        table.newAppend()
                .appendFile(file(table, 1, "a"))
                .appendFile(file(table, 2, "b"))
                .commit();
        file(table, 3, "not committed yet");
        var own = cluster.client.table("cleaned");
        own.compact();
        assertThat(filesIn(table, "data")).hasSize(3);
        assertThat(filesIn(table, "../copies")).hasSize(2);
        own.clean(Duration.ZERO);
        assertThat(filesIn(table, "data")).hasSize(1);
        assertThat(filesIn(table, "../copies")).isEmpty();
        assertThat(cluster.scan("cleaned")).hasSize(2);
        catalog.dropTable(name("cleaned"), true);
        await().until(() -> filesIn(table, "data").isEmpty());
    }

    @Test
    void anAppendSurvivesItsClientDeletingItsFiles() {
        Table table = create("aborted", KEYED);
        DataFile file = file(table, 1, "a");
        table.newAppend().appendFile(file).commit();
        table.io().deleteFile(file.location());
        assertThat(cluster.scan("aborted")).containsExactly(List.of("1", "a"));
    }

    @Test
    void aRepeatThatIsTooOldToJudgeIsNoRefusal() throws Exception {
        List<ColumnDefinition> columns =
                List.of(new ColumnDefinition("id", "int", false), new ColumnDefinition("v", "string", false));
        cluster.client.post("/v1/tables", Map.of("name", "forgotten", "columns", columns, "request_seconds", 2));
        Table table = catalog.loadTable(name("forgotten"));
        String request = appendRequest(table, file(table, 1, "a"));
        assertThat(post(0, "forgotten", request).statusCode()).isEqualTo(200);
        var own = cluster.client.table("forgotten");
        HttpResponse<String> reply = await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> {
                            own.writer().write(UUID.randomUUID().toString(), List.of());
                            own.clean(null);
                            return post(0, "forgotten", request);
                        },
                        repeat -> repeat.statusCode() != 200);
        assertThat(reply.statusCode()).isEqualTo(500);
        assertThat(reply.body()).contains("Cannot tell whether");
        assertThat(cluster.scan("forgotten")).hasSize(1);
    }

    @Test
    void aDropWithoutAPurgeKeepsTheRowsForTheirPeriod() {
        Table table = create("kept", Map.of());
        table.newAppend().appendFile(file(table, 1, "a")).commit();
        catalog.dropTable(name("kept"), false);
        // Taking the name again finishes whatever the drop deletes.
        create("kept", Map.of());
        String id =
                cluster.client.get("/v1/tables/kept/dropped").at("/tables/0/id").asText();
        assertThat(cluster.client.get("/v1/tables/kept/dropped/rows?id=" + id).get("rows"))
                .hasSize(1);
        assertThat(cluster.scan("kept")).isEmpty();

        Table brief = create("brief", Map.of("tidemark.erase-seconds", "0"));
        brief.newAppend().appendFile(file(brief, 1, "a")).commit();
        catalog.dropTable(name("brief"), false);
        create("brief", Map.of());
        assertThat(filesIn(brief, "copies")).isEmpty();
    }

    @Test
    void theClientAnswersTheChallengesOfANameThatWasDroppedBefore() throws Exception {
        create("reused", Map.of());
        catalog.dropTable(name("reused"));
        catalog.buildTable(name("reused"), SCHEMA).createTransaction().commitTransaction();
        try (RESTCatalog other = StockClients.connect(cluster.url(1), Map.of())) {
            assertThat(other.dropTable(name("reused"))).isTrue();
        }
        assertThat(catalog.tableExists(name("reused"))).isFalse();
    }

    @Test
    void anAbandonedFileIsVoidedBeforeItIsDeleted() {
        List<ColumnDefinition> columns =
                List.of(new ColumnDefinition("id", "int", false), new ColumnDefinition("v", "string", false));
        cluster.client.post("/v1/tables", Map.of("name", "abandoned", "columns", columns, "request_seconds", 2));
        Table table = catalog.loadTable(name("abandoned"));
        table.newAppend().appendFile(file(table, 1, "committed")).commit();
        DataFile late = file(table, 2, "late");
        await().atMost(Duration.ofMinutes(1)).until(() -> {
            cluster.client.table("abandoned").clean(null);
            return filesIn(table, "data").isEmpty();
        });
        assertThatThrownBy(() -> table.newAppend().appendFile(late).commit()).hasMessageContaining("missing");
        assertThat(cluster.scan("abandoned")).containsExactly(List.of("1", "committed"));
    }

    @Test
    void filesOutsideTheTableAndTheAllowedPlacesAreRefused() throws Exception {
        Table table = create("guarded", Map.of());
        Table other = create("other", Map.of());
        DataFile theirs = file(other, 1, "theirs");
        String roundabout = table.location() + "/data/../../../"
                + Path.of(other.location()).getParent().getFileName() + "/client/data/"
                + Path.of(theirs.location()).getFileName();
        for (DataFile file : List.of(
                theirs,
                DataFiles.builder(table.spec())
                        .copy(theirs)
                        .withPath(roundabout)
                        .build())) {
            assertThatThrownBy(() -> table.newAppend()
                            .appendFile(file(table, 2, "mine"))
                            .appendFile(file)
                            .commit())
                    .isInstanceOf(BadRequestException.class)
                    .hasMessageContaining("not inside an allowed place");
        }
        String foreignList = appendRequest(other, theirs)
                .replace(other.uuid().toString(), table.uuid().toString());
        assertThat(post(0, "guarded", foreignList).body()).contains("not in the table's metadata folder");
        assertThat(post(0, "guarded", "{\"updates\": 3}").statusCode()).isEqualTo(400);
        assertThat(cluster.scan("guarded")).isEmpty();
        assertThat(filesIn(other, "data")).hasSize(1);
    }

    @Test
    void anAddedFileThatLacksAColumnWipesNoValue() throws IOException {
        Table table = create("partial", KEYED);
        table.newAppend().appendFile(file(table, 1, "kept")).commit();
        try (RESTCatalog upserts = StockClients.connect(cluster.url(0), UPSERTS)) {
            Table upserted = upserts.loadTable(name("partial"));
            assertThatThrownBy(() ->
                            upserted.newAppend().appendFile(keyInLake(table, 1)).commit())
                    .isInstanceOf(BadRequestException.class)
                    .hasMessageContaining("[v]");
        }
        table.newAppend().appendFile(keyInLake(table, 2)).commit();
        assertThat(cluster.scan("partial")).hasSize(2).contains(List.of("1", "kept"));
    }

    private static DataFile keyInLake(Table table, int id) throws IOException {
        DataFile written = StockClients.writeFile(
                table, IcebergSchemas.columnsOf(table.schema().select("id")), List.<Object[]>of(new Object[] {id}));
        Path copy = Files.createDirectories(folder.resolve("lake")).resolve("key" + id + ".parquet");
        try (var bytes = table.io().newInputFile(written.location()).newStream()) {
            Files.copy(bytes, copy);
        }
        return DataFiles.builder(table.spec())
                .copy(written)
                .withPath(copy.toUri().toString())
                .build();
    }

    @Test
    void aStagedCreationKeepsItsPeriodOfErasure() {
        catalog.buildTable(name("staged"), SCHEMA)
                .withProperty("tidemark.erase-seconds", "5")
                .createTransaction()
                .commitTransaction();
        assertThat(cluster.client.get("/v1/tables/staged").get("erase_seconds").asLong())
                .isEqualTo(5);
    }

    @Test
    void aCreateWhoseRowsAreRefusedLeavesNoTable() {
        Transaction create =
                catalog.buildTable(name("unborn"), SCHEMA).withProperties(KEYED).createTransaction();
        DataFile missing = file(create.table(), 1, "a");
        create.newAppend().appendFile(missing).commit();
        create.table().io().deleteFile(missing.location());
        assertThatThrownBy(create::commitTransaction)
                .isInstanceOf(BadRequestException.class)
                .hasMessageContaining("missing");
        assertThat(catalog.tableExists(name("unborn"))).isFalse();
    }

    private static Table create(String table, Map<String, String> properties) {
        return catalog.buildTable(name(table), SCHEMA)
                .withProperties(properties)
                .create();
    }

    private static TableIdentifier name(String table) {
        return TableIdentifier.of("default", table);
    }

    private static DataFile file(Table table, int id, String value) {
        return StockClients.writeFile(table, List.<Object[]>of(new Object[] {id, value}));
    }

    @Test
    void aRefusalByTheCatalogVoidsEarlierCopiesOfItsRequestId() throws Exception {
        List<ColumnDefinition> columns =
                List.of(new ColumnDefinition("id", "int", false), new ColumnDefinition("v", "string", false));
        cluster.client.post("/v1/tables", Map.of("name", "rejected", "columns", columns));
        Table table = catalog.loadTable(name("rejected"));
        DataFile lost = file(table, 1, "a");
        String request = appendRequest(table, lost);
        table.io().deleteFile(lost.location());
        String id = request.replaceFirst(".*?\"snapshot\":\\{.*?\"snapshot-id\":([0-9]+).*", "iceberg-$1");
        HttpRequest earlier = HttpRequest.newBuilder(URI.create(cluster.url(1) + "/v1/tables/rejected/commits"))
                .header("Tidemark-Seen", table.uuid().toString().replace("-", "") + ":1")
                .POST(HttpRequest.BodyPublishers.ofString("{\"request_id\": \"" + id + "\"}"))
                .build();

        assertThat(post(0, "rejected", request).statusCode()).isEqualTo(400);

        try (HttpClient http = HttpClient.newHttpClient()) {
            assertThat(http.send(earlier, HttpResponse.BodyHandlers.ofString()).body())
                    .contains("overtaken");
        }
    }

    @Test
    void aDeletionByConditionShowsToIcebergReaders() throws Exception {
        Table table = create("pruned", Map.of());
        table.newAppend()
                .appendFile(file(table, 1, "old"))
                .appendFile(StockClients.writeFile(table, List.of(new Object[] {2, "old"}, new Object[] {3, "new"})))
                .commit();

        cluster.client
                .table("pruned")
                .deleteWhere("r", "v", Match.equalTo("old"))
                .instantOrThrow();

        try (var rows = IcebergGenerics.read(catalog.loadTable(name("pruned"))).build()) {
            assertThat(rows).map(row -> row.getField("id")).containsExactly(3);
        }
    }

    /** What the client would send for an append now. */
    private static String appendRequest(Table table, DataFile file) {
        Snapshot snapshot = table.newAppend().appendFile(file).apply();
        TableMetadata base = ((BaseTable) table).operations().current();
        List<MetadataUpdate> updates = TableMetadata.buildFrom(base)
                .setBranchSnapshot(snapshot, "main")
                .build()
                .changes();
        return UpdateTableRequestParser.toJson(
                new UpdateTableRequest(UpdateRequirements.forUpdateTable(base, updates), updates));
    }

    private static HttpResponse<String> post(int server, String table, String body) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            URI uri = URI.create(cluster.url(server) + "/iceberg/v1/namespaces/default/tables/" + table);
            return http.send(
                    HttpRequest.newBuilder(uri)
                            .POST(HttpRequest.BodyPublishers.ofString(body))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    private static List<String> filesIn(Table table, String name) {
        String[] files =
                Path.of(table.location().replace("file://", ""), name).toFile().list();
        return files == null ? List.of() : List.of(files);
    }
}
