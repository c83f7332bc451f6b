package io.tidemark.timeline.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.FollowingBegun;
import io.tidemark.timeline.change.PinTaken;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.change.Verdict;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class MovedVectorTest {
    private TableState state = TableState.UNBORN;

    @Test
    void aCopyOfAVectorDoesNotUndoAFollowersLaterDelete() {
        record(new FollowingBegun(new SourceName("lake", "db.t"), "uuid"));
        long follower = record(new PinTaken(Pin.Kind.FOLLOW));
        ParquetSource file = new ParquetSource("s3://lake/a.parquet", 9, "etag", 9, 0, 9, Binding.BY_FIELD_ID);
        follow(follower, 1, List.of(new SnapshotsFollowed.Added(file, new Provenance(1, ""))));
        Change move = new VectorsGrown(
                record(new PinTaken(Pin.Kind.SETTLE)),
                Objects.requireNonNull(state.file(0)).foldedThrough(),
                List.of(0L),
                vector("moved", 1));
        assertThat(move.decide(state)).isEqualTo(Verdict.RECORD);

        follow(follower, 2, List.of());

        assertThatThrownBy(() -> move.decide(state)).hasMessageContaining("newer vector");
    }

    private void follow(long pin, int deadRows, List<SnapshotsFollowed.Added> added) {
        SourceSnapshot snapshot = new SourceSnapshot(deadRows, deadRows - 1, 0, "delete", "");
        record(new SnapshotsFollowed(
                List.of(new SnapshotsFollowed.Step(snapshot, 0, added, List.of())),
                new SnapshotsFollowed.Vectors(
                        pin, state.instant() + 1, vector("followed" + deadRows, deadRows), null)));
    }

    private static Map<Long, VectorRef> vector(String name, int deadRows) {
        return Map.of(0L, new VectorRef(new Slice(name, 0, 1), deadRows));
    }

    private long record(Change change) {
        state = StateMachine.apply(state, change, 0);
        return state.instant();
    }
}
