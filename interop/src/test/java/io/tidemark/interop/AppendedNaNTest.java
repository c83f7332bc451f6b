package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;

class AppendedNaNTest extends WithJavaCatalog {
    private static final TableIdentifier NAME = TableIdentifier.of("default", "parcels");

    @Test
    void aFilterFindsOneThatTheAppendedFileHid() throws IOException {
        Table table = catalog.createTable(
                NAME,
                new Schema(
                        Types.NestedField.optional(1, "kg", Types.DoubleType.get()),
                        Types.NestedField.optional(2, "cm", Types.DoubleType.get()),
                        Types.NestedField.optional(3, "fee", Types.DoubleType.get())));
        String location = table.locationProvider().newDataLocation("a.parquet");
        byte[] bytes = withHiddenNaNs();
        try (var out = table.io().newOutputFile(location).create()) {
            out.write(bytes);
        }
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .withPath(location)
                        .withFileSizeInBytes(bytes.length)
                        .withRecordCount(3)
                        .build())
                .commit();

        Table served = catalog.loadTable(NAME);
        assertThat(served.newScan().planFiles()).hasSize(1);
        assertThat(served.newScan().filter(Expressions.equal("fee", 4.5)).planFiles())
                .hasSize(1);
        for (String column : List.of("kg", "cm")) {
            assertThat(IcebergGenerics.read(served)
                            .where(Expressions.isNaN(column))
                            .build())
                    .hasSize(1);
        }
        try (RESTCatalog manifests = StockClients.connect(cluster.url(0), Map.of("warehouse", "manifests"))) {
            assertThat(manifests.loadTable(NAME).newScan().planFiles()).hasSize(1);
        }
    }

    /** Arrow leaves NaN out of the bounds, and this writer does not. */
    private static byte[] withHiddenNaNs() throws IOException {
        Path path = folder.resolve("a.parquet");
        MessageType type = MessageTypeParser.parseMessageType(
                "message m { optional double kg = 1; optional double cm = 2; optional double fee = 3; }");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(path))
                .withType(type)
                .withDictionaryEncoding(false)
                .withPageWriteChecksumEnabled(false)
                .build()) {
            for (int i = 0; i < 3; i++) {
                writer.write(new SimpleGroup(type)
                        .append("kg", 2.5)
                        .append("cm", 3.5)
                        .append("fee", 4.5));
            }
        }
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path)).order(ByteOrder.LITTLE_ENDIAN);
        for (double value : List.of(2.5, 3.5)) {
            int first = IntStream.range(0, bytes.limit())
                    .filter(at -> bytes.getDouble(at) == value && bytes.getDouble(at + Double.BYTES) == value)
                    .findFirst()
                    .orElseThrow();
            bytes.putDouble(first, Double.NaN);
        }
        return bytes.array();
    }
}
