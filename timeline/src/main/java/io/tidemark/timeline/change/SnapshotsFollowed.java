package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.Since;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.DeleteScope;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Intake;
import io.tidemark.timeline.state.Naming;
import io.tidemark.timeline.state.PassedTime;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceHeads;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.SourceTail;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import io.tidemark.timeline.state.TailCommit;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Some snapshots of the source, each of which becomes an instant.
 *
 * @param steps none if a release before this one only brings the deletes that its last record left out
 * @param vectors the deletes below level 6; null if no row has died
 * @param unappliedKey see {@link Following}
 * @param deletes null if the snapshots have none
 */
public record SnapshotsFollowed(
        List<Step> steps,
        @Nullable Vectors vectors,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> unappliedKey,
        @Since(6) @Nullable Deletes deletes)
        implements Change {
    public static final int LEVEL_OF_LASTING_TIMES = 5;
    public static final int LEVEL_OF_TAILS = 6;
    public static final int LEVEL_OF_CLAIMS = 7;

    public SnapshotsFollowed(List<Step> steps, @Nullable Vectors vectors) {
        this(steps, vectors, null, null);
    }

    /**
     * @param sinceMillis when the snapshot became the current one
     * @param added they get the table's next file ids, in this order
     * @param stagedPages the files of so many of the follower's {@link Intake} come before those
     * @param keys its equality deletes, which become a commit of the tail; null for none
     * @param distance from the snapshot before, which gives its instant: see {@link SnapshotInstants}
     * @param naming null if its source does not count commits, and up to format 14
     * @param interim see {@link Snapshot#interim}
     */
    public record Step(
            SourceSnapshot snapshot,
            long sinceMillis,
            List<Added> added,
            List<Long> removed,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int stagedPages,
            @Since(6) @Nullable List<Keys> keys,
            @Since(6) int distance,
            @Since(6) @Nullable Naming naming,
            @Since(7) boolean interim) {
        public Step(SourceSnapshot snapshot, long sinceMillis, List<Added> added, List<Long> removed, int stagedPages) {
            this(snapshot, sinceMillis, added, removed, stagedPages, null, 0, null, false);
        }

        public Step(SourceSnapshot snapshot, long sinceMillis, List<Added> added, List<Long> removed) {
            this(snapshot, sinceMillis, added, removed, 0);
        }

        public Step with(List<Keys> deleted) {
            return new Step(
                    snapshot,
                    sinceMillis,
                    added,
                    removed,
                    stagedPages,
                    deleted.isEmpty() ? null : deleted,
                    distance,
                    naming,
                    interim);
        }

        public Step after(int commits, @Nullable Naming itsNaming) {
            return new Step(snapshot, sinceMillis, added, removed, stagedPages, keys, commits, itsNaming, interim);
        }

        public Step asInterim() {
            return new Step(snapshot, sinceMillis, added, removed, stagedPages, keys, distance, naming, true);
        }

        /** For a snapshot that must not get a name which reads may have given. */
        public Step unnamed() {
            return after(SnapshotInstants.ANEW, naming == null ? null : naming.passing(0));
        }

        public SnapshotInstants.Next next() {
            return new SnapshotInstants.Next(snapshot, distance, naming);
        }
    }

    /**
     * Some or all of one delete file's keys. See {@link DeleteScope}.
     *
     * @param standing an earlier step had them too, so they concern only the files that this one adds
     */
    public record Keys(
            KeysRef keys,
            List<Column> columns,
            long sequence,
            @Nullable String partition,
            boolean standing) {}

    /**
     * What the steps delete by position. None of it names an instant, so it can be stored before the record has its place.
     *
     * @param pin also that of the steps' keys
     * @param shards for the delete log. In place of its instant each delete has the number of its step.
     * @param ofNewFiles by id, the vectors of files that are added with dead rows. Their instants are earlier ones.
     * @param vectorRows see {@link SourceTail}
     */
    public record Deletes(
            long pin, List<DeleteLogShard> shards, Map<Long, VectorRef> ofNewFiles, Map<Long, Integer> vectorRows) {}

    public record Added(ParquetSource source, Provenance provenance) {}

    /**
     * Deletes that were stamped before the record had its place. Those of step n have the instant {@code firstInstant + n}, and the timeline skips ahead to that.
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
                    steps.isEmpty()
                            || (state.instant() < vectors.firstInstant
                                    && !SnapshotInstants.isKeptAfter(state, vectors.firstInstant)),
                    "The instants of these snapshots have passed");
        }
        if (deletes != null) {
            Checks.pin(state, deletes.pin);
        }

        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        if (deletes != null
                && draft.tail.commits().isEmpty()
                && draft.tail.log().runs().isEmpty()) {
            // Every delete so far is in a vector. Its entries can be erased only as far as its file counts as folded.
            draft.tail = draft.tail.folded(draft.before.instant(), draft.files.nextId());
        }
        long used = vectors == null ? draft.before.instant() : vectors.firstInstant - 1;
        List<Long> instants = new ArrayList<>();
        for (Step step : steps) {
            // The level may have risen since vectors were stamped with consecutive instants.
            Step counted = vectors == null ? step : step.after(SnapshotInstants.UNCOUNTED, null);
            SnapshotInstants.Place place =
                    SnapshotInstants.place(draft.snapshots, used, counted.next(), draft.timeMillis);
            draft.instant = place.instant();
            apply(draft, counted, place.named());
            instants.add(draft.instant);
            used = draft.instant;
        }
        draft.following = Objects.requireNonNull(draft.following).withUnappliedKey(unappliedKey);
        if (!steps.isEmpty() && (draft.before.snapshots().isEmpty() || Following.lacksDeletes(draft.before))) {
            // The instants before do not have the source's rows.
            draft.horizon = instants.getFirst();
        }
        if (deletes != null) {
            log(draft, deletes, instants);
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

    private static void log(Draft draft, Deletes deletes, List<Long> instants) {
        deletes.ofNewFiles.forEach((id, vector) -> draft.files = draft.files.replace(
                Objects.requireNonNull(draft.files.find(id)).withVector(vector.since(draft.timeMillis))));
        if (!deletes.shards.isEmpty()) {
            List<DeleteLogShard> dated = deletes.shards.stream()
                    .map(shard -> shard.withInstants(instants))
                    .toList();
            DeleteLog log = draft.tail.log();
            draft.tail = draft.tail
                    .with(log.with(log.runs()
                            .plus(
                                    draft.instant,
                                    new DeleteLogRun(draft.instant, draft.timeMillis, false, dated, true))))
                    .with(draft.tail.ofSource().withVectorRows(deletes.vectorRows))
                    .settledIfEmpty(draft.instant, draft.files.nextId());
        }
    }

    private static void addToTail(Draft draft, List<Keys> keys, long firstNewFile) {
        Tail tail = draft.tail.settledIfEmpty(draft.instant - 1, draft.files.nextId());
        SourceTail source = tail.ofSource();
        List<DeleteScope> scopes = new ArrayList<>();
        for (Keys some : keys) {
            source = source.deleting(some.columns, draft.instant, some.partition);
            scopes.add(new DeleteScope(
                    source.idOf(some.columns),
                    some.standing ? firstNewFile : 0,
                    draft.files.nextId(),
                    some.sequence,
                    some.partition));
        }
        draft.tail = tail.with(source)
                .plus(new TailCommit(
                        draft.instant, keys.stream().map(Keys::keys).toList(), scopes));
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

    private void apply(Draft draft, Step step, boolean named) {
        // A snapshot's deletes may reach its own files.
        long foldedThrough = unappliedKey == null && deletes == null ? draft.instant : draft.instant - 1;
        long firstNewFile = draft.files.nextId();
        Following following = Objects.requireNonNull(draft.following);
        TreePMap<Long, Provenance> provenances = following.provenances().minusAll(step.removed);
        for (long id : step.removed) {
            if (draft.tail.source() instanceof SourceTail source) {
                Provenance provenance = following.provenances().get(id) instanceof Provenance loose
                        ? loose
                        : Objects.requireNonNull(draft.files.packedProvenance(id));
                draft.tail = draft.tail.with(source.removing(id, provenance, draft.instant));
            }
            draft.files = draft.files.remove(id, draft.instant);
        }
        FileSet.Totals kept = draft.files.live();
        draft.adoptFiles(Intake.FOLLOWER, step.stagedPages, foldedThrough);
        for (Added added : step.added) {
            long id = draft.files.nextId();
            provenances = provenances.plus(id, added.provenance);
            draft.addFile(
                    new DataFile(id, added.source, draft.instant, 0, DataFile.NOT_REMOVED, foldedThrough, null),
                    Map.of());
        }
        if (step.keys != null) {
            addToTail(draft, step.keys, firstNewFile);
        }
        SourceSnapshot snapshot = step.snapshot;
        draft.following = following.at(snapshot, provenances);
        long time = draft.snapshots.isEmpty()
                ? step.sinceMillis
                : Math.max(
                        step.sinceMillis, draft.snapshots.lastEntry().getValue().timeMillis());
        if (draft.header.level() >= LEVEL_OF_LASTING_TIMES && !SourceHeads.isOnTheWay(draft.snapshots)) {
            // A writer may stamp a snapshot long before it commits, and a read by time may have been answered
            // meanwhile. Such a read waits for a head, so none has been answered since an interim snapshot.
            time = Math.max(time, PassedTime.recorded(draft.before) + 1);
        }
        draft.snapshots = draft.snapshots.plus(
                draft.instant,
                new Snapshot(
                        draft.instant,
                        snapshot.id(),
                        snapshot.parentId(),
                        time,
                        draft.instant,
                        Map.of(),
                        named,
                        SnapshotInstants.formerNames(draft.snapshots, step.next(), draft.instant),
                        SnapshotInstants.renumberedAt(draft.snapshots, step.next(), draft.instant),
                        step.interim,
                        step.naming != null && draft.header.level() >= LEVEL_OF_CLAIMS ? step.naming.checksum() : 0));
        draft.note(
                Event.Kind.SNAPSHOT,
                snapshot.operation() + " " + snapshot.id(),
                draft.files.live().files() - kept.files(),
                draft.files.live().rows() - kept.rows());
    }
}
