package io.tidemark.iceberg.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WritersProgressTest {
    private TableState state = TableState.UNBORN;

    @Test
    void aJobThatLastCommittedUnderTheFirstReleaseIsFoundByItsSummary() {
        commit("stopped", null);
        long stopped = commit("stopped", null);
        commit("restored", null);
        long restored = commit("restored", new SnapshotTerms.Writer("flink restored ", Long.MAX_VALUE));
        assertThat(WritersProgress.lastSnapshots(state)).map(Snapshot::instant).containsExactly(stopped, restored);
    }

    private long commit(String job, SnapshotTerms.@Nullable Writer writer) {
        Ledger.Claim claim = new Ledger.Claim("request " + state.instant(), List.of(), List.of());
        SnapshotTerms terms = new SnapshotTerms(0, Map.of("flink.job-id", job), null, writer);
        state = StateMachine.apply(state, new Committed(claim, List.of(), false, Map.of(), terms), 0);
        return state.instant();
    }
}
