package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.IndexDefinition;
import io.tidemark.client.IndexStatus;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.node.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Stock Spark changes a followed table at random, while indexes are built and nodes are killed. Every retained version must hold what
 * Spark read there. {@code -Dtidemark.seed} and {@code -Dtidemark.steps} give other histories.
 */
@Tag("slow")
class SparkHistoriesTest {
    private static final long SEED = Long.getLong("tidemark.seed", 1);
    private static final int STEPS = Integer.getInteger("tidemark.steps", Step.values().length);
    private static final List<String> LASTING = List.of("id", "region", "code", "weight");
    private static final int CODES = 5;

    enum Format {
        DELTA,
        ICEBERG
    }

    enum Step {
        INSERT,
        DELETE,
        UPDATE,
        MERGE,
        OVERWRITE,
        OPTIMIZE,
        RESTORE,
        VACUUM,
        SWITCH_DELETES,
        ALTER,
        BUILD,
        KILL
    }

    @TempDir
    static Path folder;

    private static TestCluster cluster;
    private static Spark spark;

    private final Random random = new Random(SEED);
    private final Map<Long, List<List<String>>> versions = new LinkedHashMap<>();

    /** The versions since the last cleanup. Only the others may be expired. */
    private final List<Long> whole = new ArrayList<>();

    private final List<String> history = new ArrayList<>(List.of("seed " + SEED));
    private boolean delta;
    private String source;
    private Table table;
    private boolean vectors = true;
    private int alterations;
    private int nextId;

    @BeforeAll
    static void start() throws Exception {
        Launchers.assumeInstalled(Launchers.SPARK, "--install");
        Path catalog = Files.writeString(
                folder.resolve("lake.properties"),
                "type=hadoop\nwarehouse=" + Files.createDirectories(folder.resolve("lake")));
        cluster = new TestCluster(folder, "cluster", options -> options.catalog("lake", catalog));
        spark = new Spark(Launchers.SPARK, cluster.url(0), 2, folder);
        spark.sql("SET spark.sql.defaultCatalog=spark_catalog");
        spark.sql("SET spark.databricks.delta.retentionDurationCheck.enabled=false");
        spark.sql("SET spark.sql.sources.parallelPartitionDiscovery.parallelism=2");
    }

    @AfterAll
    static void stop() throws IOException {
        if (cluster != null) {
            cluster.close();
            spark.close();
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyRetainedVersionHasSparksRows(Format format) throws IOException {
        create(format);
        List<Step> deck = new ArrayList<>();
        for (int i = 0; i < STEPS; i++) {
            if (deck.isEmpty()) {
                deck.addAll(List.of(Step.values()));
                Collections.shuffle(deck, random);
            }
            history.add(deck.getLast().name());
            take(deck.removeLast());
            long version = noteVersion();
            if (random.nextInt(3) == 0 || deck.isEmpty() || i == STEPS - 1) {
                compare(version);
            }
        }
        for (IndexStatus index : table.indexes()) {
            assertThat(table.index(index.name()).verify().problems())
                    .as("%s", history)
                    .isEmpty();
        }
    }

    private void create(Format format) throws IOException {
        delta = format == Format.DELTA;
        source = delta ? "delta.`" + deltaFolder() + "`" : "lake.db.parcels";
        sql("CREATE TABLE $ (id INT, region STRING, code STRING, weight INT) USING " + format
                + " PARTITIONED BY (region) TBLPROPERTIES ("
                + (delta
                        ? "'delta.enableTypeWidening'='true', 'delta.checkpointInterval'='4', 'delta.columnMapping.mode'='"
                                + oneOf("name", "id") + "', 'delta.checkpointPolicy'='" + oneOf("classic", "v2") + "', "
                        : "'format-version'='" + oneOf("2", "3") + "', ")
                + deleteModes() + ")");
        take(Step.INSERT);
        table = delta
                ? cluster.client.followDelta("delta", deltaFolder().toUri().toString(), null)
                : cluster.client.follow("iceberg", "lake", "db.parcels", null);
        table.createIndex(IndexDefinition.of("code", "code"));
        noteVersion();
    }

    private void take(Step step) {
        String some = "id % " + (3 + random.nextInt(5)) + " = " + random.nextInt(3);
        switch (step) {
            case INSERT -> sql("INSERT INTO $ BY NAME " + rowsFrom(nextId));
            case DELETE -> sql("DELETE FROM $ WHERE " + some);
            case UPDATE ->
                sql("UPDATE $ SET code = 'c" + random.nextInt(CODES) + "', region = " + oneOf("region", "'r1'")
                        + " WHERE " + some);
            case MERGE ->
                sql(
                        "MERGE INTO $ t USING (" + rowsFrom(nextId - 10) + ") s ON t.id = s.id WHEN MATCHED AND s."
                                + some
                                + " THEN DELETE WHEN MATCHED THEN UPDATE SET code = s.code WHEN NOT MATCHED THEN INSERT (id, region, code, weight) VALUES (s.id, s.region, s.code, s.weight)");
            case OVERWRITE ->
                sql("INSERT OVERWRITE $ PARTITION (region = 'r2') (id, code, weight) SELECT id, code, weight FROM ("
                        + rowsFrom(nextId) + ")");
            case OPTIMIZE ->
                sql(
                        delta
                                ? oneOf("OPTIMIZE $", "REORG TABLE $ APPLY (PURGE)")
                                : "CALL lake.system.rewrite_data_files(table => 'db.parcels', options => map('rewrite-all', 'true'))");
            case RESTORE -> {
                long version = whole.get(Math.max(0, whole.size() - 2 - random.nextInt(3)));
                sql(
                        delta
                                ? "RESTORE $ TO VERSION AS OF " + version
                                : "CALL lake.system.set_current_snapshot('db.parcels', " + version + ")");
            }
            case VACUUM -> {
                sql(
                        delta
                                ? "VACUUM $ RETAIN 0 HOURS"
                                : "CALL lake.system.expire_snapshots('db.parcels', TIMESTAMP '9999-01-01', 1)");
                whole.subList(0, whole.size() - 1).clear();
            }
            case SWITCH_DELETES -> {
                vectors = !vectors;
                sql("ALTER TABLE $ SET TBLPROPERTIES (" + deleteModes() + ")");
            }
            case ALTER -> {
                String last = spark.sql("DESCRIBE QUERY SELECT * FROM " + source)
                        .rows()
                        .getLast()
                        .getFirst();
                sql("ALTER TABLE $ ALTER COLUMN weight TYPE BIGINT");
                sql("ALTER TABLE $ "
                        + (LASTING.contains(last)
                                ? "ADD COLUMN note STRING"
                                : oneOf("DROP COLUMN " + last, "RENAME COLUMN " + last + " TO note" + alterations++)));
                if (LASTING.contains(last)) {
                    sql("UPDATE $ SET note = string(id) WHERE " + some);
                }
            }
            case BUILD ->
                table.createIndex(IndexDefinition.of("index" + history.size(), oneOf("id", "weight", "region"))
                        .maxRowsPerSecond(20));
            case KILL -> {
                String sequencer = cluster.client
                        .get("/v1/tables/" + table.name())
                        .path("sequencer")
                        .asText();
                List<LocalNode> victims = cluster.nodes.nodes().stream()
                        .filter(node -> node.url().equals(sequencer)
                                || cluster.nodes.workers().contains(node))
                        .toList();
                victims.forEach(node -> cluster.nodes.kill(node.name()));
                take(Step.DELETE);
                victims.forEach(node -> cluster.nodes.restart(node.name()));
            }
        }
    }

    /** Reads each new version with Spark, and returns the current one. */
    private long noteVersion() throws IOException {
        List<Long> fresh;
        if (delta) {
            long last = DeltaSparkTest.versionOf(deltaFolder());
            fresh = LongStream.rangeClosed(whole.isEmpty() ? last : whole.getLast(), last)
                    .boxed()
                    .toList();
        } else {
            fresh = List.of(Long.valueOf(spark.sql("SELECT snapshot_id FROM lake.db.parcels.refs")
                    .rows()
                    .getFirst()
                    .getFirst()));
        }
        for (long version : fresh) {
            versions.computeIfAbsent(
                    version,
                    _ -> spark.sql("SELECT " + String.join(", ", LASTING) + " FROM " + source + " VERSION AS OF "
                                    + version)
                            .rows());
            whole.remove(Long.valueOf(version));
            whole.add(version);
        }
        return fresh.getLast();
    }

    private void compare(long current) {
        try (Rows latest = table.scan()) {
            assertThat(latest.snapshotId()).as("%s", history).contains(current);
            assertThat(latest.stream().map(TestCluster::texts))
                    .as("%s", history)
                    .containsExactlyInAnyOrderElementsOf(
                            spark.sql("SELECT * FROM " + source).rows());
        }
        for (IndexStatus index : table.indexes()) {
            if (index.state() == IndexStatus.State.BUILDING) {
                table.index(index.name()).limitRate(null);
            }
            table.index(index.name()).awaitReady();
        }
        versions.forEach((version, rows) -> {
            Read read = Read.latest().atSnapshot(version).columns(LASTING);
            String code = "c" + Math.floorMod(version + history.size(), CODES);
            try (Rows found = table.index("code").lookup(Match.equalTo(code), read)) {
                assertThat(found.stream().map(TestCluster::texts))
                        .as("%s at %s after %s", code, version, history)
                        .containsExactlyInAnyOrderElementsOf(rows.stream()
                                .filter(row -> code.equals(row.get(2)))
                                .toList());
                assertThat(cluster.scan(table.name(), read))
                        .as("%s after %s", version, history)
                        .containsExactlyInAnyOrderElementsOf(rows);
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.EXPIRED || whole.contains(version)) {
                    throw new AssertionError(version + " after " + history, e);
                }
            }
        });
    }

    private String rowsFrom(int first) {
        nextId = first + 40;
        return "SELECT int(id) AS id, nullif(concat('r', id % 3), 'r0') AS region, concat('c', (id + "
                + random.nextInt(CODES) + ") % " + CODES + ") AS code, int(id * 7) AS weight FROM range(" + first + ", "
                + nextId + ")";
    }

    private String deleteModes() {
        return delta
                ? "'delta.enableDeletionVectors'='" + vectors + "'"
                : Stream.of("delete", "update", "merge")
                        .map(verb ->
                                "'write." + verb + ".mode'='" + (vectors ? "merge-on-read" : "copy-on-write") + "'")
                        .collect(Collectors.joining(", "));
    }

    private static Path deltaFolder() {
        return folder.resolve("lake/parcels");
    }

    private String oneOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private void sql(String statement) {
        history.add(statement);
        spark.sql(statement.replace("$", source));
    }
}
