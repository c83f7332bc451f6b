package io.tidemark.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.format.schema.Schema;
import io.tidemark.iceberg.metadata.MetadataJson.Listed;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HiddenSpanTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            20 | 10=1 20=lost 50=2
            30 | 10=1 20=lost 50=2
            50 | 10=1 20=lost 50=2
            60 | 10=1 20=lost 50=1 60=2
            """)
    void aLostSpanEndsWithTheNewestSnapshotUpToThen(long secondMillis, String log) {
        ObjectNode json = MetadataJson.of(
                "uuid",
                "location",
                new IcebergView(new Schema(List.of(), List.of()), Map.of()),
                Map.of(),
                secondMillis,
                List.of(new Listed(1, null, 1, 10, Map.of(), "a"), new Listed(2, 1L, 2, secondMillis, Map.of(), "b")));
        MetadataJson.hide(json, 20, 50, "missing");
        assertThat(json.path("snapshot-log")
                        .valueStream()
                        .map(entry -> entry.path("timestamp-ms") + "="
                                + (entry.path("snapshot-id").asLong() == Long.MAX_VALUE
                                        ? "lost"
                                        : entry.path("snapshot-id"))))
                .containsExactly(log.split(" "));
    }
}
