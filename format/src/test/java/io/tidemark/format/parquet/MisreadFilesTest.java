package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.format.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.temporal.JulianFields;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.example.data.simple.NanoTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file that an earlier release took in passes the guards of a new one. */
class MisreadFilesTest {
    private static final String NAME = "a.parquet";

    @TempDir
    Path folder;

    private final Fixture fixture = new Fixture();
    private final MisreadFiles misread =
            new MisreadFiles(fixture.files, Fixture.SCHEDULER, new ReadCache(Fixture.SCHEDULER, 1 << 20));

    @Test
    void farTimesAreFound() throws IOException {
        Schema schema = Fixture.schema("v timestamptz");
        for (int year : List.of(9999, 2020)) {
            int day = (int) LocalDate.of(year, 12, 31).getLong(JulianFields.JULIAN_DAY);
            fixture.writeForeign(
                    folder.resolve(NAME),
                    "optional int96 v;",
                    options -> options,
                    1,
                    (row, i) -> row.add("v", new NanoTime(day, 0)));
            assertThat(misread.among(Stream.of(old(schema)), schema)).hasSize(year == 9999 ? 1 : 0);
        }
    }

    @Test
    void anotherOrderOfColumnsIsFound() throws IOException {
        fixture.writeForeign(
                folder.resolve(NAME),
                "optional int64 b; optional int64 a;",
                options -> options,
                1,
                (row, i) -> row.append("b", 2L).append("a", 1L));
        Schema schema = Fixture.schema("a long", "b long");
        assertThat(misread.renewedBindings(Stream.of(old(schema)), schema).values())
                .singleElement()
                .matches(Binding::displaced);
        assertThat(misread.among(Stream.of(old(schema)), schema)).isEmpty();
    }

    private ParquetSource old(Schema schema) {
        return fixture.files.inspect(NAME, schema).withBinding(Binding.BY_NAME);
    }
}
