package io.tidemark.engine.task;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.build.ClipPieces;
import io.tidemark.engine.build.IndexFiles;
import io.tidemark.engine.build.IndexRows;
import io.tidemark.engine.build.MergeClippings;
import io.tidemark.engine.build.MergeRange;
import io.tidemark.engine.cleanup.ListUnnamed;
import io.tidemark.engine.commit.ReadFooters;
import io.tidemark.engine.commit.SurveyFooters;
import io.tidemark.engine.compaction.CarryDeletes;
import io.tidemark.engine.compaction.CompactFiles;
import io.tidemark.engine.deletion.FindMatches;
import io.tidemark.engine.deletion.KillMatches;
import io.tidemark.engine.folding.FoldDeletes;
import io.tidemark.engine.folding.MergeDeletes;
import io.tidemark.engine.follow.CountDeadRows;
import io.tidemark.engine.follow.ProbeDeletedKeys;
import io.tidemark.engine.follow.SourceTask;
import io.tidemark.engine.index.IndexGaps;
import io.tidemark.engine.lookup.FetchRows;
import io.tidemark.engine.lookup.ListKeptRanges;
import io.tidemark.engine.lookup.MapPages;
import io.tidemark.engine.lookup.ProbeHashes;
import io.tidemark.engine.plan.ReadBounds;
import io.tidemark.engine.receipts.ReadReceipts;
import io.tidemark.engine.repair.ExamineFiles;
import io.tidemark.engine.repair.FindSuperseded;
import io.tidemark.engine.repair.ReadLiveness;
import io.tidemark.engine.repair.SumFiles;
import io.tidemark.engine.settling.ScanUnindexedKeys;
import io.tidemark.engine.settling.SettleRange;
import io.tidemark.engine.settling.ShuffleKeys;
import io.tidemark.engine.verify.TakeSurvey;

/** Self-contained work for any worker. It writes only under new names, so it can run twice. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(IndexFiles.class),
    @JsonSubTypes.Type(IndexRows.class),
    @JsonSubTypes.Type(SourceTask.class),
    @JsonSubTypes.Type(ProbeDeletedKeys.class),
    @JsonSubTypes.Type(CountDeadRows.class),
    @JsonSubTypes.Type(MergeRange.class),
    @JsonSubTypes.Type(IndexGaps.class),
    @JsonSubTypes.Type(ClipPieces.class),
    @JsonSubTypes.Type(MergeClippings.class),
    @JsonSubTypes.Type(ReadFooters.class),
    @JsonSubTypes.Type(SurveyFooters.class),
    @JsonSubTypes.Type(ShuffleKeys.class),
    @JsonSubTypes.Type(ScanUnindexedKeys.class),
    @JsonSubTypes.Type(SettleRange.class),
    @JsonSubTypes.Type(MergeDeletes.class),
    @JsonSubTypes.Type(FoldDeletes.class),
    @JsonSubTypes.Type(FindMatches.class),
    @JsonSubTypes.Type(KillMatches.class),
    @JsonSubTypes.Type(CarryDeletes.class),
    @JsonSubTypes.Type(CompactFiles.class),
    @JsonSubTypes.Type(ExamineFiles.class),
    @JsonSubTypes.Type(FindSuperseded.class),
    @JsonSubTypes.Type(ReadLiveness.class),
    @JsonSubTypes.Type(ReadReceipts.class),
    @JsonSubTypes.Type(SumFiles.class),
    @JsonSubTypes.Type(TakeSurvey.class),
    @JsonSubTypes.Type(ListUnnamed.class),
    @JsonSubTypes.Type(FetchRows.class),
    @JsonSubTypes.Type(MapPages.class),
    @JsonSubTypes.Type(ListKeptRanges.class),
    @JsonSubTypes.Type(ProbeHashes.class),
    @JsonSubTypes.Type(ReadBounds.class)
})
public interface Task<R> {
    R run(NodeContext node);

    Class<R> resultType();
}
