package io.tidemark.engine.settling;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Run;
import io.tidemark.format.tail.KeyGroup;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The first step of settling: where a run of the record-key index has far more rows than the tail has keys, it asks the
 * run which rows to check. Files of other runs, and the index's debt, have all their keys read.
 */
final class SuspectSearch {
    private static final long MAX_KEYS = 32L << 20;
    /** An entry is this many times cheaper to pass over than a row's key is to read. */
    private static final int ENTRIES_PER_ROW = 16;

    /** A run needs only this fraction of the rows that the table needs. Smaller ones are recent, where most updates land. */
    private static final int RUN_DISCOUNT = 10;

    private record Search(long runId, Run run, List<CompletableFuture<Suspects>> tasks) {}

    private final Term term;
    private final Job job;
    private final TaskGroup group;
    private final List<KeyGroup> tail;

    SuspectSearch(Term term, Job job, TaskGroup group, List<KeyGroup> tail) {
        this.term = term;
        this.job = job;
        this.group = group;
        this.tail = tail;
    }

    /** By file id, the only positions that need checking, which may be none. An absent file needs all checked. */
    Map<Long, int[]> narrow(List<DataFile> files, boolean atAnyCost) {
        Map<Long, int[]> narrowed = new TreeMap<>();
        long keys = KeyGroup.keyCount(tail);
        Index index = recordKeyIndex(job.snapshot()).orElse(null);
        if (index == null || keys == 0 || keys > MAX_KEYS) {
            return narrowed;
        }
        // Updates of old keys spread over the whole table, so its size says how thinly a run's suspects lie.
        long rowsPerKey = atAnyCost ? 0 : term.settings().settleRowsPerKey();
        if (files.stream().mapToLong(DataFile::rows).sum() / keys < rowsPerKey) {
            return narrowed;
        }
        Set<Long> unsettled = files.stream().map(DataFile::id).collect(Collectors.toSet());
        List<Search> searches = new ArrayList<>();
        for (StoredRun stored : index.coverage().runs().values()) {
            Run run = stored.run().retaining(unsettled::contains);
            if (IndexTasks.coveredRows(List.of(run)) / keys >= Math.ceilDiv(rowsPerKey, RUN_DISCOUNT)) {
                searches.add(new Search(stored.id(), run, start(run)));
            }
        }
        for (Search search : searches) {
            try {
                collect(search, narrowed);
            } catch (DamagedObjectException damage) {
                if (!IndexTasks.holds(search.run(), damage.location())) {
                    throw damage;
                }
                IndexTasks.discard(term, index.id(), search.runId(), damage);
            }
        }
        return narrowed;
    }

    private static Optional<Index> recordKeyIndex(TableState state) {
        return state.indexes().values().stream()
                .filter(index -> index.ready()
                        && index.spec().layout() == Layout.HASH
                        && index.spec().encodesKeyOf(state.schema()))
                .findFirst();
    }

    private List<CompletableFuture<Suspects>> start(Run run) {
        double entriesPerTask = (double) ENTRIES_PER_ROW * term.settings().taskRows();
        return Groups.packed(run.shards(), shard -> shard.entries() / entriesPerTask).stream()
                .map(shards -> job.run(new FindSuspects(tail, new Run(run.fileIds(), run.fileRows(), shards)), group))
                .toList();
    }

    private void collect(Search search, Map<Long, int[]> narrowed) {
        Suspects.Builder builder = new Suspects.Builder(search.run());
        search.tasks().forEach(task -> builder.addAll(job.await(task)));
        Suspects suspects = builder.build();
        for (long id : search.run().fileIds()) {
            if (id != Run.DROPPED && !suspects.crowded().contains(id)) {
                narrowed.put(id, suspects.positions().getOrDefault(id, new int[0]));
            }
        }
    }
}
