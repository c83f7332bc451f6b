package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Table;
import io.tidemark.format.schema.ColumnDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real Flink, with no plug-in and no setting but the catalog's address. */
@Tag("slow")
class FlinkTest {
    private static final Duration PATIENCE = Duration.ofMinutes(4);
    private static final int ROWS_BEFORE_THE_KILL = 1_000;
    private static final int ROWS_PER_SECOND = 400;
    /** More than the first job can make before the wait for it has run out, so it never ends before its kill. */
    private static final int ROWS = ROWS_PER_SECOND * ((int) PATIENCE.toSeconds() + 10);

    private static final int KEYS = 70;
    private static final List<ColumnDefinition> COLUMNS =
            List.of(new ColumnDefinition("id", "long", true), new ColumnDefinition("n", "long", false));

    @TempDir
    static Path folder;

    static TestCluster cluster;

    private final AtomicLong otherCommits = new AtomicLong();

    @BeforeAll
    static void start() throws Exception {
        Launchers.assumeInstalled(Launchers.FLINK, "--install");
        cluster = new TestCluster(folder);
    }

    @AfterAll
    static void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void aKilledJobRestoresBehindOtherWritersWithEveryRowOnce() throws Exception {
        List<Table> tables = List.of(
                create("appended", List.of()), create("repeated", List.of("id")), create("upserted", List.of("id")));
        IntFunction<List<String>> job = rowsPerSecond -> List.of(
                Flink.restCatalog("tidemark", cluster.url(0) + "/iceberg"),
                Flink.restCatalog("upserts", cluster.url(0) + "/iceberg")
                        .replace("WITH (", "WITH ('warehouse' = 'upserts', "),
                """
                CREATE TABLE numbers (n BIGINT) WITH ('connector' = 'datagen', 'rows-per-second' = '%d', 'scan.parallelism' = '1',
                'fields.n.kind' = 'sequence', 'fields.n.start' = '0', 'fields.n.end' = '%d')""".formatted(rowsPerSecond, ROWS - 1),
                "INSERT INTO tidemark.`default`.appended SELECT n, n FROM numbers",
                "INSERT INTO upserts.`default`.repeated SELECT MOD(n, %d), n FROM numbers".formatted(KEYS),
                "INSERT INTO tidemark.`default`.upserted /*+ OPTIONS('upsert-enabled' = 'true') */ SELECT MOD(n, %d), n FROM numbers"
                        .formatted(KEYS));

        Map<String, String> checkpoint = besideOtherWriters(tables, () -> {
            try (Flink first = start("first", Map.of(), job.apply(ROWS_PER_SECOND))) {
                awaitWhileRunning(first, () -> rowsOfFlink("appended").size() >= ROWS_BEFORE_THE_KILL);
                return first.kill();
            }
        });
        assertThat(rowsOfFlink("appended")).hasSizeLessThan(ROWS);
        commitOthers(tables, 1_000);
        // Now no retained snapshot is Flink's.
        tables.forEach(table -> table.clean(Duration.ZERO));
        besideOtherWriters(tables, () -> {
            try (Flink second = start("second", checkpoint, job.apply(ROWS / 8))) {
                second.awaitEnd(PATIENCE);
                return second;
            }
        });

        assertThat(rowsOfFlink("appended").stream().sorted(Comparator.comparing(row -> Long.valueOf(row.getFirst()))))
                .isEqualTo(rows(0, ROWS, ROWS));
        for (String table : List.of("repeated", "upserted")) {
            assertThat(rowsOfFlink(table)).containsExactlyInAnyOrderElementsOf(rows(ROWS - KEYS, ROWS, KEYS));
            assertThat(cluster.scan(table)).hasSize(KEYS + otherCommits.intValue());
        }
        assertThat(cluster.scan("appended")).hasSize(ROWS + otherCommits.intValue());
    }

    @Test
    void aStreamingReaderOfAThousandFilesGetsEveryRow() throws Exception {
        Table table = create("streamed", List.of());
        var writer = table.writer();
        List<String> parts = LongStream.range(0, 1_000)
                .parallel()
                .mapToObj(id -> writer.prepare(List.<Object[]>of(new Object[] {id, id})))
                .toList();
        table.commit("load", parts).instantOrThrow();
        List<String> job = List.of(Flink.restCatalog("tidemark", cluster.url(1) + "/iceberg"), """
                SELECT id FROM tidemark.`default`.streamed /*+ OPTIONS('streaming' = 'true', 'monitor-interval' = '1s',
                'starting-strategy' = 'TABLE_SCAN_THEN_INCREMENTAL') */""");
        try (Flink reader = start("reader", Map.of(), job)) {
            awaitWhileRunning(reader, () -> reader.rows().size() >= 1_000);
            for (long id = 1_000; id < 1_300; id++) {
                writer.write("w" + id, List.<Object[]>of(new Object[] {id, id})).instantOrThrow();
                if (id == 1_150) {
                    table.compact();
                }
            }
            awaitWhileRunning(reader, () -> reader.rows().size() >= 1_300);
            assertThat(reader.rows())
                    .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 1_300)
                            .mapToObj(id -> "+I[" + id + "]")
                            .toList());
        }
    }

    @Test
    void aQueryThatLooksLikeSparksFailsOnlyIfItWouldDropANegativeZero() throws Exception {
        for (String name : List.of("positive", "negative")) {
            cluster.client
                    .createTable(
                            name,
                            List.of(COLUMNS.getFirst(), new ColumnDefinition("x", "double", false)),
                            List.of(),
                            null)
                    .writer()
                    .write("a", List.of(new Object[] {1L, name.equals("negative") ? -0.0 : 0.0}, new Object[] {2L, -1.0
                    }))
                    .instantOrThrow();
        }
        String query = "SELECT x FROM tidemark.`default`.%s WHERE x >= 0e0 OR (x IS NOT NULL AND id = 9)";
        List<String> job = List.of(
                Flink.restCatalog("tidemark", cluster.url(0) + "/iceberg"),
                query.formatted("positive"),
                query.formatted("negative"));
        for (String current : List.of("true", "false")) {
            try (Flink flink =
                    start("zeros-" + current, Map.of("table.exec.iceberg.use-flip27-source", current), job)) {
                assertThatThrownBy(() -> flink.awaitEnd(PATIENCE)).hasMessageContaining("holds -0.0");
                assertThat(flink.rows()).containsExactly("+I[0.0]");
            }
        }
    }

    private static Table create(String name, List<String> key) {
        return cluster.client.createTable(name, COLUMNS, key, null);
    }

    private static Flink start(String name, Map<String, String> options, List<String> job) throws IOException {
        return new Flink(Launchers.FLINK, folder.resolve(name), options, job);
    }

    private static void awaitWhileRunning(Flink flink, Callable<Boolean> condition) {
        await().atMost(PATIENCE).failFast(flink::checkNotFailed).until(condition);
    }

    /** The others commit to each table about ten times a second. */
    private <T> T besideOtherWriters(List<Table> tables, Callable<T> work) throws Exception {
        AtomicBoolean done = new AtomicBoolean();
        CompletableFuture<Void> others = CompletableFuture.runAsync(
                () -> await().forever().pollInterval(Duration.ofMillis(50)).until(() -> {
                    commitOther(tables);
                    return done.get();
                }));
        try {
            return work.call();
        } finally {
            done.set(true);
            others.get();
        }
    }

    private void commitOthers(List<Table> tables, int commits) {
        List<CompletableFuture<Void>> all = new ArrayList<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(16)) {
            for (int i = 0; i < commits; i++) {
                all.add(CompletableFuture.runAsync(() -> commitOther(tables), threads));
            }
        }
        all.forEach(CompletableFuture::join);
    }

    /** Their ids are negative. */
    private void commitOther(List<Table> tables) {
        long id = -otherCommits.incrementAndGet();
        tables.forEach(table -> table.writer()
                .write("other" + id, List.<Object[]>of(new Object[] {id, 0L}))
                .instantOrThrow());
    }

    private static List<List<String>> rowsOfFlink(String table) {
        return cluster.scan(table).stream()
                .filter(row -> !row.getFirst().startsWith("-"))
                .toList();
    }

    private static List<List<String>> rows(long from, long to, long keys) {
        return LongStream.range(from, to)
                .mapToObj(n -> List.of(String.valueOf(n % keys), String.valueOf(n)))
                .toList();
    }
}
