package io.tidemark.cli.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.common.Terminal;
import io.tidemark.client.IndexStatus;
import io.tidemark.format.run.Layout;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProgressBarTest {
    private final ByteArrayOutputStream err = new ByteArrayOutputStream();
    private final ProgressBar bar = new ProgressBar(new Terminal(
            InputStream.nullInputStream(),
            OutputStream.nullOutputStream(),
            new PrintStream(err),
            Map.of(),
            Path.of(""),
            false));

    @Test
    void showsPhasePaceAndTimeLeft() {
        bar.show(building(0), 0);
        bar.show(building(50_000), Duration.ofSeconds(1).toNanos());
        bar.show(building(250_000), Duration.ofSeconds(25).toNanos());

        assertThat(err.toString(StandardCharsets.UTF_8).lines())
                .containsExactly(
                        "[....................]   0% backfill",
                        "[#####...............]  25% backfill, 10,000 rows/s, 1m 15s left");
    }

    @Test
    void aNewLimitShowsAtOnce() {
        bar.show(building(0), 0);
        bar.show(building(250_000, 1000L), Duration.ofSeconds(25).toNanos());

        assertThat(err.toString(StandardCharsets.UTF_8)).contains("1,000 rows/s, 12m 30s left");
    }

    private static IndexStatus building(long rowsDone) {
        return building(rowsDone, null);
    }

    private static IndexStatus building(long rowsDone, Long limit) {
        return new IndexStatus(
                "i",
                List.of("a"),
                Layout.SORTED,
                limit,
                IndexStatus.State.BUILDING,
                null,
                "backfill",
                rowsDone,
                1_000_000,
                1,
                null,
                new IndexStatus.LockTimes(1.0, null),
                0,
                0,
                0,
                null,
                List.of());
    }
}
