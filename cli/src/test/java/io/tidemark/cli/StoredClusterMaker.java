package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkClient;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.store.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.types.Types;

/** Has a node store each kind of object that outlasts a stop. */
final class StoredClusterMaker {
    static final int MANY_FILES = 1025;
    static final String SMALL_STEPS = "--set page_files=128";
    static final String SECOND_VERSION = "warehouse/db/parcels/metadata/v2.metadata.json";
    static final String PUT_ASIDE = "aside/v2.metadata.json";

    private static final long CENTURY_SECONDS = Duration.ofDays(36_500).toSeconds();
    private static final String SMALL_UNITS = "--set page_files=2 --set receipts_per_run=4 --set checkpoint_slots=8"
            + " --set upkeep_millis=3600000 --set digest_millis=100";
    private static final TableIdentifier SOURCE = TableIdentifier.of("db", "parcels");
    private static final Schema PARCELS = new Schema(
            List.of(required(1, "id", Types.LongType.get()), optional(2, "postcode", Types.StringType.get())),
            Set.of(1));
    private static final Schema POSITIONS =
            new Schema(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS);

    private final StoredCluster cluster;
    private final ObjectStore lake;
    private String url;
    private Shell shell;

    StoredClusterMaker(StoredCluster cluster) {
        this.cluster = cluster;
        this.lake = cluster.bucket("lake");
    }

    void make() throws IOException, InterruptedException {
        start("--data-store s3://data --data-store s3://lost " + SMALL_UNITS);
        followDelta("");
        cluster.stopNode();
        cluster.bucket("lost").delete(cluster.objects("lost"));
        cluster.runWithNoNode("retire-store s3://lost --store s3://main");
        cluster.runWithNoNode("restored s3://main");

        start(SMALL_UNITS);
        writeParcels();
        followIceberg();
        keepADroppedTable();
        cluster.stopNode();

        start(SMALL_STEPS + " --set open_tables=1 --set idle_millis=100");
        shell.ok("repair delta");
        importManyFiles();
        Site.eventually()
                .pollInterval(Duration.ofSeconds(2))
                .until(() -> !shell.ok("table show delta --json").json().hasNonNull("sequencer"));
        mapALargeFileAndBeginABuild();
        cluster.stopNode();
    }

    void makeLevelSix() throws IOException {
        start("--level-delay-seconds 1 --set upkeep_millis=3600000");
        Site.eventually().until(() -> cluster.objects("main").contains("catalog/@level/6"));
        shell.ok("table create runs id:long --key id --retain 36500d");
        shell.ok("table input runs --ignore-folders run");
        lake.put("runs/run=1/a.parquet", PlainFile.of(3, 3));
        shell.ok("write runs - --format csv", "id\n1\n");
        cluster.killNode();

        start("--set upkeep_millis=3600000");
        shell.ok("write runs - --format csv", "id\n2\n");
        shell.ok("clean runs --purge");
        followDelta(" --zone Europe/London");
        followAColumnWithADefault();
        importDoublesAsLongs();
        cluster.stopNode();
    }

    void makeLogsByTerms() throws IOException {
        String noUpkeep = "--set upkeep_millis=3600000";
        start("--feature-level 5 " + noUpkeep);
        shell.ok("table create sealed id:long --key id --retain 36500d");
        shell.ok("write sealed - --format csv", "id\n1\n");
        cluster.stopNode();

        start("--level-delay-seconds 1 " + noUpkeep);
        Site.eventually().until(() -> cluster.stateOf("sealed").header().level() == 6);
        shell.ok("write sealed - --format csv", "id\n2\n");
        shell.ok("table create trimmed id:long --key id --retain 36500d");
        shell.ok("write trimmed - --format csv", "id\n1\n");
        shell.ok("clean trimmed --purge");
        shell.ok("write trimmed - --format csv", "id\n2\n");
        cluster.killNode();

        start(noUpkeep);
        shell.ok("write trimmed - --format csv", "id\n3\n");
        // A start skips instants to the clock's microsecond, and snapshots get names only well behind that.
        long skippedToMillis = cluster.stateOf("trimmed").instant() / 1000;
        Site.eventually().until(() -> System.currentTimeMillis() > skippedToMillis + 10_000);
        followWithATail();
        cluster.killNode();
    }

    /** While no node ran, the source made two commits and expired all before the second. A checkpoint has that one, and the log a third. */
    void makePassedSteps() throws IOException {
        try (InMemoryCatalog catalog = sourceCatalog()) {
            Table source = catalog.createTable(SOURCE, PARCELS);
            LongConsumer append = id -> source.newAppend()
                    .appendFile(dataFile("file-" + (9 - id), Stream.<Object[]>of(new Object[] {id, "P" + id})))
                    .commit();
            append.accept(1);
            publish(source, 1);
            start("--set upkeep_millis=3600000");
            shell.ok("follow iceberg lake.db.parcels --retain 36500d");
            cluster.stopNode();

            String expiredList = source.currentSnapshot().manifestListLocation();
            append.accept(2);
            append.accept(3);
            source.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
            publish(source, 2);
            lake.delete(List.of(expiredList.substring("s3://lake/".length())));
            start("--set upkeep_millis=3600000");
            shell.ok("scan iceberg");
            shell.ok("clean iceberg --purge");
            append.accept(4);
            publish(source, 3);
            long last = source.currentSnapshot().snapshotId();
            Site.eventually()
                    .until(() -> cluster.stateOf("iceberg")
                                    .snapshots()
                                    .lastEntry()
                                    .getValue()
                                    .id()
                            == last);
            cluster.killNode();
        }
    }

    /** A checkpoint has stored and held markers. The last commit has an ignored row, and waits in the tail. */
    void makeLatestBy() throws IOException {
        start("--set upkeep_millis=3600000 --set receipts_per_run=800");
        shell.ok(
                "table create latest id:long at:long status:string --key id --latest-by at --retain 36500d --remember 36500d");
        shell.ok("write latest - --format csv", "id,at,status\n1,9,newest\n2,1,deleted\n");
        shell.ok(
                "delete latest - --format csv",
                IntStream.range(100, 400).mapToObj(id -> id + ",5\n").collect(Collectors.joining("", "id,at\n", "")));
        shell.ok("delete latest - --format csv", "id,at\n2,5\n");
        shell.ok("clean latest --purge");
        shell.ok("write latest - --format csv", "id,at,status\n1,4,late\n3,1,new\n");
        cluster.killNode();
    }

    /** The table's state has a sifted run and each kind of term. Its log ends with a change of retention, and the lake has a backup. */
    void makeTermsAndABackup() throws IOException {
        start("--set upkeep_millis=3600000 --set task_rows=8 --set file_rows=16 --set small_run_rows=8");
        shell.ok("table create notes id:long text:string attrs:map<string,string> --key id --retain 36000d");
        for (int file = 0; file < 8; file++) {
            shell.ok(
                    "write notes - --format jsonl",
                    IntStream.range(16 * file, 16 * file + 16)
                            .mapToObj(
                                    id -> "{\"id\": %1$d, \"text\": \"Note w%1$d\", \"attrs\": {\"ref\": \"r%1$d\"}}\n"
                                            .formatted(id))
                            .collect(Collectors.joining()));
        }
        shell.ok("index create notes attrs['ref'] --name ref");
        shell.ok("index create notes words(text) --name words");
        shell.ok("index create notes trigrams(lower(text)) --name trigrams");
        shell.ok("delete notes --key 5");
        shell.ok("compact notes --purge");
        shell.ok("clean notes --purge --retain 0s");
        shell.ok("backup s3://lake/backup");
        shell.ok("table alter notes --retain 36500d");
        cluster.killNode();
    }

    /** A purge leaves an encrypted checkpoint with pages. The source's last commit has two snapshots, of which the first is empty. */
    void makeLevelSeven() throws IOException {
        start("--set upkeep_millis=3600000 --set page_files=2");
        shell.ok("table create own id:long --key id --retain 36000d");
        shell.ok("index create own id");
        IntStream.rangeClosed(1, 6).forEach(id -> lake.put("own/" + id + ".parquet", PlainFile.of(id, id)));
        shell.ok("import own s3://lake/own");
        shell.ok("clean own --purge");
        shell.ok("table alter own --retain 36500d");
        try (InMemoryCatalog catalog = sourceCatalog()) {
            Table source = catalog.createTable(SOURCE, PARCELS);
            DataFile first = dataFile("first", Stream.<Object[]>of(new Object[] {1L, "P1"}));
            source.newAppend().appendFile(first).commit();
            publish(source, 1);
            shell.ok("follow iceberg lake.db.parcels --retain 36500d --index postcode --index id");

            Transaction overwrite = source.newTransaction();
            overwrite.newDelete().deleteFile(first).commit();
            overwrite
                    .newAppend()
                    .appendFile(dataFile("second", Stream.<Object[]>of(new Object[] {2L, "P2"})))
                    .commit();
            overwrite.commitTransaction();
            copyToTheLake(source, source.snapshot(source.currentSnapshot().parentId()));
            publish(source, 2);
            Site.eventually().until(() -> cluster.stateOf("iceberg").snapshots().size() == 3);
        }
        shell.ok("backup s3://lake/backup");
        cluster.killNode();
    }

    /** The table rests at its source's first version. The lake also has the files of a second, whose metadata is put aside. */
    void makeARestingSource() throws IOException {
        start("--set open_tables=1 --set idle_millis=100 --set upkeep_millis=3000");
        try (InMemoryCatalog catalog = sourceCatalog()) {
            Table source = catalog.createTable(SOURCE, PARCELS);
            LongConsumer append = id -> source.newAppend()
                    .appendFile(dataFile("file-" + id, Stream.<Object[]>of(new Object[] {id, "P" + id})))
                    .commit();
            append.accept(1);
            publish(source, 1);
            shell.ok("follow iceberg lake.db.parcels --retain 36500d --index postcode");
            shell.ok("index status iceberg postcode --wait");
            Site.eventually()
                    .until(() ->
                            cluster.objects("main").stream().anyMatch(name -> name.matches("catalog/@agenda/.*@.*")));
            cluster.stopNode();

            append.accept(2);
            publish(source, 2);
            lake.put(PUT_ASIDE, lake.get(SECOND_VERSION));
            lake.delete(List.of(SECOND_VERSION));
        }
    }

    /** So few keys wait for the table's upkeep, which does not come. */
    private void followWithATail() throws IOException {
        try (InMemoryCatalog catalog = sourceCatalog()) {
            Table source = catalog.createTable(SOURCE, PARCELS);
            DataFile first = dataFile("first", LongStream.range(0, 5).mapToObj(id -> new Object[] {id, "P" + id}));
            source.newAppend().appendFile(first).commit();
            publish(source, 1);
            shell.ok("follow iceberg lake.db.parcels --retain 36500d");
            shell.ok("index status iceberg tidemark_key --wait");

            source.newRowDelta()
                    .addRows(dataFile("second", Stream.<Object[]>of(new Object[] {1L, "moved"})))
                    .addDeletes(deletes("keys", PARCELS.select("id"), 1L)
                            .ofEqualityDeletes(1)
                            .build())
                    .addDeletes(deletes("positions", POSITIONS, first.location(), 2L)
                            .ofPositionDeletes()
                            .build())
                    .commit();
            publish(source, 2);
            Site.eventually().until(() -> cluster.stateOf("iceberg").tail().keyCount() == 1);
        }
    }

    static HttpResponse<String> refuseMissingColumnsWithNoHeader(String url) throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                    HttpRequest.newBuilder(URI.create(url + "/v1/tables/settings/input"))
                            .header("Content-Type", "application/json")
                            .POST(BodyPublishers.ofString("{\"missing_columns\": \"refuse\"}"))
                            .build(),
                    BodyHandlers.ofString());
        }
    }

    private void followAColumnWithADefault() throws IOException {
        try (InMemoryCatalog catalog = sourceCatalog()) {
            Table source = catalog.buildTable(SOURCE, PARCELS)
                    .withProperty(TableProperties.FORMAT_VERSION, "3")
                    .create();
            source.newAppend()
                    .appendFile(dataFile("first", Stream.<Object[]>of(new Object[] {1L, "P1"})))
                    .commit();
            source.updateSchema()
                    .addColumn("rank", Types.IntegerType.get(), Expressions.lit(5))
                    .commit();
            publish(source, 1);
        }
        shell.ok("follow iceberg lake.db.parcels --retain 36500d");
        shell.ok("index create iceberg rank");
    }

    private void importDoublesAsLongs() {
        Schema doubles = new Schema(optional(1, "n", Types.DoubleType.get()));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(IcebergSchemas.columnsOf(doubles), bytes);
        writer.write(new Object[] {7.0});
        writer.finish("s3://lake/doubles.parquet");
        lake.put("doubles.parquet", bytes.toByteArray());
        shell.ok("table create numbers n:long --retain 36500d");
        shell.ok("import numbers s3://lake/doubles.parquet");
    }

    private static InMemoryCatalog sourceCatalog() {
        InMemoryCatalog catalog = new InMemoryCatalog();
        catalog.initialize("lake", Map.of("warehouse", "s3://lake/warehouse"));
        catalog.createNamespace(SOURCE.namespace());
        return catalog;
    }

    private void start(String options) throws IOException {
        url = cluster.startNode(options);
        shell = cluster.shell(url);
    }

    private void followDelta(String options) throws IOException {
        Path example = Path.of("../examples/delta");
        try (Stream<Path> files = Files.walk(example)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                lake.put("delta/" + example.relativize(file), Files.readAllBytes(file));
            }
        }
        shell.ok("follow delta --delta s3://lake/delta --retain 36500d" + options);
        shell.ok("index create delta postcode");
    }

    private void writeParcels() {
        try (TidemarkClient client =
                TidemarkClient.builder(List.of(URI.create(url))).build()) {
            // The command cannot set how long request ids are remembered.
            client.post(
                    "/v1/tables",
                    Map.of(
                            "name",
                            "parcels",
                            "columns",
                            List.of(Map.of("name", "id", "type", "long"), Map.of("name", "postcode", "type", "string")),
                            "key",
                            List.of("id"),
                            "retain_seconds",
                            CENTURY_SECONDS,
                            "request_seconds",
                            CENTURY_SECONDS,
                            "erase_seconds",
                            CENTURY_SECONDS));
            client.table("parcels").markGuessed(List.of("id"));
        }
        shell.ok("index create parcels id");
        shell.ok("index create parcels lower(postcode) --name covering --include id");
        for (int step = 0; step < 12; step++) {
            shell.ok(
                    "write parcels - --format csv --request-id step" + step,
                    "id,postcode\n%d,P%d\n".formatted(step % 4, step));
        }
        shell.ok("delete parcels --key 0");
        shell.ok("delete parcels --column postcode P9 --request-id deletion");
        shell.ok("clean parcels");
    }

    private void followIceberg() throws IOException {
        try (InMemoryCatalog catalog = sourceCatalog()) {
            Table source = catalog.createTable(SOURCE, PARCELS);
            DataFile first = dataFile("first", LongStream.range(0, 1000).mapToObj(id -> new Object[] {id, "P" + id}));
            source.newAppend().appendFile(first).commit();
            publish(source, 1);
            shell.ok("follow iceberg lake.db.parcels --retain 36500d");
            shell.ok("index status iceberg tidemark_key --wait");
            shell.ok("index create iceberg postcode");

            source.newRowDelta()
                    .addRows(dataFile("second", Stream.<Object[]>of(new Object[] {1L, "moved"})))
                    .addDeletes(deletes("keys", PARCELS.select("id"), 1L)
                            .ofEqualityDeletes(1)
                            .build())
                    .addDeletes(deletes("positions", POSITIONS, first.location(), 2L)
                            .ofPositionDeletes()
                            .build())
                    .commit();
            publish(source, 2);
            shell.ok("index verify iceberg postcode");
        }
    }

    private DataFile dataFile(String name, Stream<Object[]> rows) {
        ParquetSource file = write(name, PARCELS, rows);
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(file.location())
                .withFileSizeInBytes(file.size())
                .withRecordCount(file.rows())
                .build();
    }

    private FileMetadata.Builder deletes(String name, Schema schema, Object... row) {
        ParquetSource file = write(name, schema, Stream.<Object[]>of(row));
        return FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                .withPath(file.location())
                .withFileSizeInBytes(file.size())
                .withRecordCount(file.rows());
    }

    private ParquetSource write(String name, Schema schema, Stream<Object[]> rows) {
        String key = "warehouse/db/parcels/data/" + name + ".parquet";
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(IcebergSchemas.columnsOf(schema), bytes);
        rows.forEach(writer::write);
        ParquetSource file = writer.finish("s3://lake/" + key);
        lake.put(key, bytes.toByteArray());
        return file;
    }

    /** Copies the table's metadata to where a Hadoop catalog looks for it. */
    private void publish(Table source, int version) throws IOException {
        copyToTheLake(source, source.currentSnapshot());
        String metadata = TableMetadataParser.toJson(
                ((HasTableOperations) source).operations().current());
        lake.put("warehouse/db/parcels/metadata/v" + version + ".metadata.json", metadata.getBytes(UTF_8));
    }

    private void copyToTheLake(Table source, Snapshot snapshot) throws IOException {
        for (String location : Stream.concat(
                        Stream.of(snapshot.manifestListLocation()),
                        snapshot.allManifests(source.io()).stream().map(ManifestFile::path))
                .toList()) {
            try (InputStream file = source.io().newInputFile(location).newStream()) {
                lake.put(location.substring("s3://lake/".length()), file.readAllBytes());
            }
        }
    }

    private void keepADroppedTable() throws IOException, InterruptedException {
        shell.ok("table create dropped id:long");
        shell.ok("write dropped - --format csv", "id\n1\n");
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest drop = HttpRequest.newBuilder(URI.create(url + "/iceberg/v1/namespaces/default/tables/dropped"))
                    .DELETE()
                    .build();
            assertThat(http.send(drop, BodyHandlers.discarding()).statusCode()).isEqualTo(204);
        }
    }

    private void importManyFiles() {
        IntStream.range(0, MANY_FILES)
                .parallel()
                .forEach(id -> lake.put("many/" + id + ".parquet", PlainFile.of(id, id)));
        shell.ok("table create unfinished id:long");
        lake.put("many/5.parquet", new byte[100]);
        shell.fails(2, "import unfinished s3://lake/many", "5.parquet");
        lake.put("many/5.parquet", PlainFile.of(5, 5));
        shell.ok("import many s3://lake/many");
        shell.ok("index create many id");
        shell.ok("clean many");
    }

    private void mapALargeFileAndBeginABuild() {
        byte[] large = PlainFile.of(1, 600_000);
        // Zeros take no room in the saved file.
        Arrays.fill(large, 1000, large.length - 1000, (byte) 0);
        lake.put("large.parquet", large);
        shell.ok("import large s3://lake/large.parquet");
        shell.ok("repair large --digest");
        shell.ok("map large");
        shell.ok("index create large id --max-rows-per-second 1 --detach");
    }
}
