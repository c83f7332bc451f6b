package io.tidemark.timeline.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.timeline.log.Smile;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WritersTest {
    private long instant;

    @Test
    void aNewWriterDisplacesOnlyTheLongestSilentOfItsOwnKind() {
        Writers writers = Writers.NONE.plus("flink quiet", next()).plus("other busy", next());
        for (int i = 0; i < Writers.MOST_OF_A_KIND; i++) {
            writers = writers.plus("other " + i, next()).plus("other busy", next());
        }
        assertThat(writers.last())
                .hasSize(Writers.MOST_OF_A_KIND + 1)
                .containsKeys("flink quiet", "other busy", "other 1")
                .doesNotContainKey("other 0");
    }

    @Test
    void theyAreStoredWithTheLedgerAndAbsentFromAnOlderOne() {
        Snapshot last = next();
        Ledger stored = Smile.read(Smile.write(Ledger.EMPTY.withLastOf("flink a", last)), Ledger.class);
        assertThat(stored.writers().lastOf("flink a")).contains(last);
        assertThat(Smile.read(Smile.write(Map.of("voidBefore", 3)), Ledger.class)
                        .writers())
                .isEqualTo(Writers.NONE);
    }

    private Snapshot next() {
        instant++;
        return new Snapshot(instant, instant, instant - 1, 0, instant, Map.of("offset", "7"));
    }
}
