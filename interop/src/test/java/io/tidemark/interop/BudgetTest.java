package io.tidemark.interop;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.NewFollowers;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.imports.NewPartitions;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.parquet.FooterPacks;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.iceberg.transfer.ImportRequest;
import io.tidemark.iceberg.transfer.Importer;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.store.Capabilities;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What all nodes together read of wide files such as Spark writes, counted in requests and bytes. */
@Tag("slow")
class BudgetTest {
    private static final MessageType FIELDS = MessageTypeParser.parseMessageType("""
            message spark_schema {
              optional binary id (STRING) = 1;
              optional int96 at = 2;
              optional binary payload (STRING) = 3;
              optional binary postcode (STRING) = 4;
            }""");
    private static final Schema SCHEMA = new Schema(
            optional(1, "id", Types.StringType.get()),
            optional(2, "at", Types.TimestampType.withZone()),
            optional(3, "payload", Types.StringType.get()),
            optional(4, "postcode", Types.StringType.get()));
    private static final MessageType POSTCODE_NEAR_THE_ID = new MessageType(
            FIELDS.getName(),
            Stream.of("id", "at", "postcode", "payload").map(FIELDS::getType).toList());
    private static final int FILES = 3;
    private static final int ROW_GROUPS = 5;
    private static final int ROWS = 6000;
    private static final int PAYLOAD_BYTES = 4000;
    private static final long FOOTER_READ = 32 << 10;
    private static final String ON_S3 = "as-if-on-s3/";
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private record WideFile(Path path, long size, long idBytes, long postcodeBytes) {
        String uri() {
            return path.toUri().toString();
        }
    }

    private record Cost(long looks, long reads, long bytes) {}

    @TempDir
    static Path folder;

    private static final List<WideFile> WIDE = new ArrayList<>();
    private static final List<WideFile> GROUPED = new ArrayList<>();
    private static Path lake;
    private static RestCatalogServer catalog;
    private static SystemScheduler scheduler;

    private final AtomicLong looks = new AtomicLong();
    private final AtomicLong reads = new AtomicLong();
    private final AtomicLong bytes = new AtomicLong();
    private final ImportPolicy policy = new ImportPolicy(List.of(lake.toUri()), List.of());

    @TempDir
    Path storeFolder;

    private IcebergSources sources;
    private NodeContext node;
    private Server server;
    private Worker worker;

    @BeforeAll
    static void writeTheLake() throws IOException {
        lake = Files.createDirectories(folder.resolve("lake")).toRealPath();
        scheduler = new SystemScheduler();
        catalog = new RestCatalogServer(folder.resolve("catalog"), lake.toString());
        for (int i = 0; i < FILES; i++) {
            WIDE.add(write("wide/" + i + ".parquet", i, true));
        }
        for (int i = 0; i < 8; i++) {
            GROUPED.add(write(ON_S3 + "grouped/" + i + ".parquet", i, true, POSTCODE_NEAR_THE_ID, 1500, ROW_GROUPS));
        }
        createSource("source", WIDE);
        createSource("grouped", GROUPED);
    }

    private static void createSource(String name, List<WideFile> files) throws IOException {
        try (RESTCatalog client = StockClients.connect("lake", catalog.uri(), Map.of())) {
            Table source = client.createTable(TableIdentifier.of("db", name), SCHEMA);
            AppendFiles append = source.newAppend();
            files.forEach(file -> append.appendFile(DataFiles.builder(source.spec())
                    .withPath(file.uri())
                    .withFileSizeInBytes(file.size)
                    .withRecordCount(ROWS)
                    .build()));
            append.commit();
        }
    }

    @AfterAll
    static void closeTheLake() throws IOException {
        catalog.close();
        scheduler.close();
    }

    @AfterEach
    void stop() {
        worker.close();
        server.close();
        sources.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"import", "follow", "commit"})
    void aTakeInReadsEachFooterOnceAndTwoBuildsTheirColumns(String way) {
        start(Duration.ofDays(1));
        takeIn(way);
        assertThat(spent()).isEqualTo(new Cost(FILES, FILES, FILES * FOOTER_READ));

        buildBothIndexes();
        Cost builds = spent();
        long columns = WIDE.stream()
                .mapToLong(file -> file.idBytes + file.postcodeBytes)
                .sum();
        // The worker has a cache of its own, so it reads each footer that only the server has seen.
        assertThat(builds.reads).isBetween(2L * FILES, 3L * FILES);
        assertThat(builds.bytes).isBetween(columns, columns + FILES * 4096);
    }

    @ParameterizedTest
    @ValueSource(strings = {"import", "follow", "commit"})
    void onS3TheWholeJobReadsEachFooterOnceAndEachRowGroupOnce(String way) {
        start(Duration.ofDays(1));
        takeIn(way, ON_S3 + "grouped", "grouped", GROUPED);

        buildBothTogether();

        Cost job = spent();
        assertThat(job.reads).isEqualTo(GROUPED.size() * (1L + ROW_GROUPS));
        assertThat(job.looks).isLessThanOrEqualTo(GROUPED.size());
    }

    @Test
    void buildsDoWithoutFootersThatAreLostOrDamaged() {
        start(Duration.ofDays(1));
        takeIn("import", ON_S3 + "grouped", "grouped", GROUPED);
        String id = server.table("t").id();
        FooterPacks.deleteOld(node.store(), scheduler.nowMillis());
        assertThat(FooterPacks.list(node.store(), id).values())
                .singleElement()
                .satisfies(pack -> node.store().put(pack.location(), new byte[99]));

        buildBothTogether();

        assertThat(spent().reads).isEqualTo(GROUPED.size() * (2L + ROW_GROUPS));
        assertThat(server.reader("t").verify("postcode", null).exact()).isTrue();
        FooterPacks.deleteOld(
                node.store(), scheduler.nowMillis() + Duration.ofDays(2).toMillis());
        assertThat(FooterPacks.list(node.store(), id)).isEmpty();
    }

    @Test
    void withItsBackgroundWorkTheJobReadsUnderAHundredthOfTheTable() {
        start(Duration.ofMillis(1));
        takeIn("import");
        buildBothIndexes();
        awaitSums();

        assertThat(spent().bytes)
                .isLessThan(WIDE.stream().mapToLong(WideFile::size).sum() / 100);
    }

    @Test
    void aFileThatNeitherItsPagesNorItsStoreGuardIsReadOnceForItsSums() throws IOException {
        WideFile file = write("unguarded/0.parquet", 9, false);
        WideFile onS3 = write(ON_S3 + "0.parquet", 9, false);
        start(Duration.ofMillis(1));
        create(List.of());
        commit("first", false, List.of(onS3, file));
        // Files get their sums in order.
        await().atMost(PATIENCE).until(() -> server.table("t").file(1).source().storedSums() != null);

        assertThat(spent().bytes).isBetween(file.size, file.size + 3 * FOOTER_READ);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitReadsItsFilesFooterAndKeys(boolean keyed) {
        start(Duration.ofDays(1));
        create(keyed ? List.of("id") : List.of());
        WideFile file = WIDE.getFirst();

        commit("first", true, List.of(file));

        assertThat(spent()).isEqualTo(new Cost(1, keyed ? 2 : 1, FOOTER_READ + (keyed ? file.idBytes : 0)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"import", "follow"})
    void aFileIsMappedOnFirstUseAndAgainIfItsMapIsDamaged(String way) {
        start(Duration.ofDays(1));
        takeIn(way);
        buildBothIndexes();
        assertThat(maps()).isEmpty();
        List<List<Object>> first = lookUp();
        await().atMost(PATIENCE).until(() -> lookUp().equals(first) && maps().size() == FILES);

        String damaged = maps().getFirst();
        node.store().put(damaged, new byte[9]);
        stop();
        start(Duration.ofDays(1));
        await().atMost(PATIENCE)
                .until(() -> lookUp().equals(first) && node.store().get(damaged).length > 9);
    }

    @Test
    void mapsAreMadeOnRequestAndGoWithTheirFiles() {
        start(Duration.ofDays(1));
        takeIn("import");
        assertThat(server.reader("t").mapFiles()).isEqualTo(FILES);
        assertThat(maps()).hasSize(FILES);
        spent();
        assertThat(server.reader("t").mapFiles()).isEqualTo(FILES);
        assertThat(spent().bytes).isZero();
        server.execute("t", new Clean(0L, true));
        String late = maps().getLast();

        server.execute("t", new Compact(false));
        server.execute("t", new Clean(0L, false));
        assertThat(maps()).isEmpty();
        node.store().put(late, new byte[9]);
        server.execute("t", new Clean(0L, true));
        assertThat(maps()).isEmpty();
    }

    private List<String> maps() {
        return node.store().list(server.table("t").paths().maps(), 100).stream()
                .map(ObjectInfo::location)
                .toList();
    }

    private List<List<Object>> lookUp() {
        List<List<Object>> rows = new ArrayList<>();
        try (Answer answer = server.reader("t").lookup("postcode", _ -> Condition.equalTo("N7"), ReadOptions.LATEST)) {
            answer.forEachRemaining(row -> rows.add(List.of(row)));
        }
        return rows;
    }

    /** On a new worker, which has no footer in its cache. */
    private void buildBothTogether() {
        worker.close();
        await().atMost(PATIENCE).until(() -> server.board().slots() == 0);
        for (String column : List.of("id", "postcode")) {
            server.execute("t", new CreateIndex(new IndexPlanned(column, column, List.of(column), null, 0)));
        }
        await().atMost(PATIENCE).until(() -> server.board().queued(Lane.BUILD) == 2);
        worker = new Worker(nodeOn(node.store(), node.settings()), "another", 1);
        worker.start();
        await().atMost(PATIENCE)
                .until(() -> server.index("t", "id").ready()
                        && server.index("t", "postcode").ready());
    }

    private void takeIn(String way) {
        takeIn(way, "wide", "source", WIDE);
    }

    private void takeIn(String way, String place, String source, List<WideFile> files) {
        switch (way) {
            case "import" ->
                new Importer(node, server, policy)
                        .run(
                                new ImportRequest(
                                        "t",
                                        List.of(lake.resolve(place).toUri().toString()),
                                        false,
                                        Map.of(),
                                        null,
                                        false),
                                Caller.PRESENT);
            case "follow" ->
                new NewFollowers(node, server)
                        .create("t", new SourceName("lake", "db." + source), Retention.DEFAULT, Caller.PRESENT);
            default -> {
                create(List.of());
                commit("first", false, files);
            }
        }
        await().atMost(PATIENCE).until(() -> server.table("t").files().live().files() == files.size());
    }

    private void create(List<String> key) {
        List<ColumnDefinition> columns = Stream.of("id", "at", "payload", "postcode")
                .map(name -> new ColumnDefinition(name, name.equals("at") ? "timestamptz" : "string", false))
                .toList();
        server.createTable(new TableDefinition("t", Schemas.create(columns, key), Retention.DEFAULT));
    }

    private void commit(String id, boolean upsert, List<WideFile> files) {
        TableState table = server.table("t");
        Commit commit =
                new Commit(id, List.of(), files.stream().map(WideFile::uri).toList(), upsert);
        new NewPartitions(node, server, policy).commit(table, commit, checked -> server.execute(table, checked));
    }

    private void buildBothIndexes() {
        for (String column : List.of("id", "postcode")) {
            server.execute("t", new CreateIndex(new IndexPlanned(column, column, List.of(column), null, 0)));
            await().atMost(PATIENCE).until(() -> server.index("t", column).ready());
        }
    }

    private void awaitSums() {
        await().atMost(PATIENCE)
                .until(() -> server.table("t")
                        .retainedFiles()
                        .allMatch(file -> file.source().blockSums() != null));
    }

    private Cost spent() {
        return new Cost(looks.getAndSet(0), reads.getAndSet(0), bytes.getAndSet(0));
    }

    /** Settling, which reads keys later, is no part of a commit. */
    private void start(Duration beforeSums) {
        ObjectStore store = new CountingTheLake(new FolderStore(storeFolder));
        Settings settings = Settings.DEFAULT.with(Map.of(
                "digest_millis", Long.toString(beforeSums.toMillis()),
                "settle_millis", "86400000",
                "upkeep_millis", "86400000"));
        sources = new IcebergSources(
                Map.of("lake", Map.of("type", "rest", "uri", catalog.uri())), store, policy, scheduler);
        node = nodeOn(store, settings);
        server = new Server(node, "server", policy);
        worker = new Worker(nodeOn(store, settings), "worker", 1);
        server.start();
        worker.start();
    }

    private NodeContext nodeOn(ObjectStore store, Settings settings) {
        return new NodeContext(
                        scheduler,
                        store,
                        new ReadCache(scheduler, 16 << 20),
                        (_, message, _) -> server.handle(message),
                        new SimpleMeterRegistry(),
                        settings)
                .following(sources);
    }

    private static WideFile write(String name, long seed, boolean pageChecksums) throws IOException {
        return write(name, seed, pageChecksums, FIELDS, ROWS, 1);
    }

    private static WideFile write(
            String name, long seed, boolean pageChecksums, MessageType fields, int rows, int rowGroups)
            throws IOException {
        Path path = lake.resolve(name);
        Files.createDirectories(path.getParent());
        Random random = new Random(seed);
        byte[] noise = new byte[PAYLOAD_BYTES];
        var writer = ExampleParquetWriter.builder(new LocalOutputFile(path))
                .withType(fields)
                .withRowGroupRowCountLimit(rows / rowGroups)
                .withCompressionCodec(CompressionCodecName.ZSTD)
                .withPageWriteChecksumEnabled(pageChecksums)
                .build();
        try (writer) {
            for (int i = 0; i < rows; i++) {
                random.nextBytes(noise);
                writer.write(new SimpleGroup(fields)
                        .append("id", new UUID(random.nextLong(), random.nextLong()).toString())
                        .append("at", new NanoTime(2_461_000, 1000L * random.nextInt(rowGroups == 1 ? 1 << 30 : 4)))
                        .append("payload", Base64.getEncoder().encodeToString(noise))
                        .append("postcode", "N" + random.nextInt(1000)));
            }
        }
        var chunks = writer.getFooter().getBlocks().getFirst().getColumns();
        return new WideFile(
                path,
                Files.size(path),
                chunks.get(0).getTotalSize(),
                chunks.get(3).getTotalSize());
    }

    private final class CountingTheLake extends ForwardingStore {
        CountingTheLake(ObjectStore inner) {
            super(inner);
        }

        @Override
        public Optional<ObjectInfo> stat(String location) {
            looks.addAndGet(isData(location) ? 1 : 0);
            return super.stat(location);
        }

        @Override
        public Capabilities capabilitiesOf(String location) {
            return location.contains(ON_S3) ? Capabilities.AWS : Capabilities.MEMORY;
        }

        @Override
        public byte[] get(String location) {
            byte[] whole = super.get(location);
            count(location, whole.length);
            return whole;
        }

        @Override
        public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
            count(slice.location(), slice.length());
            super.read(slice, etag, target, targetOffset);
        }

        private void count(String location, long length) {
            if (isData(location)) {
                reads.incrementAndGet();
                bytes.addAndGet(length);
            }
        }

        private static boolean isData(String location) {
            return location.startsWith(lake.toUri().toString()) && location.endsWith(".parquet");
        }
    }
}
