package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.FeatureLevel;
import io.tidemark.core.ReadCache;
import io.tidemark.format.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A column that a data frame has typed by its missing values fits if its values do, which is settled before it is taken in. */
class DataFramesTest {
    private static final String NAME = "a.parquet";
    private static final long LAST_EXACT = (1L << 53) - 1;

    private final Fixture fixture = new Fixture();

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void wholeDoublesAreIntegers(boolean statistics) throws IOException {
        write("double", statistics, -3.0, null, (double) LAST_EXACT);
        assertThat(values("long")).containsExactly(-3L, null, LAST_EXACT);
        assertThatThrownBy(() -> takeIn("int")).hasMessageContaining("does not fit int");

        write("double", statistics, -0.0, 7.0);
        assertThat(values("int")).containsExactly(0, 7);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1.5, Double.NaN, Double.POSITIVE_INFINITY, LAST_EXACT + 1, -LAST_EXACT - 1})
    void anyOtherDoubleIsRefused(double number) throws IOException {
        write("double", true, 1.0, number, 2.0);
        assertThatThrownBy(() -> takeIn("long")).hasMessageContainingAll(NAME, "'v'", "does not fit long");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void integersAreDoublesWhileNoTwoShareOne(boolean statistics) throws IOException {
        write("int64", statistics, -LAST_EXACT, 2L);
        assertThat(values("double")).containsExactly((double) -LAST_EXACT, 2.0);
        assertThat(fixture.files.bounds(takeIn("double"), schema("double").columns()))
                .isEmpty();

        write("int64", statistics, 2L, LAST_EXACT + 2);
        assertThatThrownBy(() -> takeIn("double")).hasMessageContaining("does not fit double");
    }

    @Test
    void withNoStatisticsThePagesShowWhetherAColumnIsEmpty() throws IOException {
        write("double", false, null, null);
        assertThat(values("string")).containsExactly(null, null);
        assertThat(fixture.files.hasValueIn(NAME, "v")).isFalse();

        write("double", false, null, 1.0);
        assertThatThrownBy(() -> takeIn("string")).hasMessageContaining("is double in the file, but string");
        assertThat(fixture.files.hasValueIn(NAME, "v")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"long,1", "string,"})
    void aTableThatAnEarlierReleaseMayServeTakesNeither(String type, Double value) throws IOException {
        write("double", false, null, value);
        assertThatThrownBy(() -> takeIn(type, FeatureLevel.LEAST)).hasMessageContaining("is double in the file");
    }

    private List<Object> values(String type) {
        ParquetSource file = takeIn(type);
        assertThat(file.binding().isMistyped()).isTrue();
        return Fixture.scan(fixture.files.open(file), schema(type).columns()).stream()
                .map(row -> row[0])
                .toList();
    }

    private ParquetSource takeIn(String type) {
        return takeIn(type, FeatureLevel.NEWEST);
    }

    /** As for a large import, which has no allowance left for pages. */
    private ParquetSource takeIn(String type, int level) {
        ParquetFiles files = new ParquetFiles(
                TakeIn.partOf(fixture.store, true), Fixture.SCHEDULER, new ReadCache(Fixture.SCHEDULER, 1 << 20));
        Schema schema = schema(type);
        return files.inspect(NAME, schema, Binding.BY_NAME.fittedTo(files.outlineOf(NAME), schema.columns(), level));
    }

    private static Schema schema(String type) {
        return Fixture.schema("v " + type, "padding string");
    }

    private void write(String type, boolean statistics, Object... values) throws IOException {
        List<Object> rows = Arrays.asList(values);
        fixture.writeForeign(
                folder.resolve(NAME),
                "optional " + type + " v; optional binary padding (STRING);",
                options -> options.withStatisticsEnabled(statistics)
                        .withCompressionCodec(CompressionCodecName.UNCOMPRESSED),
                rows.size(),
                (row, i) -> {
                    // The read of the footer must not bring the whole file.
                    row.add("padding", "x".repeat(100_000));
                    Object value = rows.get(i);
                    if (value instanceof Double number) {
                        row.add("v", number);
                    } else if (value instanceof Long number) {
                        row.add("v", number);
                    }
                });
    }
}
