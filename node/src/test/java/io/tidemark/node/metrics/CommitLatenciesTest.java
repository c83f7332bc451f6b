package io.tidemark.node.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CommitLatenciesTest {
    @Test
    void aLongBuildKeepsWhatCameBeforeIt() {
        TableHeader header = new TableHeader(
                "id",
                "t",
                Schemas.create(List.of(new ColumnDefinition("n", "int", false)), List.of()),
                Retention.DEFAULT,
                false);
        TableState table = StateMachine.apply(
                StateMachine.apply(TableState.UNBORN, new TableCreated(header), 100),
                new IndexPlanned("plan", "i", List.of("n"), null, 0),
                1000);
        CommitLatencies latencies = new CommitLatencies(_ -> Optional.of(table));
        for (int time = 0; time < 200_000; time++) {
            latencies.record("t", time, Duration.ofMillis(time < 1000 ? 10 : 50));
        }
        CommitLatencies.Around around = latencies.aroundBuilds(table).getFirst();
        assertThat(around.before().getTotalCount())
                .as("without an earlier table's")
                .isEqualTo(900);
        assertThat(around.before().getValueAtPercentile(99)).isBetween(10_000L, 10_100L);
        assertThat(around.during().getTotalCount()).isEqualTo(199_000);
    }
}
