package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.timeline.state.TableState;

/**
 * A record of the timeline. Both methods are pure, and take time in proportion to the record and not to the table.
 * The names below are part of the stored format.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "change")
@JsonSubTypes({
    @JsonSubTypes.Type(value = TableCreated.class, name = "table-created"),
    @JsonSubTypes.Type(value = TableDropped.class, name = "table-dropped"),
    @JsonSubTypes.Type(value = ColumnAdded.class, name = "column-added"),
    @JsonSubTypes.Type(value = TableAltered.class, name = "table-altered"),
    @JsonSubTypes.Type(value = LevelRaised.class, name = "level-raised"),
    @JsonSubTypes.Type(value = Rested.class, name = "rested"),
    @JsonSubTypes.Type(value = Fenced.class, name = "fenced"),
    @JsonSubTypes.Type(value = Committed.class, name = "committed"),
    @JsonSubTypes.Type(value = MarkersMerged.class, name = "markers_merged"),
    @JsonSubTypes.Type(value = PeaksNoted.class, name = "peaks_noted"),
    @JsonSubTypes.Type(value = CommitRejected.class, name = "commit-rejected"),
    @JsonSubTypes.Type(value = DeletionBegun.class, name = "deletion-begun"),
    @JsonSubTypes.Type(value = DeletionAdvanced.class, name = "deletion-advanced"),
    @JsonSubTypes.Type(value = DeletionFailed.class, name = "deletion-failed"),
    @JsonSubTypes.Type(value = RowsDeleted.class, name = "rows-deleted"),
    @JsonSubTypes.Type(value = PinTaken.class, name = "pin-taken"),
    @JsonSubTypes.Type(value = PinEnded.class, name = "pin-ended"),
    @JsonSubTypes.Type(value = KeysPacked.class, name = "keys-packed"),
    @JsonSubTypes.Type(value = KeysMoved.class, name = "keys-moved"),
    @JsonSubTypes.Type(value = VectorsGrown.class, name = "vectors-grown"),
    @JsonSubTypes.Type(value = Settled.class, name = "settled"),
    @JsonSubTypes.Type(value = DeletesLogged.class, name = "deaths-logged"),
    @JsonSubTypes.Type(value = DeletesMerged.class, name = "deaths-merged"),
    @JsonSubTypes.Type(value = Compacted.class, name = "compacted"),
    @JsonSubTypes.Type(value = Cleaned.class, name = "cleaned"),
    @JsonSubTypes.Type(value = ReceiptsArchived.class, name = "receipts-archived"),
    @JsonSubTypes.Type(value = RequestsStored.class, name = "requests-stored"),
    @JsonSubTypes.Type(value = FilesAccepted.class, name = "files-accepted"),
    @JsonSubTypes.Type(value = FilesPacked.class, name = "files-packed"),
    @JsonSubTypes.Type(value = FilesStaged.class, name = "files-staged"),
    @JsonSubTypes.Type(value = FilesSummed.class, name = "files-summed"),
    @JsonSubTypes.Type(value = FilesWithdrawn.class, name = "files-withdrawn"),
    @JsonSubTypes.Type(value = FollowingBegun.class, name = "following-begun"),
    @JsonSubTypes.Type(value = FollowingTroubled.class, name = "following-troubled"),
    @JsonSubTypes.Type(value = NamesReused.class, name = "names-reused"),
    @JsonSubTypes.Type(value = SourceNoted.class, name = "source-noted"),
    @JsonSubTypes.Type(value = PathsSpelled.class, name = "paths-spelled"),
    @JsonSubTypes.Type(value = SnapshotsLost.class, name = "snapshots-lost"),
    @JsonSubTypes.Type(value = SnapshotsDoubted.class, name = "snapshots-doubted"),
    @JsonSubTypes.Type(value = SourceCompared.class, name = "source-compared"),
    @JsonSubTypes.Type(value = SchemaFollowed.class, name = "schema-followed"),
    @JsonSubTypes.Type(value = SnapshotsFollowed.class, name = "snapshots-followed"),
    @JsonSubTypes.Type(value = IndexPlanned.class, name = "index-planned"),
    @JsonSubTypes.Type(value = IndexesPlanned.class, name = "indexes-planned"),
    @JsonSubTypes.Type(value = IndexLimited.class, name = "index-limited"),
    @JsonSubTypes.Type(value = IndexReadied.class, name = "index-readied"),
    @JsonSubTypes.Type(value = IndexFailed.class, name = "index-failed"),
    @JsonSubTypes.Type(value = IndexDropped.class, name = "index-dropped"),
    @JsonSubTypes.Type(value = LockTimed.class, name = "lock-timed"),
    @JsonSubTypes.Type(value = DuplicatesCounted.class, name = "duplicates-counted"),
    @JsonSubTypes.Type(value = BackfillDivided.class, name = "backfill-divided"),
    @JsonSubTypes.Type(value = PieceSorted.class, name = "piece-sorted"),
    @JsonSubTypes.Type(value = PieceReplaced.class, name = "piece-replaced"),
    @JsonSubTypes.Type(value = SegmentCut.class, name = "segment-cut"),
    @JsonSubTypes.Type(value = RangeMerged.class, name = "range-merged"),
    @JsonSubTypes.Type(value = SegmentReset.class, name = "segment-reset"),
    @JsonSubTypes.Type(value = FilesCovered.class, name = "files-covered"),
    @JsonSubTypes.Type(value = RunsMerged.class, name = "runs-merged"),
    @JsonSubTypes.Type(value = RunDiscarded.class, name = "run-discarded"),
    @JsonSubTypes.Type(value = ShardsDamaged.class, name = "shards-damaged"),
    @JsonSubTypes.Type(value = RunRepaired.class, name = "run-repaired"),
    @JsonSubTypes.Type(value = RunSifted.class, name = "run-sifted"),
    @JsonSubTypes.Type(value = RetentionChanged.class, name = "retention-changed"),
    @JsonSubTypes.Type(value = SourceRenamed.class, name = "source-renamed"),
    @JsonSubTypes.Type(value = MergeBegun.class, name = "merge-begun"),
    @JsonSubTypes.Type(value = MergeAdvanced.class, name = "merge-advanced"),
    @JsonSubTypes.Type(value = MergeAbandoned.class, name = "merge-abandoned")
})
public interface Change {
    /** Returns whether to record this change, or throws the refusal. */
    Verdict decide(TableState state);

    void apply(Draft draft);

    /** Whether encoding it takes so long that this is done before the lock. */
    default boolean large() {
        return false;
    }
}
