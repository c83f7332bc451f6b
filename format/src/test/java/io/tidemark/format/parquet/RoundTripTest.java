package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.RandomValues;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class RoundTripTest {
    private final Fixture fixture = new Fixture();

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void bothReadersSeeWhatWasWritten(int seed, @TempDir Path folder) throws IOException {
        Random random = new Random(seed);
        RandomValues values = new RandomValues(random);
        List<Column> columns = values.schema(1 + random.nextInt(7), 3).columns();
        List<Object[]> rows =
                values.rows(columns, seed % 3 == 0 ? seed / 3 : random.nextInt(seed % 10 == 1 ? 40_000 : 5_000));

        ParquetSource source = fixture.write("file", columns, rows);

        assertThat(fixture.files.inspectOwn("file", source.size())).isEqualTo(source);
        fixture.assertReads(source, columns, rows, random);
        Fixture.assertRows(fixture.reference("file", folder), rows);
    }

    @Test
    void largeFilesHaveSeveralGroupsAndStreamThroughWindows() {
        List<Column> columns =
                Fixture.schema("n long required", "payload binary").columns();
        Random random = new Random(1);
        List<Object[]> rows = new ArrayList<>();
        for (long n = 0; n < 700; n++) {
            byte[] payload = new byte[random.nextInt(200_000)];
            random.nextBytes(payload);
            rows.add(new Object[] {n, payload});
        }
        ParquetReader reader = fixture.files.open(fixture.write("file", columns, rows));

        Fixture.assertRows(Fixture.scan(reader, columns), rows);
        Fixture.assertRows(
                reader.fetch(columns, new int[] {0, 0, 699}), List.of(rows.get(0), rows.get(0), rows.get(699)));
        assertThat(Fixture.keys(reader, columns.subList(0, 1))).hasSize(700).isSorted();
    }

    @Test
    void aStretchOfKeysMayStartAndEndAnywhere(@TempDir Path folder) throws IOException {
        fixture.writeForeign(
                folder.resolve("groups"),
                "required binary id (STRING);",
                options -> options.withRowGroupRowCountLimit(5000),
                15_000,
                (row, i) -> row.add("id", "key " + i));
        Schema schema = fixture.schemaOf("groups");
        ParquetReader reader = fixture.files.open(fixture.files.inspect("groups", schema));
        List<String> all = Fixture.keys(reader, schema.columns());

        int[] bounds = {0, 1, 4096, 4999, 5000, 5001, 10_000, 14_999, 15_000};
        for (int from : bounds) {
            for (int to : Arrays.stream(bounds).filter(bound -> bound >= from).toArray()) {
                List<String> keys = new ArrayList<>();
                reader.keys(schema.columns()).run(from, to, batch -> keys.addAll(Fixture.hex(batch)));
                assertThat(keys).isEqualTo(all.subList(from, to));
            }
        }
    }

    @Test
    void anAddedColumnIsNullInOlderFiles() {
        Schema before = Fixture.schema("id int");
        ParquetSource source = fixture.write("file", before.columns(), List.of(new Object[] {1}, new Object[] {2}));
        Schema after = Schemas.withColumn(before, new ColumnDefinition("note", "string", false));

        fixture.assertReads(
                source, after.columns(), List.of(new Object[] {1, null}, new Object[] {2, null}), new Random(1));
    }

    @Test
    void badValuesAreRefusedByColumn() {
        assertRefused("id long required", null, "'id': it is required");
        assertRefused("id long", 1, "its class must be Long, not Integer");
        assertRefused("price decimal(4,2)", new BigDecimal("1.501"), "more than 2 digits after the point");
        assertRefused("at timestamptz", Instant.ofEpochSecond(0, 1), "finer than a microsecond");
        assertRefused("name string", "\uD800", "half of a surrogate pair");
        assertRefused("tags list<int>", List.of("x"), "'tags.element'");
        assertRefused("point struct<x:int>", Map.of("y", 1), "are not in struct<x:int>");
    }

    private static void assertRefused(String column, Object value, String message) {
        ParquetWriter writer = new ParquetWriter(Fixture.schema(column).columns(), new ByteArrayOutputStream());
        assertThatThrownBy(() -> writer.write(new Object[] {value}))
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID))
                .hasMessageContaining(message);
        assertThatThrownBy(() -> writer.finish("file")).isInstanceOf(IllegalStateException.class);
    }
}
