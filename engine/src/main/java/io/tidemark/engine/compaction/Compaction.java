package io.tidemark.engine.compaction;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.Settings;
import io.tidemark.engine.build.IndexFiles;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.Part;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.change.Compacted;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Joins small files and rewrites those with many dead rows. It takes only settled files, so it never reads the tail. */
public final class Compaction {
    private static final int SMALL_FRACTION = 8;
    private static final int MOST_INPUTS = 1024;
    /** Settling waits for the round, so a backlog is worked off over several. */
    private static final int BACKGROUND_TASKS_PER_SLOT = 16;

    private final Term term;
    // These are compacted alone, or every round would fail on them and leave their neighbours as they are.
    private final Set<String> unreadable = ConcurrentHashMap.newKeySet();

    public Compaction(Term term) {
        this.term = term;
    }

    public void round(Effort effort) {
        if (choose(term.state(), effort).isEmpty()) {
            return;
        }
        try (Job job = Job.pinned(term, Pin.Kind.COMPACT, effort.patience())) {
            TableSpec table = job.snapshot().spec();
            TaskGroup tasks = new TaskGroup(Lane.UPKEEP);
            TaskGroup additions = new TaskGroup(Lane.UPKEEP, true);
            long limit = effort == Effort.BACKGROUND
                    ? (long) BACKGROUND_TASKS_PER_SLOT
                            * Math.max(1, term.board().slots())
                    : Long.MAX_VALUE;
            CompletableFuture<?>[] groups = choose(job.snapshot(), effort).stream()
                    .limit(limit)
                    .map(inputs -> job.run(
                                    new CompactFiles(table.schema(), table.indexes(), inputs, job.output()), tasks)
                            .thenCompose(written -> withLaterIndexes(job, written, additions))
                            .thenCompose(written -> job.record(new Compacted(
                                    job.pin(),
                                    inputs.stream().map(DataFile::id).toList(),
                                    inputs.getFirst().settledThrough(),
                                    written.data(),
                                    written.entries()))))
                    .toArray(CompletableFuture<?>[]::new);
            // One unreadable file fails only its own group.
            job.await(CompletableFuture.allOf(groups));
        } catch (DamagedObjectException damage) {
            unreadable.add(damage.location());
            throw damage;
        }
    }

    /** A round can outlast a whole build. Without this its files would be debt, which lookups read directly. */
    private CompletableFuture<Part> withLaterIndexes(Job job, Part written, TaskGroup group) {
        ParquetSource data = written.data();
        Optional<IndexSpec> lacking = term.state().spec().indexes().stream()
                .filter(index -> !written.entries().containsKey(index.id()))
                .findFirst();
        if (data == null || lacking.isEmpty()) {
            return CompletableFuture.completedFuture(written);
        }
        IndexSpec index = lacking.get();
        return job.run(new IndexFiles(index, List.of(data), IndexFiles.Purpose.LATER_FILES, job.output()), group)
                .thenCompose(shards -> {
                    Map<Long, List<Shard>> entries = new TreeMap<>(written.entries());
                    entries.put(index.id(), shards.list());
                    return withLaterIndexes(job, new Part(data, null, entries), group);
                });
    }

    private List<List<DataFile>> choose(TableState state, Effort effort) {
        Map<Long, List<DataFile>> bySettledInstant = state.filesAt(state.instant())
                .filter(file -> settled(state, file) && (small(file) || wasteful(file, effort)))
                .collect(Collectors.groupingBy(
                        file -> state.schema().keyed() ? file.settledThrough() : 0, TreeMap::new, Collectors.toList()));
        return bySettledInstant.values().stream()
                .flatMap(this::groups)
                .filter(group -> group.size() > 1 || wasteful(group.getFirst(), effort))
                .toList();
    }

    private Stream<List<DataFile>> groups(List<DataFile> files) {
        Map<Boolean, List<DataFile>> byDoubt = files.stream()
                .collect(Collectors.groupingBy(
                        file -> unreadable.contains(file.source().location())));
        return Stream.concat(
                Groups.packed(byDoubt.getOrDefault(false, List.of()), file -> Math.max(share(file), 1.0 / MOST_INPUTS))
                        .stream(),
                byDoubt.getOrDefault(true, List.of()).stream().map(List::of));
    }

    /** An output that is not settled past an input's own commit would be superseded by that commit's keys. */
    private static boolean settled(TableState state, DataFile file) {
        Tail tail = state.tail();
        return file.settledThrough() >= tail.settledThrough()
                && (file.settledThrough() >= file.addedAt() || !tail.commits().containsKey(file.addedAt()));
    }

    private double share(DataFile file) {
        Settings settings = term.settings();
        return Math.max(
                (double) file.rows() / settings.fileRows(),
                (double) file.source().size() / settings.fileBytes());
    }

    private boolean small(DataFile file) {
        return share(file) * SMALL_FRACTION < 1;
    }

    private boolean wasteful(DataFile file, Effort effort) {
        if (effort == Effort.PURGE && file.source().binding().quirk() != null) {
            return true;
        }
        VectorRef vector = file.vector();
        return vector != null
                && (vector.deadRows() * 4L >= file.rows()
                        || (effort == Effort.REQUESTED && small(file))
                        || effort.mustErase(term, vector.sinceMillis()));
    }
}
