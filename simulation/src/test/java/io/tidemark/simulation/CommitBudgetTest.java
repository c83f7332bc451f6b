package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.imports.NewPartitions;
import io.tidemark.engine.settling.KeyIndexing;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.iceberg.write.Cookies;
import io.tidemark.iceberg.write.Sender;
import io.tidemark.iceberg.write.TableCommitter;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdateParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The round trips in turn of each kind of commit, from its arrival at a server. */
@SuppressWarnings("NullAway.Init")
@ParameterizedClass
@EnumSource(Turns.StoreKind.class)
class CommitBudgetTest {
    private static final String FILE = Turns.LAKE + "rows.parquet";
    private static final Commit OF_THE_FILE = new Commit("r", List.of(), List.of(FILE), true);

    private final Turns turns;
    private final ImportPolicy policy = Turns.IMPORTS;
    private final ObjectStore objects;
    private NodeContext node;
    private Scheduler process;
    private ObjectStore store;

    CommitBudgetTest(Turns.StoreKind kind) {
        this.turns = new Turns(kind);
        this.objects = turns.objects();
    }

    /** Where an address can lead to another bucket, the claim is looked for before the parts are read. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void partsAreReadOnceAndRecorded(int quietSeconds) {
        onATable(server -> {
            List<String> parts = List.of(part(server, PartKind.ROWS, 1L, "a"), part(server, PartKind.DELETES, 2L));
            process.sleep(Duration.ofSeconds(quietSeconds));

            turns.count(() -> server.execute("t", new Commit("r", parts, List.of(), false)))
                    .assertAtMost(turnsOfParts());
        });
    }

    /** Even the late ones among them are decided from memory. */
    @Test
    void latestByCostsPartsThatAreAboutOnTimeNoRequest() {
        onATable(true, server -> {
            List<String> parts = List.of(
                    part(server, PartKind.ROWS, 1L, "new", 7L),
                    part(server, PartKind.ROWS, -1L, "late", 4L),
                    part(server, PartKind.RANKED_DELETES, 2L, 6L));

            turns.count(() -> server.execute("t", new Commit("r", parts, List.of(), false)))
                    .assertAtMost(turnsOfParts());
            assertThat(server.table("t").history().lastEntry().getValue().ignored())
                    .isOne();
        });
    }

    /** It reads its own file, the footer and keys of the table's one file and then the row, and writes and loads the merged part. */
    @Test
    void anUpdateAlsoReadsItsRowsAndWritesThemWhole() {
        onATable(server -> {
            List<String> parts = List.of(part(server, PartKind.UPDATES, -1L, "b"));

            turns.count(() -> server.execute("t", new Commit("r", parts, List.of(), false)))
                    .assertAtMost(13);
        });
    }

    private int turnsOfParts() {
        return store.capabilitiesOf("tables/").mayBeSwapped() ? 4 : 3;
    }

    /** A large import leaves its receipts in an archive, which each later file is looked up in. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNamedFileCostsItsFooterItsKeysAndTheirPut(boolean afterALargeImport) {
        turns.with(Settings.DEFAULT.with(Map.of("page_files", "2")));
        onATable(server -> {
            if (afterALargeImport) {
                List<String> files = IntStream.range(0, 12)
                        .mapToObj(i -> writeFile(server.table("t"), Turns.LAKE + i + ".parquet", 1)
                                .location())
                        .toList();
                server.execute("t", new Commit("large", List.of(), files, true));
                assertThat(server.table("t").ledger().runs()).isNotEmpty();
            }
            long size = writeWideFile(server.table("t"), FILE).size();

            Turns.Count count = turns.count(() -> {
                TableState known = server.tableInOwnTerm("t").orElseThrow();
                assertThat(new NewPartitions(node, server, policy)
                                .commitInOwnTerm(known, OF_THE_FILE, checked -> server.execute(known, checked)))
                        .isPresent();
            });

            assertThat(dataBytesIn(count.assertAtMost(5))).isBetween(1L, size / 100);
        });
    }

    /** It has to find the log's end, and the sequencer reads the footer again. See journal/decisions/the-way-to-a-commit.md. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void throughAnotherServerANamedFileCostsOneMore(boolean onOneMachine) {
        turns.onOneMachine(onOneMachine);
        onATable(sequencer -> {
            writeWideFile(sequencer.table("t"), FILE);
            Turns.Node other = turns.startServer();
            turns.on(other.context(), () -> other.server().table("t"));

            turns.count(() -> turns.on(other.context(), () -> commitAfterAFreshRead(other)))
                    .assertAtMost(6);
        });
    }

    @Test
    void aSequencerThatIsNotToldWhatItsClientSawFindsTheLogsEndBesideTheFooter() {
        onATable(server -> {
            writeWideFile(server.table("t"), FILE);

            turns.count(() -> commitAfterAFreshRead(new Turns.Node(node, server)))
                    .assertAtMost(5);
        });
    }

    private NewPartitions.Taken commitAfterAFreshRead(Turns.Node on) {
        NewPartitions partitions = new NewPartitions(on.context(), on.server(), policy).readingAhead(OF_THE_FILE);
        TableState table = on.server().table("t");
        return partitions.commit(table, OF_THE_FILE, checked -> on.server().execute(table, checked));
    }

    /** Unless it is an upsert, it also reads the footer and the keys of the table's one file. */
    @ParameterizedTest
    @CsvSource({"true, 9", "false, 10"})
    void anIcebergAppendAlsoReadsItsManifestsAndCopiesItsFileWithinTheStore(boolean upserts, int mostTurns) {
        onATable(server -> {
            JsonNode append = appendTo(server.table("t"));
            Sender sender = new Sender(Caller.PRESENT, Cookies.of(Map.of()), true, upserts, false);

            Turns.Count count = turns.count(() -> new TableCommitter(node, server, policy).commit("t", append, sender));

            FileSet.Totals live = server.table("t").files().live();
            assertThat(live.rows()).isEqualTo(9001);
            assertThat(dataBytesIn(count.assertAtMost(mostTurns))).isBetween(1L, live.bytes() / 100);
        });
    }

    @Test
    void anAppendThatHasToScanManyRowsAsksForAnIndexOnTheKey() {
        onATable(server -> {
            NodeContext eager = new NodeContext(
                    process,
                    store,
                    node.cache(),
                    node.transport(),
                    node.metrics(),
                    Settings.DEFAULT.with(Map.of("key_index_rows", "25")));
            Sender sender = new Sender(Caller.PRESENT, Cookies.of(Map.of()), true, false, false);

            new TableCommitter(eager, server, policy).commit("t", appendTo(server.table("t")), sender);

            assertThat(server.table("t").findIndex(KeyIndexing.NAME)).isPresent();
        });
    }

    private void onATable(Consumer<Server> test) {
        onATable(false, test);
    }

    private void onATable(boolean latestBy, Consumer<Server> test) {
        turns.run(_ -> {
            Turns.Node started = turns.startServer();
            Server server = started.server();
            node = started.context();
            process = node.scheduler();
            store = node.store();
            turns.on(node, () -> {
                List<ColumnDefinition> columns = List.of(
                        new ColumnDefinition("id", "long", true), new ColumnDefinition("text", "string", false));
                Schema plain = Schemas.create(columns, List.of("id"));
                Schema schema = latestBy
                        ? Schemas.withLatestBy(
                                Schemas.withColumn(plain, new ColumnDefinition("at", "long", false)), "at")
                        : plain;
                Object[] first = Arrays.copyOf(
                        new Object[] {-1L, "a", 5L}, schema.columns().size());
                server.createTable(new TableDefinition("t", schema, Retention.DEFAULT));
                server.execute("t", new Commit("first", List.of(part(server, PartKind.ROWS, first)), List.of(), false));
                test.accept(server);
                return true;
            });
        });
    }

    private static long dataBytesIn(Turns.Count count) {
        return count.requests().stream()
                .filter(request -> request.subject().endsWith(".parquet"))
                .mapToLong(Turns.Request::bytes)
                .sum();
    }

    private String part(Server server, PartKind kind, Object... row) {
        return new PartWriter(store, process)
                .write(server.table("t").spec(), kind, List.<Object[]>of(row).iterator());
    }

    private ParquetSource writeWideFile(TableState table, String location) {
        return writeFile(table, location, 9000);
    }

    private ParquetSource writeFile(TableState table, String location, int rows) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(table.schema().columns(), bytes);
        byte[] noise = new byte[4096];
        for (long id = 0; id < rows; id++) {
            process.random().nextBytes(noise);
            writer.write(new Object[] {id, Base64.getEncoder().encodeToString(noise)});
        }
        ParquetSource file = writer.finish(location);
        objects.put(location, bytes.toByteArray());
        return file;
    }

    /** The request of Iceberg's own library, which has written its manifests to the table's folder. */
    private JsonNode appendTo(TableState table) {
        ParquetSource file = writeWideFile(table, table.paths().incoming() + "data/rows.parquet");
        InMemoryCatalog catalog = new InMemoryCatalog();
        catalog.initialize("client", Map.of());
        catalog.createNamespace(Namespace.of("default"));
        Table own = catalog.buildTable(
                        TableIdentifier.of("default", "t"),
                        new org.apache.iceberg.Schema(Types.NestedField.required(1, "id", Types.LongType.get())))
                .withLocation(store.uriOf(table.paths().incoming()))
                .create();
        own.newFastAppend()
                .appendFile(DataFiles.builder(own.spec())
                        .withPath(store.uriOf(file.location()))
                        .withFileSizeInBytes(file.size())
                        .withRecordCount(file.rows())
                        .build())
                .commit();
        Snapshot snapshot = own.currentSnapshot();
        for (String path : List.of(
                snapshot.manifestListLocation(),
                snapshot.allManifests(own.io()).getFirst().path())) {
            try (InputStream in = own.io().newInputFile(path).newStream()) {
                objects.put(path.substring(store.uriOf("").length()), in.readAllBytes());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        List<MetadataUpdate> updates = List.of(
                new MetadataUpdate.AddSnapshot(snapshot),
                MetadataUpdateParser.fromJson(
                        "{\"action\": \"set-snapshot-ref\", \"ref-name\": \"main\", \"type\": \"branch\", \"snapshot-id\": "
                                + snapshot.snapshotId() + "}"));
        return JsonUtil.parse(
                UpdateTableRequestParser.toJson(new UpdateTableRequest(List.of(), updates)), json -> json);
    }
}
