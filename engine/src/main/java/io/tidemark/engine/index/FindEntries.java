package io.tidemark.engine.index;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Since;
import io.tidemark.engine.Storage;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.RunReader;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.change.RunSifted;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Goes through some shards of a run for the entries of some rows.
 *
 * @param firstShard its place in the run
 */
@Since(RunSifted.LEVEL)
public record FindEntries(Layout layout, RowSelection selection, int firstShard, List<Shard> shards)
        implements StorageTask<FindEntries.Found> {
    private static final int PARALLEL_SHARDS = 4;

    /** @param shard its place in the run */
    @SuppressWarnings("ArrayRecordComponent")
    public record InShard(int shard, int[] rowNumbers, long[] keyHashes) {}

    /** Only the shards that have any. */
    public record Found(List<InShard> shards) {}

    /** Has workers go through a whole run. The receiver may be called by several threads at once. */
    static List<CompletableFuture<Void>> inRun(
            Job job, long taskRows, Layout layout, Run run, RowSelection selection, Consumer<InShard> receiver) {
        TaskGroup tasks = new TaskGroup(Lane.UPKEEP);
        List<Integer> places = IntStream.range(0, run.shards().size()).boxed().toList();
        return Groups.packed(places, place -> (double) run.shards().get(place).entries() / taskRows).stream()
                .map(some -> new FindEntries(
                        layout,
                        selection,
                        some.getFirst(),
                        some.stream().map(run.shards()::get).toList()))
                .map(task -> job.run(task, tasks).thenAccept(found -> found.shards.forEach(receiver)))
                .toList();
    }

    @Override
    public Found run(Storage node) {
        // The values that it looks for are about to be erased, so no cache may keep them.
        RunReader reader = new RunReader(node.store(), node.scheduler(), new ReadCache(node.scheduler(), 0));
        List<Integer> places = IntStream.range(0, shards.size()).boxed().toList();
        return new Found(node.scheduler().map(places, PARALLEL_SHARDS, place -> findIn(reader, place)).stream()
                .filter(found -> found.rowNumbers.length > 0)
                .toList());
    }

    private InShard findIn(RunReader reader, int place) {
        IntStream.Builder numbers = IntStream.builder();
        LongStream.Builder hashes = LongStream.builder();
        reader.scan(layout, selection.asRunOf(shards.get(place)), (keyHash, firstNumber, position) -> {
            numbers.add(Math.toIntExact(firstNumber + position));
            hashes.add(keyHash);
        });
        return new InShard(
                firstShard + place, numbers.build().toArray(), hashes.build().toArray());
    }

    @Override
    public Class<Found> resultType() {
        return Found.class;
    }
}
