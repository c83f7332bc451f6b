package io.tidemark.simulation.check;

import io.tidemark.engine.settling.KeyIndexing;
import io.tidemark.format.part.Part;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.World;
import io.tidemark.timeline.change.BackfillDivided;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.ColumnAdded;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.Compacted;
import io.tidemark.timeline.change.DeletesLogged;
import io.tidemark.timeline.change.DeletesMerged;
import io.tidemark.timeline.change.Fenced;
import io.tidemark.timeline.change.FilesCovered;
import io.tidemark.timeline.change.IndexDropped;
import io.tidemark.timeline.change.IndexFailed;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.IndexReadied;
import io.tidemark.timeline.change.IndexesPlanned;
import io.tidemark.timeline.change.MarkersMerged;
import io.tidemark.timeline.change.MergeAdvanced;
import io.tidemark.timeline.change.PieceReplaced;
import io.tidemark.timeline.change.PieceSorted;
import io.tidemark.timeline.change.RangeMerged;
import io.tidemark.timeline.change.RankedWrites;
import io.tidemark.timeline.change.RequestsStored;
import io.tidemark.timeline.change.RunDiscarded;
import io.tidemark.timeline.change.RunRepaired;
import io.tidemark.timeline.change.RunSifted;
import io.tidemark.timeline.change.RunsMerged;
import io.tidemark.timeline.change.SegmentReset;
import io.tidemark.timeline.change.TableDropped;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.MarkerRun;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Tells from a record which rare paths led to it. */
final class RecordPaths {
    private final World world;

    RecordPaths(World world) {
        this.world = world;
    }

    void note(TableState before, Change change, TableState after) {
        switch (change) {
            case Fenced _ -> {
                world.reachIf(before.leader().epoch() > 0, RarePath.TAKEOVER);
                world.reachIf(before.tail().ranks().peaks() != null, RarePath.TAKEOVER_WITH_PEAKS);
                world.reachIf(
                        before.pins().values().stream().anyMatch(pin -> pin.kind() == Pin.Kind.LOG),
                        RarePath.TAKEOVER_DURING_SETTLING);
                world.reachIf(
                        backfills(before).anyMatch(index -> index.backfill().rowsSorted() > 0),
                        RarePath.TAKEOVER_DURING_A_BACKFILL);
            }
            case Committed commit -> noteCommit(commit, after);
            case ColumnAdded _ -> world.reach(RarePath.COLUMN_ADDED);
            case IndexPlanned plan -> {
                world.reachIf(backfills(after).count() > 1, RarePath.SEVERAL_BUILDS_AT_ONCE);
                world.reachIf(plan.name().equals(KeyIndexing.NAME), RarePath.KEY_INDEX_UNASKED);
            }
            case IndexesPlanned _ -> world.reach(RarePath.SEVERAL_BUILDS_AT_ONCE);
            case IndexReadied readied -> {
                world.reach(RarePath.INDEX_READY);
                world.reachIf(!after.index(readied.index()).coverage().debt().isEmpty(), RarePath.READY_AT_A_CUT);
            }
            case IndexFailed _ -> world.reach(RarePath.INDEX_ABORTED);
            case IndexDropped _ -> world.reach(RarePath.INDEX_DROPPED);
            case BackfillDivided divided -> world.reachIf(!divided.laterStarts().isEmpty(), RarePath.SEVERAL_SEGMENTS);
            case PieceSorted sorted -> {
                world.reachIf(sorted.piece().fromId() > sorted.segment(), RarePath.SEVERAL_PIECES);
                world.reachIf(sorted.piece().partial(), RarePath.FILE_SORTED_IN_STEPS);
            }
            case RangeMerged merged -> world.reachIf(merged.range() > 0, RarePath.SEVERAL_RANGES);
            case SegmentReset _, PieceReplaced _ -> world.reach(RarePath.SEGMENT_SORTED_AGAIN);
            case FilesCovered covered -> {
                world.reach(RarePath.DEBT_PAID);
                world.reachIf(
                        !Arrays.stream(covered.run().fileIds())
                                .allMatch(
                                        before.index(covered.index()).coverage().debt()::contains),
                        RarePath.DEBT_PAID_TWICE);
            }
            case RunsMerged _ -> world.reach(RarePath.RUNS_MERGED);
            case RunSifted sifted ->
                world.reach(sifted.screenedAt() == null ? RarePath.DEAD_ROWS_SIFTED : RarePath.EXPIRED_ROWS_SIFTED);
            case RunRepaired _ -> world.reach(RarePath.RUN_REPAIRED);
            case MergeAdvanced advanced ->
                world.reachIf(advanced.merge() < before.leader().epoch(), RarePath.MERGE_RESUMED);
            case RunDiscarded _ -> world.reach(RarePath.RUN_DISCARDED);
            case DeletesLogged logged -> {
                world.reachIf(!logged.shards().isEmpty(), RarePath.DELETES_LOGGED);
                world.reachIf(
                        before.retainedFiles(before.tail().log().fileIds(), Long.MAX_VALUE)
                                .anyMatch(file -> !before.tail()
                                        .between(
                                                file.foldedThrough(),
                                                before.tail().log().through())
                                        .isEmpty()),
                        RarePath.LATE_FILE_SETTLED);
            }
            case DeletesMerged _ -> world.reach(RarePath.DELETES_MERGED);
            case VectorsGrown grown ->
                grown.vectors().keySet().stream()
                        .map(before::file)
                        .filter(Objects::nonNull)
                        .forEach(file -> {
                            world.reachIf(file.vector() != null, RarePath.VECTOR_GREW);
                            world.reachIf(file.removed(), RarePath.REMOVED_FILE_SETTLED);
                        });
            case Compacted compacted -> {
                world.reach(RarePath.COMPACTION);
                Stream.ofNullable(compacted.further()).flatMap(List::stream).forEach(output -> {
                    world.reach(RarePath.ROWS_SORTED_INTO_PARTITIONS);
                    world.reachIf(output.vector() != null, RarePath.DELETES_CARRIED_INTO_PARTITIONS);
                });
                world.reachIf(compacted.vector() != null, RarePath.DELETES_CARRIED);
                world.reachIf(
                        before.tail().commits().higherKey(compacted.pin()) != null,
                        RarePath.COMMIT_DURING_A_COMPACTION);
            }
            case Cleaned cleaned ->
                cleaned.expiredFiles().forEach(file -> {
                    world.reach(RarePath.FILE_EXPIRED);
                    world.reachIf(
                            backfills(before)
                                    .anyMatch(index -> file < index.plan().fileIds()),
                            RarePath.FILE_EXPIRED_DURING_A_BACKFILL);
                    world.reachIf(
                            before.indexes().values().stream()
                                    .anyMatch(index -> index.coverage().debt().contains(file)),
                            RarePath.DEBT_EXPIRED);
                });
            case MarkersMerged _ -> world.reach(RarePath.MARKERS_MERGED);
            case RequestsStored _ -> world.reach(RarePath.REQUESTS_STORED);
            case TableDropped _ -> world.reach(RarePath.TABLE_DROPPED);
            default -> {}
        }
    }

    private void noteCommit(Committed commit, TableState after) {
        world.reach(RarePath.COMMIT);
        world.reachIf(commit.firstImport(), RarePath.FIRST_IMPORT);
        if (commit.ranked() instanceof RankedWrites ranked) {
            world.reachIf(!ranked.ignored().isEmpty(), RarePath.LATE_WRITE_IGNORED);
            world.reachIf(
                    ranked.markers() instanceof MarkerRun run && run.location() != null,
                    RarePath.MARKERS_STORED_BY_A_COMMIT);
        }
        for (Part part : commit.parts()) {
            for (Index index : after.indexes().values()) {
                if (!part.entries().containsKey(index.id()) && part.data() != null && index.maintained()) {
                    world.reach(index.ready() ? RarePath.STRAGGLER_AFTER_READY : RarePath.STRAGGLER_DURING_A_BUILD);
                }
            }
        }
    }

    private static Stream<Index> backfills(TableState state) {
        return state.indexes().values().stream()
                .filter(index -> index.building() && !index.backfill().finished());
    }
}
