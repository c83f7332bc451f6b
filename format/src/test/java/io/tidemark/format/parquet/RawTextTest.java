package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text that is not UTF-8 is a value like any other. */
class RawTextTest {
    /** Latin-1, a cut character, an overlong zero, a surrogate, the replacement character itself, and escaped bytes of keys. */
    private static final List<byte[]> WORDS = Stream.of(
                    "5afc", "5af6", "c3", "c080", "eda080", "efbfbd", "00ff01", "61")
            .map(HexFormat.of()::parseHex)
            .toList();

    private final Fixture fixture = new Fixture();

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itIsReadKeyedAndWrittenAsItsBytes(boolean dictionary) throws IOException {
        fixture.writeForeign(
                folder.resolve("a.parquet"),
                "optional binary marked (STRING); optional binary unmarked;",
                options -> options.withDictionaryEncoding(dictionary),
                400,
                (row, i) -> row.append("marked", Binary.fromConstantByteArray(word(i)))
                        .append("unmarked", Binary.fromConstantByteArray(word(i + 1))));
        Schema schema = Fixture.schema("marked string", "unmarked string");
        List<Object[]> rows = IntStream.range(0, 400)
                .mapToObj(i -> new Object[] {text(i), text(i + 1)})
                .toList();

        ParquetSource taken = fixture.files.inspect("a.parquet", schema);
        fixture.assertReads(taken, schema.columns(), rows, new Random(1));

        ParquetSource copy = fixture.write("copy.parquet", schema.columns(), rows);
        List<Object[]> stored = Fixture.scan(
                fixture.files.open(copy),
                Fixture.schema("marked binary", "unmarked binary").columns());
        Fixture.assertRows(
                stored,
                IntStream.range(0, 400)
                        .mapToObj(i -> new Object[] {word(i), word(i + 1)})
                        .toList());
    }

    @Test
    void keysOfAMapStayApart() {
        Schema schema = Fixture.schema("m map<string,list<string>>");
        Map<Object, Object> map = Map.of(text(0), List.of(text(2)), text(1), List.of(text(3), text(5)));
        ParquetSource file = fixture.write("a.parquet", schema.columns(), List.<Object[]>of(new Object[] {map}));

        assertThat(Fixture.scan(fixture.files.open(file), schema.columns()).get(0))
                .containsExactly(map);
        assertThat(text(0)).hasToString(text(1).toString());
    }

    @Test
    void aChunkThatHasItGetsNoBounds() {
        Schema schema = Fixture.schema("odd string", "plain string");
        List<Object[]> rows = Stream.of("A", text(0), "z")
                .map(value -> new Object[] {value, "a"})
                .toList();
        ParquetSource file = fixture.write("a.parquet", schema.columns(), rows);

        assertThat(Trailer.find(new StoredFile(fixture.store, "a.parquet", null), file.size())
                        .decode()
                        .getRow_groups()
                        .get(0)
                        .getColumns())
                .extracting(chunk -> chunk.getMeta_data().getStatistics().isSetMin_value())
                .containsExactly(false, true);
    }

    private static byte[] word(int i) {
        return WORDS.get(i % WORDS.size());
    }

    private static Object text(int i) {
        return RawText.orString(word(i), 0, word(i).length);
    }
}
