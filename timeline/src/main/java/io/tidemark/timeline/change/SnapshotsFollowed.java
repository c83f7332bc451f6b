package io.tidemark.timeline.change;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Placement;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Some snapshots of the source, each of which becomes an instant. Their deaths were stamped before this record had its
 * place, so it names its own first instant, and the timeline skips ahead to that.
 *
 * @param basis the instant of the last snapshot followed before these, or 0
 * @param vectors null if no row has died
 */
public record SnapshotsFollowed(
        long basis, List<Step> steps, @Nullable Vectors vectors) implements Change {
    /**
     * @param sinceMillis when the snapshot became the current one
     * @param added they get the table's next file ids, in this order
     */
    public record Step(SourceSnapshot snapshot, long sinceMillis, List<Added> added, List<Long> removed) {}

    public record Added(ParquetSource source, Placement placement) {}

    /** @param byFile whole vectors, in which the deaths of step n have the instant {@code firstInstant + n} */
    public record Vectors(long pin, long firstInstant, Map<Long, VectorRef> byFile) {}

    public static long basisOf(TableState state) {
        return state.snapshots().isEmpty() ? 0 : state.snapshots().lastKey();
    }

    @Override
    public Verdict decide(TableState state) {
        Checks.require(state.following() != null && basis == basisOf(state), "Other snapshots were followed first");
        if (vectors != null) {
            Checks.pin(state, vectors.pin);
            Checks.require(state.instant() < vectors.firstInstant, "The instants of these snapshots have passed");
        }
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        long first = vectors == null ? draft.instant : vectors.firstInstant;
        for (int i = 0; i < steps.size(); i++) {
            draft.skipTo(first + i);
            apply(draft, steps.get(i));
        }
        if (basis == 0) {
            // The source was not empty at the instants before.
            draft.horizon = first;
        }
        if (vectors != null) {
            vectors.byFile.forEach((id, vector) -> draft.files = draft.files.replace(
                    Objects.requireNonNull(draft.files.byId().get(id)).withVector(vector.since(draft.timeMillis))));
        }
    }

    private static void apply(Draft draft, Step step) {
        Following following = Objects.requireNonNull(draft.following);
        TreePMap<Long, Placement> placements = following.placements().minusAll(step.removed);
        step.removed.forEach(id -> draft.files = draft.files.remove(id, draft.instant));
        for (Added added : step.added) {
            long id = draft.files.nextId();
            placements = placements.plus(id, added.placement);
            draft.addFile(
                    new DataFile(id, added.source, draft.instant, 0, DataFile.NOT_REMOVED, draft.instant, null),
                    Map.of());
        }
        SourceSnapshot snapshot = step.snapshot;
        draft.following =
                new Following(following.source(), following.uuid(), snapshot, placements, following.problem());
        long time = draft.snapshots.isEmpty()
                ? step.sinceMillis
                : Math.max(
                        step.sinceMillis, draft.snapshots.lastEntry().getValue().timeMillis());
        draft.snapshots = draft.snapshots.plus(
                draft.instant,
                new Snapshot(draft.instant, snapshot.id(), snapshot.parentId(), time, draft.instant, Map.of()));
        draft.note(
                Event.Kind.SNAPSHOT,
                snapshot.operation() + " " + snapshot.id(),
                step.added.size(),
                step.added.stream().mapToLong(added -> added.source.rows()).sum());
    }
}
