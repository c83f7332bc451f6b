package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.Read;
import io.tidemark.format.schema.ColumnDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.ContentScanTask;
import org.apache.iceberg.IncrementalAppendScan;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.MetadataTableUtils;
import org.apache.iceberg.Scan;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scan behind Flink's and Spark's incremental reads gets the right files or an error. A file is known by its row count. */
@Tag("slow")
class IncrementalReadTest {
    private static final int COMMITS = 130;
    private static final List<Long> IDS = new ArrayList<>();

    @TempDir
    static Path folder;

    static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = new TestCluster(folder);
        var large = create("large", List.of());
        var writer = large.writer();
        List<String> parts = IntStream.range(0, 600)
                .parallel()
                .mapToObj(_ -> writer.prepare(rows(1)))
                .toList();
        large.commit("load", parts).instantOrThrow();
        for (int commit = 1; commit <= COMMITS; commit++) {
            writer.write("w" + commit, rows(commit)).instantOrThrow();
        }
        try (RESTCatalog catalog = connect("streams")) {
            IDS.addAll(idsOfCommits(load(catalog, "large")).subList(1, 1 + COMMITS));
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "manifests", "streams"})
    void aReaderOfALargeTableGetsTheFilesOfEachCommit(String warehouse) throws IOException {
        try (RESTCatalog catalog = connect(warehouse)) {
            Table table = load(catalog, "large");
            assertThat(files(after(table, 122))).isEqualTo(commits(123, COMMITS));
            assertThat(files(after(table, 40).toSnapshot(IDS.get(49)))).isEqualTo(commits(41, 50));
        }
    }

    @Test
    void aReaderThatIsFurtherBehindThanTheListedCommitsFailsUnlessItAsksForMore() throws IOException {
        try (RESTCatalog usual = connect("");
                RESTCatalog streams = connect("streams")) {
            Table table = load(usual, "large");
            assertThatThrownBy(() -> files(after(table, 5))).hasMessageContaining("not a parent ancestor");
            assertThatThrownBy(() -> files(table.newIncrementalAppendScan()))
                    .hasStackTraceContaining("earlier-commits-are-not-listed");
            assertThat(files(after(load(streams, "large"), 5))).isEqualTo(commits(6, COMMITS));
            assertThat(files(load(streams, "large").newIncrementalAppendScan())).hasSize(600 + COMMITS);
        }
    }

    @Test
    void aReaderThatPollsMayBeFurtherBehind() throws IOException {
        try (RESTCatalog catalog = connect("")) {
            Table table = load(catalog, "large");
            table.refresh();
            assertThat(files(after(table, 25))).isEqualTo(commits(26, COMMITS));
        }
    }

    @Test
    void aClientThatSaidItOnlyWritesFails() throws IOException {
        try (RESTCatalog catalog = connect("writers")) {
            assertThatThrownBy(() -> files(after(load(catalog, "large"), COMMITS - 1)))
                    .hasStackTraceContaining("no-manifests-here");
        }
    }

    @Test
    void aStreamThatRestsOnlyOnAppendsKeepsItsPlaceWhenTheLastCommitExpires() throws IOException {
        var own = create("quiet", List.of());
        for (int commit = 1; commit <= 20; commit++) {
            own.writer().write("w" + commit, rows(1)).instantOrThrow();
        }
        own.compact();
        try (RESTCatalog catalog = connect("streams")) {
            Table table = load(catalog, "quiet");
            assertThat(table.currentSnapshot().operation()).isEqualTo("replace");
            long place = StreamSupport.stream(
                            SnapshotUtil.currentAncestors(table).spliterator(), false)
                    .filter(snapshot -> snapshot.operation().equals("append"))
                    .findFirst()
                    .orElseThrow()
                    .snapshotId();
            assertThat(files(table.newIncrementalAppendScan())).isEqualTo(Collections.nCopies(20, 1L));
            assertThat(only(table, place).planFiles())
                    .as("for Spark's asynchronous planner")
                    .hasSize(1);
            assertThat(files(table.newScan().useSnapshot(place)).stream()
                            .mapToLong(rows -> rows)
                            .sum())
                    .isEqualTo(20);

            own.clean(Duration.ZERO);
            own.writer().write("later", rows(2)).instantOrThrow();

            table.refresh();
            assertThat(files(table.newIncrementalAppendScan().fromSnapshotInclusive(place)))
                    .containsExactly(2L);
            assertThatThrownBy(() -> files(table.newIncrementalAppendScan()))
                    .hasStackTraceContaining("earlier-commits-are-not-listed");
        }
    }

    @Test
    void aReaderFromTheStartFailsOnceThatHasExpired() throws IOException {
        var own = create("expired", List.of());
        own.writer().write("first", rows(1)).instantOrThrow();
        own.writer().write("second", rows(2)).instantOrThrow();
        try (RESTCatalog catalog = connect("")) {
            assertThat(files(load(catalog, "expired").newIncrementalAppendScan()))
                    .isEqualTo(commits(1, 2));
            own.clean(Duration.ZERO);
            assertThatThrownBy(() -> files(load(catalog, "expired").newIncrementalAppendScan()))
                    .hasStackTraceContaining("earlier-commits-are-not-listed");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "manifests"})
    void aReaderOfAKeyedTableFailsWhereItWouldSkipCommits(String warehouse) throws IOException {
        var writer = create("keyed_" + warehouse, List.of("id")).writer();
        IntStream.rangeClosed(1, 3)
                .forEach(commit -> writer.write("w" + commit, rows(commit)).instantOrThrow());
        try (RESTCatalog catalog = connect(warehouse)) {
            List<Long> ids = idsOfCommits(load(catalog, "keyed_" + warehouse));
            IncrementalAppendScan all = load(catalog, "keyed_" + warehouse).newIncrementalAppendScan();
            for (IncrementalAppendScan scan : List.of(
                    all,
                    all.fromSnapshotExclusive(ids.get(1)),
                    all.fromSnapshotExclusive(ids.get(0)).toSnapshot(ids.get(1)))) {
                assertThatThrownBy(() -> files(scan)).hasStackTraceContaining("cannot-pass-an-upsert");
            }
        }
    }

    @Test
    void aReaderThatStartsAtAnUpsertGetsItsRows() throws IOException {
        var writer = create("upserted", List.of("id")).writer();
        writer.write("first", rows(2)).instantOrThrow();
        writer.write("second", rows(3)).instantOrThrow();
        try (RESTCatalog catalog = connect("")) {
            Table table = load(catalog, "upserted");
            List<Long> ids = idsOfCommits(table);
            assertThat(files(only(table, ids.getFirst()))).containsExactly(2L);
            assertThat(files(only(table, ids.getLast()))).containsExactly(3L);
            assertThat(SnapshotUtil.ancestorsBetween(table, ids.getLast(), ids.getFirst()))
                    .as("for readers that then read the whole table instead")
                    .anyMatch(snapshot -> snapshot.operation().equals("overwrite"));
        }
    }

    @Test
    void aReaderThatStartsAtAnUpsertGetsItsRowsButForThoseThatItSuperseded() throws Exception {
        var own = create("twice", List.of("id"));
        own.writer().write("both", List.of(new Object[] {1}, new Object[] {1})).instantOrThrow();
        try (RESTCatalog catalog = connect("")) {
            Table table = load(catalog, "twice");
            assertThat(files(only(table, table.currentSnapshot().snapshotId()))).containsExactly(1L);
            own.writer().write("later", List.<Object[]>of(new Object[] {2})).instantOrThrow();
            long first = table.currentSnapshot().snapshotId();
            table.refresh();
            assertThat(files(only(table, first))).containsExactly(1L);
            assertThat(copiesOf(table)).hasSize(1);

            own.writer().delete("erased", List.<Object[]>of(new Object[] {1})).instantOrThrow();
            cluster.command("compact", "twice", "--purge");
            cluster.command("clean", "twice", "--retain", "0s", "--purge");
            assertThat(copiesOf(table)).isEmpty();
        }
    }

    @Test
    void aTimeBeforeTheListedCommitsDoesNotPassForOneBeforeTheFirst() throws IOException {
        try (RESTCatalog usual = connect("");
                RESTCatalog streams = connect("streams")) {
            long time = load(streams, "large").snapshot(IDS.get(4)).timestampMillis();
            Table table = load(usual, "large");
            assertThatThrownBy(() -> files(table.newIncrementalAppendScan()
                            .fromSnapshotInclusive(SnapshotUtil.oldestAncestorAfter(table, time)
                                    .snapshotId())))
                    .hasStackTraceContaining("earlier-commits-are-not-listed");
            assertThatThrownBy(() -> SnapshotUtil.oldestAncestorAfter(table, 1))
                    .hasMessageContaining("Cannot find snapshot older than");
        }
    }

    @Test
    void aChangelogThatEndsAtAnUnlistedCommitFailsAndIsNotEmpty() throws IOException {
        try (RESTCatalog usual = connect("");
                RESTCatalog streams = connect("streams")) {
            Table table = load(usual, "large");
            long time = load(streams, "large").snapshot(IDS.get(4)).timestampMillis();
            // As Spark finds them. It reads nothing if the end is missing, or is the start.
            long end = StreamSupport.stream(SnapshotUtil.currentAncestors(table).spliterator(), false)
                    .filter(snapshot -> snapshot.timestampMillis() <= time)
                    .findFirst()
                    .orElseThrow()
                    .snapshotId();
            long start = SnapshotUtil.oldestAncestorAfter(
                            table, load(streams, "large").snapshot(IDS.get(1)).timestampMillis())
                    .snapshotId();

            assertThat(start).isNotEqualTo(end);
            var changelog = table.newIncrementalChangelogScan().toSnapshot(end);
            for (var scan : List.of(changelog, changelog.fromSnapshotExclusive(start))) {
                assertThatThrownBy(() -> files(scan)).hasStackTraceContaining("earlier-commits-are-not-listed");
            }
        }
    }

    @Test
    void aChangelogFromATimeDoesNotPassADeletionOfWholeFiles() throws Exception {
        var own = create("thinned", List.of());
        own.writer().write("first", rows(2)).instantOrThrow();
        cluster.command("delete", "thinned", "--column", "id", "--to", "9");
        own.writer().write("later", rows(3)).instantOrThrow();
        try (RESTCatalog catalog = connect("")) {
            Table table = load(catalog, "thinned");
            long time = table.snapshot(table.currentSnapshot().parentId()).timestampMillis();
            Snapshot start = SnapshotUtil.oldestAncestorAfter(table, time);
            // As Spark begins after any earlier time.
            while (table.snapshot(start.parentId()).timestampMillis() == time) {
                start = table.snapshot(start.parentId());
            }
            long before = start.parentId();
            assertThatThrownBy(() -> files(table.newIncrementalChangelogScan().fromSnapshotExclusive(before)))
                    .hasStackTraceContaining("cannot-pass-an-upsert-or-a-delete");
            assertThat(files(table.newIncrementalAppendScan().fromSnapshotExclusive(before)))
                    .containsExactly(3L);
        }
    }

    @Test
    void aReaderThatStartsAtACommitWithNoManifestsFails() throws IOException {
        try (RESTCatalog catalog = connect("writers")) {
            Table table = load(catalog, "large");
            for (long start : IDS.subList(COMMITS - 2, COMMITS)) {
                assertThatThrownBy(() -> files(table.newIncrementalAppendScan()
                                .fromSnapshotInclusive(start)
                                .toSnapshot(start)))
                        .hasStackTraceContaining("no-manifests-here");
                assertThatThrownBy(() -> files(table.newIncrementalChangelogScan()
                                .fromSnapshotInclusive(start)
                                .toSnapshot(start)))
                        .hasStackTraceContaining("no-manifests-here");
            }
        }
    }

    @Test
    void aChangedFileFailsTheReadersOfItsOwnCommitAndOfTheWholeTable() throws IOException {
        var own = create("touched", List.of());
        own.writer().write("first", rows(1)).instantOrThrow();
        Path file = Files.createDirectories(folder.resolve("lake")).resolve("touched.parquet");
        try (var download = own.download(Read.latest(), "application/vnd.apache.parquet");
                var output = Files.newOutputStream(file)) {
            download.transferTo(output);
        }
        own.register("second", List.of(file.toUri().toString())).instantOrThrow();
        own.writer().write("third", rows(3)).instantOrThrow();
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));

        try (RESTCatalog catalog = connect("streams")) {
            Table table = load(catalog, "touched");
            assertThatThrownBy(() -> files(table.newIncrementalChangelogScan()))
                    .hasStackTraceContaining("changed-or-missing--touched.parquet");
            assertThatThrownBy(() -> files(table.newScan())).hasStackTraceContaining("changed-or-missing");
            assertThat(files(table.newIncrementalChangelogScan()
                            .fromSnapshotExclusive(idsOfCommits(table).get(1))))
                    .containsExactly(3L);
        }
    }

    @Test
    void aReaderThatStartsAtATimeGetsAllTheCommitsThatShareIt() throws IOException {
        var own = create("together", List.of());
        Map<Long, Long> times = new TreeMap<>();
        while (Set.copyOf(times.values()).size() == times.size()) {
            List<String> parts = IntStream.range(0, 30)
                    .mapToObj(_ -> own.writer().prepare(rows(1)))
                    .toList();
            try (var writers = Executors.newVirtualThreadPerTaskExecutor()) {
                parts.forEach(part ->
                        writers.execute(() -> own.commit(UUID.randomUUID().toString(), List.of(part))));
            }
            own.timeline(1000).stream()
                    .filter(event -> event.kind().equals("commit"))
                    .forEach(event -> times.put(
                            event.instant(), Instant.parse(event.time()).toEpochMilli()));
        }
        try (RESTCatalog catalog = connect("streams")) {
            Table table = load(catalog, "together");
            assertThat(table.snapshots()).hasSize(times.size()).allSatisfy(snapshot -> {
                assertThat(SnapshotUtil.oldestAncestorAfter(table, snapshot.timestampMillis()))
                        .isEqualTo(snapshot);
                assertThat(SnapshotUtil.oldestAncestorAfter(table, times.get(snapshot.sequenceNumber()))
                                .sequenceNumber())
                        .isLessThanOrEqualTo(snapshot.sequenceNumber());
                long time = times.get(snapshot.sequenceNumber());
                assertThat(table.snapshot(SnapshotUtil.snapshotIdAsOfTime(table, time))
                                .sequenceNumber())
                        .as("time travel")
                        .isEqualTo(Collections.max(times.keySet().stream()
                                .filter(instant -> times.get(instant) <= time)
                                .toList()));
            });
        }
    }

    @Test
    void theDeleteFilesOfATableWithNoManifestsAreAnErrorAndNotNone() throws IOException {
        var writer = create("large_keyed", List.of("id")).writer();
        writer.write("first", rows(70_000)).instantOrThrow();
        writer.write("second", rows(1)).instantOrThrow();
        try (RESTCatalog catalog = connect("writers")) {
            Table table = load(catalog, "large_keyed");
            idsOfCommits(table)
                    .forEach(id -> assertThatThrownBy(() -> files(only(table, id)))
                            .hasStackTraceContaining("no-manifests-here"));
            Table deleteFiles = MetadataTableUtils.createMetadataTableInstance(
                    load(catalog, "large_keyed"), MetadataTableType.DELETE_FILES);
            assertThatThrownBy(() -> deleteFiles
                            .newScan()
                            .planFiles()
                            .forEach(task -> task.asDataTask().rows().forEach(_ -> {})))
                    .hasStackTraceContaining("no-manifests-here");
        }
    }

    private static List<Path> copiesOf(Table table) throws IOException {
        Path plans = Path.of(
                table.location().replaceFirst("^file://", "").replaceFirst("/incoming/(\\w+).*", "/tables/$1"),
                "plans");
        try (var objects = Files.isDirectory(plans) ? Files.list(plans) : Stream.<Path>empty()) {
            return objects.filter(path -> path.getFileName().toString().startsWith("copy-"))
                    .toList();
        }
    }

    private static io.tidemark.client.Table create(String name, List<String> key) {
        return cluster.client.createTable(name, List.of(new ColumnDefinition("id", "int", true)), key, null);
    }

    private static RESTCatalog connect(String warehouse) {
        return StockClients.connect(cluster.url(0), warehouse.isEmpty() ? Map.of() : Map.of("warehouse", warehouse));
    }

    private static Table load(RESTCatalog catalog, String name) {
        return catalog.loadTable(TableIdentifier.of("default", name));
    }

    private static List<Object[]> rows(int count) {
        return IntStream.range(0, count).mapToObj(id -> new Object[] {id}).toList();
    }

    private static List<Long> idsOfCommits(Table table) {
        return StreamSupport.stream(table.snapshots().spliterator(), false)
                .filter(snapshot -> snapshot.summary().containsKey("added-records"))
                .map(Snapshot::snapshotId)
                .toList();
    }

    private static IncrementalAppendScan only(Table table, long id) {
        return table.newIncrementalAppendScan().fromSnapshotInclusive(id).toSnapshot(id);
    }

    private static IncrementalAppendScan after(Table table, int commit) {
        return table.newIncrementalAppendScan().fromSnapshotExclusive(IDS.get(commit - 1));
    }

    private static List<Long> commits(int first, int last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }

    private static List<Long> files(Scan<?, ?, ?> scan) throws IOException {
        List<Long> rowCounts = new ArrayList<>();
        try (var tasks = scan.planFiles()) {
            tasks.forEach(
                    task -> rowCounts.add(((ContentScanTask<?>) task).file().recordCount()));
        }
        return rowCounts.stream().filter(rows -> rows > 0).sorted().toList();
    }
}
