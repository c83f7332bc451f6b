package io.tidemark.engine.index;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.RunIds;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.build.MergeRange;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.run.EntryShape;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RangeMerge;
import io.tidemark.format.run.RowMask;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.RunSifted;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.ErasedEntries;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a few rows' entries out of a large run, by rewriting only the shards that have them. Each step returns false if
 * the whole run had better be rewritten. See journal/decisions/erasure-in-proportion.md.
 */
record RunSieve(Term term, IndexSpec index, StoredRun stored) {
    private static final int LEAST_SHARDS = 4;

    /** More rows than this are seldom in under half of the shards. */
    private static final int MOST_ROWS_PER_SHARD = 16;

    /** Lookups step over the entries of expired files, so a run keeps them for at most one row in this many. */
    private static final int ROWS_PER_EXPIRED_ROW = 4;

    static boolean suits(TableState state, Index index, StoredRun stored) {
        List<Shard> shards = stored.run().shards();
        return state.header().level() >= RunSifted.LEVEL
                && index.ready()
                && stored.damaged().isEmpty()
                && shards.size() >= LEAST_SHARDS
                && RunIds.deadRows(state, stored.run()) * ROWS_PER_EXPIRED_ROW <= RunIds.rowsOf(stored.run())
                // A sidecar has other entries and keys too.
                && shards.stream()
                        .allMatch(shard -> shard.slice()
                                .location()
                                .startsWith(state.paths().work()));
    }

    static long mostRowsOf(Run run) {
        return (long) MOST_ROWS_PER_SHARD * run.shards().size();
    }

    /** For dead rows of files that stay, as {@link EntryErasure#choose} has found them in this state. */
    boolean eraseDeadRows(TableState state, Map<Long, ErasedEntries> erasing) {
        Coverage coverage = state.index(index.id()).coverage();
        long rows = erasing.entrySet().stream()
                .mapToLong(file -> file.getValue().rows()
                        - (coverage.erasedOf(file.getKey()) instanceof ErasedEntries before ? before.rows() : 0))
                .sum();
        if (rows > mostRowsOf(stored.run())) {
            return false;
        }
        LongStream.Builder ordinals = LongStream.builder();
        EntryErasure.forRowsToLeaveOut(
                term,
                state,
                coverage,
                stored.run(),
                erasing,
                (start, positions) -> positions.forEach((int position) -> ordinals.add(start + position)));
        Map<Long, Slice> vectors = new TreeMap<>();
        for (DataFile file : state.filesOf(List.copyOf(erasing.keySet()))) {
            vectors.put(file.id(), Objects.requireNonNull(file.vector()).slice());
        }
        return sift(ordinals.build().sorted().toArray(), erasing, vectors, null);
    }

    /** For the rows of expired files that {@link ExpiredRows} has found to be erased. */
    boolean eraseExpiredRows(long[] ordinals, long expiredFiles) {
        return sift(ordinals, Map.of(), Map.of(), expiredFiles);
    }

    private boolean sift(
            long[] ordinals, Map<Long, ErasedEntries> erased, Map<Long, Slice> vectors, @Nullable Long screenedAt) {
        try (Job job = Job.pinnedForIndex(term, index.id(), Duration.ZERO)) {
            if (!job.snapshot().index(index.id()).coverage().runs().containsKey(stored.id())) {
                return false;
            }
            Set<Integer> holders = shardsWith(job, ordinals);
            if (2 * holders.size() > stored.run().shards().size()) {
                return false;
            }
            Map<Integer, List<Shard>> replaced = holders.isEmpty() ? Map.of() : rewrite(job, holders, ordinals);
            job.await(job.record(
                    new RunSifted(job.pin(), index.id(), stored.id(), replaced, erased, vectors, screenedAt)));
            return true;
        } catch (DamagedObjectException damage) {
            // The rewrite meets it too, and has the run repaired.
            return false;
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.REFUSED && e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return false;
        }
    }

    private Set<Integer> shardsWith(Job job, long[] ordinals) {
        Set<Integer> holders = new ConcurrentSkipListSet<>();
        if (ordinals.length > 0) {
            RowSelection.Builder rows = new RowSelection.Builder();
            Arrays.stream(ordinals).forEach(ordinal -> rows.add(ordinal, 1, 0));
            job.awaitAll(FindEntries.inRun(
                    job,
                    term.settings().taskRows(),
                    index.layout(),
                    stored.run(),
                    rows.among(RunIds.rowsOf(stored.run())),
                    found -> holders.add(found.shard())));
        }
        return holders;
    }

    private Map<Integer, List<Shard>> rewrite(Job job, Set<Integer> places, long[] ordinals) {
        Slice mask = EntryErasure.store(term, job, RowMask.of(ordinals));
        TaskGroup tasks = new TaskGroup(Lane.UPKEEP);
        Map<Integer, CompletableFuture<List<Shard>>> running = new TreeMap<>();
        for (int place : places) {
            RangeMerge alone = RangeMerge.ofShard(stored.run().shards().get(place), RunIds.rowsOf(stored.run()));
            running.put(
                    place,
                    job.vital(IndexTasks.merge(
                            job,
                            tasks,
                            new MergeRange(
                                    index.layout(),
                                    alone,
                                    List.of(),
                                    List.of(),
                                    job.output(),
                                    mask,
                                    EntryShape.of(index)))));
        }
        Map<Integer, List<Shard>> replaced = new TreeMap<>();
        running.forEach((place, shards) -> replaced.put(place, job.await(shards)));
        return replaced;
    }
}
