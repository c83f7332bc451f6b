package io.tidemark.timeline.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.RangeMerge;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.store.Slice;
import io.tidemark.timeline.LargeTables;
import io.tidemark.timeline.change.FilesPacked;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.log.Smile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The metadata of tables that are too large or too old to make. */
class TableLimitsTest {
    @Test
    void idsAndInstantsBeyond32BitsSurvivePackingAndACheckpoint() {
        long id = FileSet.MOST_IDS - 2;
        long instant = 1L << 52;
        SnapshotsFollowed two =
                (SnapshotsFollowed) LargeTables.followed(List.of(LargeTables.file(0), LargeTables.file(1)), List.of());
        TableState state = StateMachine.apply(
                withNextId(id),
                new SnapshotsFollowed(two.steps(), new SnapshotsFollowed.Vectors(0, instant, Map.of(), null)),
                0);
        state = LargeTables.apply(state, FilesPacked.of(state, id, id + 2));

        TableState stored = Smile.read(Smile.write(state), TableState.class);

        assertThat(stored.files().loose()).isEmpty();
        assertThat(stored.filesAt(instant).map(DataFile::id)).containsExactly(id, id + 1);
        assertThat(stored.filesAt(instant - 1)).isEmpty();
        assertThat(new FilesByLocation(stored.files(), FileQuery.ANY)
                        .at(LargeTables.file(1).source().location())
                        .map(DataFile::id))
                .containsExactly(id + 1);
    }

    @Test
    void aTableThatHasUsedUpItsIdsTakesNoMoreFiles() {
        assertThatThrownBy(() -> LargeTables.apply(
                        withNextId(FileSet.MOST_IDS), LargeTables.followed(List.of(LargeTables.file(0)), List.of())))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE)
                .hasMessageContaining("4000000000 files");
    }

    @Test
    void aMergeOfATrillionRowsIsCutEvenlyIntoSmallTasks() {
        List<Run> runs =
                IntStream.range(0, 16).mapToObj(TableLimitsTest::segment).toList();

        List<RangeMerge> tasks = MergePlan.ranges(runs, MergePlan.cuts(Layout.SORTED, runs, 4096));

        assertThat(Run.merged(runs, List.of()).rows()).isEqualTo(1L << 40);
        assertThat(tasks)
                .hasSize(4096)
                .allMatch(task ->
                        task.inputs().stream().allMatch(input -> input.shards().size() <= 2));
        assertThat(Smile.write(tasks.get(2000)).length).isLessThan(16 << 10);
        assertThat(runs.size() * Smile.write(runs.getLast().shards()).length)
                .as("an index's part of a checkpoint, before compression")
                .isLessThan(32 << 20);
    }

    /** As a backfill makes it: 2^36 rows in shards of 2^25, with a sample for each 2^20. */
    private static Run segment(int number) {
        int[] rows = new int[1 << 19];
        Arrays.fill(rows, 1 << 17);
        IntFunction<Cut> cut = place -> new Cut(
                ByteBuffer.allocate(Long.BYTES).putLong(16L * place + number).array(), (long) place << 20);
        List<Shard> shards = IntStream.range(0, 2048)
                .mapToObj(shard -> new Shard(
                        new Slice("work/" + new UUID(number, shard), 0, 1 << 28),
                        1 << 19,
                        0,
                        1 << 25,
                        cut.apply(32 * shard),
                        cut.apply(32 * shard + 31),
                        IntStream.range(32 * shard, 32 * shard + 32)
                                .mapToObj(cut)
                                .toList()))
                .toList();
        return new Run(
                LongStream.range((long) number * rows.length, (number + 1L) * rows.length)
                        .toArray(),
                rows,
                shards);
    }

    private static TableState withNextId(long id) {
        TableState empty = LargeTables.empty();
        FileSet none = empty.files();
        return empty.with(new FileSet(none.loose(), id, none.live(), none.stored(), null, null), empty.indexes());
    }
}
