package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunSampleTest {
    private static final int FILES = 16;
    private static final int FILE_ROWS = 20_000;
    private static final int SAMPLED_ROWS = 500;

    /** With no count of values, each is repeated by a few neighbouring rows. */
    @ParameterizedTest
    @CsvSource({"SORTED,5", "SORTED,20000", "SORTED,2000000000", "SORTED,0", "HASH,5", "HASH,20000", "HASH,2000000000"})
    void aFortiethOfTheRowsTellsARunsSizeWithinAHalf(Layout layout, int values) {
        Random random = new Random(1);
        List<List<byte[]>> files = IntStream.range(0, FILES)
                .mapToObj(file -> IntStream.range(file * FILE_ROWS, (file + 1) * FILE_ROWS)
                        .mapToObj(row -> "PW-" + (values == 0 ? 1_000_000 + row / 4 : random.nextInt(values)))
                        .map(key -> key.getBytes(StandardCharsets.UTF_8))
                        .toList())
                .toList();
        RunSample sample = new RunSample(new IndexSpec(
                1,
                layout,
                Schemas.create(List.of(new ColumnDefinition("id", "string", true)), List.of())
                        .columns()));
        for (int file = 0; file < FILES; file++) {
            sample.add(file, RunFixture.batch(files.get(file).subList(0, SAMPLED_ROWS)));
        }

        try (RunFixture fixture = new RunFixture(layout, RunLimits.DEFAULT)) {
            long bytes = fixture.index(files, false).bytes();
            assertThat(sample.bytesFor(FILES * FILE_ROWS)).isBetween(bytes * 2 / 3, bytes * 3 / 2);
        }
    }
}
