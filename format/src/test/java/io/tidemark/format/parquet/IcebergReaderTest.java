package io.tidemark.format.parquet;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RandomValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** Iceberg's own reader finds our columns by id, and may skip row groups by our statistics and dictionaries. */
class IcebergReaderTest {
    private static final Schema RENAMED = new Schema(
            required(1, "a", Types.StringType.get()),
            optional(2, "b", Types.IntegerType.get()),
            optional(3, "c", Types.DecimalType.of(30, 2)),
            optional(4, "d", Types.UUIDType.get()),
            optional(5, "e", Types.DoubleType.get()),
            optional(6, "f", Types.ListType.ofOptional(8, Types.LongType.get())),
            optional(7, "g", Types.MapType.ofOptional(9, 10, Types.StringType.get(), Types.BooleanType.get())));

    @Test
    void readsAndFiltersOurFiles() throws IOException {
        List<Column> columns = Fixture.schema(
                        "s string required",
                        "i int",
                        "n decimal(30,2)",
                        "u uuid",
                        "x double",
                        "l list<long>",
                        "m map<string,boolean>")
                .columns();
        for (int seed = 0; seed < 6; seed++) {
            List<Object[]> rows = new RandomValues(new Random(seed * 977L)).rows(columns, seed == 0 ? 3 : 9_000);
            Fixture fixture = new Fixture();
            fixture.write("file", columns, rows);
            byte[] file = fixture.store.get("file");

            Fixture.assertRows(read(file, Expressions.alwaysTrue()), rows);
            Object[] last = rows.get(rows.size() - 1);
            for (int column = 0; column < 3; column++) {
                String name = RENAMED.columns().get(column).name();
                assertThat(read(
                                file,
                                last[column] == null
                                        ? Expressions.isNull(name)
                                        : Expressions.equal(name, last[column])))
                        .as("rows of the group that has the value")
                        .hasSameSizeAs(rows);
            }
        }
    }

    private static List<Object[]> read(byte[] file, Expression filter) throws IOException {
        List<Object[]> rows = new ArrayList<>();
        try (CloseableIterable<Record> records = Parquet.read(new InMemoryInputFile(file))
                .project(RENAMED)
                .filter(filter)
                .createReaderFunc(stored -> GenericParquetReaders.buildReader(RENAMED, stored))
                .build()) {
            records.forEach(row ->
                    rows.add(IntStream.range(0, row.size()).mapToObj(row::get).toArray()));
        }
        return rows;
    }
}
