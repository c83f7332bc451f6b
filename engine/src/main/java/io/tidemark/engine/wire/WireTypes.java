package io.tidemark.engine.wire;

import io.tidemark.engine.build.ClipPieces;
import io.tidemark.engine.build.IndexFiles;
import io.tidemark.engine.build.IndexRows;
import io.tidemark.engine.build.MergeClippings;
import io.tidemark.engine.build.MergeRange;
import io.tidemark.engine.cleanup.EraseCopies;
import io.tidemark.engine.cleanup.ListUnnamed;
import io.tidemark.engine.command.AbortIndex;
import io.tidemark.engine.command.AddColumn;
import io.tidemark.engine.command.AlterTable;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.CountRejections;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.CreateIndexes;
import io.tidemark.engine.command.DeleteWhere;
import io.tidemark.engine.command.DropIndex;
import io.tidemark.engine.command.DropTable;
import io.tidemark.engine.command.ExplainDelay;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.command.Guarded;
import io.tidemark.engine.command.LimitIndex;
import io.tidemark.engine.command.ReadPin;
import io.tidemark.engine.command.RejectDeletion;
import io.tidemark.engine.command.Repair;
import io.tidemark.engine.command.ReportDamagedRun;
import io.tidemark.engine.command.SetRetention;
import io.tidemark.engine.command.SetSource;
import io.tidemark.engine.command.Settle;
import io.tidemark.engine.command.WithdrawCommit;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.commit.ReadFooters;
import io.tidemark.engine.commit.ReportedCommit;
import io.tidemark.engine.commit.SurveyFooters;
import io.tidemark.engine.compaction.CarryDeletes;
import io.tidemark.engine.compaction.CompactFiles;
import io.tidemark.engine.deletion.FindMatches;
import io.tidemark.engine.deletion.KillMatches;
import io.tidemark.engine.folding.FoldDeletes;
import io.tidemark.engine.folding.MergeDeletes;
import io.tidemark.engine.follow.JoinDeletedKeys;
import io.tidemark.engine.follow.Level5;
import io.tidemark.engine.follow.SourceTask;
import io.tidemark.engine.index.FindEntries;
import io.tidemark.engine.index.IndexGaps;
import io.tidemark.engine.lookup.FetchRows;
import io.tidemark.engine.lookup.ListKeptRanges;
import io.tidemark.engine.lookup.MapPages;
import io.tidemark.engine.lookup.ProbeHashes;
import io.tidemark.engine.merge.ReadMarkers;
import io.tidemark.engine.plan.ConfirmBounds;
import io.tidemark.engine.plan.ReadBounds;
import io.tidemark.engine.receipts.ReadReceipts;
import io.tidemark.engine.repair.ExamineFiles;
import io.tidemark.engine.repair.FindOutranked;
import io.tidemark.engine.repair.FindSuperseded;
import io.tidemark.engine.repair.ReadLiveness;
import io.tidemark.engine.repair.SumFiles;
import io.tidemark.engine.settling.ScanUnindexedKeys;
import io.tidemark.engine.settling.SettleRange;
import io.tidemark.engine.settling.ShuffleKeys;
import io.tidemark.engine.verify.TakeSurvey;
import io.tidemark.timeline.log.Smile;
import java.util.List;
import java.util.stream.Stream;

/** What can travel between nodes as a {@link io.tidemark.engine.task.Task} or a {@link io.tidemark.engine.command.SequencerRequest}. */
public final class WireTypes implements Smile.Subtypes {
    public static final List<Class<?>> TASKS = List.of(
            IndexFiles.class,
            IndexRows.class,
            SourceTask.class,
            Level5.ProbeDeletedKeys.class,
            JoinDeletedKeys.class,
            MergeRange.class,
            IndexGaps.class,
            FindEntries.class,
            ClipPieces.class,
            MergeClippings.class,
            ReadFooters.class,
            SurveyFooters.class,
            ShuffleKeys.class,
            ScanUnindexedKeys.class,
            SettleRange.class,
            MergeDeletes.class,
            FoldDeletes.class,
            FindMatches.class,
            KillMatches.class,
            CarryDeletes.class,
            CompactFiles.class,
            ExamineFiles.class,
            FindOutranked.class,
            FindSuperseded.class,
            ReadLiveness.class,
            ReadReceipts.class,
            ReadMarkers.class,
            SumFiles.class,
            TakeSurvey.class,
            ListUnnamed.class,
            FetchRows.class,
            MapPages.class,
            ListKeptRanges.class,
            EraseCopies.class,
            ProbeHashes.class,
            ReadBounds.class,
            ConfirmBounds.class);

    private static final List<Class<?>> REQUESTS = List.of(
            Commit.class,
            ReportedCommit.class,
            CountRejections.class,
            WithdrawCommit.class,
            ExplainDelay.class,
            AddColumn.class,
            FollowCommand.class,
            AlterTable.class,
            DropTable.class,
            Compact.class,
            DeleteWhere.class,
            RejectDeletion.class,
            Clean.class,
            Repair.class,
            Settle.class,
            CreateIndex.class,
            CreateIndexes.class,
            LimitIndex.class,
            SetRetention.class,
            SetSource.class,
            AbortIndex.class,
            DropIndex.class,
            Guarded.class,
            ReportDamagedRun.class,
            ReadPin.Take.class,
            ReadPin.Renew.class,
            ReadPin.RenewUpTo.class,
            ReadPin.End.class,
            FollowCommand.AskForNames.class,
            FollowCommand.MeasureLag.class);

    @Override
    public Stream<Class<?>> all() {
        return Stream.concat(TASKS.stream(), REQUESTS.stream());
    }
}
