package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Intake;
import io.tidemark.timeline.state.PassedTime;
import io.tidemark.timeline.state.Provenance;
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
 * Some snapshots of the source, each of which becomes an instant. Their deletes were stamped before this record had its
 * place, so it names its own first instant, and the timeline skips ahead to that.
 *
 * @param steps none if it only brings the deletes that the last record left out
 * @param vectors null if no row has died
 * @param unappliedKey see {@link Following}
 */
public record SnapshotsFollowed(
        List<Step> steps,
        @Nullable Vectors vectors,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> unappliedKey)
        implements Change {
    public static final int LEVEL_OF_LASTING_TIMES = 5;

    public SnapshotsFollowed(List<Step> steps, @Nullable Vectors vectors) {
        this(steps, vectors, null);
    }

    /**
     * @param sinceMillis when the snapshot became the current one
     * @param added they get the table's next file ids, in this order
     * @param stagedPages the files of so many of the follower's {@link Intake} come before those
     */
    public record Step(
            SourceSnapshot snapshot,
            long sinceMillis,
            List<Added> added,
            List<Long> removed,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int stagedPages) {
        public Step(SourceSnapshot snapshot, long sinceMillis, List<Added> added, List<Long> removed) {
            this(snapshot, sinceMillis, added, removed, 0);
        }
    }

    public record Added(ParquetSource source, Provenance provenance) {}

    /**
     * The deletes of step n have the instant {@code firstInstant + n}.
     *
     * @param byFile whole vectors, with all that the delete log has of their files
     * @param doubted deletes in other files
     */
    public record Vectors(
            long pin,
            long firstInstant,
            Map<Long, VectorRef> byFile,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Doubted doubted) {}

    /** Rows that have the hash of a key which the source has deleted, for the delete log. */
    public record Doubted(List<Column> key, List<DeleteLogShard> shards) {}

    @Override
    public Verdict decide(TableState state) {

        Checks.require(
                !steps.isEmpty() || Following.lacksDeletes(state), "An instant that could be read never changes");
        steps.forEach(step -> FilesStaged.requireAll(state, Intake.FOLLOWER, step.stagedPages));
        if (vectors != null) {
            Checks.pin(state, vectors.pin);
            Checks.require(
                    steps.isEmpty() || state.instant() < vectors.firstInstant,
                    "The instants of these snapshots have passed");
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
        draft.following = Objects.requireNonNull(draft.following).withUnappliedKey(unappliedKey);
        if (!steps.isEmpty() && (draft.before.snapshots().isEmpty() || Following.lacksDeletes(draft.before))) {
            // The instants before do not have the source's rows.
            draft.horizon = first;
        }
        if (vectors != null) {
            if (vectors.doubted != null) {
                log(draft, vectors.doubted);
            }
            vectors.byFile.forEach((id, vector) -> {
                DataFile file = Objects.requireNonNull(draft.files.find(id));
                long sinceMillis = file.vector() instanceof VectorRef old ? old.sinceMillis() : draft.timeMillis;
                DataFile grown = file.withVector(vector.since(sinceMillis));
                draft.files = draft.files.replace(
                        draft.tail.log().sourceKey() == null ? grown : grown.withFoldedThrough(draft.instant));
            });
        }
    }

    private static void log(Draft draft, Doubted doubted) {
        DeleteLog log = draft.tail.log();
        if (log.sourceKey() == null && !Following.lacksDeletes(draft.before)) {
            // Until now every delete has gone straight into a vector.
            draft.tail = draft.tail.folded(
                    draft.before.instant(), draft.before.files().nextId());
        }
        DeleteLogRun run = new DeleteLogRun(draft.instant, draft.timeMillis, false, doubted.shards);
        draft.tail = draft.tail.with(new DeleteLog(
                draft.instant,
                draft.files.nextId(),
                draft.instant,
                TreePMap.empty(),
                log.runs().plus(draft.instant, run),
                doubted.key));
    }

    private void apply(Draft draft, Step step) {
        long foldedThrough = unappliedKey == null ? draft.instant : draft.instant - 1;
        Following following = Objects.requireNonNull(draft.following);
        TreePMap<Long, Provenance> provenances = following.provenances().minusAll(step.removed);
        step.removed.forEach(id -> draft.files = draft.files.remove(id, draft.instant));
        FileSet.Totals kept = draft.files.live();
        draft.adoptFiles(Intake.FOLLOWER, step.stagedPages, foldedThrough);
        for (Added added : step.added) {
            long id = draft.files.nextId();
            provenances = provenances.plus(id, added.provenance);
            draft.addFile(
                    new DataFile(id, added.source, draft.instant, 0, DataFile.NOT_REMOVED, foldedThrough, null),
                    Map.of());
        }
        SourceSnapshot snapshot = step.snapshot;
        draft.following = following.at(snapshot, provenances);
        long time = draft.snapshots.isEmpty()
                ? step.sinceMillis
                : Math.max(
                        step.sinceMillis, draft.snapshots.lastEntry().getValue().timeMillis());
        if (draft.header.level() >= LEVEL_OF_LASTING_TIMES) {
            // A writer may stamp a snapshot long before it commits, and a read by time may have been answered
            // meanwhile.
            time = Math.max(time, PassedTime.recorded(draft.before) + 1);
        }
        draft.snapshots = draft.snapshots.plus(
                draft.instant,
                new Snapshot(draft.instant, snapshot.id(), snapshot.parentId(), time, draft.instant, Map.of()));
        draft.note(
                Event.Kind.SNAPSHOT,
                snapshot.operation() + " " + snapshot.id(),
                draft.files.live().files() - kept.files(),
                draft.files.live().rows() - kept.rows());
    }
}
