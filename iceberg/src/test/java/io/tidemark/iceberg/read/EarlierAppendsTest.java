package io.tidemark.iceberg.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.commit.CatalogFiles;
import io.tidemark.engine.commit.Commit;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.iceberg.rest.IcebergCatalog;
import io.tidemark.iceberg.rest.Owner;
import io.tidemark.iceberg.rest.Reply;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Release 0.4.0 copied an appended file byte for byte, and only noted that its statistics hide a NaN. */
class EarlierAppendsTest {
    private static final String TABLES = "/v1/namespaces/default/tables";
    private static final String DEFINITION = """
            {"name": "t", "schema": {"type": "struct", "fields": [
              {"id": 1, "name": "kg", "required": false, "type": "double"},
              {"id": 2, "name": "cm", "required": false, "type": "double"},
              {"id": 3, "name": "fee", "required": false, "type": "double"}]}}""";

    private final SystemScheduler scheduler = new SystemScheduler();
    private final NodeContext context = new NodeContext(
            scheduler,
            new MemoryStore(),
            new ReadCache(scheduler, 0),
            (url, message, timeout) -> message,
            new SimpleMeterRegistry(),
            Settings.DEFAULT);
    private final ImportPolicy policy = new ImportPolicy(List.of(), List.of());
    private final Server server = new Server(context, "server", policy);
    private final IcebergCatalog catalog = new IcebergCatalog(context, server);

    @BeforeEach
    void append() {
        server.start();
        assertThat(send("POST", TABLES, DEFINITION).status()).isEqualTo(200);
        TableState table = server.table("t");
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(table.schema().columns(), bytes);
        writer.write(new Object[] {Double.NaN, Double.NaN, 4.5});
        String location = table.paths().incoming() + "copies/a.parquet";
        writer.finish(location);
        context.store().put(location, bytes.toByteArray());
        ParquetSource file = context.parquet().inspect(location, table.schema());
        String quirk = "the statistics of 'kg', 'cm' hide a NaN";
        ParquetSource noted = file.withBinding(new Binding(true, Map.of(), quirk, false, Binding.REVISION, null));
        server.execute(
                "t",
                new Commit(
                        "a",
                        List.of(),
                        List.of(),
                        true,
                        new CatalogFiles(table.id(), List.of(noted), null, SnapshotTerms.NONE)));
    }

    @AfterEach
    void stop() {
        server.close();
        scheduler.close();
    }

    @Test
    void onlyAFilterOnAColumnThatHidesOneIsRefused() {
        assertThat(plan("{}")).contains("a.parquet").doesNotContain("hide a NaN");
        assertThat(plan("{'filter': {'type': 'eq', 'term': 'fee', 'value': 4.5}}"))
                .contains("a.parquet")
                .doesNotContain("hide a NaN");
        for (String column : List.of("kg", "cm")) {
            assertThat(plan("{'filter': {'type': 'is-nan', 'term': '" + column + "'}}"))
                    .contains("hide a NaN");
        }
        assertThat(send("GET", "/v1/manifests/namespaces/default/tables/t", "").status())
                .isEqualTo(200);
    }

    private String plan(String request) {
        return new String(
                send("POST", TABLES + "/t/plan", request.replace('\'', '"')).body(), UTF_8);
    }

    private Reply send(String method, String path, String body) {
        Map<String, String> headers = Map.of("x-client-version", "Apache Iceberg 1.12.0");
        return catalog.handle(
                method, path, Map.of(), headers, body.getBytes(UTF_8), Caller.PRESENT, _ -> {}, new Owner(policy));
    }
}
