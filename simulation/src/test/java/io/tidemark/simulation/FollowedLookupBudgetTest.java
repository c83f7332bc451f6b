package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceName;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The round trips in turn of fresh lookups in a table that follows an Iceberg table under upserts. */
@SuppressWarnings("NullAway.Init")
class FollowedLookupBudgetTest {
    private static final SourceName NAME = new SourceName("lake", "db.events");
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "id", Type.Primitive.LONG, false),
            new Column(2, "postcode", Type.Primitive.STRING, false),
            new Column(3, "payload", Type.Primitive.BINARY, false));

    private final Random random = new Random(1);
    private Turns turns;
    private Table source;
    private Turns.Node reader;
    private int files;

    @ParameterizedTest
    @EnumSource(Turns.StoreKind.class)
    void ifNothingIsNewTheCatalogIsAskedBesideTheLog(Turns.StoreKind store) {
        onAFollowedTable(store, () -> {
            turns.user().sleep(Duration.ofSeconds(30));
            lookUp("by_id", 1L, Duration.ZERO);
            // The first read after a pause also checks that no manifest has been overwritten.
            turns.user().sleep(Duration.ofSeconds(3));
            Runnable checkLog =
                    () -> turns.on(reader.context(), () -> reader.server().table("t"));
            checkLog.run();

            Turns.Count ofLog = turns.count(checkLog);
            Turns.Count fresh = turns.count(
                    () -> assertThat(lookUp("by_id", 1L, Duration.ZERO)).hasSize(1));
            Turns.Count lagging = turns.count(() -> lookUp("by_id", 1L, Duration.ofMinutes(1)));

            fresh.assertAtMost(Math.max(1, ofLog.turns()));
            lagging.assertAtMost(0);
        });
    }

    /** A file of a few megabytes is read whole for its digest, and a larger one by its columns. */
    @ParameterizedTest
    @CsvSource({"by_id, 0", "by_postcode, 0", "by_id, 200", "by_postcode, 200", "by_id, 5000", "by_postcode, 5000"})
    void fourMoreJustAfterACommitWithOnePutAndNoTask(String index, int payloadBytes) {
        onAFollowedTable(Turns.StoreKind.AWS, () -> {
            Object value = index.equals("by_id") ? (Object) 1L : "first";
            assertThat(lookUp(index, value, Duration.ZERO)).hasSize(index.equals("by_id") ? 1 : 1000);
            long recorded =
                    turns.on(reader.context(), () -> reader.server().table("t")).instant();
            upsert(1, 1000, "second", payloadBytes);

            List<List<Object>> rows = new ArrayList<>();
            Turns.Count count = turns.count(() -> rows.addAll(lookUp(index, value, Duration.ZERO)));

            assertThat(rows).containsExactly(index.equals("by_id") ? List.of(1L, "second") : List.of(0L, "first"));
            count.assertAtMost(1 + 4);
            assertThat(count.requests())
                    .filteredOn(request -> request.sender().equals("server-1"))
                    .filteredOn(request -> request.verb().contains("put"))
                    .singleElement()
                    .matches(request -> request.subject().contains("/names/"));
            assertThat(turns.on(
                                    reader.context(),
                                    () -> reader.server().reader("t").source().known())
                            .snapshots()
                            .lastKey())
                    .isLessThanOrEqualTo(recorded);
        });
    }

    @Test
    void aRewriteCostsNoSecondReadOfTheDeletesThatStandAgainstIt() {
        onAFollowedTable(Turns.StoreKind.AWS, () -> {
            Snapshot begun = source.currentSnapshot();
            DataFile first = source.newScan().planFiles().iterator().next().file();
            upsert(1, 1000, "second", 0);
            assertThat(lookUp("by_id", 1L, Duration.ZERO)).containsExactly(List.of(1L, "second"));
            ParquetSource output = write(COLUMNS, 0, 1000, id -> new Object[] {id, "first", new byte[0]});
            source.newRewrite()
                    .validateFromSnapshot(begun.snapshotId())
                    .dataSequenceNumber(begun.sequenceNumber())
                    .deleteFile(first)
                    .addFile(entryOf(output))
                    .commit();
            publishManifests();

            Turns.Count count = turns.count(
                    () -> assertThat(lookUp("by_id", 1L, Duration.ZERO)).containsExactly(List.of(1L, "second")));

            assertThat(count.assertAtMost(1 + 4).requests())
                    .filteredOn(request -> request.sender().equals("server-1")
                            && request.subject().endsWith(".parquet"))
                    .extracting(Turns.Request::subject)
                    .containsOnly(output.location());
        });
    }

    @Test
    void recordingASnapshotThatWasReadCostsLookupsNothing() {
        onAFollowedTable(Turns.StoreKind.AWS, () -> {
            upsert(1, 1000, "second", 0);
            lookUp("by_id", 1L, Duration.ZERO);
            lookUp("by_id", 1L, Duration.ZERO);

            Turns.Count all = turns.count(() -> {
                turns.user().sleep(Duration.ofSeconds(1));
                turns.on(reader.context(), () -> reader.server().execute("t", new FollowCommand.CatchUp()));
                assertThat(lookUp("by_id", 1L, Duration.ZERO)).containsExactly(List.of(1L, "second"));
            });

            assertThat(all.requests())
                    .filteredOn(request -> request.sender().equals("server-1"))
                    .noneMatch(request -> request.subject().endsWith(".keys")
                            || request.subject().endsWith(".parquet"));
        });
    }

    @Test
    void aServerPollsOnlyWhileItIsReadAndTheSourceCommits() {
        onAFollowedTable(Turns.StoreKind.AWS, () -> {
            for (int commit = 0; commit < 3; commit++) {
                upsert(1, 1, "later", 0);
                lookUp("by_id", 1L, Duration.ZERO);
            }
            assertThat(looksOfTheReaderIn(Duration.ofSeconds(1))).isBetween(5L, 11L);
            turns.user().sleep(Duration.ofSeconds(3));

            assertThat(looksOfTheReaderIn(Duration.ofSeconds(20))).isZero();
        });
    }

    private long looksOfTheReaderIn(Duration time) {
        return turns.count(() -> turns.user().sleep(time)).requests().stream()
                .filter(request ->
                        request.sender().equals("server-1") && request.verb().equals("look"))
                .count();
    }

    private List<List<Object>> lookUp(String index, Object value, Duration lag) {
        ReadOptions options = ReadOptions.LATEST
                .upToSource()
                .withColumns(List.of("id", "postcode"))
                .withMaxLag(lag);
        return turns.on(reader.context(), () -> {
            List<List<Object>> rows = new ArrayList<>();
            try (Answer answer = reader.server().reader("t").lookup(index, _ -> Condition.equalTo(value), options)) {
                answer.forEachRemaining(row -> rows.add(List.of(row)));
            }
            return rows;
        });
    }

    /** The reader is not the sequencer, and the only worker has left. */
    private void onAFollowedTable(Turns.StoreKind store, Runnable test) {
        turns = new Turns(store).adjusting(node -> node.following(new Catalog(node)));
        InMemoryCatalog catalog = new InMemoryCatalog();
        catalog.initialize("lake", Map.of("warehouse", Turns.LAKE + UUID.randomUUID()));
        catalog.createNamespace(Namespace.of("db"));
        source = catalog.createTable(
                TableIdentifier.of("db", "events"),
                new org.apache.iceberg.Schema(
                        Types.NestedField.optional(1, "id", Types.LongType.get()),
                        Types.NestedField.optional(2, "postcode", Types.StringType.get()),
                        Types.NestedField.optional(3, "payload", Types.BinaryType.get())));
        upsert(0, 1000, "first", 0);
        turns.run(_ -> {
            Turns.Node sequencer = turns.startServer();
            Worker worker = turns.startWorker(2);
            turns.on(sequencer.context(), () -> followAndIndex(sequencer));
            worker.close();
            reader = turns.startServer();
            turns.on(reader.context(), () -> reader.server().table("t"));
            test.run();
        });
    }

    private boolean followAndIndex(Turns.Node sequencer) {
        Server server = sequencer.server();
        SourceHead head = sequencer.context().sources().look(NAME);
        server.createTable(new TableDefinition("t", head.schema(), Retention.DEFAULT));
        server.execute("t", new FollowCommand.BeginFollowing(NAME, head.uuid()));
        for (List<String> columns : List.of(List.of("id", "postcode"), List.of("postcode", "id"))) {
            String name = "by_" + columns.getFirst();
            server.execute(
                    "t",
                    new CreateIndex(new IndexPlanned(
                            name, name, columns.subList(0, 1), Layout.SORTED, 0, columns.subList(1, 2))));
        }
        while (!server.table("t").indexes().values().stream().allMatch(Index::ready)) {
            sequencer.context().scheduler().sleep(Duration.ofSeconds(1));
        }
        return true;
    }

    private void upsert(long firstId, int rows, String postcode, int payloadBytes) {
        ParquetSource data = write(COLUMNS, firstId, rows, id -> {
            byte[] payload = new byte[payloadBytes];
            random.nextBytes(payload);
            return new Object[] {id, postcode, payload};
        });
        ParquetSource keys = write(COLUMNS.subList(0, 1), firstId, rows, id -> new Object[] {id});
        source.newRowDelta()
                .addRows(entryOf(data))
                .addDeletes(FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                        .ofEqualityDeletes(1)
                        .withPath(keys.location())
                        .withFileSizeInBytes(keys.size())
                        .withRecordCount(rows)
                        .build())
                .commit();
        publishManifests();
    }

    private static DataFile entryOf(ParquetSource data) {
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(data.location())
                .withFileSizeInBytes(data.size())
                .withRecordCount(data.rows())
                .build();
    }

    private void publishManifests() {
        Stream.concat(
                        Stream.of(source.currentSnapshot().manifestListLocation()),
                        source.currentSnapshot().allManifests(source.io()).stream()
                                .map(ManifestFile::path))
                .filter(path -> turns.objects().stat(path).isEmpty())
                .forEach(path -> turns.objects().put(path, bytesAt(path)));
    }

    private ParquetSource write(List<Column> columns, long firstId, int rows, LongFunction<Object[]> rowOf) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(columns, bytes);
        LongStream.range(firstId, firstId + rows).mapToObj(rowOf).forEach(writer::write);
        ParquetSource file = writer.finish(Turns.LAKE + "data/" + files++ + ".parquet");
        turns.objects().put(file.location(), bytes.toByteArray());
        return file;
    }

    private byte[] bytesAt(String path) {
        try (InputStream in = source.io().newInputFile(path).newStream()) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One that answers with the table's metadata, as a REST catalog does. */
    private final class Catalog implements Sources {
        private final IcebergSources iceberg;

        Catalog(NodeContext node) {
            iceberg = new IcebergSources(Map.of(), node.store(), Turns.IMPORTS, node.scheduler());
        }

        @Override
        public SourceHead look(SourceName name) {
            TableMetadata current = ((HasTableOperations) source).operations().current();
            turns.take("look", name.table());
            return iceberg.headOf(name, current);
        }

        @Override
        public SourceReader reader(String layout, ObjectStore store, Scheduler scheduler, ReadCache cache) {
            return iceberg.reader(layout, store, scheduler, cache);
        }

        @Override
        public Optional<OverwriteWatch> watch(SourceName name) {
            return iceberg.watch(name);
        }
    }
}
