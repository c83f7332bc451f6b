package io.tidemark.iceberg.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Membership;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.AlterTable;
import io.tidemark.engine.commit.Commit;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.migrate.AllMigrations;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.log.LogMemory;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IcebergCatalogTest {
    private static final String SCHEMA =
            "'schema': {'type': 'struct', 'fields': [{'id': 1, 'name': 'a', 'required': false, 'type': 'int'}]}";

    private volatile boolean storeIsAway;
    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new ForwardingStore(new MemoryStore()) {
        @Override
        protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
            if (storeIsAway) {
                throw ErrorCode.UNAVAILABLE.error("The store is away");
            }
            return request.get();
        }
    };
    private final NodeContext context = new NodeContext(
            scheduler,
            store,
            new ReadCache(scheduler, 0),
            (url, message, timeout) -> message,
            new SimpleMeterRegistry(),
            Settings.DEFAULT);
    private final ImportPolicy policy = new ImportPolicy(List.of(), List.of());
    private final Server server =
            new Server(context, "server", policy, Membership.UNKNOWN, LogMemory.NONE, new AllMigrations());
    private final IcebergCatalog catalog = new IcebergCatalog(context, server);

    @BeforeEach
    void start() {
        server.start();
    }

    @AfterEach
    void stop() {
        server.close();
        scheduler.close();
    }

    @Test
    void aCommitWithAnUnknownOutcomeIsNever503AfterWhichOlderClientsDeleteItsFiles() {
        assertThat(post("/default/tables", "{'name': 't', " + SCHEMA + "}").status())
                .isEqualTo(200);
        storeIsAway = true;
        assertThat(post("/default/tables/t", "{'requirements': [], 'updates': []}")
                        .status())
                .isEqualTo(500);
    }

    @ParameterizedTest
    @CsvSource({"50, false", "2000, true"})
    void theLoadOfAWideTableClaimsMemory(int width, boolean claims) {
        List<ColumnDefinition> columns = LongStream.range(0, width)
                .mapToObj(number -> new ColumnDefinition("c" + number, "long", false))
                .toList();
        server.createTable(new TableDefinition("t", Schemas.create(columns, List.of()), Retention.DEFAULT));
        AtomicLong claimed = new AtomicLong();
        Reply reply = catalog.handle(
                "GET",
                "/v1/namespaces/default/tables/t",
                Map.of(),
                Map.of(),
                new byte[0],
                Caller.PRESENT,
                claimed::set,
                new Owner(policy));

        assertThat(reply.status()).isEqualTo(200);
        assertThat(claimed.get() > reply.body().length).isEqualTo(claims);
    }

    @Test
    void aNamespaceStartsTheNamesOfItsTables() {
        assertThat(post("/sales/tables", "{'name': 't', " + SCHEMA + "}").status())
                .isEqualTo(404);
        assertThat(post("", "{'namespace': ['sales']}").status()).isEqualTo(200);
        assertThat(post("/sales/tables", "{'name': 't', " + SCHEMA + "}").status())
                .isEqualTo(200);
        assertThat(server.tableNames()).containsExactly("sales.t");
    }

    @ParameterizedTest
    @CsvSource({"a.b, struct<b:int>", "a.element, list<int>", "a.element.b, list<struct<b:int>>"})
    void columnsThatIcebergCannotTellApartGetAClearRefusal(String name, String typeOfA) {
        List<ColumnDefinition> columns =
                List.of(new ColumnDefinition(name, "int", false), new ColumnDefinition("a", typeOfA, false));
        server.createTable(new TableDefinition("t", Schemas.create(columns, List.of()), Retention.DEFAULT));
        Reply reply = post("/default/tables/t", "{'requirements': [], 'updates': []}");
        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.body()).asString().contains("Iceberg cannot describe", name);
    }

    @Test
    void rewrittenTimesOfTwoUnitsAreHandedOutNeitherByAPlanNorByManifests() {
        for (String name : List.of("sound", "mixed")) {
            List<ColumnDefinition> columns = List.of(new ColumnDefinition("at", "long", false));
            TableState table = server.createTable(
                    new TableDefinition(name, Schemas.create(columns, List.of()), Retention.DEFAULT));
            String part = new PartWriter(store, scheduler)
                    .write(
                            table.spec(),
                            PartKind.ROWS,
                            List.<Object[]>of(new Object[] {1L}).iterator());
            server.execute(name, new Commit("rows", List.of(part), List.of(), false));
        }
        // As a compaction of the first release's imports leaves them.
        Map<String, String> units =
                Map.of("tidemark.time-unit.nanoseconds.at", "1", "tidemark.time-unit.microseconds.at", "1");
        server.execute("mixed", new AlterTable(new TableAltered(null, units, List.of())));

        assertThat(post("/default/tables/sound/plan", "{}").status()).isEqualTo(200);
        assertThat(manifestsOf("sound")).isNotEmpty().allMatch(this::exists);
        Reply plan = post("/default/tables/mixed/plan", "{}");
        assertThat(plan.status()).isEqualTo(400);
        assertThat(plan.body()).asString().contains("'at'", "nanoseconds", "0.1.0");
        assertThat(manifestsOf("mixed")).isNotEmpty().noneMatch(this::exists);
    }

    @Test
    void aLongChangelogNeedsALoadWithABarrierAsOldAsTheFirstCommit() {
        List<ColumnDefinition> columns = List.of(new ColumnDefinition("id", "long", false));
        // With a key, even a stream is listed only the latest snapshots.
        TableState table =
                server.createTable(new TableDefinition("t", Schemas.create(columns, List.of("id")), Retention.DEFAULT));
        Function<Long, Object> write = id -> {
            String part = new PartWriter(store, scheduler)
                    .write(
                            table.spec(),
                            PartKind.ROWS,
                            List.<Object[]>of(new Object[] {id}).iterator());
            return server.execute("t", new Commit("rows-" + id, List.of(part), List.of(), false));
        };
        String java = "Apache Iceberg 1.12.0";
        String changes = "/namespaces/default%1Ft/tables/changes";
        assertThat(get("/v1" + changes, Map.of(), java).status()).isEqualTo(404);
        scheduler.map(LongStream.range(0, 1200).boxed().toList(), 32, write::apply);
        long first = server.table("t").snapshots().firstEntry().getValue().timeMillis();

        for (String prefix : List.of("/v1", "/v1/manifests", "/v1/plain", "/v1/writers")) {
            Reply refused = get(prefix + changes, Map.of(), java);
            assertThat(refused.status()).isEqualTo(400);
            assertThat(refused.body()).asString().contains("warehouse to streams");
        }
        assertThat(get("/v1/streams" + changes, Map.of(), java).status()).isEqualTo(404);
        Reply loaded = get("/v1/streams/namespaces/default/tables/t", Map.of("snapshots", "all"), java);
        assertThat(jsonOf(loaded).at("/metadata/snapshots/0/timestamp-ms").asLong())
                .isEqualTo(first);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'term': {'type': 'reference', 'id': 1}, 'value': 1 | 'a'
            'term': {'type': 'reference', 'term': 'a'}, 'value': 1 | 'a'
            'left': {'type': 'reference', 'id': 1}, 'right': 1 | 'a'
            'term': {'type': 'transform', 'transform': 'identity', 'term': 'a'}, 'value': 1 | 'a'
            'left': 1, 'right': {'type': 'transform', 'transform': 'bucket[4]', 'term': {'type': 'reference', 'id': 1}} | {'type': 'transform', 'transform': 'bucket[4]', 'term': 'a'}
            'term': {'type': 'reference', 'id': 9}, 'value': 1 |
            'term': '', 'value': 1 |
            'term': 7, 'value': 1 |
            """)
    void aColumnMayBeSpelledInEachOfTheProtocolsWays(String operands, String term) {
        post("/default/tables", "{'name': 't', " + SCHEMA + "}");
        String part = new PartWriter(store, scheduler)
                .write(
                        server.table("t").spec(),
                        PartKind.ROWS,
                        List.<Object[]>of(new Object[] {1}).iterator());
        server.execute("t", new Commit("rows", List.of(part), List.of(), false));
        Reply reply = post("/default/tables/t/plan", "{'filter': {'type': 'eq', " + operands + "}}");
        if (term == null) {
            assertThat(reply.status()).isEqualTo(400);
        } else {
            assertThat(jsonOf(reply).at("/file-scan-tasks/0/residual-filter/term"))
                    .isEqualTo(Json.parse(term.replace('\'', '"')));
        }
    }

    @Test
    void aLibraryWithNoNameAndNoCookieMustNameItsSnapshot() {
        post("/default/tables", "{'name': 't', " + SCHEMA + "}");
        String prefix =
                jsonOf(get("/v1/config", Map.of(), "")).at("/overrides/prefix").asText();

        Reply plan = postAt("/v1/" + prefix + "/namespaces/default/tables/t/plan", "{}");

        assertThat(plan.body()).asString().contains("names no snapshot", "cookies");
        assertThat(post("/default/tables/t/plan", "{}").status()).isEqualTo(200);
    }

    @Test
    void aMistypedWarehouseIsRefused() {
        Reply reply = get("/v1/config", Map.of("warehouse", "manifest"), "");
        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.body()).asString().contains("'manifest'", "manifests, plain, streams, writers");
        assertThat(get("/v1/config", Map.of("warehouse", "default"), "").status())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "'', true, client",
        "Apache Iceberg 1.10.0, false, client",
        "Apache Iceberg 1.11.0, false, server",
        "PyIceberg 0.11.1, true, server",
        "PyIceberg 0.12.0, true, server",
        "PyIceberg 3.0.0, true, server"
    })
    void whoeverMayBePyIcebergIsToldToPlanByItsCatalogAndOthersByTheTable(
            String release, boolean byCatalog, String byTable) {
        post("/default/tables", "{'name': 't', " + SCHEMA + "}");
        assertThat(jsonOf(get("/v1/config", Map.of(), release))
                        .at("/overrides/scan-planning-mode")
                        .asText())
                .isEqualTo(byCatalog ? "server" : "");
        assertThat(jsonOf(get("/v1/namespaces/default/tables/t", Map.of(), release))
                        .at("/config/scan-planning-mode")
                        .asText())
                .isEqualTo(byTable);
    }

    private static JsonNode jsonOf(Reply reply) {
        return Json.parse(new String(reply.body(), StandardCharsets.UTF_8));
    }

    private List<String> manifestsOf(String table) {
        Reply loaded = get("/v1/manifests/namespaces/default/tables/" + table, Map.of(), "");
        return TableMetadataParser.fromJson(Json.parse(new String(loaded.body(), StandardCharsets.UTF_8))
                        .get("metadata")
                        .toString())
                .currentSnapshot()
                .allManifests(new StoreFileIO(store, IcebergCatalogTest::locate))
                .stream()
                .map(ManifestFile::path)
                .toList();
    }

    private boolean exists(String path) {
        return store.stat(locate(path)).isPresent();
    }

    private static String locate(String path) {
        return path.substring(path.indexOf("tables/"));
    }

    private Reply get(String path, Map<String, String> query, String release) {
        return catalog.handle(
                "GET",
                path,
                query,
                Map.of("x-client-version", release),
                new byte[0],
                Caller.PRESENT,
                _ -> {},
                new Owner(policy));
    }

    private Reply post(String path, String json) {
        return postAt("/v1/namespaces" + path, json);
    }

    private Reply postAt(String path, String json) {
        return catalog.handle(
                "POST",
                path,
                Map.of(),
                Map.of(),
                json.replace('\'', '"').getBytes(StandardCharsets.UTF_8),
                Caller.PRESENT,
                _ -> {},
                new Owner(policy));
    }
}
