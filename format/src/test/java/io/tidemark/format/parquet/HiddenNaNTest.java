package io.tidemark.format.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HiddenNaNTest {
    @Test
    void itIsFoundInAFileThatAClientWroteIntoTheStore(@TempDir Path folder) throws IOException {
        Fixture fixture = new Fixture();
        fixture.writeForeign(
                folder.resolve("a.parquet"),
                "required double kg;",
                options -> options.withDictionaryEncoding(false).withPageWriteChecksumEnabled(false),
                3,
                (row, i) -> row.add("kg", 2.5));
        // Arrow leaves NaN out of the bounds, and this writer does not.
        ByteBuffer bytes =
                ByteBuffer.wrap(fixture.store.get("a.parquet").clone()).order(ByteOrder.LITTLE_ENDIAN);
        int first = IntStream.range(0, bytes.limit())
                .filter(at -> bytes.getDouble(at) == 2.5 && bytes.getDouble(at + Double.BYTES) == 2.5)
                .findFirst()
                .orElseThrow();
        fixture.store.put("b.parquet", bytes.putDouble(first, Double.NaN).array());

        assertThat(quirk(fixture, "a.parquet")).isEqualTo("null");
        assertThat(quirk(fixture, "b.parquet")).contains("hide a NaN");
    }

    @Test
    void soIsAValueThatFastparquetLeftOutOfItsBounds(@TempDir Path folder) throws IOException {
        Fixture fixture = new Fixture();
        fixture.writeForeign(
                folder.resolve("a.parquet"),
                "required double kg;",
                options -> options.withPageWriteChecksumEnabled(false),
                300,
                (row, i) -> row.add("kg", 1.5 + i % 3));
        ByteBuffer bytes = ByteBuffer.wrap(new String(fixture.store.get("a.parquet"), ISO_8859_1)
                        .replace("parquet-mr ", "fastparquet")
                        .getBytes(ISO_8859_1))
                .order(ByteOrder.LITTLE_ENDIAN);
        fixture.store.put("sorted.parquet", bytes.array().clone());
        int middle = IntStream.range(0, bytes.limit())
                .filter(at -> bytes.getDouble(at) == 2.5)
                .findFirst()
                .orElseThrow();
        fixture.store.put("unsorted.parquet", bytes.putDouble(middle, 100).array());

        assertThat(quirk(fixture, "sorted.parquet")).isEqualTo("null");
        assertThat(quirk(fixture, "unsorted.parquet")).contains("leave values out");
    }

    private static String quirk(Fixture fixture, String name) {
        return String.valueOf(fixture.files
                .inspect(name, Fixture.schema("kg double"))
                .binding()
                .quirk());
    }
}
