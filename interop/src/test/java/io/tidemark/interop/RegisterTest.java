package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.interop.source.SourceFiles;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TestTables;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** Registering a table of another catalog imports it. */
class RegisterTest extends WithJavaCatalog {
    private static final Schema SCHEMA = new Schema(Types.NestedField.required(1, "id", Types.IntegerType.get()));

    @Test
    void aTableComesWithItsRowsAndKeepsItsFiles() {
        Table source = source("plain");
        DataFile file = StockClients.writeFile(source, List.of(new Object[] {1}, new Object[] {2}));
        source.newAppend().appendFile(file).commit();
        register("plain", source);
        assertThat(cluster.scan("plain")).containsExactly(List.of("1"), List.of("2"));
        catalog.dropTable(TableIdentifier.of("default", "plain"), true);
        register("plain", source);
        assertThat(cluster.scan("plain")).hasSize(2);
    }

    @Test
    void aFileThatDisagreesWithItsPartitionIsRefused() {
        Table source = TestTables.create(
                folder.resolve("lake/late").toFile(),
                "late",
                SCHEMA,
                PartitionSpec.builderFor(SCHEMA).identity("id").build(),
                2);
        // A file's partition is that of its first row.
        SourceFiles files = new SourceFiles(source);
        source.newAppend()
                .appendFile(files.data(List.of(new Object[] {1}, new Object[] {1})))
                .commit();
        register("agreeing", source);
        assertThat(cluster.scan("agreeing")).containsExactly(List.of("1"), List.of("1"));
        source.newAppend()
                .appendFile(files.data(List.of(new Object[] {2}, new Object[] {3})))
                .commit();
        assertThatThrownBy(() -> register("late", source)).hasMessageContaining("another id than its partition");
    }

    @Test
    void bothZerosAgreeWithAPartitionOfZero() {
        Schema schema = new Schema(Types.NestedField.required(1, "x", Types.DoubleType.get()));
        Table source = TestTables.create(
                folder.resolve("lake/zeros").toFile(),
                "zeros",
                schema,
                PartitionSpec.builderFor(schema).identity("x").build(),
                2);
        source.newAppend()
                .appendFile(new SourceFiles(source).data(List.of(new Object[] {0.0}, new Object[] {-0.0})))
                .commit();

        register("zeros", source);

        assertThat(cluster.scan("zeros")).containsExactly(List.of("0.0"), List.of("-0.0"));
    }

    /** No bounds prove a floating-point partition, so its rows are read. */
    @Test
    void aDeletedRowNeedNotAgreeWithItsPartition() {
        Schema schema = new Schema(Types.NestedField.required(1, "x", Types.DoubleType.get()));
        Table source = TestTables.create(
                folder.resolve("lake/deleted").toFile(),
                "deleted",
                schema,
                PartitionSpec.builderFor(schema).identity("x").build(),
                2);
        SourceFiles files = new SourceFiles(source);
        DataFile data = files.data(List.of(new Object[] {1.0}, new Object[] {2.0}));
        source.newAppend().appendFile(data).commit();
        source.newRowDelta()
                .addDeletes(files.positionDeletes(Map.of(data, List.of(1))))
                .commit();

        register("deleted", source);

        assertThat(cluster.scan("deleted")).containsExactly(List.of("1.0"));
    }

    @Test
    void aTableWhoseMaintenanceMayDeleteItsFilesIsRefused() {
        Table source = source("maintained");
        source.newAppend()
                .appendFile(StockClients.writeFile(source, List.<Object[]>of(new Object[] {1})))
                .commit();
        assertThatThrownBy(() -> registerAsItIs("maintained", source))
                .hasMessageContainingAll("gc.enabled=false", "tidemark follow");
        assertThat(cluster.client.tableNames()).doesNotContain("maintained");
    }

    @Test
    void equalityDeletesAreRefused() {
        Table source = source("equality");
        source.newAppend()
                .appendFile(StockClients.writeFile(source, List.<Object[]>of(new Object[] {1})))
                .commit();
        DataFile keys = StockClients.writeFile(source, List.<Object[]>of(new Object[] {1}));
        source.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(source.spec())
                        .ofEqualityDeletes(1)
                        .withPath(keys.location())
                        .withFileSizeInBytes(keys.fileSizeInBytes())
                        .withRecordCount(1)
                        .build())
                .commit();
        assertThatThrownBy(() -> register("equality", source)).hasMessageContaining("equality deletes");
        assertThat(cluster.client.tableNames()).doesNotContain("equality");
    }

    @Test
    void metadataCannotLeadOutsideTheAllowedPlaces() {
        Table source = source("outside");
        source.updateProperties()
                .set(
                        TableProperties.WRITE_DATA_LOCATION,
                        folder.resolve("private").toString())
                .commit();
        source.newAppend()
                .appendFile(StockClients.writeFile(source, List.<Object[]>of(new Object[] {1})))
                .commit();
        assertThatThrownBy(() -> register("outside", source)).hasMessageContaining("not inside an allowed place");
    }

    private static Table source(String name) {
        return TestTables.create(
                folder.resolve("lake").resolve(name).toFile(), name, SCHEMA, PartitionSpec.unpartitioned(), 2);
    }

    private static void register(String name, Table source) {
        source.updateProperties().set(TableProperties.GC_ENABLED, "false").commit();
        registerAsItIs(name, source);
    }

    private static void registerAsItIs(String name, Table source) {
        String path = source.location() + "/metadata/current.metadata.json";
        TableMetadataParser.overwrite(
                ((BaseTable) source).operations().current(), new LocalFileIO().newOutputFile(path));
        catalog.registerTable(TableIdentifier.of("default", name), path);
    }
}
