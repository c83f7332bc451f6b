package io.tidemark.iceberg.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.store.MemoryStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class DroppedZerosTest {
    @Test
    void aTableThatIsTooLargeToSearchDoesNotStopFlink() {
        var request = Json.parse(
                "{'snapshot-id': 1, 'filter': {'type': 'gt-eq', 'term': 'x', 'value': 0.0}}".replace('\'', '"'));
        try (SystemScheduler scheduler = new SystemScheduler()) {
            DroppedZeros zeros = new DroppedZeros(
                    new NodeContext(
                            scheduler,
                            new MemoryStore(),
                            new ReadCache(scheduler, 0),
                            (_, message, _) -> message,
                            new SimpleMeterRegistry(),
                            Settings.DEFAULT),
                    Dialect.JAVA,
                    request);
            assertThat(stopFor(zeros, 70_000_000, false)).isEqualTo(FlinkStop.NONE);
            assertThat(stopFor(zeros, 1000, false)).isEqualTo(FlinkStop.NONE);
            assertThat(stopFor(zeros, 1000, true)).isEqualTo(new FlinkStop("x"));
        }
    }

    private static FlinkStop stopFor(DroppedZeros zeros, long rows, boolean negativeZero) {
        return zeros.check(
                List.of(new Column(1, "x", Type.Primitive.DOUBLE, false)),
                _ -> new DroppedZeros.Search<>(List.of("a file"), _ -> rows, _ -> negativeZero));
    }
}
