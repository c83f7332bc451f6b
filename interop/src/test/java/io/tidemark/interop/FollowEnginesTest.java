package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.Index;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.IndexStatus;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.http.Json;
import io.tidemark.format.run.Layout;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.minio.MinioServer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stock Spark and a stock Flink upsert job write a table on MinIO that is followed and indexed meanwhile. */
@Tag("slow")
class FollowEnginesTest {
    private static final int ROUNDS = 2;
    private static final String COLUMNS = "id, region, code, serial";

    /** What one snapshot held, by Tidemark's two indexes. */
    private record Answer(long snapshot, List<List<String>> byId, List<List<String>> byCode) {}

    private static final List<Long> IDS = List.of(1L, 2L, 3L, 77L, 1001L, 1002L, 1003L, 1010L);

    @TempDir
    Path folder;

    private final HttpClient http = HttpClient.newHttpClient();
    private TestCluster cluster;
    private Spark spark;

    @Test
    void lookupsEqualSparksAnswersThroughUpsertsRewritesExpiryAndAKilledServer() throws Exception {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        Launchers.assumeInstalled(Launchers.SPARK, "--install");
        Launchers.assumeInstalled(Launchers.FLINK, "--install");
        try (http;
                MinioServer minio = MinioServer.start(folder.resolve("minio"));
                RestCatalogServer catalog = new RestCatalogServer(folder.resolve("catalog"), "s3://lake/warehouse")) {
            minio.createBucket("lake");
            String store = minio.createBucket("tidemark").toString();
            Path properties = catalog.restProperties(folder.resolve("lake.properties"));
            Map<String, String> s3 = s3Options(minio);
            try (TestCluster nodes = new TestCluster(
                            folder,
                            "cluster",
                            options -> options.store(store)
                                    .allow("s3://lake/")
                                    .environment(minio.environment())
                                    .catalog("source", properties));
                    Spark sql = new Spark(Launchers.SPARK, nodes.url(0), 2, folder)) {
                cluster = nodes;
                spark = sql;
                nameCatalog("source", catalog.uri(), s3);
                // On a busy machine each try of Spark's would take longer than the gap between Flink's commits.
                spark.sql("SET `spark.sql.catalog.source.header." + RestCatalogServer.FAVOURED + "`=true");
                createSource();
                cluster.command("follow", "events", "source.db.events");
                try (Flink flink = upserts(catalog.uri(), s3)) {
                    runBeside(flink);
                }
                nameCatalog("followed", cluster.url(1) + "/iceberg", s3);
                try (RESTCatalog lake = StockClients.connect("lake", catalog.uri(), Map.of())) {
                    checkAtRest(lake.loadTable(TableIdentifier.of("db", "events")));
                }
            }
        }
    }

    private static Map<String, String> s3Options(MinioServer minio) {
        return Map.of(
                "io-impl", "org.apache.iceberg.aws.s3.S3FileIO",
                "s3.endpoint", minio.endpoint().toString(),
                "s3.path-style-access", "true",
                "s3.access-key-id", minio.environment().get("AWS_ACCESS_KEY_ID"),
                "s3.secret-access-key", minio.environment().get("AWS_SECRET_ACCESS_KEY"),
                "client.region", "us-east-1",
                "cache-enabled", "false");
    }

    private void nameCatalog(String name, String uri, Map<String, String> s3) {
        String prefix = "SET spark.sql.catalog." + name;
        spark.sql(prefix + "=org.apache.iceberg.spark.SparkCatalog");
        spark.sql(prefix + ".type=rest");
        spark.sql(prefix + ".uri=" + uri);
        s3.forEach((key, value) -> spark.sql("SET `spark.sql.catalog." + name + "." + key + "`=" + value));
    }

    /** Spark has a partition to itself, since Iceberg refuses its updates where Flink has deleted rows meanwhile. */
    private void createSource() {
        spark.sql(
                "CREATE TABLE source.db.events (id BIGINT NOT NULL, region STRING NOT NULL, code STRING, serial BIGINT) PARTITIONED BY (region) TBLPROPERTIES ('write.upsert.enabled'='true', 'commit.retry.num-retries'='50', 'commit.retry.max-wait-ms'='500', 'write.delete.mode'='merge-on-read', 'write.merge.mode'='merge-on-read')");
        spark.sql("ALTER TABLE source.db.events SET IDENTIFIER FIELDS id, region");
        spark.sql(
                "INSERT INTO source.db.events SELECT id, IF(id < 1000, concat('r', id % 2), 'spark'), concat('c', id % 7), -1 FROM range(2000)");
    }

    private Flink upserts(String uri, Map<String, String> s3) throws IOException {
        String options = s3.entrySet().stream()
                .map(option -> ", '" + option.getKey() + "' = '" + option.getValue() + "'")
                .collect(Collectors.joining());
        return new Flink(
                Launchers.FLINK,
                folder.resolve("flink"),
                Map.of("execution.checkpointing.interval", "1s"),
                List.of(
                        Flink.restCatalog("source", uri).replaceFirst("\\)$", options + ")"),
                        "CREATE TABLE feed (n BIGINT, k BIGINT) WITH ('connector' = 'datagen', 'rows-per-second' = '100', 'fields.n.min' = '0', 'fields.k.min' = '0', 'fields.k.max' = '299')",
                        "INSERT INTO source.db.events SELECT k, 'r' || CAST(MOD(k, 2) AS STRING), 'c' || CAST(MOD(n, 7) AS STRING), n FROM feed"));
    }

    private void runBeside(Flink flink) throws Exception {
        await().atMost(Duration.ofMinutes(3)).until(() -> {
            flink.checkNotFailed();
            return cluster.client.table("events").info().files() > 6;
        });
        List<Index> indexes = List.of(
                cluster.client
                        .table("events")
                        .createIndex(IndexDefinition.of("id", "id")
                                .layout(Layout.HASH)
                                .maxRowsPerSecond(1)),
                cluster.client
                        .table("events")
                        .createIndex(IndexDefinition.of("code", "code").maxRowsPerSecond(1)));
        // The builds' files are rewritten and then deleted under them.
        rewrite();
        spark.sql("INSERT INTO source.db.events VALUES (5000, 'spark', 'c3', 0)");
        expire();
        String sequencer =
                cluster.client.get("/v1/tables/events").path("sequencer").asText();
        String victim = cluster.nodes.servers().stream()
                .filter(node -> node.url().equals(sequencer))
                .findFirst()
                .orElseThrow()
                .name();
        assertThat(indexes).allMatch(index -> index.status().state() == IndexStatus.State.BUILDING);
        cluster.nodes.kill(victim);
        spark.sql("DELETE FROM source.db.events WHERE region = 'spark' AND id = 1001");
        indexes.forEach(index -> index.limitRate(null));
        indexes.forEach(Index::awaitReady);
        cluster.nodes.restart(victim);

        for (int round = 1; round <= ROUNDS; round++) {
            List<Answer> answers = new ArrayList<>(List.of(latest()));
            spark.sql("MERGE INTO source.db.events t USING (SELECT id + 1002 AS id FROM range(" + round * 3
                    + ")) s ON t.id = s.id AND t.region = 'spark' WHEN MATCHED THEN UPDATE SET code = 'c3', serial = "
                    + round);
            answers.add(latest());
            spark.sql("UPDATE source.db.events SET code = 'c3', serial = " + -round
                    + " WHERE region = 'spark' AND id = 1010");
            rewrite();
            answers.add(latest());
            for (Answer answer : answers) {
                assertThat(answer).isEqualTo(bySpark(answer.snapshot)).isEqualTo(ask(answer.snapshot));
            }
            if (round == 1) {

                expire();
            }
        }
        flink.checkNotFailed();
    }

    private void rewrite() {
        spark.sql(
                "CALL source.system.rewrite_data_files(table => 'db.events', options => map('min-input-files', '2'))");
    }

    private void expire() {
        spark.sql(
                "CALL source.system.expire_snapshots(table => 'db.events', older_than => TIMESTAMP '2999-01-01 00:00:00', retain_last => 3)");
    }

    private void checkAtRest(org.apache.iceberg.Table source) throws Exception {
        assertThat(source.snapshots())
                .anyMatch(snapshot -> snapshot.summary().containsKey("added-equality-deletes"))
                .anyMatch(snapshot -> snapshot.summary().containsKey("added-position-deletes"));
        spark.sql("ALTER TABLE source.db.events SET TBLPROPERTIES ('format-version' = '3')");
        spark.sql("DELETE FROM source.db.events WHERE id IN (2, 1003)");
        source.refresh();
        assertThat(source.currentSnapshot().summary()).containsKey("added-dvs");
        Answer last = latest();
        assertThat(last).isEqualTo(bySpark(last.snapshot));
        assertThat(last.snapshot).isEqualTo(source.currentSnapshot().snapshotId());
        assertThat(cluster.scan("events"))
                .containsExactlyInAnyOrderElementsOf(spark.sql("SELECT " + COLUMNS + " FROM source.db.events")
                        .rows());
        assertThat(cluster.client.table("events").index("id").verify().exact()).isTrue();
        assertThat(cluster.client.table("events").index("code").verify().exact())
                .isTrue();
        for (String filter : List.of("id = 77", "code = 'c3'", "region = 'spark'")) {
            QueryShell.Result own = spark.sql("SELECT * FROM source.db.events WHERE " + filter);
            QueryShell.Result planned = spark.sql("SELECT * FROM followed.default.events WHERE " + filter);
            assertThat(planned.rows()).isNotEmpty().containsExactlyInAnyOrderElementsOf(own.rows());
            assertThat(planned.plannedFiles()).isLessThanOrEqualTo(filter.startsWith("id") ? 1 : own.plannedFiles());
        }
    }

    private Answer latest() throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(cluster.url(0) + "/v1/tables/events/indexes/id/lookup"))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString("{\"in\": " + IDS + "}"))
                .build();
        HttpResponse<String> reply = await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
                        sent -> sent.statusCode() != 503);
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        long snapshot = reply.headers().firstValueAsLong("Tidemark-Snapshot").orElseThrow();
        Stream<List<String>> rows = Json.MAPPER
                .readTree(reply.body())
                .path("rows")
                .valueStream()
                .map(row -> row.valueStream().map(JsonNode::asText).toList());
        return new Answer(snapshot, sorted(rows), ask(snapshot).byCode);
    }

    private Answer ask(long snapshot) {
        return new Answer(
                snapshot, lookUp("id", Match.in(IDS), snapshot), lookUp("code", Match.equalTo("c3"), snapshot));
    }

    private List<List<String>> lookUp(String index, Match match, long snapshot) {
        try (Rows rows = cluster.client
                .table("events")
                .index(index)
                .lookup(match, Read.latest().atSnapshot(snapshot))) {
            return sorted(rows.stream().map(TestCluster::texts));
        }
    }

    private Answer bySpark(long snapshot) {
        List<List<String>> all = spark.sql("SELECT " + COLUMNS + " FROM source.db.events VERSION AS OF " + snapshot)
                .rows();
        return new Answer(
                snapshot,
                sorted(all.stream().filter(row -> IDS.contains(Long.valueOf(row.get(0))))),
                sorted(all.stream().filter(row -> row.get(2).equals("c3"))));
    }

    private static List<List<String>> sorted(Stream<List<String>> rows) {
        return rows.sorted(Comparator.comparing(List::toString)).toList();
    }
}
