package io.tidemark.format.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.Schema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BoundsHoldTest {
    /** The footer is that of three values, and the second is then replaced. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            double | x                 | 1.5  | 2.7  | 3.5  | 100  | false
            double | x                 | 1.5  | 2.7  | 3.5  | -100 | false
            double | x                 | 1.5  | 2.7  | 3.5  | NaN  | true
            double | x                 | -1.5 | -0.7 | -0.0 | 0.0  | true
            double | x                 | 1.5  | 2.7  | NaN  | 3    | true
            float  | x                 | 1.5  | 2.7  | 3.5  | 100  | false
            float  | x                 | 0.0  | 2.7  | 3.5  | -0.0 | true
            float  | x                 | 1.5  | 2.7  | 3.5  | NaN  | true
            int64  | x (DECIMAL(18,2)) | -150 | 270  | 350  | 351  | false
            int64  | x (DECIMAL(18,2)) | -150 | 270  | 350  | -150 | true
            binary | x                 | aaaa | bbbb | éééé | ÿÿÿÿ | false
            binary | x                 | aaaa | bbbb | éééé | zzzz | true
            """)
    void theBoundsThatOnlyClientsGoByAreCheckedToo(
            String type,
            String field,
            String least,
            String middle,
            String greatest,
            String stranger,
            boolean hold,
            @TempDir Path folder)
            throws IOException {
        Fixture fixture = new Fixture();
        String[] values = {least, middle, greatest};
        fixture.writeForeign(
                folder.resolve("a.parquet"),
                "required " + type + " " + field + ";",
                options -> options.withDictionaryEncoding(false).withPageWriteChecksumEnabled(false),
                values.length,
                (row, i) -> add(row, type, values[i]));
        String file = new String(fixture.store.get("a.parquet"), ISO_8859_1);
        assertThat(file).contains(stored(type, middle));
        fixture.store.put(
                "b.parquet",
                file.replace(stored(type, middle), stored(type, stranger)).getBytes(ISO_8859_1));

        assertThat(holds(fixture, "a.parquet")).isTrue();
        assertThat(holds(fixture, "b.parquet")).isEqualTo(hold);
    }

    private static boolean holds(Fixture fixture, String name) {
        Schema schema = fixture.schemaOf(name);
        return fixture.files.boundsHold(fixture.files.inspect(name, schema), schema.column("x"));
    }

    private static void add(Group row, String type, String value) {
        switch (type) {
            case "double" -> row.add("x", Double.parseDouble(value));
            case "float" -> row.add("x", Float.parseFloat(value));
            case "int64" -> row.add("x", Long.parseLong(value));
            default -> row.add("x", Binary.fromConstantByteArray(value.getBytes(ISO_8859_1)));
        }
    }

    private static String stored(String type, String value) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        switch (type) {
            case "double" -> bytes.putDouble(Double.parseDouble(value));
            case "float" -> bytes.putFloat(Float.parseFloat(value));
            case "int64" -> bytes.putLong(Long.parseLong(value));
            default -> bytes.put(value.getBytes(ISO_8859_1));
        }
        return new String(bytes.array(), 0, bytes.position(), ISO_8859_1);
    }
}
