package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.IndexDefinition;
import io.tidemark.format.schema.Column;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.PositionDeletes;
import io.tidemark.store.Locations;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

/** The library calls of Flink's and Kafka Connect's committers, in orders that a real job seldom meets. */
@Tag("slow")
class StreamingWriteTest extends WithJavaCatalog {
    private static final Schema SCHEMA = new Schema(
            Types.NestedField.required(1, "id", Types.IntegerType.get()),
            Types.NestedField.optional(2, "v", Types.StringType.get()));

    private final String name = "t" + UUID.randomUUID().toString().replace("-", "");

    @ParameterizedTest
    @CsvSource({
        "flink.job-id, a, flink.job-id, b",
        "kafka.connect.offsets.control.a, {}, kafka.connect.offsets.control.b, {}"
    })
    void aCommitConflictsOnlyWithThoseOfItsOwnJob(String note, String value, String otherNote, String otherValue) {
        Table table = create(Map.of());
        Runnable first = staged(work -> append(work, 1).set(note, value).commit());
        Runnable twin = staged(work -> append(work, 2).set(note, value).commit());
        append(table, 3).commit();
        append(table, 4).set(otherNote, otherValue).commit();
        first.run();
        append(table, 5).commit();
        assertThatThrownBy(twin::run).isInstanceOf(CommitFailedException.class).hasMessageContaining("same job");
        assertThat(cluster.scan(name)).map(List::getFirst).containsExactlyInAnyOrder("1", "3", "4", "5");
    }

    @Test
    void eachWritersLastSummaryOutlivesItsSnapshot() {
        Table table = create(Map.of());
        List<String> notes = List.of("kafka.connect.offsets.control.a", "kafka.connect.offsets.control.b", "offset");
        for (String value : List.of("earlier", "last")) {
            notes.forEach(note -> table.newAppend().set(note, value).commit());
        }
        append(table, 1).commit();
        cluster.client.table(name).clean(Duration.ZERO);
        table.refresh();
        for (String note : notes) {
            assertThat(SnapshotUtil.currentAncestors(table))
                    .map(Snapshot::summary)
                    .filteredOn(summary -> summary.containsKey(note))
                    .singleElement()
                    .satisfies(summary -> assertThat(summary).containsEntry(note, "last"));
        }
        assertThat(table.history()).hasSize(1);
    }

    @Test
    void deletesByKeyAndByPositionApplyInIcebergsOrder() throws IOException {
        Table table = create(Map.of("tidemark.key", "id"));
        var index = cluster.client.table(name).createIndex(IndexDefinition.of("v", "v"));
        index.awaitReady();
        table.newAppend()
                .appendFile(file(table, "old", 1, 2, 3, 4, 5))
                .set("flink.job-id", "a")
                .commit();
        table.newAppend().set("flink.job-id", "a").commit();
        DataFile first = file(table, "first", 2, 3, 6);
        DataFile second = file(table, "second", 3, 7, 7);
        delta(table)
                .addRows(first)
                .addRows(second)
                .addDeletes(keys(table, 1, 1, 2))
                .addDeletes(positions(table, first, 1, 2))
                .addDeletes(positions(table, second, 1, 2))
                .commit();
        delta(table).addDeletes(keys(table, 1, 4)).commit();

        List<List<String>> rows = List.of(List.of("2", "first"), List.of("3", "second"), List.of("5", "old"));
        assertThat(cluster.scan(name)).containsExactlyInAnyOrderElementsOf(rows);
        assertThat(index.verify().exact()).isTrue();
        cluster.client.table(name).compact();
        assertThat(cluster.scan(name)).containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void underLatestByAnUpsertsOwnDeleteTakesNoNewerRow() throws IOException {
        Table table = create(Map.of("tidemark.key", "v", "tidemark.latest-by", "id"));
        table.newAppend()
                .appendFile(file(table, "late", 12))
                .appendFile(file(table, "gone", 12))
                .commit();
        DataFile twice = file(table, "twice", 8, 7);
        delta(table)
                .addRows(file(table, "late", 9))
                .addRows(twice)
                .addDeletes(keys(table, 2, "late", "twice", "gone"))
                .addDeletes(positions(table, twice, 0))
                .commit();

        assertThat(cluster.scan(name)).containsExactlyInAnyOrder(List.of("12", "late"), List.of("8", "twice"));
    }

    @Test
    void underLatestByANewerUpsertsDeleteIsNotIgnored() throws IOException {
        Table table = create(Map.of("tidemark.key", "v", "tidemark.latest-by", "id"));
        table.newAppend().appendFile(file(table, "k", 1)).commit();
        delta(table)
                .addRows(file(table, "k", 2))
                .addDeletes(keys(table, 2, "k"))
                .commit();

        assertThat(cluster.scan(name)).containsExactly(List.of("2", "k"));
        assertThat(cluster.client.table(name).timeline(100)).isNotEmpty().allMatch(event -> event.ignored() == 0);
    }

    /** The commit has versions 5 and 1 of one key, in one file or in two, and deletes the first by its position. */
    @ParameterizedTest
    @CsvSource({"0, false, 1", "0, true, 1", "1, false, 5", "1, true, 5", "2, false,"})
    void underLatestByADeleteByPositionCountsUnlessItIsAnUpserts(int equalityDeletes, boolean apart, String live)
            throws IOException {
        Table table = create(Map.of("tidemark.key", "v", "tidemark.latest-by", "id"));
        DataFile first = apart ? file(table, "k", 5) : file(table, "k", 5, 1);
        RowDelta delta = delta(table).addRows(first).addDeletes(positions(table, first, 0));
        if (apart) {
            delta.addRows(file(table, "k", 1));
        }
        for (int i = 0; i < equalityDeletes; i++) {
            delta.addDeletes(keys(table, 2, "k"));
        }

        if (live == null) {
            assertThatThrownBy(delta::commit)
                    .isInstanceOf(BadRequestException.class)
                    .hasMessageContainingAll("(v=k)", "latest_by");
            assertThat(cluster.scan(name)).isEmpty();
        } else {
            delta.commit();
            assertThat(cluster.scan(name)).containsExactly(List.of(live, "k"));
            cluster.client.table(name).compact();
            assertThat(cluster.scan(name)).containsExactly(List.of(live, "k"));
        }
    }

    /** Outside upsert mode, Flink makes these files of an update and a late one, and of an update, a delete and an insert. */
    @ParameterizedTest
    @CsvSource({"writers, 2", "upserts, 5"})
    void underLatestByAnUnclearChangeOfAStoredRowNeedsDeclaredUpserts(String warehouse, String live)
            throws IOException {
        Table created = create(Map.of("tidemark.key", "v", "tidemark.latest-by", "id"));
        created.newAppend().appendFile(file(created, "k", 2)).commit();
        try (RESTCatalog session = StockClients.connect(cluster.url(0), Map.of("warehouse", warehouse))) {
            Table table = session.loadTable(TableIdentifier.of("default", name));
            DataFile twice = file(table, "k", 5, 3);
            RowDelta delta = delta(table)
                    .addRows(twice)
                    .addDeletes(positions(table, twice, 0))
                    .addDeletes(asDeletes(table, 2, file(table, "k", 2)));

            if (warehouse.equals("upserts")) {
                delta.commit();
            } else {
                assertThatThrownBy(delta::commit).hasMessageContainingAll("(v=k)", "warehouse=upserts");
            }

            assertThat(cluster.scan(name)).containsExactly(List.of(live, "k"));
        }
    }

    /** Flink makes this commit of two inserts, unless it is in upsert mode. */
    @Test
    void underLatestByADeclaredUpsertThatIsLateTakesNoNewerRowOfItsCommit() throws IOException {
        create(Map.of("tidemark.key", "v", "tidemark.latest-by", "id"));
        try (RESTCatalog upserting = StockClients.connect(cluster.url(0), Map.of("warehouse", "upserts"))) {
            Table table = upserting.loadTable(TableIdentifier.of("default", name));
            DataFile twice = file(table, "k", 5, 1);

            delta(table).addRows(twice).addDeletes(positions(table, twice, 0)).commit();

            assertThat(cluster.scan(name)).containsExactly(List.of("5", "k"));
        }
    }

    @Test
    void cleanupTakesCommittedDeleteFilesWithTheirChecksums() throws IOException {
        Table table = create(Map.of("tidemark.key", "id"));
        DeleteFile committed = keys(table, 1, 1);
        DeleteFile stillToCome = keys(table, 1, 2);
        Path file = Locations.pathOf(IcebergPaths.toUri(committed.location()));
        Path checksums = Files.writeString(file.resolveSibling("." + file.getFileName() + ".crc"), "crc");
        delta(table).addRows(file(table, "new", 1, 2)).addDeletes(committed).commit();

        cluster.client.table(name).clean(Duration.ZERO);

        assertThat(List.of(file, checksums)).noneMatch(Files::exists);
        delta(table).addDeletes(stillToCome).commit();
        assertThat(cluster.scan(name)).containsExactly(List.of("1", "new"));
    }

    @Test
    void deletesThatAreNotByKeyAreRefused() throws IOException {
        Table table = create(Map.of("tidemark.key", "id"));
        DataFile earlier = file(table, "old", 1);
        table.newAppend().appendFile(earlier).commit();
        DataFile twice = file(table, "new", 2, 2);
        Map<String, RowDelta> refused = Map.of(
                "by position", delta(table).addDeletes(positions(table, earlier, 0)),
                "other columns", delta(table).addDeletes(keys(table, 2, "old")),
                "keep an earlier one", delta(table).addRows(twice).addDeletes(positions(table, twice, 1)));
        refused.forEach((message, delta) -> assertThatThrownBy(delta::commit)
                .isInstanceOf(BadRequestException.class)
                .hasMessageContaining(message));
        assertThat(cluster.scan(name)).containsExactly(List.of("1", "old"));
    }

    @Test
    void flinksCheckpointWithNoRowsCommitsThoughItIsCalledAnOverwrite() throws IOException {
        Table table = create(Map.of("tidemark.key", "id"));
        List<SnapshotUpdate<?>> overwrites = List.of(
                table.newReplacePartitions().addFile(file(table, "all", 1)).set("flink.job-id", "a"),
                table.newRowDelta());
        overwrites.forEach(
                overwrite -> assertThatThrownBy(overwrite::commit).hasMessageContaining("operation 'overwrite'"));
        append(table, 1).commit();

        delta(table).set("flink.max-committed-checkpoint-id", "7").commit();

        table.refresh();
        assertThat(table.currentSnapshot().summary()).containsEntry("flink.max-committed-checkpoint-id", "7");
        delta(table)
                .addRows(file(table, "new", 1))
                .addDeletes(keys(table, 1, 1))
                .commit();
        assertThat(cluster.scan(name)).containsExactly(List.of("1", "new"));
    }

    @Test
    void aCommitMayReplaceAndDeleteMoreOfItsOwnRowsThanAServerHoldsAtOnce() throws IOException {
        Table table = create(Map.of("tidemark.key", "id"));
        int[] ids = IntStream.range(0, 400_000).toArray();
        DataFile first = file(table, "first", ids);
        int[] again = IntStream.range(0, 100).map(i -> i * 4_000).toArray();
        delta(table)
                .addRows(first)
                .addRows(file(table, "second", again))
                .addDeletes(positions(table, first, ids))
                .commit();

        assertThat(cluster.scan(name))
                .containsExactlyInAnyOrderElementsOf(Arrays.stream(again)
                        .mapToObj(id -> List.of(String.valueOf(id), "second"))
                        .toList());
    }

    @Test
    void onlyEqualityDeletesDeclareUpsertsAndOnlyDeletesByPositionOrderAKeysRows() throws IOException {
        Table table = create(Map.of("tidemark.key", "id"));
        append(table, 1).commit();
        DataFile twice = file(table, "new", 1, 1);
        DataFile unordered = file(table, "new", 1, 1);

        assertThatThrownBy(append(table, 1).set("flink.job-id", "a")::commit).hasMessageContaining("warehouse=upserts");
        assertThatThrownBy(delta(table).addRows(twice).addDeletes(positions(table, twice, 0))::commit)
                .hasMessageContaining("warehouse=upserts");
        assertThatThrownBy(delta(table).addRows(unordered).addDeletes(keys(table, 1, 1))::commit)
                .hasMessageContaining("more than once");
        assertThat(cluster.scan(name)).containsExactly(List.of("1", "v"));
    }

    @Test
    void aJobThatAppendsNewKeysConflictsWithItsTwin() {
        create(Map.of("tidemark.key", "id"));
        Runnable first = staged(work -> append(work, 1).set("flink.job-id", "a").commit());
        Runnable twin = staged(work -> append(work, 1).set("flink.job-id", "a").commit());
        first.run();
        assertThatThrownBy(twin::run).isInstanceOf(CommitFailedException.class).hasMessageContaining("same job");
    }

    @Test
    void upsertsNeedAKey() throws IOException {
        Table table = create(Map.of());
        RowDelta upsert = delta(table).addRows(file(table, "new", 1)).addDeletes(keys(table, 1, 1));
        assertThatThrownBy(upsert::commit).hasMessageContaining("has no key");
        assertThat(cluster.scan(name)).isEmpty();
    }

    @Test
    void anUnknownWritersDeleteIsNotRebased() throws IOException {
        Table table = create(Map.of("tidemark.key", "id"));
        DeleteFile key = keys(table, 1, 1);
        Runnable stale = staged(work -> work.newRowDelta().addDeletes(key).commit());
        append(table, 1).commit();
        assertThatThrownBy(stale::run).isInstanceOf(CommitFailedException.class);
        assertThat(cluster.scan(name)).hasSize(1);
    }

    private Table create(Map<String, String> properties) {
        return catalog.buildTable(TableIdentifier.of("default", name), SCHEMA)
                .withProperties(properties)
                .create();
    }

    /** A commit on the table as it is now, to be sent later with no retry. */
    private Runnable staged(Consumer<Table> work) {
        BaseTable table = (BaseTable) catalog.loadTable(TableIdentifier.of("default", name));
        Transaction transaction = table.newTransaction();
        work.accept(transaction.table());
        TableOperations operations = table.operations();
        TableMetadata base = operations.current();
        return () -> operations.commit(base, ((BaseTransaction) transaction).currentMetadata());
    }

    private static SnapshotUpdate<? extends SnapshotUpdate<?>> append(Table table, int id) {
        return table.newAppend().appendFile(file(table, "v", id));
    }

    private static RowDelta delta(Table table) {
        return table.newRowDelta().set("flink.job-id", "a");
    }

    private static DataFile file(Table table, String value, int... ids) {
        return StockClients.writeFile(
                table,
                Arrays.stream(ids).mapToObj(id -> new Object[] {id, value}).toList());
    }

    private static DeleteFile keys(Table table, int fieldId, Object... values) {
        List<Column> column = List.of(IcebergSchemas.columnsOf(table.schema()).get(fieldId - 1));
        DataFile file = StockClients.writeFile(
                table,
                column,
                Stream.of(values).map(value -> new Object[] {value}).toList());
        return asDeletes(table, fieldId, file);
    }

    private static DeleteFile asDeletes(Table table, int fieldId, DataFile file) {
        return FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(fieldId)
                .withPath(file.location())
                .withFileSizeInBytes(file.fileSizeInBytes())
                .withRecordCount(file.recordCount())
                .build();
    }

    private static DeleteFile positions(Table table, DataFile data, int... positions) throws IOException {
        String path = table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
        byte[] bytes = PositionDeletes.encode(data.location(), RoaringBitmap.bitmapOf(positions));
        try (OutputStream out = table.io().newOutputFile(path).create()) {
            out.write(bytes);
        }
        return FileMetadata.deleteFileBuilder(table.spec())
                .ofPositionDeletes()
                .withPath(path)
                .withFileSizeInBytes(bytes.length)
                .withRecordCount(positions.length)
                .build();
    }
}
