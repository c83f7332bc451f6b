package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.format.schema.ColumnDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UUIDUtil;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Another writer's file is appended, and read with no plan between the reader and the table's copy of it. */
@Tag("slow")
class AppendedValuesTest extends WithJavaCatalog {
    private static final String LOW = "10101010-1010-1010-1010-101010101010";
    private static final String HIGH = "f0f0f0f0-f0f0-f0f0-f0f0-f0f0f0f0f0f0";

    @Test
    void uuidsOfBothSignsAreFound() throws IOException {
        append(
                "uuids",
                Types.UUIDType.get(),
                "fixed_len_byte_array(16) v (UUID)",
                List.of(LOW, HIGH),
                (row, text) -> row.append("v", Binary.fromConstantByteArray(UUIDUtil.convert(UUID.fromString(text)))));
        assertThat(rowsOf("uuids", Expressions.equal("v", LOW))).isEqualTo(1);
        assertThat(rowsOf("uuids", Expressions.equal("v", HIGH))).isEqualTo(1);
    }

    @Test
    void aNaNIsFoundAboveEveryNumber() throws IOException {
        appendDoubles("nan", List.of(1.0, Double.NaN, 2.0));
        assertThat(rowsOf("nan", Expressions.greaterThan("v", 5.0))).isEqualTo(1);
    }

    @Test
    void aFileIsWrittenAnewForANegativeZeroButNotForAZero() throws IOException {
        for (double zero : List.of(-0.0, 0.0)) {
            String name = "zero" + zero;
            Path original = appendDoubles(name, List.of(zero, zero, zero, zero, zero, zero, 1.0, 1.0, -1.0));
            try (RESTCatalog streams = StockClients.connect(cluster.url(0), Map.of("warehouse", "streams"));
                    var tasks = streams.loadTable(identifier(name)).newScan().planFiles()) {
                Path copy = Path.of(tasks.iterator().next().file().location().replaceFirst("^file://", ""));
                assertThat(Files.mismatch(original, copy) < 0).isEqualTo(Double.compare(zero, 0.0) == 0);
            }
            assertThat(cluster.scan(name)).hasSize(9).contains(List.of(String.valueOf(zero)));
        }
    }

    @Test
    void theDictionaryOfOurOwnFileDoesNotRuleOutZeroForANegativeOne() throws IOException {
        var own = cluster.client.createTable(
                "own",
                List.of(new ColumnDefinition("f", "float", false), new ColumnDefinition("d", "double", false)),
                List.of(),
                null);
        own.writer()
                .write("zeros", Collections.nCopies(100, new Object[] {-0.0f, -0.0}))
                .instantOrThrow();
        Table table = catalog.loadTable(identifier("own"));
        try (var tasks = table.newScan().planFiles()) {
            InputFile file =
                    table.io().newInputFile(tasks.iterator().next().file().location());
            // As engines do, it filters only row groups here.
            try (CloseableIterable<Record> rows = Parquet.read(file)
                    .project(table.schema())
                    .createReaderFunc(stored -> GenericParquetReaders.buildReader(table.schema(), stored))
                    .filter(Expressions.and(Expressions.equal("f", 0.0f), Expressions.equal("d", 0.0)))
                    .build()) {
                assertThat(rows).hasSize(100);
            }
        }
    }

    /** A file with no field ids that lacks a middle column is written anew, with every column. */
    @Test
    void aCopyWipesNoColumnThatOnlyItsOriginalLacks() throws IOException {
        try (RESTCatalog client = StockClients.connect(cluster.url(0), Map.of("warehouse", "upserts"))) {
            cluster.client
                    .createTable(
                            "t",
                            List.of(
                                    new ColumnDefinition("id", "long", true),
                                    new ColumnDefinition("a", "long", false),
                                    new ColumnDefinition("b", "long", false)),
                            List.of("id"),
                            null)
                    .writer()
                    .write("first", List.<Object[]>of(new Object[] {1L, 7L, 7L}))
                    .instantOrThrow();
            LongConsumer appendBesideAWholeFile = id -> {
                Table table = client.loadTable(identifier("t"));
                table.newAppend()
                        .appendFile(rowWithoutIds(table, id, "id", "b"))
                        .appendFile(rowWithoutIds(table, 2, "id", "a", "b"))
                        .commit();
            };
            assertThatThrownBy(() -> appendBesideAWholeFile.accept(1)).hasMessageContaining("lacks the columns [a]");
            appendBesideAWholeFile.accept(3);
            appendBesideAWholeFile.accept(3);
            assertThat(cluster.scan("t"))
                    .map(Object::toString)
                    .containsExactlyInAnyOrder("[1, 7, 7]", "[2, 2, 2]", "[3, null, 3]");
        }
    }

    private static DataFile rowWithoutIds(Table table, long value, String... columns) {
        Path path = folder.resolve(UUID.randomUUID() + ".parquet");
        MessageType message = MessageTypeParser.parseMessageType(Stream.of(columns)
                .map(column -> "required int64 " + column + ";")
                .collect(Collectors.joining(" ", "message m { ", " }")));
        String location =
                table.locationProvider().newDataLocation(path.getFileName().toString());
        try {
            try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(path))
                    .withType(message)
                    .build()) {
                SimpleGroup row = new SimpleGroup(message);
                Stream.of(columns).forEach(column -> row.add(column, value));
                writer.write(row);
            }
            return uploaded(table, path, location, 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static DataFile uploaded(Table table, Path path, String location, int rows) throws IOException {
        try (var out = table.io().newOutputFile(location).create()) {
            Files.copy(path, out);
        }
        return DataFiles.builder(table.spec())
                .withPath(location)
                .withFileSizeInBytes(Files.size(path))
                .withRecordCount(rows)
                .build();
    }

    private static long rowsOf(String name, Expression filter) throws IOException {
        try (RESTCatalog streams = StockClients.connect(cluster.url(0), Map.of("warehouse", "streams"));
                var rows = IcebergGenerics.read(streams.loadTable(identifier(name)))
                        .where(filter)
                        .build()) {
            long count = 0;
            for (var _ : rows) {
                count++;
            }
            return count;
        }
    }

    private static Path appendDoubles(String name, List<Double> values) throws IOException {
        return append(name, Types.DoubleType.get(), "double v", values, (row, value) -> row.append("v", value));
    }

    private static <T> Path append(
            String name, Type type, String stored, List<T> values, BiConsumer<SimpleGroup, T> setter)
            throws IOException {
        Table table = catalog.createTable(identifier(name), new Schema(Types.NestedField.optional(1, "v", type)));
        Path path = folder.resolve(name + ".parquet");
        MessageType message = MessageTypeParser.parseMessageType("message m { optional " + stored + " = 1; }");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(path))
                .withType(message)
                .build()) {
            for (T value : values) {
                SimpleGroup row = new SimpleGroup(message);
                setter.accept(row, value);
                writer.write(row);
            }
        }
        String location = table.locationProvider().newDataLocation("a.parquet");
        table.newAppend()
                .appendFile(uploaded(table, path, location, values.size()))
                .commit();
        return path;
    }

    private static TableIdentifier identifier(String name) {
        return TableIdentifier.of("default", name);
    }
}
