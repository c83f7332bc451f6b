package io.tidemark.format.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ParallelOutputTest {
    private static final List<Column> COLUMNS =
            List.of(new Column(1, "n", Type.Primitive.INT, true), new Column(2, "text", Type.Primitive.STRING, false));

    @ParameterizedTest
    @EnumSource
    void givesTheSameBytesAsOneThread(MediaType type) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            for (int rows : new int[] {0, 1, 1024, 1025, 1040, 30_000}) {
                ByteArrayOutputStream plain = new ByteArrayOutputStream();
                ByteArrayOutputStream parallel = new ByteArrayOutputStream();
                write(RowOutput.open(type, plain, COLUMNS, 7), rows);
                write(
                        RowOutput.openParallel(
                                type, parallel, COLUMNS, 7, CsvOptions.DEFAULT, RowOutput.SHORT_GROUP_BYTES, scheduler),
                        rows);
                assertThat(parallel.toByteArray()).as("%d rows", rows).isEqualTo(plain.toByteArray());
            }
        }
    }

    private static void write(RowOutput output, int rows) {
        for (int i = 0; i < rows; i++) {
            output.write(new Object[] {i, i % 7 == 0 ? null : "=\"é,\n".repeat(i % 50)});
        }
        output.finishWith(Map.of("next", "page"));
    }
}
