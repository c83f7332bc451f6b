package io.tidemark.engine.repair;

import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.identity.BlockSums;
import io.tidemark.timeline.change.FilesSummed;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Has workers take the block sums of large files, so that a read of a few rows can be held to a file's digest. */
record Summing(Term term) {
    static final int FILES_PER_BATCH = 256;
    private static final int FILES_PER_TASK = 32;
    private static final int PARALLEL_LOOKS = 16;

    static Stream<DataFile> due(TableState state) {
        return state.filesAt(state.instant(), FileTrait.NOT_SUMMED).filter(file -> lacksSums(file.source()));
    }

    /** Those whose stored sums are lost, so that each node reads all of the file for its first row. */
    List<DataFile> withLostSums(List<DataFile> files) {
        return term
                .scheduler()
                .map(files, PARALLEL_LOOKS, file -> Optional.of(file).filter(_ -> hasLostSums(file.source())))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    static Stream<DataFile> withStoredSums(TableState state) {
        return state.filesAt(state.instant(), FileTrait.WITH_STORED_SUMS);
    }

    private boolean hasLostSums(ParquetSource file) {
        String location = Objects.requireNonNull(file.storedSums());
        return term.readFaults()
                .damageIn(
                        term.state(),
                        location,
                        Set.of(location),
                        ReadFaults.Patience.OF_UPKEEP,
                        () -> BlockSums.decode(term.node().store().get(location), location, file))
                .isPresent();
    }

    /** Returns the ids of the files that could not be read. */
    List<Long> sum(List<DataFile> files, Effort effort) {
        return Groups.ofSize(files, FILES_PER_BATCH).stream()
                .flatMap(batch -> sumBatch(batch, effort).stream())
                .toList();
    }

    /** The share of a task that a file takes. */
    double tasksFor(DataFile file) {
        return Math.clamp((double) file.source().size() / term.settings().fileBytes(), 1.0 / FILES_PER_TASK, 1);
    }

    private List<Long> sumBatch(List<DataFile> batch, Effort effort) {
        try (Job job = Job.pinned(term, Pin.Kind.REPAIR, effort.patience())) {
            TaskGroup tasks = new TaskGroup(Lane.UPKEEP);
            Map<Long, FilesSummed.Sums> summed = new TreeMap<>();
            job.awaitAll(Groups.packed(batch, this::tasksFor).stream()
                            .map(group -> job.run(new SumFiles(group, job.output()), tasks))
                            .toList())
                    .forEach(result -> summed.putAll(result.byFile()));
            job.await(job.record(new FilesSummed(job.pin(), summed)));
            return batch.stream()
                    .map(DataFile::id)
                    .filter(id -> !summed.containsKey(id))
                    .toList();
        }
    }

    static boolean lacksSums(ParquetSource file) {
        return file.digest() != null && file.blockSums() == null && file.size() > BlockSums.SMALL_FILE_BYTES;
    }
}
