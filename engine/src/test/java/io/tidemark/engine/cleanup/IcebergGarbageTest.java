package io.tidemark.engine.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class IcebergGarbageTest {
    private static final long HOUR = Duration.ofHours(1).toMillis();

    private TableState state = StateMachine.apply(
            TableState.UNBORN,
            new TableCreated(new TableHeader("id", "t", new Schema(List.of(), List.of()), Retention.DEFAULT, false)),
            0);

    @Test
    void anHoursMetadataGoesWithItsLastSnapshot() {
        commitAt(HOUR);
        long second = commitAt(3 * HOUR);
        assertThat(garbage(HOUR)).isFalse();
        state = StateMachine.apply(state, new Cleaned(second, 0, List.of(), List.of()), 9 * HOUR);
        assertThat(garbage(HOUR)).isTrue();
        assertThat(garbage(3 * HOUR)).isFalse();
    }

    @Test
    void aClockThatJumpsBackDoesNotLeadToASweptFolder() {
        commitAt(3 * HOUR);
        long late = commitAt(HOUR);
        assertThat(garbage(state.snapshots().get(late).timeMillis())).isFalse();
    }

    private long commitAt(long timeMillis) {
        state = StateMachine.apply(
                state,
                new Committed(new Ledger.Claim("r" + timeMillis, List.of(), List.of()), List.of(), false),
                timeMillis);
        return state.instant();
    }

    private boolean garbage(long snapshotMillis) {
        return new Garbage(state).includes(state.paths().iceberg(snapshotMillis) + "snapshot.avro");
    }
}
