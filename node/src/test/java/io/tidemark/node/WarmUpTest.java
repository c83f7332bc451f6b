package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    @Test
    void aServerGoesThroughBothBuildsAndUpkeep() {
        TableState table = ServerWarmUp.run(() -> true);

        assertThat(table.indexes().values()).hasSize(2).allMatch(Index::ready);
        assertThat(table.files().live().rows()).isEqualTo(750);
        assertThat(table.files().stored().files()).isLessThan(15);
    }

    @Test
    void aServerStopsAfterTheStepInWhichARealBuildBegan() {
        TableState table = ServerWarmUp.run(List.of(true, false).iterator()::next);

        assertThat(table.files().live().rows()).isEqualTo(200);
        assertThat(table.indexes()).isEmpty();
    }

    @Test
    void sortsAndMergesEveryRowOfItsBuilds() {
        assertThat(WarmUp.run()).isEqualTo(10 * 2 * 160_000);
    }
}
