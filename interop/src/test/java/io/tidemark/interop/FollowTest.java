package io.tidemark.interop;

import static java.util.stream.Collectors.toSet;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Index;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.run.Layout;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.interop.source.Scrape;
import io.tidemark.interop.source.SourceFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PartitionUtil;
import org.assertj.core.util.Lists;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each kind of change to an Iceberg table, with Iceberg's own reader as the judge. */
@Tag("slow")
class FollowTest {
    private static final Schema SCHEMA = new Schema(
            required(1, "id", Types.IntegerType.get()),
            optional(2, "code", Types.StringType.get()),
            optional(3, "region", Types.StringType.get()));
    private static final PartitionSpec BY_REGION =
            PartitionSpec.builderFor(SCHEMA).identity("region").build();

    @TempDir
    static Path folder;

    private static RestCatalogServer catalog;
    private static RESTCatalog lake;
    private static TestCluster cluster;
    private static int tables;

    private String name;
    private Table source;
    private SourceFiles files;
    private double comparisonsAtStart;

    @BeforeAll
    static void start() throws IOException {
        catalog = new RestCatalogServer(
                folder.resolve("catalog"), folder.resolve("lake/the warehouse").toString());
        lake = StockClients.connect("lake", catalog.uri(), Map.of());
        Path rest = catalog.restProperties(folder.resolve("rest.properties"));
        Path jdbc = catalog.jdbcProperties(folder.resolve("jdbc.properties"));
        Path lazy = Files.writeString(
                folder.resolve("lazy.properties"), Files.readString(rest) + "snapshot-loading-mode=refs\n");
        // As a Windows editor saves lines that were copied from Spark's configuration.
        Path folders = Files.writeString(
                folder.resolve("folders.properties"),
                "\uFEFFspark.sql.catalog.folders.type hadoop \r\nspark.sql.catalog.folders.warehouse="
                        + folder.resolve("lake/hadoop") + "\r\n");
        cluster = new TestCluster(
                folder,
                "cluster",
                options -> options.catalog("rest", rest)
                        .catalog("jdbc", jdbc)
                        .catalog("folders", folders)
                        .catalog("lazy", lazy));
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
        lake.close();
        catalog.close();
    }

    @BeforeEach
    void nameTheTable(TestInfo test) {
        name = test.getTestMethod().orElseThrow().getName() + ++tables;
    }

    @AfterEach
    void dropIt() {
        catalog.setAwayForFollowers(false);
        catalog.setAwayForFullLoads(false);
        catalog.restrictReads(null);
        cluster.client.tableNames().forEach(table -> cluster.client.table(table).drop());
    }

    @ParameterizedTest
    @ValueSource(strings = {"rest", "jdbc"})
    void appendsOverwritesAndDroppedPartitionsAreSeenAtOnce(String kind) throws Exception {
        create(2);
        DataFile first = append(0, 10, "north");
        assertThat(cluster.command("follow", name, kind + ".db." + name)).contains("10 stored rows in 1 file");
        buildIndexes();
        append(10, 20, "south");
        check();
        source.newOverwrite()
                .deleteFile(first)
                .addFile(files.data(rows(0, 5, "north")))
                .commit();
        source.newDelete()
                .deleteFromRowFilter(Expressions.equal("region", "south"))
                .commit();
        source.updateProperties()
                .set(TableProperties.MANIFEST_MIN_MERGE_COUNT, "2")
                .commit();
        append(30, 40, "north");
        append(40, 50, "north");
        source.rewriteManifests().clusterBy(_ -> 1).commit();
        append(20, 30, null);
        checkEverySnapshot();
        assertThat(cluster.client.table(name).info().follows().snapshotId()).isEqualTo(current());
        assertThat(fullComparisons()).isEqualTo(comparisonsAtStart + 1);
    }

    @Test
    void aRenamedSourceIsFollowedWithTheSameIndexes() throws Exception {
        create(2);
        append(0, 10, "north");
        follow();
        long plan = index("id").status().planInstant();
        TableIdentifier renamed = TableIdentifier.of("db", name + "_renamed");
        catalog.rename(TableIdentifier.of("db", name), renamed);
        lake.createTable(TableIdentifier.of("db", name + "_other"), SCHEMA);
        source = lake.loadTable(renamed);
        append(10, 20, "south");
        assertFails(ErrorCode.NOT_READY, name, () -> lookUp("id", 11, Read.latest()));

        assertFails(ErrorCode.REFUSED, "UUID", () -> cluster.client.table(name).setSource("db." + name + "_other"));
        assertFails(
                ErrorCode.NOT_FOUND, "absent", () -> cluster.client.table(name).setSource("db.absent"));
        assertFails(
                ErrorCode.INVALID,
                "namespace.name",
                () -> cluster.client.table(name).setSource("bare"));
        assertThat(cluster.command("table", "alter", name, "--source", renamed.toString()))
                .contains("now follows");

        checkEverySnapshot();
        assertThat(index("id").status().planInstant()).isEqualTo(plan);
        assertThat(cluster.client.table(name).setRetention(Duration.ofDays(2)).retainSeconds())
                .isEqualTo(172_800);
    }

    @Test
    void aNewVariantIsNullInOlderRows() {
        create(3);
        append(0, 10, "north");
        follow();
        source.updateSchema().addColumn("odd", Types.VariantType.get()).commit();
        assertThat(lookUp("id", 1, Read.latest().columns("code"))).containsExactly(List.of("c1"));
        assertThat(lookUp("id", 1, Read.latest()))
                .singleElement()
                .satisfies(row -> assertThat(row.getLast()).isNull());
        assertThat(lookUp("id", 1, Read.latest().columns("odd"))).containsExactly(Collections.singletonList(null));
        assertThat(index("id").verify().exact()).isTrue();
        source.updateSchema().deleteColumn("odd").commit();
        check();
    }

    @Test
    void aStructMayLoseItsLastFieldOrBeFlattened() {
        create(2);
        append(0, 10, "north");
        source.updateSchema()
                .addColumn("to", Types.StructType.of(optional(9, "town", Types.StringType.get())))
                .addColumn("extra", Types.StructType.of(optional(9, "a", Types.IntegerType.get())))
                .commit();
        follow();
        source.updateSchema().deleteColumn("extra.a").commit();
        assertThat(lookUp("id", 1, Read.latest())).hasSize(1);
        assertFails(
                ErrorCode.INVALID,
                "no fields",
                () -> cluster.client.table(name).download(Read.latest(), "application/vnd.apache.parquet"));
        lake.newReplaceTableTransaction(
                        TableIdentifier.of("db", name),
                        new Schema(optional(1, "to.town", Types.StringType.get())),
                        false)
                .commitTransaction();
        source.refresh();
        source.newAppend()
                .appendFile(files.data(List.<Object[]>of(new Object[] {"Leeds"})))
                .commit();
        assertThat(cluster.scan(name)).containsExactly(List.of("Leeds"));
    }

    @Test
    void aValueThatWasDeletedFromOneColumnIsAlsoDeletedFromTheNextKey() throws Exception {
        source = lake.createTable(TableIdentifier.of("db", name), SCHEMA);
        files = new SourceFiles(source);
        DataFile data = files.data(IntStream.range(0, 1000)
                .mapToObj(id -> new Object[] {id, id < 2 ? "hot" : "c" + id, id == 2 ? "hot" : "r" + id})
                .toList());
        source.newAppend().appendFile(data).commit();
        var table = cluster.client.follow(name, "rest", "db." + name, null);
        int live = 999;
        for (String key : List.of("code", "region")) {
            table.createIndex(IndexDefinition.of(key, key).layout(Layout.HASH)).awaitReady();
            source.newRowDelta()
                    .addDeletes(files.equalityDeletes(data, List.of(key), List.<Object[]>of(new Object[] {"hot"})))
                    .commit();
            assertThat(cluster.scan(name).size()).as(key).isEqualTo(--live);
            cluster.command("clean", name);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalityDeletesMayNameAStructsFieldEvenOneThatIsDropped(boolean indexed) {
        Types.StructType parcel = Types.StructType.of(
                optional(3, "number", Types.LongType.get()), optional(4, "note", Types.StringType.get()));
        source = lake.createTable(
                TableIdentifier.of("db", name),
                new Schema(required(1, "id", Types.IntegerType.get()), optional(2, "parcel", parcel)));
        files = new SourceFiles(source);
        DataFile data = files.data(IntStream.range(0, 1000)
                .mapToObj(id -> new Object[] {id, id == 0 ? null : Map.of("number", (long) id)})
                .toList());
        source.newAppend().appendFile(data).commit();
        cluster.client
                .follow(name, "rest", "db." + name, null)
                .createIndex(IndexDefinition.of("id", indexed ? "parcel.number" : "id")
                        .layout(Layout.HASH))
                .awaitReady();
        Consumer<Object> delete = key -> source.newRowDelta()
                .addDeletes(
                        files.equalityDeletes(data, List.of("parcel.number"), List.<Object[]>of(new Object[] {key})))
                .commit();
        delete.accept(Map.of("number", 1L));
        Read ids = Read.latest().columns("id");
        assertThat(cluster.scan(name, ids)).hasSize(999).doesNotContain(List.of("1"));
        assertThat(lookUp("id", 1L, ids)).isEmpty();
        assertThat(index("id").verify().exact()).isTrue();
        long sound = current();
        delete.accept(null);
        assertFails(ErrorCode.NOT_READY, "null in a struct", () -> cluster.scan(name));
        source.manageSnapshots().rollbackTo(sound).commit();
        source.updateSchema().deleteColumn("parcel.number").commit();
        cluster.client.follow("anew", "rest", "db." + name, null);
        assertThat(cluster.scan("anew", ids)).hasSize(999);
        await().ignoreExceptions().until(() -> cluster.scan(name, ids).size() == 999);
    }

    /** Iceberg tells the zeros apart, and passes over a NaN if the bounds of the other values do not meet. */
    @ParameterizedTest
    @CsvSource({"0.0, -0.0", "-0.0, 0.0", "NaN, NaN"})
    void anEqualityDeleteByZeroOrNaNTakesNoRowThatIcebergKeeps(double deleted, double kept) {
        source = lake.createTable(TableIdentifier.of("db", name), new Schema(optional(1, "x", Types.DoubleType.get())));
        files = new SourceFiles(source);
        DataFile data = DataFiles.builder(source.spec())
                .copy(files.data(List.of(new Object[] {kept}, new Object[] {-1.5})))
                .withMetrics(boundsOf(kept, -1.5))
                .build();
        source.newAppend().appendFile(data).commit();
        cluster.client.follow(name, "rest", "db." + name, null);
        Consumer<Double> delete = x -> source.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(source.spec())
                        .copy(files.equalityDeletes(data, List.of("x"), List.of(new Object[] {x}, new Object[] {7.5})))
                        .ofEqualityDeletes(1)
                        .withMetrics(boundsOf(x, 7.5))
                        .build())
                .commit();
        List<List<String>> left = List.of(List.of(String.valueOf(kept)));
        delete.accept(-1.5);
        assertThat(cluster.scan(name)).isEqualTo(left);

        delete.accept(deleted);

        assertThat(Lists.newArrayList(IcebergGenerics.read(source).build()))
                .extracting(row -> row.getField("x"))
                .containsExactly(kept);
        assertFails(ErrorCode.NOT_READY, "zero or NaN", () -> cluster.scan(name));
        source.newRewrite()
                .validateFromSnapshot(current())
                .deleteFile(data)
                .addFile(files.data(List.<Object[]>of(new Object[] {kept})))
                .commit();
        await().ignoreExceptions()
                .untilAsserted(() -> assertThat(cluster.scan(name)).isEqualTo(left));
    }

    private static Metrics boundsOf(double mayBeNaN, double number) {
        double first = Double.isNaN(mayBeNaN) ? number : mayBeNaN;
        return new Metrics(
                2L,
                null,
                Map.of(1, 2L),
                Map.of(1, 0L),
                null,
                Map.of(1, Conversions.toByteBuffer(Types.DoubleType.get(), Math.min(first, number))),
                Map.of(1, Conversions.toByteBuffer(Types.DoubleType.get(), Math.max(first, number))));
    }

    @Test
    void aNameMayHaveADotAndIdentifiersGetAHashIndex() throws Exception {
        source = lake.createTable(TableIdentifier.of("db", name + ".v1"), new Schema(SCHEMA.columns(), Set.of(1)));
        files = new SourceFiles(source);
        append(0, 10, "north");
        cluster.command("follow", name, "rest.db.`" + name + ".v1`");
        index("tidemark_key").awaitReady();
        assertThat(lookUp("tidemark_key", 1, Read.latest())).hasSize(1);
        for (String bad : List.of("db.`..`", "db.`a", "db..a", "`db.a`", "db.`a`b")) {
            assertFails(ErrorCode.INVALID, "backquotes", () -> cluster.client.follow("bad", "folders", bad, null));
        }
    }

    @Test
    void aCatalogThatShowsOneSnapshotCostsNoFullComparison() {
        create(2);
        DataFile first = append(0, 10, "north");
        follow();
        for (int id = 1; id <= 3; id++) {
            var both = source.newTransaction();
            both.newRowDelta()
                    .addDeletes(files.positionDeletes(Map.of(first, List.of(id))))
                    .addRows(files.data(rows(id, id + 1, "south")))
                    .commit();
            both.expireSnapshots()
                    .expireOlderThan(Long.MAX_VALUE)
                    .cleanupLevel(org.apache.iceberg.ExpireSnapshots.CleanupLevel.NONE)
                    .commit();
            both.commitTransaction();
            check();
        }
        assertThat(source.snapshots()).hasSize(1);
        assertThat(fullComparisons()).isEqualTo(comparisonsAtStart + 1);
    }

    @Test
    void aHadoopCatalogIsFollowedPastItsVersionHint() throws IOException {
        create(2);
        Path metadata = Files.createDirectories(folder.resolve("lake/hadoop/db/t/metadata"));
        Files.writeString(metadata.resolve("version-hint.text"), "1");
        for (int version = 1; version <= 2; version++) {
            append(version * 10, version * 10 + 10, "north");
            Files.writeString(
                    metadata.resolve("next"),
                    TableMetadataParser.toJson(
                            ((HasTableOperations) source).operations().current()));
            Files.move(metadata.resolve("next"), metadata.resolve("v" + version + ".metadata.json"));
            if (version == 1) {
                cluster.client.follow(name, "folders", "db.t", null);
            }
            assertThat(cluster.scan(name)).hasSize(version * 10);
        }
    }

    @Test
    void anEmptyTableOfTheFirstFormatCanBeFollowed() {
        create(1);
        follow();
        assertThat(cluster.scan(name)).isEmpty();
        DataFile twice = append(0, 10, "north");
        source.newFastAppend().appendFile(twice).commit();
        checkEverySnapshot();
        assertThat(cluster.scan(name)).hasSize(20);
    }

    @Test
    void positionDeletesApplyAndCanBeRewritten() {
        create(2);
        DataFile one = append(0, 10, "north");
        DataFile other = append(10, 20, "north");
        DeleteFile before = files.positionDeletes(Map.of(one, List.of(1), other, List.of(2, 99)));
        source.newRowDelta().addDeletes(before).commit();
        follow();
        check();
        DeleteFile after = files.positionDeletes(Map.of(one, List.of(3)));
        source.newRowDelta()
                .addDeletes(after)
                .addRows(files.data(rows(3, 4, "north")))
                .commit();
        check();
        source.newRewrite()
                .deleteFile(before)
                .deleteFile(after)
                .addFile(files.positionDeletes(Map.of(one, List.of(1, 3), other, List.of(2))), 4)
                .commit();
        check();
        assertThat(fullComparisons()).isEqualTo(comparisonsAtStart + 1);
    }

    @Test
    void deletionVectorsReplaceEachOther() {
        create(3);
        DataFile file = append(0, 10, "north");
        follow();
        DeleteFile first = files.deletionVector(file, List.of(1));
        source.newRowDelta().addDeletes(first).commit();
        source.newRowDelta()
                .validateFromSnapshot(current())
                .removeDeletes(first)
                .addDeletes(files.deletionVector(file, List.of(1, 7)))
                .commit();
        checkEverySnapshot();
        assertThat(cluster.scan(name)).hasSize(8);
        assertThat(fullComparisons()).isEqualTo(comparisonsAtStart + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void equalityDeletesKillOnlyOlderRowsOfTheirPartition(boolean indexed) {
        create(2);
        DataFile north = append(0, 2000, "north");
        append(0, 10, "south");
        cluster.client.follow(name, "rest", "db." + name, null);
        if (indexed) {
            buildIndexes();
        }
        long rewriteBegins = current();
        upsert(north, 1);
        upsert(north, 1);
        source.newRowDelta()
                .addDeletes(files.equalityDeletes(north, List.of("code"), List.<Object[]>of(new Object[] {null})))
                .commit();
        // The output keeps the old sequence number, so the deletes since then apply to it.
        source.newRewrite()
                .validateFromSnapshot(rewriteBegins)
                .dataSequenceNumber(source.snapshot(rewriteBegins).sequenceNumber())
                .deleteFile(north)
                .addFile(files.data(rows(0, 2000, "north").reversed()))
                .commit();
        if (!indexed) {
            buildIndexes();
        }
        source.updateSpec().removeField("region").commit();
        upsert(append(5000, 5001, "west"), 2);
        checkEverySnapshot();
        assertThat(lookUp("id", 2, Read.latest())).hasSize(1);
        assertThat(lookUp("id", 1, Read.latest())).hasSize(2);
    }

    @Test
    void aRollbackBringsRowsAndFilesBack() {
        create(2);
        DataFile north = append(0, 10, "north");
        DataFile south = append(10, 20, "south");
        upsert(north, 1);
        follow();
        long target = current();
        upsert(north, 2);
        source.newDelete().deleteFile(south).commit();
        long abandoned = current();
        check();
        source.manageSnapshots().rollbackTo(target).commit();
        check();
        upsert(north, 3);
        check();
        checkAt(target);
        checkAt(abandoned);
    }

    @Test
    void aCoveringIndexFollowsDeletesAndChangesOfItsColumns() {
        create(2);
        DataFile north = append(0, 10, "north");
        follow();
        cluster.client
                .table(name)
                .createIndex(IndexDefinition.of("covering", "code").including("id", "region"))
                .awaitReady();
        long beforeDelete = current();
        source.newRowDelta()
                .addDeletes(files.positionDeletes(Map.of(north, List.of(4))))
                .commit();
        assertThat(covered(Read.latest().columns("id", "region")))
                .containsExactly(List.of(1, "north"), List.of(7, "north"));
        assertThat(covered(Read.latest().columns("id").atSnapshot(beforeDelete)))
                .containsExactly(List.of(1), List.of(4), List.of(7));

        long planned = index("covering").status().planInstant();
        source.updateSpec().removeField("region").commit();
        source.updateSchema()
                .updateColumn("id", Types.LongType.get())
                .renameColumn("id", "number")
                .deleteColumn("region")
                .commit();
        assertThat(covered(Read.latest().columns("number"))).containsExactly(List.of(1L), List.of(7L));
        assertThat(index("covering").status().planInstant()).isEqualTo(planned);
        assertThat(index("covering").status().include()).startsWith("number");
    }

    private List<List<Object>> covered(Read read) {
        try (var rows = index("covering").lookup(Match.equalTo("c1"), read)) {
            List<List<Object>> found = new ArrayList<>();
            rows.forEach(row -> found.add(Arrays.asList(row)));
            assertThat(rows.stats().dataReads() + rows.stats().filesScanned()).isZero();
            return found;
        }
    }

    @Test
    void indexesOutliveAReplacementThatRetypesTheirColumn() {
        create(2);
        append(0, 10, "north");
        follow();
        Schema retyped = new Schema(
                SCHEMA.findField("id"), optional(2, "code", Types.IntegerType.get()), SCHEMA.findField("region"));

        lake.buildTable(TableIdentifier.of("db", name), retyped)
                .withPartitionSpec(
                        PartitionSpec.builderFor(retyped).identity("region").build())
                .replaceTransaction()
                .commitTransaction();
        source.refresh();
        source.newAppend()
                .appendFile(new SourceFiles(source).data(List.<Object[]>of(new Object[] {1, 501, "south"})))
                .commit();

        assertThat(lookUp("id", 1, Read.latest())).containsExactly(List.of("1", "501", "south"));
        index("code").awaitReady();
        assertThat(lookUp("code", 501, Read.latest())).containsExactly(List.of("1", "501", "south"));
    }

    @Test
    void aReplacementThatRetypesAColumnExpiresTheSnapshotsBeforeIt() {
        create(2);
        append(0, 10, "abcd");
        follow();
        long before = cluster.client.table(name).info().instant();
        Schema retyped = new Schema(
                SCHEMA.findField("id"), SCHEMA.findField("code"), optional(3, "region", Types.BinaryType.get()));

        lake.buildTable(TableIdentifier.of("db", name), retyped)
                .replaceTransaction()
                .commitTransaction();

        assertThat(lookUp("id", 1, Read.latest())).isEmpty();
        assertFails(ErrorCode.EXPIRED, "", () -> lookUp("id", 1, Read.latest().at(before)));
    }

    @Test
    void indexesOutliveRenamedAndWidenedColumns() {
        create(2);
        DataFile north = append(0, 10, "north");
        follow();
        source.newRowDelta()
                .addDeletes(files.equalityDeletes(north, List.of("id"), List.<Object[]>of(new Object[] {4})))
                .commit();
        source.updateSchema()
                .updateColumn("id", Types.LongType.get())
                .makeColumnOptional("id")
                .renameColumn("code", "postcode")
                .addColumn("weight", Types.FloatType.get())
                .commit();
        source.newAppend()
                .appendFile(files.data(List.of(
                        new Object[] {1L << 40, "c1", "north", 1.5f}, new Object[] {null, "c2", "north", null})))
                .commit();
        assertThat(lookUp("id", 1L << 40, Read.latest()))
                .containsExactly(List.of("1099511627776", "c1", "north", "1.5"));
        assertThat(lookUp("id", 3L, Read.latest().columns("postcode"))).containsExactly(List.of("c0"));
        assertThat(index("code").status().columns()).containsExactly("postcode");
        check();

        cluster.client
                .table(name)
                .createIndex(IndexDefinition.of("weight", "weight"))
                .awaitReady();
        source.updateSchema()
                .updateColumn("weight", Types.DoubleType.get())
                .deleteColumn("postcode")
                .commit();
        assertThat(cluster.scan(name)).containsExactlyInAnyOrderElementsOf(expected(IcebergGenerics.read(source)));
        index("weight").awaitReady();
        assertThat(lookUp("weight", 1.5, Read.latest())).hasSize(1);
        assertThatThrownBy(() -> lookUp("code", "c1", Read.latest()))
                .hasMessageContaining("dropped the column 'postcode'");
    }

    @Test
    void timesAndFixedBytesAreReadAsStored() throws IOException {
        create(3);
        source.updateSchema()
                .addColumn("due", Types.TimeType.get())
                .addColumn("digest", Types.FixedType.ofLength(2))
                .commit();
        Record row = org.apache.iceberg.data.GenericRecord.create(source.schema())
                .copy(Map.of(
                        "id", 1, "region", "north", "due", java.time.LocalTime.of(0, 1), "digest", new byte[] {1, 2}));
        var writer = org.apache.iceberg.parquet.Parquet.writeData(
                        source.io().newOutputFile(source.location() + "/data/odd.parquet"))
                .forTable(source)
                .withPartition(DataFiles.data(source.spec(), "region=north"))
                .createWriterFunc(org.apache.iceberg.data.parquet.GenericParquetWriter::create)
                .<Record>build();
        try (writer) {
            writer.write(row);
        }
        source.newAppend().appendFile(writer.toDataFile()).commit();
        follow();
        try (Rows rows = index("id").lookup(Match.equalTo(1), Read.latest().columns("due", "digest"));
                RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            assertThat(rows.stream().findFirst().orElseThrow()).containsExactly(60_000_000L, new byte[] {1, 2});
            assertThat(tidemark.loadTable(TableIdentifier.of("default", name))
                            .newScan()
                            .filter(Expressions.equal("due", "00:01:00"))
                            .planFiles())
                    .hasSize(1);
        }
    }

    @Test
    void filesThatLackAColumnHaveItsDefaultAndAreNotIndexedAgain() throws IOException {
        create(3);
        append(0, 10, "north");
        follow();
        long first = current();
        source.updateSchema()
                .addColumn("rank", Types.IntegerType.get(), Expressions.lit(5))
                .addColumn(
                        "due",
                        Types.DateType.get(),
                        Expressions.lit("2027-01-05").to(Types.DateType.get()))
                .addColumn("note", Types.StringType.get(), Expressions.lit(""))
                .commit();
        files = new SourceFiles(source);
        source.newAppend()
                .appendFile(files.data(List.<Object[]>of(new Object[] {10, "c1", "north", null, null, "x"})))
                .commit();
        check();
        cluster.client
                .table(name)
                .createIndex(IndexDefinition.of("rank", "rank"))
                .awaitReady();
        source.updateSchema().updateColumn("rank", Types.LongType.get()).commit();

        assertThat(lookUp("rank", 5, Read.latest()))
                .hasSize(10)
                .contains(List.of("1", "c1", "north", "5", "2027-01-05", ""));
        assertThat(lookUp("rank", 5, Read.latest().atSnapshot(first))).hasSize(10);
        assertThat(rowsServed(Expressions.equal("rank", 5))).hasSize(10);
        assertThat(index("rank").verify().exact()).isTrue();
        assertThat(fullComparisons()).isEqualTo(comparisonsAtStart + 1);
    }

    @Test
    void aPartitionOfNullsDoesNotHaveTheDefault() throws IOException {
        create(3);
        mapNames();
        redefine(defaulted("region", "none"), false);
        addMigrated(7, "region=__HIVE_DEFAULT_PARTITION__");
        addMigrated(1, "region=__HIVE_DEFAULT_PARTITION__");
        follow();
        assertThat(cluster.scan(name))
                .hasSize(2)
                .allMatch(row -> !"none".equals(row.get(2)) && !"old".equals(row.get(2)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotOfAnotherDefaultIsNotAnsweredByTodaysIndex(boolean rolledBack) throws IOException {
        create(3);
        append(0, 10, "north");
        source.updateSchema()
                .addColumn("service", Types.StringType.get(), Expressions.lit("standard"))
                .commit();
        files = new SourceFiles(source);
        source.newAppend()
                .appendFile(files.data(List.<Object[]>of(new Object[] {10, "c1", "north", "standard"})))
                .commit();
        long defaulted = current();
        follow();
        redefine(defaulted("service", null), true);
        source.newAppend()
                .appendFile(files.data(List.<Object[]>of(new Object[] {11, "c1", "north", "express"})))
                .commit();
        cluster.client
                .table(name)
                .createIndex(IndexDefinition.of("service", "service"))
                .awaitReady();
        if (rolledBack) {
            source.manageSnapshots().setCurrentSnapshot(defaulted).commit();
        }
        check();

        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            assertThat(tidemark.loadTable(TableIdentifier.of("default", name))
                            .newScan()
                            .useSnapshot(defaulted)
                            .filter(Expressions.equal("service", "standard"))
                            .planFiles())
                    .hasSize(2);
        }
        source.newAppend().commit();
        check();
        assertFails(
                ErrorCode.EXPIRED,
                "expired",
                () -> lookUp("service", "standard", Read.latest().atSnapshot(defaulted)));
    }

    @ParameterizedTest
    @CsvSource({"timestamp, 2027-01-05T00:00", "timestamp_ns, 1799107200000000000"})
    void aDateThatIsPromotedIsItsMidnight(String type, String midnight) {
        create(3);
        source.updateSchema().addColumn("day", Types.DateType.get()).commit();
        source.newAppend()
                .appendFile(new SourceFiles(source)
                        .data(List.<Object[]>of(new Object[] {1, "c1", "north", java.time.LocalDate.of(2027, 1, 5)})))
                .commit();
        follow();
        long dated = current();
        cluster.client.table(name).createIndex(IndexDefinition.of("day", "day")).awaitReady();
        redefine(
                field -> field.name().equals("day")
                        ? optional(field.fieldId(), "day", Types.fromPrimitiveString(type))
                        : field,
                false);

        assertThat(cluster.scan(name).getFirst().getLast()).startsWith(midnight);
        index("day").awaitReady();
        assertThat(lookUp("day", midnight, Read.latest().atSnapshot(dated))).hasSize(1);
    }

    private static UnaryOperator<Types.NestedField> defaulted(String column, @Nullable String value) {
        return field -> !field.name().equals(column)
                ? field
                : Types.NestedField.optional(column)
                        .withId(field.fieldId())
                        .ofType(field.type())
                        .withInitialDefault(value == null ? null : Expressions.lit(value))
                        .build();
    }

    /** As only a replacement, or another library, can. */
    private void redefine(UnaryOperator<Types.NestedField> change, boolean emptied) {
        var operations = ((HasTableOperations) source).operations();
        TableMetadata before = operations.refresh();
        Schema schema =
                new Schema(before.schema().columns().stream().map(change).toList());
        TableMetadata.Builder after = TableMetadata.buildFrom(before).setCurrentSchema(schema, before.lastColumnId());
        operations.commit(before, (emptied ? after.removeRef("main") : after).build());
        source.refresh();
    }

    @Test
    void migratedFilesAreReadByTheNameMappingAndTheirPartition() throws IOException {
        create(2);
        source.updateProperties()
                .set(TableProperties.DEFAULT_NAME_MAPPING, NameMappingParser.toJson(MappingUtil.create(SCHEMA)))
                .commit();
        addMigrated(7, "region=north");
        follow();
        source.updateSchema().renameColumn("code", "postcode").commit();
        assertThat(lookUp("code", "c1", Read.latest())).containsExactly(List.of("7", "c1", "north"));
    }

    @Test
    void aColumnThatTheNameMappingGainsIsReadFromOldFiles() throws IOException {
        create(2);
        source.updateProperties()
                .set(
                        TableProperties.DEFAULT_NAME_MAPPING,
                        NameMappingParser.toJson(MappingUtil.create(SCHEMA.select("id", "region"))))
                .commit();
        addMigrated(7, "region=north");
        follow();
        long unmapped = current();
        addMigrated(8, "region=north");
        assertThat(lookUp("code", "c1", Read.latest())).isEmpty();
        // Unlike a lookup, this has the second snapshot recorded. The last one that is recorded gets the new mapping.
        assertThat(index("code").verify().exact()).isTrue();
        mapNames();
        assertThat(lookUp("code", "c1", Read.latest()))
                .containsExactlyInAnyOrder(List.of("7", "c1", "north"), List.of("8", "c1", "north"));
        assertFails(
                ErrorCode.EXPIRED,
                "expired",
                () -> cluster.scan(name, Read.latest().atSnapshot(unmapped)));
    }

    @Test
    void aPartitionsValueBeatsTheFiles() throws IOException {
        create(2);
        mapNames();
        addMigrated(1, "region=north");
        addMigrated(2, "region=__HIVE_DEFAULT_PARTITION__");
        for (String partition : List.of("region=south", "region=__HIVE_DEFAULT_PARTITION__")) {
            source.newAppend()
                    .appendFile(DataFiles.builder(source.spec())
                            .copy(files.data(rows(3, 4, "old")))
                            .withPartitionPath(partition)
                            .build())
                    .commit();
        }
        follow();
        try (Rows rows = cluster.client.table(name).scan(Read.latest().columns("region"))) {
            assertThat(rows.stream().map(row -> row[0])).containsExactlyInAnyOrder("north", null, "south", null);
        }
    }

    @Test
    void partitionsOfEveryTypeGiveTheirValues() {
        Schema schema = new Schema(
                optional(1, "a", Types.FloatType.get()),
                optional(2, "b", Types.DoubleType.get()),
                optional(3, "c", Types.DecimalType.of(12, 9)),
                optional(4, "d", Types.DateType.get()),
                optional(5, "e", Types.TimestampType.withZone()),
                optional(6, "f", Types.BinaryType.get()),
                optional(7, "g", Types.UUIDType.get()),
                optional(8, "h", Types.BooleanType.get()),
                optional(9, "i", Types.StringType.get()));
        PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
        schema.columns().forEach(column -> spec.identity(column.name()));
        source = lake.createTable(TableIdentifier.of("db", name), schema, spec.build());
        Object[] row = {
            0.1f,
            Double.NaN,
            new BigDecimal("0.000000001"),
            LocalDate.of(12_000, 1, 1),
            Instant.parse("1969-12-31T23:59:59.999999Z"),
            new byte[] {0, -1},
            new UUID(-1, 1),
            false,
            ""
        };
        source.newAppend()
                .appendFile(new SourceFiles(source).data(List.<Object[]>of(row)))
                .commit();
        cluster.client.follow(name, "rest", "db." + name, null);
        try (Rows rows = cluster.client.table(name).scan(Read.latest())) {
            assertThat(rows.stream().findFirst().orElseThrow()).containsExactly(row);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMovedSourceIsReadInItsNewPlace(boolean commitsFirst) throws IOException {
        create(2);
        DataFile original = append(0, 10, "north");
        Table old = source;
        String followed = name;
        publish(followed, 1, metadataText());
        cluster.client.follow(followed, "folders", "db." + followed, null);
        buildIndexes();

        name = followed + "moved";
        create(2);
        DataFile copy = append(0, 10, "north");
        name = followed;
        String copied = String.valueOf(current());
        if (commitsFirst) {
            source.rewriteManifests().clusterBy(_ -> 1).commit();
            source.newRowDelta()
                    .addDeletes(files.positionDeletes(Map.of(copy, List.of(1))))
                    .commit();
        }
        // A move keeps the table's id and its snapshots' ids.
        publish(
                followed,
                2,
                metadataText()
                        .replace(source.uuid().toString(), old.uuid().toString())
                        .replaceAll(
                                "(?<=:)" + copied,
                                String.valueOf(old.currentSnapshot().snapshotId())));
        assertThat(rowsServed(Expressions.equal("code", "c1"))).hasSize(commitsFirst ? 2 : 3);
        cluster.scan(name);
        old.io().deleteFile(original.location());
        check();
    }

    @ParameterizedTest
    @ValueSource(strings = {"overwrite", "gap"})
    void aNewFileOfAnOldPathAndSizeIsIndexedAgain(String how) throws IOException {
        create(1);
        mapNames();
        DataFile first = addMigrated(1, "region=north");
        follow();
        catalog.setAwayForFollowers(true);
        DataFile second = migrated(Path.of(first.location()), 2, "region=north");
        if (how.equals("overwrite")) {
            source.newOverwrite().deleteFile(first).addFile(second).commit();
        } else {
            source.newDelete().deleteFile(first).commit();
            source.newAppend().appendFile(second).commit();
            source.expireSnapshots()
                    .expireOlderThan(Long.MAX_VALUE)
                    .cleanupLevel(org.apache.iceberg.ExpireSnapshots.CleanupLevel.NONE)
                    .commit();
        }
        catalog.setAwayForFollowers(false);
        assertThat(lookUp("id", 2, Read.latest())).hasSize(1);
        assertThat(lookUp("id", 1, Read.latest())).isEmpty();
    }

    @Test
    void aReusedPathExpiresTheSnapshotsOfItsOldFile() throws IOException {
        create(2);
        mapNames();
        DataFile first = addMigrated(1, "region=north");
        cluster.client.follow(name, "rest", "db." + name, null);
        long old = current();
        source.newDelete().deleteFile(first).commit();
        source.newAppend()
                .appendFile(migrated(Path.of(first.location()), 2, "region=north"))
                .commit();
        assertThat(cluster.scan(name)).hasSize(1);
        buildIndexes();
        assertFails(
                ErrorCode.EXPIRED,
                "expired",
                () -> cluster.scan(name, Read.latest().atSnapshot(old)));
    }

    @Test
    void repairTakesNoFileForLostThatTheSourceHasCleanedUp() throws Exception {
        create(2);
        List<DataFile> old = List.of(append(0, 10, "north"), append(10, 20, "north"));
        follow();
        long then = current();
        append(20, 30, "south");
        old.forEach(file -> source.newDelete().deleteFile(file).commit());
        check();
        source.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        cluster.client.table(name).upkeep().repair();

        assertFails(ErrorCode.EXPIRED, "", () -> lookUp("id", 1, Read.latest().atSnapshot(then)));
        assertThat(lookUp("id", 21, Read.latest())).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"20000, false", "20000, true", "5, true"})
    void repairTakesARestoredFileInAgainWithItsDeletes(int rows, boolean neededFirst) throws Exception {
        create(2);
        DataFile large = files.data(IntStream.range(0, rows)
                .mapToObj(id -> new Object[] {
                    id,
                    UUID.nameUUIDFromBytes(new byte[] {(byte) id, (byte) (id >> 8)})
                            .toString(),
                    "north"
                })
                .toList());
        source.newAppend().appendFile(large).commit();
        upsert(large, 1);
        cluster.client.follow(name, "rest", "db." + name, null);
        if (!neededFirst) {
            buildIndexes();
        }
        Path path = pathOf(large.location());
        Files.move(Files.copy(path, path.resolveSibling("backup")), path, StandardCopyOption.REPLACE_EXISTING);
        if (neededFirst) {
            upsert(large, 2);
            assertFails(ErrorCode.DAMAGED, "repair", () -> cluster.scan(name));
        }
        cluster.command("repair", name);
        if (neededFirst) {
            buildIndexes();
        }
        check();
    }

    @ParameterizedTest
    @CsvSource({"5, false", "5, true", "20000, false"})
    void oneRepairMendsALostVectorAndATouchedFile(int rows, boolean onlyHistoryNeedsIt) throws Exception {
        create(2);
        DataFile harmed = append(0, 5, "north");
        cluster.client.follow(name, "rest", "db." + name, null);
        source.newRowDelta()
                .addDeletes(files.positionDeletes(Map.of(harmed, List.of(1))))
                .commit();
        cluster.scan(name);
        foldDeletes();
        List<Path> vectors = vectors();
        if (onlyHistoryNeedsIt) {
            source.newDelete().deleteFile(harmed).commit();
        }
        // Only a small file gets its digest at once.
        DataFile touched = files.data(IntStream.range(10, 10 + rows)
                .mapToObj(id -> new Object[] {
                    id,
                    UUID.nameUUIDFromBytes(new byte[] {(byte) id, (byte) (id >> 8)})
                            .toString(),
                    "south"
                })
                .toList());
        source.newAppend().appendFile(touched).commit();
        source.newRowDelta()
                .addDeletes(files.equalityDeletes(touched, List.of("id"), List.<Object[]>of(new Object[] {12})))
                .commit();
        cluster.scan(name);
        Files.setLastModifiedTime(pathOf(touched.location()), FileTime.from(Instant.EPOCH));
        loseWhileDown(vectors);

        cluster.client.table(name).upkeep().repair();

        assertThat(cluster.scan(name).stream().map(List::getFirst).sorted())
                .isEqualTo(expected(IcebergGenerics.read(source)).stream()
                        .map(List::getFirst)
                        .sorted()
                        .toList());
    }

    @Test
    void aFailedRepairExpiresNothingOnceTheVectorIsRestored() throws Exception {
        create(2);
        DataFile file = append(0, 5, "north");
        cluster.client.follow(name, "rest", "db." + name, null);
        long first = current();
        DeleteFile deletes = files.equalityDeletes(file, List.of("id"), List.<Object[]>of(new Object[] {1}));
        source.newRowDelta().addDeletes(deletes).commit();
        assertThat(cluster.scan(name)).hasSize(4);
        foldDeletes();
        Map<Path, byte[]> away = new HashMap<>();
        for (Path path : Stream.concat(vectors().stream(), Stream.of(pathOf(deletes.location())))
                .toList()) {
            away.put(path, Files.readAllBytes(path));
        }
        loseWhileDown(List.copyOf(away.keySet()));
        assertFails(
                ErrorCode.NOT_READY,
                "cannot catch up",
                () -> cluster.client.table(name).upkeep().repair());

        for (Map.Entry<Path, byte[]> lost : away.entrySet()) {
            Files.write(lost.getKey(), lost.getValue());
        }
        cluster.client.table(name).upkeep().repair();

        assertThat(cluster.scan(name, Read.latest().atSnapshot(first))).hasSize(5);
    }

    /** Settles the tail and folds the delete log into vectors. No instant is old enough to expire. */
    private void foldDeletes() throws Exception {
        cluster.command("clean", name);
    }

    /** Those of dropped tables too. */
    private static List<Path> vectors() throws IOException {
        List<Path> vectors = new ArrayList<>();
        Files.walkFileTree(folder.resolve("cluster/store"), new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
                if (path.getFileName().toString().contains(".vectors")) {
                    vectors.add(path);
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path path, IOException removedMeanwhile) {
                return FileVisitResult.CONTINUE;
            }
        });
        assertThat(vectors).isNotEmpty();
        return vectors;
    }

    /** So that no cache has them. */
    private static void loseWhileDown(List<Path> paths) throws IOException {
        cluster.nodes.nodes().forEach(node -> cluster.nodes.kill(node.name()));
        for (Path path : paths) {
            Files.deleteIfExists(path);
        }
        cluster.nodes.nodes().forEach(node -> cluster.nodes.restart(node.name()));
    }

    private static Path pathOf(String location) {
        return Path.of(location.replaceFirst("^file:(//)?", ""));
    }

    @Test
    void aTimeKeepsItsSnapshotThoughATransactionWasStampedBeforeIt() {
        create(2);
        append(0, 1, "north");
        cluster.client.follow(name, "rest", "db." + name, null);
        long first = current();
        var transaction = source.newTransaction();
        transaction.newAppend().appendFile(files.data(rows(1, 2, "north"))).commit();
        Instant open = moment();
        assertThat(snapshotAt(open)).isEqualTo(first);
        transaction.commitTransaction();
        assertThat(cluster.scan(name)).hasSize(2);
        assertThat(snapshotAt(open)).isEqualTo(first);
    }

    @Test
    void aTimeGivesTheSnapshotThatWasCurrentThen() {
        create(2);
        append(0, 1, "north");
        follow();
        long first = current();
        source.manageSnapshots().createBranch("audit").commit();
        source.newAppend()
                .appendFile(files.data(rows(1, 2, "north")))
                .toBranch("audit")
                .commit();
        long unpublished = source.snapshot("audit").snapshotId();
        Instant audited = moment();
        source.newAppend()
                .appendFile(files.data(rows(2, 3, "north")))
                .toBranch("audit")
                .commit();
        source.manageSnapshots().fastForwardBranch("main", "audit").commit();
        long good = current();
        assertThat(snapshotAt(audited)).isEqualTo(first);
        checkAt(unpublished);

        catalog.setAwayForFollowers(true);
        Instant beforeMistake = moment();
        append(3, 4, "north");
        long mistake = current();
        Instant duringMistake = moment();
        source.manageSnapshots().rollbackTo(good).commit();
        catalog.setAwayForFollowers(false);
        assertThat(snapshotAt(beforeMistake)).isEqualTo(good);
        assertThat(snapshotAt(duringMistake)).isEqualTo(mistake);
        assertThat(snapshotAt(moment())).isEqualTo(good);
        checkAt(mistake);

        catalog.setAwayForFollowers(true);
        // A look that is under way could still see the next commit.
        await().atMost(Duration.ofMinutes(2))
                .until(() -> cluster.client.table(name).info().follows().problem() != null);
        append(4, 5, "north");
        Instant inGap = moment();
        expireHistory();
        catalog.setAwayForFollowers(false);
        assertFails(ErrorCode.EXPIRED, "cannot tell which snapshot", () -> snapshotAt(inGap));
        assertThat(snapshotAt(beforeMistake)).isEqualTo(good);
        assertThat(snapshotAt(moment())).isEqualTo(current());
    }

    @Test
    void anOlderJavaHandleFailsAlsoIfItCannotReadOurStore() throws IOException {
        Schema schema = new Schema(required(1, "id", Types.IntegerType.get()));
        source = lake.createTable(TableIdentifier.of("db", name), schema);
        files = new SourceFiles(source);
        source.newAppend()
                .appendFile(files.data(List.<Object[]>of(new Object[] {1})))
                .commit();
        cluster.client.follow(name, "rest", "db." + name, null);
        try (RESTCatalog noStore = StockClients.connect(cluster.url(1), Map.of("warehouse", "files"))) {
            var old = noStore.loadTable(TableIdentifier.of("default", name));
            source.newAppend()
                    .appendFile(files.data(List.<Object[]>of(new Object[] {2})))
                    .commit();
            var newest = noStore.loadTable(TableIdentifier.of("default", name));
            for (int id : new int[] {2, 7}) {
                Expression filter = Expressions.equal("id", id);
                assertThat(IcebergGenerics.read(newest).where(filter).build()).hasSize(id == 2 ? 1 : 0);
                assertThatThrownBy(() -> IcebergGenerics.read(old).where(filter).build())
                        .hasStackTraceContaining("specId");
            }
        }
    }

    @Test
    void flinkIsStoppedOnlyWhereItWouldDropALiveNegativeZero() throws IOException {
        Schema schema = new Schema(required(1, "id", Types.IntegerType.get()), optional(2, "x", Types.FloatType.get()));
        source = lake.createTable(TableIdentifier.of("db", name), schema);
        files = new SourceFiles(source);
        DataFile file = files.data(IntStream.range(0, 100_000)
                .mapToObj(id -> new Object[] {id, id == 0 ? -0.0f : id - 1f})
                .toList());
        source.newAppend().appendFile(file).commit();
        long unfollowed = current();
        source.newAppend()
                .appendFile(files.data(List.<Object[]>of(new Object[] {-1, -5f})))
                .commit();
        cluster.client.follow(name, "rest", "db." + name, null);
        Expression ofFlink = Expressions.greaterThanOrEqual("x", 0);
        Expression likeSparks = Expressions.equal("x", 0.0f);
        for (long snapshot : List.of(unfollowed, current())) {
            assertThatThrownBy(() -> planLikeFlink(snapshot, ofFlink)).hasMessageContaining("-0.0");
            assertThat(planLikeFlink(snapshot, likeSparks)).anyMatch(FollowTest::stopsFlink);
        }
        assertThat(planLikeFlink(null, likeSparks)).anyMatch(FollowTest::stopsFlink);
        try (RESTCatalog noStore = StockClients.connect(cluster.url(1), Map.of("warehouse", "files"))) {
            assertThat(noStore.loadTable(TableIdentifier.of("default", name))
                            .newScan()
                            .useSnapshot(current())
                            .filter(likeSparks)
                            .planFiles())
                    .allMatch(task -> ExpressionParser.toJson(task.residual()).contains("Infinity"));
        }
        assertThat(rowsServed(likeSparks)).contains(List.of("1", "0.0"));

        cluster.client.table(name).createIndex(IndexDefinition.of("id", "id")).awaitReady();
        assertThatThrownBy(() -> planLikeFlink(current(), Expressions.and(ofFlink, Expressions.equal("id", 0))))
                .hasMessageContaining("-0.0");
        assertThat(planLikeFlink(current(), Expressions.and(ofFlink, Expressions.equal("id", 1))))
                .singleElement()
                .matches(task -> task.file().recordCount() == 1 && !stopsFlink(task));

        source.newRowDelta()
                .addDeletes(files.positionDeletes(Map.of(file, List.of(0))))
                .commit();
        for (Expression filter : List.of(ofFlink, likeSparks)) {
            assertThat(planLikeFlink(current(), filter)).isNotEmpty().noneMatch(FollowTest::stopsFlink);
        }
    }

    @Test
    void theGreatestFloatMeansWhatTheClientsSchemaSaysOnceItsColumnIsWidened() throws IOException {
        source = lake.createTable(TableIdentifier.of("db", name), new Schema(optional(1, "w", Types.FloatType.get())));
        source.newAppend()
                .appendFile(new SourceFiles(source)
                        .data(Stream.of(
                                        Float.NEGATIVE_INFINITY,
                                        -Float.MAX_VALUE,
                                        Math.nextDown(7.038531e-26f),
                                        7.038531e-26f,
                                        Math.nextUp(7.038531e-26f),
                                        1f,
                                        Float.MAX_VALUE,
                                        Float.POSITIVE_INFINITY)
                                .map(value -> new Object[] {value})
                                .toList()))
                .appendFile(new SourceFiles(source).data(List.<Object[]>of(new Object[] {-7.038531e-26f})))
                .commit();
        cluster.client.follow(name, "rest", "db." + name, null);
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            Table old = tidemark.loadTable(TableIdentifier.of("default", name));
            source.updateSchema().updateColumn("w", Types.DoubleType.get()).commit();
            Table fresh = tidemark.loadTable(TableIdentifier.of("default", name));
            for (Object literal : List.<Object>of(
                    Float.MAX_VALUE,
                    -Float.MAX_VALUE,
                    3.4028235e38,
                    -3.4028235e38,
                    7.038531e-26f,
                    -7.038531e-26f,
                    7.038531e-26)) {
                Table table = literal instanceof Float ? old : fresh;
                for (Expression filter : List.<Expression>of(
                        Expressions.equal("w", literal), Expressions.notEqual("w", literal),
                        Expressions.lessThan("w", literal), Expressions.lessThanOrEqual("w", literal),
                        Expressions.greaterThan("w", literal), Expressions.greaterThanOrEqual("w", literal))) {
                    Evaluator own = new Evaluator(table.schema().asStruct(), filter);
                    assertThat(Lists.newArrayList(
                                    IcebergGenerics.read(table).where(filter).build()))
                            .as("%s", filter)
                            .containsExactlyInAnyOrderElementsOf(Lists.newArrayList(CloseableIterable.filter(
                                    IcebergGenerics.read(table).build(), own::eval)));
                }
            }
        }
    }

    @Test
    void polarsGetsPositionDeletesOnlyWithTheFilesThatTheyName() {
        create(2);
        DataFile first = append(0, 4, "north");
        append(4, 8, "north");
        DeleteFile deletes = files.positionDeletes(Map.of(first, List.of(1)));
        source.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(source.spec())
                        .ofPositionDeletes()
                        .withPath(deletes.location())
                        .withPartition(deletes.partition())
                        .withFileSizeInBytes(deletes.fileSizeInBytes())
                        .withRecordCount(1)
                        .build())
                .commit();
        cluster.client.follow(name, "rest", "db." + name, null);

        var tasks = cluster.client
                .post("/iceberg/v1/namespaces/default/tables/" + name + "/plan", Map.of())
                .get("file-scan-tasks");

        assertThat(tasks)
                .hasSize(2)
                .allMatch(task -> task.has("delete-file-references")
                        == task.at("/data-file/file-path").asText().equals(first.location()));
    }

    @Test
    void timeTravelKeepsTheGuardsOfAFloatThatWasRenamedOrWidenedSince() throws IOException {
        Schema schema = new Schema(optional(1, "x", Types.FloatType.get()), optional(2, "w", Types.FloatType.get()));
        source = lake.createTable(TableIdentifier.of("db", name), schema);
        files = new SourceFiles(source);
        float infinity = Float.POSITIVE_INFINITY;
        source.newAppend()
                .appendFile(files.data(List.<Object[]>of(new Object[] {infinity, infinity})))
                .commit();
        long before = current();
        source.updateSchema()
                .renameColumn("x", "y")
                .updateColumn("w", Types.DoubleType.get())
                .commit();
        source.newAppend()
                .appendFile(files.data(List.<Object[]>of(new Object[] {1f, 1.0})))
                .commit();
        cluster.client.follow(name, "rest", "db." + name, null);

        assertThat(planLikeFlink(before, Expressions.equal("w", infinity))).hasSize(1);
        assertThat(planLikeFlink(before, Expressions.greaterThan("x", 1f)))
                .singleElement()
                .matches(task -> ExpressionParser.toJson(task.residual()).contains("identity"));
        assertThat(planLikeFlink(before, Expressions.equal("x", infinity))).hasSize(1);

        source.updateSchema().addColumn("x", Types.DoubleType.get()).commit();
        assertThat(planLikeFlink(before, Expressions.equal("x", infinity)))
                .map(task -> ExpressionParser.toJson(task.residual()))
                .singleElement()
                .asString()
                .contains("3.40282");
    }

    private List<FileScanTask> planLikeFlink(Long snapshot, Expression filter) throws IOException {
        List<FileScanTask> tasks = new ArrayList<>();
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            TableScan scan =
                    tidemark.loadTable(TableIdentifier.of("default", name)).newScan();
            (snapshot == null ? scan : scan.useSnapshot(snapshot))
                    .caseSensitive(false)
                    .filter(filter)
                    .planFiles()
                    .forEach(tasks::add);
        }
        return tasks;
    }

    private static boolean stopsFlink(FileScanTask task) {
        return task.file().location().contains("for-flink");
    }

    @Test
    void aPlanKeepsTheFilesThatIcebergJavaMisjudges() throws IOException {
        Schema schema =
                new Schema(optional(1, "parcel", Types.UUIDType.get()), optional(2, "balance", Types.DoubleType.get()));
        source = lake.createTable(TableIdentifier.of("db", name), schema);
        UUID low = new UUID(1, 1);
        UUID high = new UUID(-1, 1);
        DataFile file =
                new SourceFiles(source).data(List.of(new Object[] {low, -0.0}, new Object[] {high, Double.NaN}));
        var zero = Conversions.toByteBuffer(Types.DoubleType.get(), -0.0);
        source.newAppend()
                .appendFile(DataFiles.builder(source.spec())
                        .copy(file)
                        .withMetrics(new Metrics(
                                2L,
                                null,
                                Map.of(1, 2L, 2, 2L),
                                Map.of(1, 0L, 2, 0L),
                                Map.of(2, 1L),
                                Map.of(1, Conversions.toByteBuffer(Types.UUIDType.get(), low), 2, zero),
                                Map.of(1, Conversions.toByteBuffer(Types.UUIDType.get(), high), 2, zero)))
                        .build())
                .commit();
        cluster.client.follow(name, "rest", "db." + name, null);
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            TableScan scan =
                    tidemark.loadTable(TableIdentifier.of("default", name)).newScan();
            for (Expression filter : List.of(
                    Expressions.equal("parcel", low),
                    Expressions.in("parcel", low, high),
                    Expressions.equal("balance", 0.0),
                    Expressions.greaterThanOrEqual("balance", 0.0),
                    Expressions.greaterThan("balance", 5.0))) {
                assertThat(scan.filter(filter).planFiles())
                        .as("%s", filter)
                        .filteredOn(task -> !stopsFlink(task))
                        .hasSize(1);
            }
            assertThat(scan.filter(Expressions.equal("balance", 5.0)).planFiles())
                    .isEmpty();
        }
    }

    @Test
    void aPlanStillPrunesByPartitionsOfUuids() throws IOException {
        Schema schema = new Schema(optional(1, "parcel", Types.UUIDType.get()));
        source = lake.createTable(
                TableIdentifier.of("db", name),
                schema,
                PartitionSpec.builderFor(schema).identity("parcel").build());
        UUID wanted = new UUID(-1, 1);
        for (UUID id : List.of(new UUID(1, 1), wanted)) {
            source.newAppend()
                    .appendFile(new SourceFiles(source).data(List.<Object[]>of(new Object[] {id})))
                    .commit();
        }
        cluster.client.follow(name, "rest", "db." + name, null);
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            TableScan scan =
                    tidemark.loadTable(TableIdentifier.of("default", name)).newScan();
            assertThat(scan.filter(Expressions.equal("parcel", wanted)).planFiles())
                    .hasSize(1);
            assertThatThrownBy(() ->
                            scan.filter(Expressions.lessThan("parcel", wanted)).planFiles())
                    .hasMessageContaining("signed number");
        }
    }

    @Test
    void aPlanPrunesByPartitionsOfBytes() throws IOException {
        Schema schema = new Schema(optional(1, "tag", Types.BinaryType.get()));
        source = lake.createTable(
                TableIdentifier.of("db", name),
                schema,
                PartitionSpec.builderFor(schema).identity("tag").build());
        for (byte tag : new byte[] {1, -1}) {
            source.newAppend()
                    .appendFile(new SourceFiles(source).data(List.<Object[]>of(new Object[] {new byte[] {tag}})))
                    .commit();
        }
        cluster.client.follow(name, "rest", "db." + name, null);
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            assertThat(tidemark.loadTable(TableIdentifier.of("default", name))
                            .newScan()
                            .filter(Expressions.equal("tag", java.nio.ByteBuffer.wrap(new byte[] {-1})))
                            .planFiles())
                    .hasSize(1);
        }
    }

    @Test
    void pyIcebergGetsNoNullInAPartitionAndNoValueThatItWouldLose() throws Exception {
        create(2);
        mapNames();
        append(0, 10, null);
        append(10, 20, "");
        cluster.client.follow(name, "rest", "db." + name, null);
        assertThat(planForPyIceberg()).contains("\"partition\":[\"\"]").doesNotContain("[null]");
        for (String takesEmptyTextForAValue : List.of("PyIceberg 0.12.0", "PyIceberg 2.0.0", "another")) {
            assertThat(planFor(takesEmptyTextForAValue))
                    .containsOnlyOnce("\"partition\":[\"\"]")
                    .containsOnlyOnce("\"partition\":[]");
        }
        addMigrated(7, "region=");
        assertThat(planForPyIceberg()).contains("would misread region=");
        assertThat(planFor("PyIceberg 2.0.0")).contains("would misread region=");
        assertThat(planFor("another")).contains("would misread region=");
        assertThat(planFor("PyIceberg 0.12.0")).contains("completed");
    }

    private String planForPyIceberg() throws Exception {
        return planFor("PyIceberg 0.11.1");
    }

    private String planFor(String release) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create(cluster.url(0) + "/iceberg/v1/namespaces/default/tables/" + name + "/plan"))
                    .header("X-Client-Version", release)
                    .header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofString("{\"snapshot-id\":" + current() + "}"))
                    .build();
            return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIndexIsBuiltAgainWithoutAnIncludedColumnThatWasWidenedAndDroppedUnseen(boolean expired) {
        create(2);
        source.updateSchema().addColumn("weight", Types.FloatType.get()).commit();
        cluster.client.follow(name, "rest", "db." + name, null);
        cluster.client
                .table(name)
                .createIndex(IndexDefinition.of("id", "id").including("code", "weight"))
                .awaitReady();
        var unseen = source.newTransaction();
        unseen.updateSchema().updateColumn("weight", Types.DoubleType.get()).commit();
        unseen.newAppend()
                .appendFile(
                        new SourceFiles(unseen.table()).data(List.<Object[]>of(new Object[] {2, "c", "south", 1.5})))
                .commit();
        unseen.updateSchema().deleteColumn("weight").commit();
        if (expired) {
            unseen.newAppend().commit();
            unseen.expireSnapshots()
                    .expireOlderThan(Long.MAX_VALUE)
                    .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                    .commit();
        }
        unseen.commitTransaction();
        assertThat(cluster.scan(name)).hasSize(1);
        assertThat(index("id").awaitReady().include()).containsExactly("code");
        assertThat(lookUp("id", 2, Read.latest())).hasSize(1);
    }

    /** A poll may come first, and then the plan has the same answer without the race. */
    @RepeatedTest(3)
    void aPlanThatAnExpiryOvertakesIsExpired() {
        create(2);
        append(0, 2, "north");
        long first = current();
        append(2, 4, "north");
        cluster.client.follow(name, "rest", "db." + name, null);
        catalog.afterNextLoadOfAFollower(
                () -> source.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit());
        assertThatThrownBy(() -> filesPlanned(first, "id", "1"))
                .hasMessageContaining("it has expired or never existed");
    }

    @Test
    void anIndexIsBuiltAgainWithoutAnIncludedColumnThatBecameNested() {
        create(2);
        append(0, 10, "north");
        cluster.client.follow(name, "rest", "db." + name, null);
        cluster.client
                .table(name)
                .createIndex(IndexDefinition.of("id", "id").including("code", "region"))
                .awaitReady();
        Schema nested = new Schema(
                SCHEMA.findField("id"),
                optional(2, "code", Types.ListType.ofOptional(4, Types.StringType.get())),
                SCHEMA.findField("region"));
        lake.buildTable(TableIdentifier.of("db", name), nested)
                .replaceTransaction()
                .commitTransaction();
        source.refresh();
        source.newAppend()
                .appendFile(files.data(List.<Object[]>of(new Object[] {2, null, "south"})))
                .commit();
        assertThat(cluster.scan(name)).hasSize(1);
        assertThat(index("id").awaitReady().include()).containsExactly("region");
        assertThat(lookUp("id", 2, Read.latest())).hasSize(1);
    }

    @Test
    void aNameThatHasMeantTwoColumnsNarrowsNoPlan() throws IOException {
        create(2);
        source.updateSchema().addColumn("cleaned", Types.StringType.get()).commit();
        source.newAppend()
                .appendFile(files.data(List.<Object[]>of(new Object[] {1, "c1", "north", "C1"})))
                .commit();
        source.newAppend()
                .appendFile(files.data(List.<Object[]>of(new Object[] {2, "c2", "south", "C2"})))
                .commit();
        follow();
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            Table held = tidemark.loadTable(TableIdentifier.of("default", name));
            source.updateSchema()
                    .renameColumn("code", "raw")
                    .renameColumn("region", "area")
                    .commit();
            source.updateSchema().renameColumn("cleaned", "code").commit();
            cluster.client
                    .table(name)
                    .createIndex(IndexDefinition.of("cleaned", "code"))
                    .awaitReady();
            assertThat(expected(IcebergGenerics.read(held).where(Expressions.equal("code", "c1"))))
                    .hasSize(1);
            assertThat(rowsServed(Expressions.equal("code", "C1"))).hasSize(1);
            // Spark leaves a filter on a partition column to the plan.
            assertThat(held.newScan()
                            .filter(Expressions.equal("region", "south"))
                            .planFiles())
                    .hasSize(1);
        }
    }

    @Test
    void aPlanOfANamedSnapshotFindsARenamedColumn() throws IOException {
        create(2);
        source.updateSchema().addColumn("cleaned", Types.StringType.get()).commit();
        var bounds = Map.of(
                2,
                Conversions.toByteBuffer(Types.StringType.get(), "c1"),
                4,
                Conversions.toByteBuffer(Types.StringType.get(), "C1"));
        source.newAppend()
                .appendFile(DataFiles.builder(source.spec())
                        .copy(files.data(List.<Object[]>of(new Object[] {1, "c1", "north", "C1"})))
                        .withMetrics(new Metrics(1L, null, null, null, null, bounds, bounds))
                        .build())
                .commit();
        long snapshot = current();
        cluster.client.follow(name, "rest", "db." + name, null);
        source.updateSchema().renameColumn("code", "raw").commit();
        assertThat(filesPlanned(snapshot, "raw", "\"c1\"")).isOne();
        source.updateSchema().renameColumn("cleaned", "code").commit();
        assertThat(filesPlanned(snapshot, "raw", "\"c1\"")).isOne();
        assertThat(filesPlanned(snapshot, "raw", "\"C1\"")).isZero();
        source.newAppend()
                .appendFile(files.data(List.<Object[]>of(new Object[] {2, "c2", "north", "C2"})))
                .commit();
        assertThat(filesPlanned(snapshot, "raw", "\"c1\"")).isOne();
    }

    @Test
    void aPlanPrunesByAPartitionThatBecameDouble() throws IOException {
        Schema schema = new Schema(optional(1, "kg", Types.FloatType.get()));
        source = lake.createTable(
                TableIdentifier.of("db", name),
                schema,
                PartitionSpec.builderFor(schema).identity("kg").build());
        for (float kg : new float[] {0.5f, 0.1f}) {
            source.newAppend()
                    .appendFile(new SourceFiles(source).data(List.<Object[]>of(new Object[] {kg})))
                    .commit();
        }
        source.updateSchema().updateColumn("kg", Types.DoubleType.get()).commit();
        cluster.client.follow(name, "rest", "db." + name, null);
        assertThat(filesPlanned(current(), "kg", "0.5")).isOne();
    }

    @Test
    void partitionsOfNanAndInfinityArePlanned() throws IOException {
        Schema schema = new Schema(optional(1, "kg", Types.DoubleType.get()));
        source = lake.createTable(
                TableIdentifier.of("db", name),
                schema,
                PartitionSpec.builderFor(schema).identity("kg").build());
        for (double kg : new double[] {-1, 0.5, Double.POSITIVE_INFINITY, Double.NaN}) {
            source.newAppend()
                    .appendFile(new SourceFiles(source).data(List.<Object[]>of(new Object[] {kg})))
                    .commit();
        }
        cluster.client.follow(name, "rest", "db." + name, null);
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            Table served = tidemark.loadTable(TableIdentifier.of("default", name));
            assertThat(IcebergGenerics.read(served)
                            .where(Expressions.greaterThan("kg", 0.0))
                            .build())
                    .extracting(row -> row.get(0))
                    .containsExactlyInAnyOrder(0.5, Double.POSITIVE_INFINITY, Double.NaN);
        }
    }

    @Test
    void aClientNeitherDeletesNorWritesAmongTheSourcesFiles() throws IOException {
        create(2);
        append(0, 10, "north");
        cluster.client.follow(name, "rest", "db." + name, null);
        Set<Path> before = sourceFiles();
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            Table served = tidemark.loadTable(TableIdentifier.of("default", name));
            // Spark's purge and its removal of orphans go by this property too.
            assertThatThrownBy(served::expireSnapshots).hasMessageContaining("GC is disabled");
            DataFile file = new SourceFiles(served).data(rows(10, 11, "north"));
            assertThatThrownBy(() -> served.newAppend().appendFile(file).commit())
                    .hasMessageContaining("follows");
        }
        assertThat(sourceFiles()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFilterOnAnEarlierSnapshotIsNotTestedAgainstTodaysPartitions(boolean nameIsReused) throws IOException {
        create(2);
        append(0, 10, "north");
        long then = current();
        cluster.client.follow(name, "rest", "db." + name, null);
        source.updateSchema().renameColumn("code", "old_code").commit();
        if (nameIsReused) {
            source.updateSpec().removeField("region").commit();
            source.updateSchema().renameColumn("region", "code").commit();
        }
        source.newAppend().commit();
        Object code = rows(0, 1, "north").getFirst()[1];
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            TableScan scan = tidemark.loadTable(TableIdentifier.of("default", name))
                    .newScan()
                    .useSnapshot(then)
                    .filter(Expressions.equal("code", code));
            assertThat(scan.planFiles())
                    .extracting(task -> task.residual().toString())
                    .containsExactly(Expressions.equal("code", code).toString());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"bucket", "identity", "truncate"})
    void anEarlierSnapshotIsPlannedAfterAReplacementRetypedItsPartitionColumn(String transform) throws IOException {
        Function<Schema, PartitionSpec> specOf = schema -> (switch (transform) {
                    case "bucket" -> PartitionSpec.builderFor(schema).bucket("code", 16);
                    case "identity" -> PartitionSpec.builderFor(schema).identity("code");
                    default -> PartitionSpec.builderFor(schema).truncate("code", 4);
                })
                .build();
        TableIdentifier id = TableIdentifier.of("db", name);
        Schema text = new Schema(optional(1, "code", Types.StringType.get()));
        source = lake.createTable(id, text, specOf.apply(text));
        for (String code : List.of("2020-01-02", "2021-03-04")) {
            source.newAppend()
                    .appendFile(new SourceFiles(source).data(List.<Object[]>of(new Object[] {code})))
                    .commit();
        }
        long then = current();
        cluster.client.follow(name, "rest", "db." + name, null);
        boolean dates = !transform.equals("truncate");
        Schema retyped = new Schema(optional(1, "code", dates ? Types.DateType.get() : Types.IntegerType.get()));
        lake.buildTable(id, retyped)
                .withPartitionSpec(specOf.apply(retyped))
                .replaceTransaction()
                .commitTransaction();
        source.refresh();
        Object today = dates ? LocalDate.of(2022, 5, 6) : 8;
        source.newAppend()
                .appendFile(new SourceFiles(source).data(List.<Object[]>of(new Object[] {today})))
                .commit();

        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            Table served = tidemark.loadTable(TableIdentifier.of("default", name));
            assertThat(IcebergGenerics.read(served).useSnapshot(then).build())
                    .extracting(row -> row.get(0))
                    .containsExactlyInAnyOrder("2020-01-02", "2021-03-04");
            assertThat(IcebergGenerics.read(served)
                            .useSnapshot(then)
                            .where(Expressions.equal("code", "2020-01-02"))
                            .build())
                    .extracting(row -> row.get(0))
                    .containsExactly("2020-01-02");
        }
        assertThat(rowsServed(Expressions.equal("code", dates ? today.toString() : today)))
                .containsExactly(List.of(today.toString()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableThatWasLoadedBeforeARenameOrADropIsStillRead(boolean drop) throws IOException {
        create(2);
        append(0, 3, "north");
        cluster.client.follow(name, "rest", "db." + name, null);
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            Table held = tidemark.loadTable(TableIdentifier.of("default", name));
            (drop
                            ? source.updateSchema().deleteColumn("code")
                            : source.updateSchema().renameColumn("code", "raw"))
                    .commit();
            // Spark names the snapshot that it has loaded.
            assertThat(IcebergGenerics.read(held)
                            .useSnapshot(current())
                            .where(Expressions.equal("code", "c1"))
                            .build())
                    .extracting(row -> row.get(0))
                    .containsExactly(1);
        }
    }

    @Test
    void aDroppedPartitionColumnKeepsItsValuesForEarlierSnapshotsAndForDeletes() throws IOException {
        create(2);
        DataFile file = append(0, 2, "north");
        long then = current();
        source.newRowDelta()
                .addDeletes(files.equalityDeletes(
                        file, List.of("id", "region"), List.<Object[]>of(new Object[] {0, "north"})))
                .commit();
        cluster.client.follow(name, "rest", "db." + name, null);
        source.updateSpec().removeField("region").commit();
        source.updateSchema().deleteColumn("region").commit();
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            Table served = tidemark.loadTable(TableIdentifier.of("default", name));
            assertThat(IcebergGenerics.read(served).useSnapshot(then).build())
                    .extracting(row -> row.getField("region"))
                    .containsExactly("north", "north");
            // A reader takes these in place of the file's values, also to match the deletes.
            for (int commits = 0; commits < 2; commits++) {
                List<FileScanTask> tasks = new ArrayList<>();
                served.newScan().planFiles().forEach(tasks::add);
                FileScanTask task = tasks.stream()
                        .filter(each -> each.file().location().equals(file.location()))
                        .findFirst()
                        .orElseThrow();
                assertThat(task.deletes()).hasSize(1);
                assertThat(PartitionUtil.constantsMap(task)).doesNotContainKey(3);
                source.newAppend()
                        .appendFile(files.data(List.<Object[]>of(new Object[] {9, "c1"})))
                        .commit();
                served.refresh();
            }
        }
    }

    @Test
    void anEarlierSnapshotIsPlannedAfterItsPartitionColumnWasWidened() throws IOException {
        Schema schema = new Schema(optional(1, "depot", Types.IntegerType.get()));
        source = lake.createTable(
                TableIdentifier.of("db", name),
                schema,
                PartitionSpec.builderFor(schema).identity("depot").build());
        source.newAppend()
                .appendFile(new SourceFiles(source).data(List.<Object[]>of(new Object[] {10})))
                .commit();
        long then = current();
        source.updateSchema().updateColumn("depot", Types.LongType.get()).commit();
        source.newAppend().commit();
        cluster.client.follow(name, "rest", "db." + name, null);
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            assertThat(IcebergGenerics.read(tidemark.loadTable(TableIdentifier.of("default", name)))
                            .useSnapshot(then)
                            .build())
                    .extracting(row -> row.get(0))
                    .containsExactly(10);
        }
    }

    /** As Spark asks, which names the snapshot that it has loaded. */
    private int filesPlanned(long snapshot, String column, String json) throws IOException {
        return filesPlanned(snapshot, true, column, json);
    }

    private int filesPlanned(long snapshot, boolean itsOwnSchema, String column, String json) throws IOException {
        String body = """
                {"snapshot-id": %d, "use-snapshot-schema": %b, "filter": {"type": "eq", "term": "%s", "value": %s}}
                """.formatted(snapshot, itsOwnSchema, column, json);
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create(cluster.url(0) + "/iceberg/v1/namespaces/default/tables/" + name + "/plan"))
                    .header("X-Client-Version", "Apache Iceberg 1.11.0")
                    .header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofString(body))
                    .build();
            String reply = http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                    .join()
                    .body();
            assertThat(reply).contains("file-scan-tasks");
            return org.apache.iceberg.util.JsonUtil.mapper()
                    .readTree(reply)
                    .get("file-scan-tasks")
                    .size();
        }
    }

    @Test
    void rowLineageIsLeftToTheClientsPlanOrRefused() throws IOException {
        create(3);
        append(0, 10, "north");
        cluster.client.follow(name, "rest", "db." + name, null);
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            assertThat(tidemark.loadTable(TableIdentifier.of("default", name))
                            .newScan()
                            .planFiles())
                    .extracting(task -> task.file().fileSequenceNumber())
                    .containsExactly(1L);
        }
        buildIndexes();
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            TableScan scan = tidemark.loadTable(TableIdentifier.of("default", name))
                    .newScan()
                    .project(new Schema(org.apache.iceberg.MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER));
            assertThatThrownBy(scan::planFiles).hasMessageContaining("warehouse=manifests");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aPartitionFieldAndItsColumnMayBeDropped(int version) throws IOException {
        create(version);
        append(0, 10, "north");
        follow();
        source.updateSpec().removeField("region").commit();
        append(10, 20, "south");
        assertThat(rowsServed(Expressions.alwaysTrue())).hasSize(20);
        if (version == 2) {
            source.updateSchema().deleteColumn("region").commit();
            source.newAppend()
                    .appendFile(files.data(List.<Object[]>of(new Object[] {20, "c1"})))
                    .commit();
            assertThat(rowsServed(Expressions.alwaysTrue())).hasSize(21);
            source.expireSnapshots()
                    .expireOlderThan(Long.MAX_VALUE)
                    .cleanExpiredMetadata(true)
                    .commit();
            source.newAppend()
                    .appendFile(files.data(List.<Object[]>of(new Object[] {21, "c1"})))
                    .commit();
            assertThat(cluster.scan(name)).hasSize(22);
        }
    }

    @Test
    void aCatalogThatFailsALoadOfAllSnapshotsIsUnavailable() {
        create(2);
        append(0, 10, "north");
        cluster.client.follow(name, "lazy", "db." + name, null);
        catalog.setAwayForFullLoads(true);
        append(10, 20, "north");
        append(20, 30, "north");
        try (TidemarkClient hasty = TidemarkClient.builder(List.of(URI.create(cluster.url(1))))
                .patience(Duration.ofSeconds(2))
                .build()) {
            assertFails(ErrorCode.UNAVAILABLE, "", () -> hasty.table(name).scan(Read.latest()));
        }
        catalog.setAwayForFullLoads(false);
        assertThat(cluster.scan(name)).hasSize(30);
    }

    @Test
    void aTableThatTheCatalogRefusesLeavesItsClientToTheOthers() {
        create(2);
        catalog.forbidToFollowers(name);
        long before = catalog.connectionsOfFollowers();
        int tries = 10;
        try (TidemarkClient hasty = TidemarkClient.builder(List.of(URI.create(cluster.url(1))))
                .patience(Duration.ofMillis(200))
                .build()) {
            for (int i = 0; i < tries; i++) {
                assertThatThrownBy(() -> hasty.follow(name, "rest", "db." + name, null))
                        .isInstanceOf(TidemarkException.class);
            }
        }
        assertThat(catalog.connectionsOfFollowers() - before).isLessThan(tries / 2);
    }

    @Test
    void aHadoopTableIsReadWhileItsHintIsEmpty() throws IOException {
        create(2);
        append(0, 10, "north");
        publish(name, 1, metadataText());
        Files.writeString(folder.resolve("lake/hadoop/db/" + name + "/metadata/version-hint.text"), "");
        cluster.client.follow(name, "folders", "db." + name, null);
        assertThat(cluster.scan(name)).hasSize(10);
    }

    @Test
    void aHadoopTableIsReadWhileItsHintIsAway() throws IOException {
        create(2);
        append(0, 10, "north");
        publish(name, 9, metadataText());
        append(10, 20, "north");
        publish(name, 10, metadataText());
        Files.delete(folder.resolve("lake/hadoop/db/" + name + "/metadata/version-hint.text"));
        cluster.client.follow(name, "folders", "db." + name, null);
        assertThat(cluster.scan(name)).hasSize(20);
    }

    @Test
    void aFileThatTheSourceExpiredExpiresItsInstantsAndFailsNoBuild() {
        create(2);
        DataFile old = append(0, 10, "north");
        cluster.client.follow(name, "rest", "db." + name, null);
        long first = current();
        DataFile newer = files.data(rows(0, 10, "north"));
        source.newRewrite().deleteFile(old).addFile(newer).commit();
        cluster.scan(name);
        expireHistory();
        buildIndexes();
        check();
        assertFails(
                ErrorCode.EXPIRED,
                "expired",
                () -> cluster.scan(name, Read.latest().atSnapshot(first)));

        long second = current();
        source.newRewrite()
                .validateFromSnapshot(second)
                .deleteFile(newer)
                .addFile(files.data(rows(0, 10, "north")))
                .commit();
        check();
        expireHistory();
        assertFails(
                ErrorCode.EXPIRED,
                "expired",
                () -> cluster.scan(name, Read.latest().atSnapshot(second)));
    }

    @Test
    void readsFailWhileTheCatalogIsAwayAndCatchUpBeyondItsHistory() throws Exception {
        create(2);
        DataFile north = append(0, 10, "north");
        DataFile south = append(10, 20, "south");
        follow();
        long known = current();
        Read lagging = Read.latest().maxLag(Duration.ofHours(1));
        try (TidemarkClient one =
                TidemarkClient.builder(List.of(URI.create(cluster.url(1)))).build()) {
            one.table(name).scan(lagging).close();
        }
        catalog.setAwayForFollowers(true);
        try (TidemarkClient hasty = TidemarkClient.builder(List.of(URI.create(cluster.url(1))))
                .patience(Duration.ofSeconds(5))
                .build()) {
            assertFails(
                    ErrorCode.UNAVAILABLE,
                    "The catalog is away",
                    () -> hasty.table(name).scan(Read.latest()).close());
            try (Rows rows = hasty.table(name).scan(lagging)) {
                assertThat(rows.snapshotId()).contains(known);
            }
        }
        checkAt(known);
        assertThat(cluster.client.table(name).info().follows().problem()).contains("The catalog is away");
        assertThat(cluster.client.table(name).info().follows().lagSeconds()).isGreaterThan(1);
        assertThat(Scrape.sum(cluster.url(0), "tidemark_follow_lag_seconds")
                        + Scrape.sum(cluster.url(1), "tidemark_follow_lag_seconds"))
                .isGreaterThan(1);
        upsert(north, 1);
        source.newDelete().deleteFile(south).commit();
        upsert(north, 2);
        expireHistory();
        long oldestKept = current();
        upsert(north, 3);
        long next = current();
        upsert(north, 4);
        catalog.setAwayForFollowers(false);
        check();
        checkAt(oldestKept);
        checkAt(next);
        assertThat(cluster.client.table(name).info().follows().problem()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aWritersFastClockCostsNoSnapshotAndNoPlan(int version) throws IOException {
        create(version);
        append(0, 1, "north");
        long first = current();
        append(1, 2, "north");
        long reached = current();
        publish(
                name,
                1,
                Pattern.compile("(?<=-ms\":)[0-9]+")
                        .matcher(metadataText())
                        .replaceAll(time -> String.valueOf(Long.parseLong(time.group()) + 3_600_000)));
        cluster.client.follow(name, "folders", "db." + name, null);
        assertThat(filesPlanned(first, false, "id", "0")).isOne();

        append(2, 3, "north");
        long next = current();
        append(3, 4, "north");
        source.expireSnapshots()
                .expireSnapshotId(first)
                .expireSnapshotId(reached)
                .commit();
        publish(name, 2, metadataText());
        assertThat(cluster.scan(name, Read.latest().atSnapshot(next))).hasSize(3);
    }

    @Test
    void whatCannotBeHonouredFailsReadsUntilTheSourceDropsIt() {
        create(2);
        append(0, 10, "north");
        follow();
        for (String path : List.of(source.location() + "/data/rows.orc", folder + "/elsewhere/rows.parquet")) {
            DataFile odd = DataFiles.builder(source.spec())
                    .withPath(path)
                    .withPartitionPath("region=north")
                    .withFileSizeInBytes(9)
                    .withRecordCount(1)
                    .build();
            source.newAppend().appendFile(odd).commit();
            assertFails(ErrorCode.NOT_READY, path.substring(path.lastIndexOf('/')), () -> cluster.scan(name));
            source.newDelete().deleteFile(odd).commit();
            await().ignoreExceptions().untilAsserted(this::check);
        }
        lake.dropTable(TableIdentifier.of("db", name), false);
        assertFails(ErrorCode.NOT_READY, "has no table db." + name, () -> cluster.scan(name));
        create(2);
        assertFails(ErrorCode.NOT_READY, "another table has its name", () -> cluster.scan(name));
    }

    @Test
    void theSourceIsNeverWritten() throws IOException {
        create(2);
        DataFile file = append(0, 10, "north");
        append(10, 20, "north");
        follow();
        Set<Path> before = sourceFiles();
        io.tidemark.client.Table table = cluster.client.table(name);
        assertFails(
                ErrorCode.REFUSED,
                "follows rest.db.",
                () -> cluster.client.post(
                        "/v1/tables/" + name + "/commits",
                        Map.of("request_id", "r", "files", List.of(file.location()))));
        assertFails(
                ErrorCode.REFUSED,
                "follows rest.db.",
                () -> cluster.client.post("/v1/tables/" + name + "/parts", Map.of()));
        assertFails(
                ErrorCode.REFUSED,
                "follows rest.db.",
                () -> cluster.client.post("/v1/tables/" + name + "/compact", Map.of()));
        assertFails(
                ErrorCode.REFUSED,
                "follows rest.db.",
                () -> cluster.client.post("/v1/tables/" + name + "/columns", Map.of("name", "x", "type", "int")));
        cluster.client.table(name).upkeep().clean(Duration.ZERO, true);
        check();
        table.drop();
        assertThat(sourceFiles()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"required-row-filter\": {\"type\": \"eq\", \"term\": \"id\", \"value\": 1}}",
                "{\"required-column-projections\": [{\"field-id\": 2, \"action\": \"replace-with-null\"}]}"
            })
    void aSourceWithReadRestrictionsIsRefused(String restrictions) {
        create(2);
        append(0, 2, "north");
        catalog.restrictReads("{\"required-column-projections\": [], \"required-row-filter\": true}");
        follow();
        catalog.restrictReads(restrictions);
        assertFails(ErrorCode.NOT_READY, "read-restrictions", () -> cluster.scan(name));
        assertThatThrownBy(() -> rowsServed(Expressions.alwaysTrue())).hasMessageContaining("read-restrictions");
        assertFails(
                ErrorCode.INVALID,
                "read-restrictions",
                () -> cluster.client.follow("other", "rest", "db." + name, null));
        catalog.restrictReads(null);
        check();
    }

    @Test
    void theFourthFormatIsRefusedByName() {
        lake.buildTable(TableIdentifier.of("db", name), SCHEMA)
                .withLocation("file://" + folder.resolve("lake/fourth"))
                .withProperty(TableProperties.FORMAT_VERSION, "4")
                .create();
        assertFails(ErrorCode.INVALID, "format version 4", this::follow);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSnapshotWhoseDeletesHaveLostTheirPartitionIsRefusedByScansAndPlans(boolean followedBefore)
            throws IOException {
        create(2);
        DataFile file = append(0, 2, "north");
        upsert(file, 1);
        long sound = current();
        if (followedBefore) {
            follow();
        }
        source.updateSpec().removeField("region").commit();
        source.updateSchema().deleteColumn("region").commit();
        source.newAppend()
                .appendFile(files.data(List.<Object[]>of(new Object[] {9, "c1"})))
                .commit();
        assertThat(source.newScan().planFiles()).allMatch(task -> task.deletes().isEmpty());
        String cause = "Cannot tell which rows are deleted";
        if (followedBefore) {
            assertFails(ErrorCode.NOT_READY, cause, () -> cluster.scan(name));
            assertThatThrownBy(() -> rowsServed(Expressions.alwaysTrue())).hasMessageContaining(cause);
            try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of("warehouse", "manifests"))) {
                Table served = tidemark.loadTable(TableIdentifier.of("default", name));
                assertThatThrownBy(() -> served.newScan().planFiles())
                        .hasMessageContaining("dropped-a-partition-column");
                assertThat(served.newScan().useSnapshot(sound).planFiles()).isNotEmpty();
            }
        } else {
            assertFails(ErrorCode.INVALID, cause, this::follow);
        }
        source.manageSnapshots().rollbackTo(sound).commit();
        if (!followedBefore) {
            follow();
        }
        await().ignoreExceptions()
                .atMost(Duration.ofMinutes(1))
                .until(() -> cluster.scan(name).size() == 2);
    }

    @ParameterizedTest
    @CsvSource({"list, true", "rows, true", "deletes, true", "size, true", "size, false", "twice, true", "twice, false"
    })
    void aPlanAndAScanAgreeWhateverAWriterHasCounted(String claim, boolean withDeletes) throws IOException {
        create(2);
        DataFile first = append(0, 2, "north");
        follow();
        if (withDeletes) {
            source.newRowDelta()
                    .addDeletes(FileMetadata.deleteFileBuilder(source.spec())
                            .copy(files.positionDeletes(Map.of(first, List.of(0))))
                            .withRecordCount(claim.equals("deletes") ? 0 : 1)
                            .build())
                    .commit();
        }
        DataFile second = files.data(rows(2, 4, "north"));
        DataFiles.Builder entry = DataFiles.builder(source.spec()).copy(second);
        AppendFiles append = source.newFastAppend();
        switch (claim) {
            case "list" -> append.appendManifest(SourceClaimsTest.manifestListedAs(source, 0, second));
            case "twice" -> {
                ManifestFile manifest = SourceClaimsTest.manifestListedAs(source, 1, second);
                append.appendManifest(manifest).appendManifest(manifest);
            }
            case "rows" -> append.appendFile(entry.withRecordCount(0).build());
            case "size" -> append.appendFile(entry.withFileSizeInBytes(0).build());
            default -> append.appendFile(second);
        }
        append.commit();
        List<List<String>> scanned = cluster.scan(name);
        assertThat(scanned).hasSize(withDeletes ? 3 : 4).doesNotHaveDuplicates();
        assertThat(index("id").verify().exact()).isTrue();
        assertThat(rowsServed(Expressions.notEqual("id", 7))).containsExactlyInAnyOrderElementsOf(scanned);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 2", "false, 1", "false, 2", "false, 0"})
    void aPlanAndAScanAgreeAfterAManifestWasOverwritten(boolean withDeletes, int entries) throws IOException {
        create(2);
        DataFile first = append(0, 2, "north");
        follow();
        DataFile second = append(2, 4, "north");
        String manifest =
                source.currentSnapshot().dataManifests(source.io()).getFirst().path();
        check();
        if (withDeletes) {
            upsert(first, 1);
            check();
            assertThat(rowsServed(Expressions.alwaysTrue())).hasSize(4);
        }
        try (var writer = ManifestFiles.write(2, source.spec(), source.io().newOutputFile(manifest + ".avro"), null)) {
            Stream.of(files.data(rows(10, 12, "north")), second).limit(entries).forEach(writer::add);
        }
        Files.move(Path.of(manifest + ".avro"), Path.of(manifest), StandardCopyOption.REPLACE_EXISTING);

        List<List<String>> planned = await().ignoreExceptionsMatching(
                        e -> e.getMessage().contains("overwritten a manifest"))
                .atMost(Duration.ofMinutes(1))
                .until(() -> rowsServed(Expressions.alwaysTrue()), _ -> true);
        assertThat(planned).hasSize(2 + 2 * entries).containsExactlyInAnyOrderElementsOf(cluster.scan(name));
        check();
        source.updateProperties()
                .set(TableProperties.MANIFEST_MIN_MERGE_COUNT, "2")
                .commit();
        append(20, 21, "north");
        check();
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", "manifest of the same length", "unseen manifest of the same length", "list"})
    void aScanAloneNoticesWhatWasOverwritten(String what) throws IOException {
        create(2);
        // Appends of one row each, until two are alike. Only the last is committed.
        List<Path> paths = new ArrayList<>();
        Map<Long, Integer> bySize = new HashMap<>();
        Integer twin = null;
        for (int id = 0; twin == null; id++) {
            var transaction = source.newTransaction();
            transaction
                    .newFastAppend()
                    .appendFile(files.data(rows(id, id + 1, "north")))
                    .commit();
            var snapshot = transaction.table().currentSnapshot();
            paths.add(Path.of(
                    what.equals("list")
                            ? snapshot.manifestListLocation()
                            : snapshot.dataManifests(source.io()).getFirst().path()));
            twin = bySize.put(what.contains("length") ? Files.size(paths.getLast()) : 0, id);
            if (twin != null) {
                transaction.commitTransaction();
            }
        }
        String other = twin.toString();
        follow();
        if (what.startsWith("unseen")) {
            Files.setLastModifiedTime(
                    paths.get(twin), FileTime.from(Instant.now().plusSeconds(1)));
        } else {
            check();
        }
        Files.move(paths.get(twin), paths.getLast(), StandardCopyOption.REPLACE_EXISTING);

        await().ignoreExceptionsMatching(e -> e.getMessage().contains("overwritten a manifest"))
                .atMost(Duration.ofSeconds(20))
                .untilAsserted(() -> assertThat(cluster.scan(name))
                        .extracting(List::getFirst)
                        .containsExactly(other));
    }

    @Test
    void deletesWithTheSequenceNumberZeroAreRefusedByPlansAndScans() throws IOException {
        create(1);
        DataFile first = append(0, 2, "north");
        source.updateProperties().set("format-version", "2").commit();
        DeleteFile sound = files.positionDeletes(Map.of(first, List.of(0)));
        DeleteFile odd = files.positionDeletes(Map.of(first, List.of(0)));
        source.newRowDelta().addDeletes(sound).commit();
        follow();
        source.newRewrite().deleteFile(sound).addFile(odd, 0).commit();
        assertFails(ErrorCode.NOT_READY, "sequence number 0", () -> cluster.scan(name));
        assertThatThrownBy(() -> rowsServed(Expressions.alwaysTrue())).hasMessageContaining("sequence number 0");

        source.newRewrite().deleteFile(odd).commit();
        await().ignoreExceptions()
                .atMost(Duration.ofMinutes(1))
                .until(() -> cluster.scan(name).size() == 2);
        assertThat(rowsServed(Expressions.alwaysTrue())).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop", "rename", "nested", "case"})
    void anEarlierSnapshotIsNotReadByANameThatMeantAnotherColumn(String how) {
        create(2);
        append(0, 2, "north");
        String column = switch (how) {
            case "nested" -> "place";
            case "case" -> "Code";
            default -> "code";
        };
        if (how.equals("nested")) {
            source.updateSchema()
                    .addColumn(
                            column,
                            Types.StructType.of(
                                    optional(9, "a", Types.StringType.get()),
                                    optional(10, "b", Types.StringType.get())))
                    .commit();
            source.newAppend().commit();
        }
        long then = current();
        follow();
        long instant = cluster.client.table(name).info().instant();
        switch (how) {
            case "drop", "case" -> source.updateSchema().deleteColumn("code").commit();
            case "rename" -> source.updateSchema().renameColumn("code", "old").commit();
            default -> source.updateSchema().deleteColumn("place.a").commit();
        }
        source.updateSchema()
                .addColumn(
                        how.equals("nested") ? column : null,
                        how.equals("nested") ? "a" : column,
                        Types.StringType.get())
                .commit();
        assertThat(cluster.scan(name)).hasSize(2);
        long afterChange = cluster.client.table(name).info().instant();
        assertFails(
                ErrorCode.INVALID,
                column,
                () -> cluster.scan(name, Read.latest().atSnapshot(then)));
        source.newAppend().commit();
        long later = current();
        assertThat(cluster.scan(name, Read.latest().atSnapshot(later))).hasSize(2);
        assertThat(cluster.scan(name, Read.latest().at(afterChange))).hasSize(2);
        for (Read earlier :
                List.of(Read.latest().atSnapshot(then), Read.latest().at(instant))) {
            assertFails(ErrorCode.INVALID, column, () -> cluster.scan(name, earlier));
            assertFails(ErrorCode.INVALID, column, () -> lookUp("id", 1, earlier.columns(column)));
            assertThat(lookUp("id", 1, earlier.columns("region"))).containsExactly(List.of("north"));
        }
        if (!how.equals("nested")) {
            cluster.client
                    .table(name)
                    .createIndex(IndexDefinition.of("again", column))
                    .awaitReady();
            assertFails(
                    ErrorCode.INVALID,
                    column,
                    () -> lookUp("again", "c1", Read.latest().atSnapshot(then).columns("id")));
        }
        source.manageSnapshots().rollbackTo(then).commit();
        assertThat(cluster.scan(name)).hasSize(2);
        assertFails(
                ErrorCode.INVALID,
                column,
                () -> cluster.scan(name, Read.latest().atSnapshot(then)));
    }

    @Test
    void aSourceThatCannotBeFollowedLeavesNoTable() {
        assertFails(
                ErrorCode.INVALID,
                "There is no catalog 'other'",
                () -> cluster.client.follow(name, "other", "db.t", null));
        assertFails(
                ErrorCode.NOT_FOUND,
                "has no table db.absent",
                () -> cluster.client.follow(name, "jdbc", "db.absent", null));
        lake.buildTable(TableIdentifier.of("db", name), SCHEMA)
                .withLocation(folder.resolve("elsewhere").toString())
                .create();
        assertFails(ErrorCode.INVALID, "--allow", () -> cluster.client.follow(name, "jdbc", "db." + name, null));
        assertThat(cluster.client.tableNames()).isEmpty();
    }

    @Test
    void aFileInTwoPartitionsGivesItsRowsOnceInEach() throws IOException {
        create(2);
        DataFile north = append(0, 100_000, "north");
        source.newAppend()
                .appendFile(DataFiles.builder(source.spec())
                        .copy(north)
                        .withPartitionPath("region=south")
                        .build())
                .commit();
        follow();
        Expression seven = Expressions.equal("id", 7);
        assertThat(rowsServed(seven)).extracting(List::getLast).containsExactlyInAnyOrder("north", "south");
        assertThat(rowsServed(Expressions.and(seven, Expressions.equal("region", "south"))))
                .hasSize(1);
    }

    @Test
    void aPlanIsTheSourcesOwnLessTheFilesWithNoMatch() throws IOException {
        create(2);
        DataFile north = append(0, 10, "north");
        append(10, 20, "north");
        append(20, 30, "south");
        follow();
        long before = current();
        upsert(north, 1);
        source.updateSchema().renameColumn("id", "number").commit();
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            Table served = tidemark.loadTable(TableIdentifier.of("default", name));
            assertThat(served.currentSnapshot().snapshotId()).isEqualTo(current());
            assertThat(served.spec()).isEqualTo(source.spec());
            assertThat(served.newScan()
                            .filter(Expressions.equal("region", "south"))
                            .planFiles())
                    .hasSize(1);
            assertThat(served.newScan().filter(Expressions.isNull("number")).planFiles())
                    .isEmpty();
            assertThat(source.newScan().filter(Expressions.equal("number", 1)).planFiles())
                    .hasSize(4);
            assertThat(served.newScan().filter(Expressions.equal("number", 1)).planFiles())
                    .hasSize(1);
            assertThat(served.newScan()
                            .useSnapshot(before)
                            .filter(Expressions.equal("id", 12))
                            .planFiles())
                    .hasSize(1);
            for (Expression filter : List.of(
                    Expressions.alwaysTrue(),
                    Expressions.lessThan("number", 3),
                    Expressions.not(Expressions.equal("number", 1)))) {
                assertThat(expected(IcebergGenerics.read(served).where(filter)))
                        .containsExactlyInAnyOrderElementsOf(
                                expected(IcebergGenerics.read(source).where(filter)));
            }
            // So long a filter leaves room for only two files in a page.
            Expression lengthy = Expressions.notEqual("code", "x".repeat(1_500_000));
            assertThat(served.newScan().filter(lengthy).planFiles()).hasSize(4);
            assertThatThrownBy(() -> served.updateProperties().set("a", "b").commit())
                    .hasMessageContaining("follows rest.db.");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void anEarlierSnapshotsBoundsAndPartitionsAreReadInItsOwnTypes(int version) throws IOException {
        TableIdentifier id = TableIdentifier.of("db", name);
        Types.DecimalType cents = Types.DecimalType.of(9, 2);
        Schema schema = new Schema(
                optional(1, "price", cents),
                optional(2, "code", Types.StringType.get()),
                optional(3, "n", Types.LongType.get()));
        source = lake.createTable(
                id,
                schema,
                PartitionSpec.builderFor(schema).identity("code").build(),
                Map.of("format-version", String.valueOf(version)));
        BigDecimal price = new BigDecimal("1.50");
        var bounds = Map.of(
                1,
                Conversions.toByteBuffer(cents, price),
                3,
                Conversions.toByteBuffer(Types.LongType.get(), 5_000_000_000L));
        source.newAppend()
                .appendFile(DataFiles.builder(source.spec())
                        .copy(new SourceFiles(source)
                                .data(List.<Object[]>of(new Object[] {price, "a", 5_000_000_000L})))
                        .withMetrics(new Metrics(1L, null, null, null, null, bounds, bounds))
                        .build())
                .commit();
        long then = current();
        cluster.client.follow(name, "rest", "db." + name, null);
        lake.buildTable(
                        id,
                        new Schema(
                                optional(1, "price", Types.DecimalType.of(12, 4)),
                                optional(2, "code", Types.BinaryType.get()),
                                optional(3, "n", Types.IntegerType.get())))
                .replaceTransaction()
                .commitTransaction();

        assertThat(filesPlanned(then, "price", "\"1.50\"")).isOne();
        assertThat(filesPlanned(then, "n", "5000000000")).isOne();
        assertThat(filesPlanned(then, "n", "7")).isZero();
    }

    @Test
    void aPartitionOfNegativeZeroEqualsZero() throws IOException {
        Schema schema = new Schema(optional(1, "lon", Types.FloatType.get()));
        source = lake.createTable(
                TableIdentifier.of("db", name),
                schema,
                PartitionSpec.builderFor(schema).identity("lon").build());
        source.newAppend()
                .appendFile(new SourceFiles(source).data(List.<Object[]>of(new Object[] {-0.0f})))
                .commit();
        cluster.client.follow(name, "rest", "db." + name, null);
        assertThat(rowsServed(Expressions.equal("lon", 0.0f))).containsExactly(List.of("-0.0"));
        assertThatThrownBy(() -> planLikeFlink(null, Expressions.equal("lon", 0.0f)))
                .hasMessageContaining("-0.0");
    }

    @Test
    void anIndexNarrowsNoNegation() throws IOException {
        source =
                lake.createTable(TableIdentifier.of("db", name), new Schema(optional(1, "kg", Types.DoubleType.get())));
        source.newAppend()
                .appendFile(new SourceFiles(source).data(List.<Object[]>of(new Object[] {Double.NaN})))
                .commit();
        cluster.client.follow(name, "rest", "db." + name, null);
        cluster.client.table(name).createIndex(IndexDefinition.of("kg", "kg")).awaitReady();
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            TableScan scan =
                    tidemark.loadTable(TableIdentifier.of("default", name)).newScan();
            assertThat(scan.filter(Expressions.lessThanOrEqual("kg", 5.0)).planFiles())
                    .isEmpty();
            // For Arrow that holds of NaN.
            assertThat(scan.filter(Expressions.not(Expressions.greaterThan("kg", 5.0)))
                            .planFiles())
                    .hasSize(1);
        }
    }

    @Test
    void aPlanThatSelectsDeletedRowsKeepsTheirFiles() throws IOException {
        create(2);
        DataFile file = append(0, 10, "north");
        source.newRowDelta()
                .addDeletes(files.positionDeletes(Map.of(file, List.of(5))))
                .commit();
        follow();
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            TableScan scan = tidemark.loadTable(TableIdentifier.of("default", name))
                    .newScan()
                    .filter(Expressions.equal("id", 5));
            assertThat(scan.planFiles()).isEmpty();
            assertThat(scan.project(new Schema(SCHEMA.findField("id"), org.apache.iceberg.MetadataColumns.IS_DELETED))
                            .planFiles())
                    .hasSize(1);
        }
    }

    @Test
    void manyLargePlansAtOnceTakeTurnsForTheHeap() {
        create(2);
        cluster.client.follow(name, "rest", "db." + name, null);
        // A plan opens no data file.
        var append = source.newFastAppend();
        IntStream.range(0, 19_000)
                .forEach(i -> append.appendFile(DataFiles.builder(source.spec())
                        .withPath(source.location() + "/data/" + i + ".parquet")
                        .withPartitionPath("region=north")
                        .withFileSizeInBytes(1)
                        .withRecordCount(1)
                        .build()));
        append.commit();
        HttpRequest plan = HttpRequest.newBuilder(
                        URI.create(cluster.url(0) + "/iceberg/v1/namespaces/default/tables/" + name + "/plan"))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString("{}"))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            var replies = IntStream.range(0, 48)
                    .mapToObj(_ -> http.sendAsync(plan, HttpResponse.BodyHandlers.discarding()))
                    .toList();
            assertThat(replies.stream().map(reply -> reply.join().statusCode()))
                    .contains(200)
                    .isSubsetOf(200, 503);
        }
    }

    @Test
    void aReplyNamesItsSnapshot() throws Exception {
        create(2);
        append(0, 10, "north");
        follow();
        long first = current();
        Instant between = Instant.ofEpochMilli(source.currentSnapshot().timestampMillis());
        append(10, 20, "north");
        try (HttpClient http = HttpClient.newHttpClient()) {
            for (var asked : Map.of("", current(), "?snapshot_id=" + first, first, "?at_time=" + between, first)
                    .entrySet()) {
                HttpRequest request = HttpRequest.newBuilder(
                                URI.create(cluster.url(0) + "/v1/tables/" + name + "/rows" + asked.getKey()))
                        .build();
                assertThat(http.send(request, HttpResponse.BodyHandlers.ofString())
                                .headers()
                                .firstValueAsLong("Tidemark-Snapshot"))
                        .hasValue(asked.getValue());
            }
        }
    }

    private void create(int version) {
        comparisonsAtStart = fullComparisons();
        source = lake.createTable(
                TableIdentifier.of("db", name), SCHEMA, BY_REGION, Map.of("format-version", String.valueOf(version)));
        files = new SourceFiles(source);
    }

    private void mapNames() {
        source.updateProperties()
                .set(TableProperties.DEFAULT_NAME_MAPPING, NameMappingParser.toJson(MappingUtil.create(SCHEMA)))
                .commit();
    }

    private DataFile addMigrated(int id, String partition) throws IOException {
        DataFile file = migrated(
                Files.createDirectories(folder.resolve("lake/hive")).resolve(name + id + ".parquet"), id, partition);
        source.newAppend().appendFile(file).commit();
        return file;
    }

    /** One row with no field ids. That of the ids 1 and 2 has a region of its own. */
    private DataFile migrated(Path path, int id, String partition) throws IOException {
        var type = org.apache.parquet.schema.MessageTypeParser.parseMessageType(
                "message m { optional binary code (STRING); required int32 id; "
                        + (id <= 2 ? "optional binary region (STRING); }" : "}"));
        Path written = path.resolveSibling(name + ".tmp");
        try (var writer = org.apache.parquet.hadoop.example.ExampleParquetWriter.builder(
                        new org.apache.parquet.io.LocalOutputFile(written))
                .withType(type)
                .build()) {
            var row = new org.apache.parquet.example.data.simple.SimpleGroup(type)
                    .append("code", "c1")
                    .append("id", id);
            writer.write(id <= 2 ? row.append("region", "old") : row);
        }
        Files.move(written, path, StandardCopyOption.REPLACE_EXISTING);
        return DataFiles.builder(source.spec())
                .withPath(path.toString())
                .withPartitionPath(partition)
                .withFileSizeInBytes(Files.size(path))
                .withRecordCount(1)
                .build();
    }

    private String metadataText() {
        return TableMetadataParser.toJson(
                ((HasTableOperations) source).operations().current());
    }

    /** As a commit to the Hadoop catalog, whose hint stays at the first. */
    private static void publish(String table, int version, String text) throws IOException {
        Path metadata = Files.createDirectories(folder.resolve("lake/hadoop/db/" + table + "/metadata"));
        Files.move(
                Files.writeString(metadata.resolve("next"), text), metadata.resolve("v" + version + ".metadata.json"));
        if (!Files.exists(metadata.resolve("version-hint.text"))) {
            Files.writeString(metadata.resolve("version-hint.text"), String.valueOf(version));
        }
    }

    private List<List<String>> rowsServed(Expression filter) throws IOException {
        try (RESTCatalog tidemark = StockClients.connect(cluster.url(1), Map.of())) {
            return expected(IcebergGenerics.read(tidemark.loadTable(TableIdentifier.of("default", name)))
                    .where(filter));
        }
    }

    /** A time that no commit shares. */
    private static Instant moment() {
        long moment = System.currentTimeMillis() + 1;
        await().until(() -> System.currentTimeMillis() > moment);
        return Instant.ofEpochMilli(moment);
    }

    private long snapshotAt(Instant time) {
        try (Rows rows = cluster.client.table(name).scan(Read.latest().atTime(time))) {
            return rows.snapshotId().orElseThrow();
        }
    }

    private void follow() {
        cluster.client.follow(name, "rest", "db." + name, null);
        buildIndexes();
    }

    private void buildIndexes() {
        cluster.client.table(name).createIndex(IndexDefinition.of("id", "id").layout(Layout.HASH));
        cluster.client
                .table(name)
                .createIndex(IndexDefinition.of("code", "code"))
                .awaitReady();
        index("id").awaitReady();
    }

    private static List<Object[]> rows(int from, int to, String region) {
        return IntStream.range(from, to)
                .mapToObj(id -> new Object[] {id, id % 10 == 9 ? null : "c" + id % 3, region})
                .toList();
    }

    private DataFile append(int from, int to, String region) {
        DataFile file = files.data(rows(from, to, region));
        source.newAppend().appendFile(file).commit();
        return file;
    }

    private void upsert(DataFile beside, int id) {
        source.newRowDelta()
                .addDeletes(files.equalityDeletes(beside, List.of("id"), List.<Object[]>of(new Object[] {id})))
                .addRows(files.data(List.<Object[]>of(new Object[] {id, "c" + (id + 1) % 3, "north"})))
                .commit();
    }

    private void expireHistory() {
        // Iceberg deletes a file only with the snapshot that removed it.
        append(100, 101, "east");
        source.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    }

    private long current() {
        return source.currentSnapshot().snapshotId();
    }

    private Index index(String index) {
        return cluster.client.table(name).index(index);
    }

    private void check() {
        compare(Read.latest(), expected(IcebergGenerics.read(source)));
        assertThat(index("id").verify().exact()).isTrue();
    }

    private void checkAt(long snapshot) {
        compare(
                Read.latest().atSnapshot(snapshot),
                expected(IcebergGenerics.read(source).useSnapshot(snapshot)));
    }

    /** From the one at which following began. */
    private void checkEverySnapshot() {
        check();
        List<Long> followed = cluster.client
                .get("/v1/tables/" + name + "/timeline")
                .path("events")
                .valueStream()
                .filter(event -> event.path("kind").asText().equals("snapshot"))
                .map(event -> Long.valueOf(event.path("detail").asText().split(" ")[1]))
                .filter(id -> id != -1)
                .toList();
        assertThat(source.history().stream()
                        .map(entry -> entry.snapshotId())
                        .dropWhile(id -> !id.equals(followed.getFirst())))
                .containsExactlyElementsOf(followed);
        followed.forEach(this::checkAt);
    }

    private void compare(Read read, List<List<String>> expected) {
        assertThat(cluster.scan(name, read)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(lookUp("code", "c1", read))
                .containsExactlyInAnyOrderElementsOf(
                        expected.stream().filter(row -> "c1".equals(row.get(1))).toList());
        for (int id = 1; id <= 3; id++) {
            String text = String.valueOf(id);
            assertThat(lookUp("id", id, read))
                    .containsExactlyInAnyOrderElementsOf(expected.stream()
                            .filter(row -> text.equals(row.get(0)))
                            .toList());
        }
    }

    private List<List<String>> lookUp(String index, Object value, Read read) {
        try (Rows rows = index(index).lookup(Match.equalTo(value), read)) {
            return rows.stream().map(TestCluster::texts).toList();
        }
    }

    private List<List<String>> expected(IcebergGenerics.ScanBuilder scan) {
        List<List<String>> rows = new ArrayList<>();
        try (CloseableIterable<Record> records = scan.build()) {
            records.forEach(record -> rows.add(TestCluster.texts(
                    IntStream.range(0, source.schema().columns().size())
                            .mapToObj(record::get)
                            .toArray())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return rows;
    }

    private Set<Path> sourceFiles() throws IOException {
        try (Stream<Path> all = Files.walk(Path.of(source.location()))) {
            return all.collect(toSet());
        }
    }

    private static double fullComparisons() {
        return cluster.nodes.serverUrls().stream()
                .mapToDouble(url -> Scrape.sum(url, "tidemark_follow_full_comparisons_total"))
                .sum();
    }

    private static void assertFails(ErrorCode code, String text, Runnable call) {
        assertThatThrownBy(call::run)
                .hasMessageContaining(text)
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(code));
    }
}
