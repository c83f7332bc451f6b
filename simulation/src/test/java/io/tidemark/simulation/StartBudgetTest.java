package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.build.IndexFiles;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.NewFollowers;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.iceberg.transfer.ImportRequest;
import io.tidemark.iceberg.transfer.Importer;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.PackedFiles;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The round trips in turn from {@code import} or {@code follow} with two indexes to the first task of their backfill. */
@SuppressWarnings("NullAway.Init")
class StartBudgetTest {
    private static final int BUDGET = 25;
    private static final String FOLDER = Turns.LAKE + "parcels/data/";
    private static final int ROWS = 10;
    private static final List<IndexPlanned> INDEXES = List.of(
            new IndexPlanned("r", "id", List.of("id"), Layout.HASH, 0),
            new IndexPlanned("r", "town", List.of("town"), null, 0));
    private static final Schema SCHEMA = Schemas.create(
            List.of(new ColumnDefinition("id", "long", true), new ColumnDefinition("town", "string", false)),
            List.of());

    /** As the command's, which tags its request. */
    private static final Caller CLIENT = new Caller() {
        @Override
        public boolean waiting() {
            return true;
        }

        @Override
        public Optional<String> requestTag() {
            return Optional.of("0123456789abcdef".repeat(2));
        }
    };

    private final CompletableFuture<Boolean> firstTask = new CompletableFuture<>();
    private int files = 12;
    private int slots = 2;
    private int commits = 12;
    private int filesPerPage = PackedFiles.MOST_FILES;
    private boolean sawShares;
    private boolean sawSlices;
    private int endsRead;
    private int budget = BUDGET;
    private Turns turns;
    private TableMetadata source;

    @ParameterizedTest
    @MethodSource("storesAndNames")
    void anImport(Turns.StoreKind store, int earlierTables) {
        turnsToTheFirstTask(store, earlierTables, this::writeFiles, node -> {
            assertThat(node.server().tableNames()).doesNotContain("t");
            new Importer(node.context(), node.server(), Turns.IMPORTS)
                    .run(
                            new ImportRequest(
                                    "t", List.of(FOLDER), null, Map.of(ServedProperties.KEY, "id"), "r", false),
                            INDEXES,
                            CLIENT);
        });
    }

    @ParameterizedTest
    @MethodSource("storesAndNames")
    void aFollowedTableOfUpserts(Turns.StoreKind store, int earlierTables) {
        turnsToTheFirstTask(
                store,
                earlierTables,
                () -> writeSource(store),
                node -> node.server()
                        .createOnce(
                                "t",
                                CLIENT,
                                () -> new NewFollowers(node.context(), node.server())
                                        .create(
                                                "t",
                                                new SourceName("lake", "db.t"),
                                                Retention.DEFAULT,
                                                null,
                                                INDEXES,
                                                CLIENT)));
    }

    /** One task for each page would leave most slots idle. */
    @Test
    void aFewPagesOfFootersAreReadInShares() {
        files = 2 * PackedFiles.MOST_FILES + 12;
        slots = 24;
        budget = 2 * BUDGET;
        aFollowedTableOfUpserts(Turns.StoreKind.AWS, 0);
        assertThat(sawShares).isTrue();
    }

    @Test
    void aLargeManifestIsReadInSlices() {
        files = 2 * PackedFiles.MOST_FILES + 12;
        commits = 1;
        slots = 24;
        budget = 2 * BUDGET;

        aFollowedTableOfUpserts(Turns.StoreKind.AWS, 0);

        assertThat(sawSlices).isTrue();
    }

    /** The server would otherwise withdraw running tasks, and read their files again. */
    @Test
    void anImportLeavesItsFootersToWorkersThatAnswer() {
        files = 2 * PackedFiles.MOST_FILES;
        slots = 8;
        budget = 3 * BUDGET;

        anImport(Turns.StoreKind.AWS, 0);

        assertThat(endsRead).isEqualTo(files);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCustomersNumberOfPagesIsRecordedInFewSlots(boolean followed) {
        filesPerPage = 2;
        files = 120 * filesPerPage;
        slots = 200;

        if (followed) {
            aFollowedTableOfUpserts(Turns.StoreKind.AWS, 0);
        } else {
            anImport(Turns.StoreKind.AWS, 0);
        }
    }

    static Stream<Arguments> storesAndNames() {
        return Stream.of(Turns.StoreKind.values())
                .flatMap(store -> Stream.of(Arguments.of(store, 0), Arguments.of(store, 20)));
    }

    private void turnsToTheFirstTask(
            Turns.StoreKind store, int earlierTables, Runnable prepare, Consumer<Turns.Node> request) {
        turns = new Turns(store).adjusting(this::watched);
        prepare.run();
        turns.run(_ -> {
            Turns.Node node = turns.startServer();
            turns.startServer();
            turns.startWorker(slots);
            // So that this server sequences a table already, and the worker has found the servers.
            turns.on(
                    node.context(),
                    () -> node.server().createTable(new TableDefinition("other", SCHEMA, Retention.DEFAULT)));
            for (int i = 0; i < earlierTables; i++) {
                turns.on(node.context(), () -> {
                    TableState old = node.server().createTable(new TableDefinition("t", SCHEMA, Retention.DEFAULT));
                    node.server().dropTable(old, false, Caller.PRESENT);
                    return old;
                });
            }
            turns.user().sleep(Duration.ofSeconds(12));

            Turns.Count count = turns.count(() -> {
                CompletableFuture<?> call = node.context().scheduler().start(() -> request.accept(node));
                var unused = call.exceptionally(failure -> {
                    firstTask.completeExceptionally(failure);
                    return null;
                });
                turns.user().await(firstTask);
            });

            turns.user().sleep(Duration.ofSeconds(30));
            assertThat(turns.on(node.context(), () -> node.server().table("t"))
                            .indexes()
                            .values())
                    .hasSize(2)
                    .allMatch(index -> index.ready() && index.rowsTotal() == (long) files * ROWS);
            count.assertAtMost(budget);
        });
    }

    /** Its catalog takes a round trip, and so does the metadata file that it names. */
    private NodeContext watched(NodeContext node) {
        Transport watching = new Transport() {
            @Override
            public byte[] call(String url, byte[] message, Duration timeout) {
                byte[] reply = node.transport().call(url, message, timeout);
                String text = new String(reply, StandardCharsets.ISO_8859_1);
                sawShares |= text.contains("shareOfAPage");
                sawSlices |= text.contains("ReadManifests") && text.contains("range");
                if (text.contains(IndexFiles.class.getSimpleName())) {
                    firstTask.complete(true);
                }
                return reply;
            }

            @Override
            public byte[] askWorker(String url, byte[] message, Duration timeout) {
                return node.transport().askWorker(url, message, timeout);
            }
        };
        IcebergSources iceberg = new IcebergSources(Map.of(), node.store(), Turns.IMPORTS, node.scheduler());
        ObjectStore counting = new ForwardingStore(node.store()) {
            @Override
            public Optional<ObjectEnd> readEnd(String location, int bytes) {
                endsRead++;
                return super.readEnd(location, bytes);
            }
        };
        Settings settings = node.settings().with(Map.of("page_files", Integer.toString(filesPerPage)));
        return new NodeContext(node.scheduler(), counting, node.cache(), watching, node.metrics(), settings)
                .following(new Sources() {
                    @Override
                    public SourceHead look(SourceName name) {
                        turns.take("ask", "the catalog");
                        turns.take("get", "the source's metadata");
                        return iceberg.headOf(name, source);
                    }

                    @Override
                    public SourceReader reader(String layout, ObjectStore store, Scheduler scheduler, ReadCache cache) {
                        return iceberg.reader(layout, store, scheduler, cache);
                    }
                });
    }

    private List<ParquetSource> writeFiles() {
        return IntStream.range(0, files)
                .mapToObj(file -> write(
                        FOLDER + "day=" + file % 6 + "/" + file + ".parquet",
                        SCHEMA.columns(),
                        LongStream.range(file * ROWS, (file + 1L) * ROWS)
                                .mapToObj(id -> new Object[] {id, "t" + id % 7})))
                .toList();
    }

    private ParquetSource write(String location, List<Column> columns, Stream<Object[]> rows) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(columns, bytes);
        rows.forEach(writer::write);
        ParquetSource file = writer.finish(location);
        turns.objects().put(location, bytes.toByteArray());
        return file;
    }

    private void writeSource(Turns.StoreKind store) {
        InMemoryCatalog catalog = new InMemoryCatalog();
        catalog.initialize("lake", Map.of());
        catalog.createNamespace(Namespace.of("db"));
        Table table = catalog.buildTable(
                        TableIdentifier.of("db", "t"),
                        new org.apache.iceberg.Schema(
                                List.of(
                                        Types.NestedField.required(1, "id", Types.LongType.get()),
                                        Types.NestedField.optional(2, "town", Types.StringType.get())),
                                Set.of(1)))
                .withLocation(Turns.LAKE + "parcels")
                .withProperty(TableProperties.MANIFEST_COMPRESSION, "uncompressed")
                .create();
        // A folder's reads wait for nothing but a core, so it is asked for only four manifests at a time.
        for (List<ParquetSource> some :
                Groups.ofSize(writeFiles(), store == Turns.StoreKind.FOLDER ? files : files / commits)) {
            RowDelta upsert = table.newRowDelta();
            for (ParquetSource file : some) {
                ParquetSource keys = write(
                        file.location() + "-deletes.parquet",
                        SCHEMA.columns().subList(0, 1),
                        Stream.<Object[]>of(new Object[] {1L}));
                upsert.addRows(DataFiles.builder(table.spec())
                                .withPath(file.location())
                                .withFileSizeInBytes(file.size())
                                .withRecordCount(file.rows())
                                .build())
                        .addDeletes(FileMetadata.deleteFileBuilder(table.spec())
                                .ofEqualityDeletes(1)
                                .withPath(keys.location())
                                .withFileSizeInBytes(keys.size())
                                .withRecordCount(keys.rows())
                                .build());
            }
            upsert.commit();
        }
        Snapshot snapshot = table.currentSnapshot();
        Stream.concat(
                        Stream.of(snapshot.manifestListLocation()),
                        snapshot.allManifests(table.io()).stream().map(ManifestFile::path))
                .forEach(path -> {
                    try (InputStream in = table.io().newInputFile(path).newStream()) {
                        turns.objects().put(path, in.readAllBytes());
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
        source = ((HasTableOperations) table).operations().current();
    }
}
