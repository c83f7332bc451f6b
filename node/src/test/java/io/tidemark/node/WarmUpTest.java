package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    @Test
    void aServerGoesThroughBothBuildsAndUpkeep() {
        TableState table = ServerWarmUp.run();

        assertThat(table.indexes().values()).hasSize(2).allMatch(Index::ready);
        assertThat(table.files().live().rows()).isEqualTo(30_000);
        assertThat(table.files().stored().files()).isLessThan(15);
    }

    @Test
    void sortsAndMergesEveryRowOfItsBuilds() {
        assertThat(WarmUp.run()).isEqualTo(10 * 2 * 160_000);
    }
}
