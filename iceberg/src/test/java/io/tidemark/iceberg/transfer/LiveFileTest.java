package io.tidemark.iceberg.transfer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class LiveFileTest {
    private static final Schema SCHEMA = new Schema(Types.NestedField.optional(1, "id", Types.LongType.get()));
    private static final PartitionSpec WHOLE = PartitionSpec.unpartitioned();

    @Test
    void aManifestThatIsWronglyListedAsEmptyIsNotPassedOver() throws IOException {
        try (InMemoryCatalog catalog = new InMemoryCatalog()) {
            catalog.initialize("lake", Map.of());
            catalog.createNamespace(Namespace.of("db"));
            BaseTable table = (BaseTable) catalog.createTable(TableIdentifier.of("db", "t"), SCHEMA);
            ManifestWriter<DataFile> writer =
                    ManifestFiles.write(2, WHOLE, table.io().newOutputFile("/miscounted.avro"), null);
            try (writer) {
                writer.add(DataFiles.builder(WHOLE)
                        .withPath("/a.parquet")
                        .withFileSizeInBytes(9)
                        .withRecordCount(1)
                        .build());
            }
            ManifestFile written = writer.toManifestFile();
            ManifestFile miscounted = (ManifestFile) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {ManifestFile.class},
                    (_, method, arguments) ->
                            method.getName().equals("addedFilesCount") ? 0 : method.invoke(written, arguments));
            table.newFastAppend().appendManifest(miscounted).commit();
            assertThatThrownBy(
                            () -> LiveFile.requireScanIsWhole(table.operations().current(), table.io()))
                    .hasMessageContainingAll("miscounted.avro", "listed as having none");
        }
    }

    @Test
    void theDraftFormatIsRefusedByName() {
        TableMetadata draft =
                TableMetadata.newTableMetadata(SCHEMA, WHOLE, "s3://lake/t", Map.of("format-version", "4"));
        assertThatThrownBy(() -> LiveFile.requireScanIsWhole(draft, new InMemoryFileIO()))
                .hasMessageContaining("format version 4");
    }
}
