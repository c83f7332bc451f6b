package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ReadCache;
import io.tidemark.format.key.KeyReader;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A file with a value that no read could give is refused. If one got in earlier, only its row is lost. */
class UnreadableValuesTest {
    private static final String NAME = "a.parquet";
    private static final String LIST = "optional group v (LIST) { repeated group list { optional int64 element; } }";

    private final Fixture fixture = new Fixture();

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"UNCOMPRESSED,true", "SNAPPY,true", "ZSTD,true", "GZIP,false"})
    void aLargePageIsCheckedToItsEndAndInBlocksIfItsCodecAllows(CompressionCodecName codec, boolean inBlocks)
            throws IOException {
        int rows = 26_000;
        Random random = new Random(1);
        fixture.writeForeign(
                folder.resolve(NAME),
                "optional binary good (STRING); optional binary bad (STRING);",
                options -> options.withDictionaryEncoding(false)
                        .withStatisticsEnabled(false)
                        .withCompressionCodec(codec)
                        .withPageSize(64 << 20)
                        .withPageRowCountLimit(rows),
                rows,
                (row, i) -> {
                    byte[] noise = new byte[750];
                    random.nextBytes(noise);
                    byte[] text = Base64.getEncoder().encode(noise);
                    row.add("good", Binary.fromConstantByteArray(text));
                    if (i < rows - 1) {
                        row.add("bad", Binary.fromConstantByteArray(text));
                    }
                });
        AtomicLong longestRead = new AtomicLong();
        ObjectStore watched = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (self, method, arguments) -> {
                    if (arguments != null && arguments[0] instanceof Slice slice) {
                        longestRead.accumulateAndGet(slice.length(), Math::max);
                    }
                    return method.invoke(fixture.store, arguments);
                });
        ParquetFiles files = new ParquetFiles(watched, Fixture.SCHEDULER, new ReadCache(Fixture.SCHEDULER, 1 << 20));

        assertThat(files.inspect(NAME, Fixture.schema("good string required", "bad string"))
                        .rows())
                .isEqualTo(rows);
        assertThat(longestRead.get() <= 4 << 20).isEqualTo(inBlocks);
        assertThatThrownBy(() -> files.inspect(NAME, Fixture.schema("good string", "bad string required")))
                .hasMessageContainingAll("'bad'", "has nulls");
    }

    @Test
    void aNullElementIsRefusedButANullOrEmptyListIsNot() throws IOException {
        Schema schema = optional(new Type.ListOf(new Column(2, "element", Type.Primitive.LONG, true)));
        BiConsumer<Group, Integer> fill = (row, i) -> {
            Group list = i == 0 ? row : row.addGroup("v");
            if (i >= 2) {
                list.addGroup("list").add("element", 7L);
            }
            if (i == 3) {
                list.addGroup("list");
            }
        };
        write(LIST, 3, fill);
        assertThat(fixture.files.inspect(NAME, schema).rows()).isEqualTo(3);
        write(LIST, 5, fill);
        assertThatThrownBy(() -> fixture.files.inspect(NAME, schema)).hasMessageContaining("has nulls");

        ParquetSource taken = fixture.files.inspect(NAME, Fixture.schema("v list<long>"));
        List<Object[]> rows = new ArrayList<>();
        fixture.files.open(taken).rowsSkipping(schema.columns(), i -> i == 3).forEachRemaining(rows::add);
        assertThat(rows.get(4)).containsExactly(List.of(7L));
    }

    @Test
    void aRequiredStructMayHoldNullsButNotBeOne() throws IOException {
        Type inner = new Type.Struct(List.of(new Column(3, "n", Type.Primitive.LONG, false)));
        Schema schema = optional(new Type.Struct(List.of(new Column(2, "s", inner, true))));
        String fields = "optional group v { optional group s { optional int64 n; } }";
        BiConsumer<Group, Integer> fill = (row, i) -> {
            if (i == 1) {
                row.addGroup("v").addGroup("s");
            } else if (i == 2) {
                row.addGroup("v");
            }
        };
        write(fields, 2, fill);
        assertThat(fixture.files.inspect(NAME, schema).rows()).isEqualTo(2);
        write(fields, 3, fill);
        assertThatThrownBy(() -> fixture.files.inspect(NAME, schema)).hasMessageContaining("has nulls");
    }

    @Test
    void aDecimalWithMoreDigitsThanItDeclaresIsRefused() throws IOException {
        write("optional int32 v (DECIMAL(3,1));", 1, (row, i) -> row.add("v", 12_345));
        assertThatThrownBy(() -> fixture.files.inspect(NAME, fixture.schemaOf(NAME)))
                .hasMessageContaining("digits");
    }

    @Test
    void aSearchCanTellWhereATimeWithNanosecondsWouldLie() throws IOException {
        write("required int64 v (TIMESTAMP(NANOS,true));", 3, (row, i) -> row.add("v", 1000L * i + i % 2));
        Schema schema = Fixture.schema("v timestamptz");
        ParquetSource taken = fixture.files.inspect(NAME, Fixture.schema("v long"));
        ParquetReader file =
                fixture.files.open(taken.withBinding(taken.binding().withUnchecked(true)));
        assertThatThrownBy(() -> Fixture.keys(file, schema.columns())).hasMessageContaining(NAME);

        List<Object> times = new ArrayList<>();
        file.keys(schema.columns())
                .rounding()
                .forEach((row, bytes, start, end) ->
                        times.add(new KeyReader(bytes, start).next(Type.Primitive.LONG, true)));

        assertThat(times).containsExactly(0L, 1L, 2L);
    }

    private static Schema optional(Type type) {
        return new Schema(List.of(new Column(1, "v", type, false)), List.of());
    }

    private void write(String fields, int rows, BiConsumer<Group, Integer> fill) throws IOException {
        fixture.writeForeign(folder.resolve(NAME), fields, options -> options, rows, fill);
    }
}
