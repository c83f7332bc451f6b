package io.tidemark.engine.repair;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.compaction.CompactionPlan;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.RoundQueues;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.job.UnreadableFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives the files taken in place their digests and sums, soon after they came, and only at a trickle during builds. It
 * reads a file whole only if nothing else would notice a flipped bit: neither its pages nor its store have checksums.
 */
public final class Digests {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final long NONE = Long.MAX_VALUE;
    private static final int SUMS_LOOKED_AT_PER_ROUND = 8;
    /** A throttled build may take days, and must not leave every file unguarded for so long. */
    private static final int WAITS_FOR_EACH_TASK_BESIDE_BUILDS = 6;

    private final Term term;
    private final Set<Long> changed = ConcurrentHashMap.newKeySet();
    /** The files before this one have been dealt with, or put off. */
    private volatile long nextId;
    /** The first that was put off, after a fault or because compaction soon takes a small file unless it finds no other. */
    private volatile long firstPutOff = NONE;
    /** The files before this one have had their chance of compaction. */
    private volatile long lastedBefore;

    private volatile boolean revisits;

    public Digests(Term term) {
        this.term = term;
        this.lastedBefore = term.state().files().nextId();
    }

    public void start() {
        term.whenever(
                RoundQueues.Kind.UPKEEP,
                "Taking the digests of table " + term.state().name(),
                this::pending,
                PAUSE,
                this::takeNew);
    }

    /** A table does not rest meanwhile. */
    public boolean pending() {
        return nextId < term.state().files().nextId() || revisits;
    }

    private void takeNew() {
        long end = term.state().files().nextId();
        if (revisits) {
            nextId = Math.min(nextId, firstPutOff);
            firstPutOff = NONE;
            revisits = false;
        }
        boolean quiet = false;
        while (!nextBatch(end, 1).isEmpty()) {
            quiet = (quiet && !building()) || awaitQuiet();
            // A build that begins meanwhile finds room at once, and all of it soon.
            List<DataFile> batch =
                    nextBatch(end, quiet ? Math.max(1, term.board().slots() / 2) : 1);
            if (!batch.isEmpty()) {
                try {
                    sum(batch);
                } finally {
                    nextId = batch.getLast().id() + 1;
                }
            }
        }
        nextId = end;
    }

    /** A take-in is usually followed by a build, and one build by the next. False if they go on for long. */
    private boolean awaitQuiet() {
        Duration quiet = Duration.ofMillis(term.settings().digestMillis());
        Duration longest = Collections.max(List.of(PAUSE, quiet.multipliedBy(WAITS_FOR_EACH_TASK_BESIDE_BUILDS)));
        long startNanos = term.scheduler().nanoTime();
        do {
            if (!term.awaitCondition(longest.minus(term.scheduler().since(startNanos)), () -> !building())) {
                return false;
            }
        } while (term.awaitCondition(quiet, this::building));
        return true;
    }

    private boolean building() {
        return term.state().indexes().values().stream().anyMatch(Index::building);
    }

    private List<DataFile> nextBatch(long end, int tasks) {
        List<DataFile> wanted = term.state()
                .files()
                .between(nextId, end, mayBeUnguarded())
                .filter(this::isUnguarded)
                .filter(file -> !leaveToCompaction(file))
                .limit(Summing.FILES_PER_BATCH)
                .toList();
        return Groups.packed(wanted, new Summing(term)::tasksFor).stream()
                .limit(tasks)
                .flatMap(List::stream)
                .toList();
    }

    private FileQuery mayBeUnguarded() {
        boolean guardedOnS3 = term.state()
                .files()
                .with(FileTrait.IN_LAKE_ON_S3)
                .limit(1)
                .anyMatch(file -> term.node()
                        .store()
                        .capabilitiesOf(file.source().location())
                        .keepsChecksums());
        return (guardedOnS3 ? FileQuery.without(FileTrait.IN_LAKE_ON_S3) : FileQuery.ANY)
                .and(FileQuery.with(FileTrait.NOT_SUMMED));
    }

    private boolean isUnguarded(DataFile file) {
        ParquetSource source = file.source();
        return ((lacksDigest(file) && source.blockSums() == null) || Summing.lacksSums(source))
                && !file.removed()
                && !changed.contains(file.id())
                && !term.node().store().capabilitiesOf(source.location()).keepsChecksums();
    }

    private boolean leaveToCompaction(DataFile file) {
        boolean left = file.id() >= lastedBefore && CompactionPlan.joinable(file, term.settings());
        if (left) {
            putOff(file);
        }
        return left;
    }

    private void putOff(DataFile file) {
        boolean first = firstPutOff == NONE;
        firstPutOff = Math.min(firstPutOff, file.id());
        if (first) {
            long known = term.state().files().nextId();
            term.rounds(RoundQueues.Kind.CHORE)
                    .after(Duration.ofMillis(term.settings().upkeepMillis()), () -> {
                        lastedBefore = known;
                        revisits = true;
                        term.changes().raise();
                    });
        }
    }

    /** A file that fails its task, by its store's fault or by its size, does not keep the others from their sums. */
    private void sum(List<DataFile> batch) {
        try {
            changed.addAll(new Summing(term).sum(batch, Effort.BACKGROUND));
        } catch (TidemarkException failure) {
            putOff(batch.getFirst());
            UnreadableFiles.blamedIn(failure)
                    .ifPresent(location -> batch.stream()
                            .filter(file -> file.source().location().equals(location))
                            .forEach(file -> changed.add(file.id())));
            throw failure;
        }
    }

    /** A file that has changed gets none, and is not read again in this term. */
    public void replaceLostSums() {
        TableState state = term.state();
        List<Long> sample = Summing.withStoredSums(state)
                .map(DataFile::id)
                .filter(id -> !changed.contains(id))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(sample, term.scheduler().random());
        Summing summing = new Summing(term);
        List<DataFile> lost = summing.withLostSums(sample.stream()
                .limit(SUMS_LOOKED_AT_PER_ROUND)
                .map(id -> Objects.requireNonNull(state.file(id)))
                .toList());
        summing.sum(lost, Effort.BACKGROUND);
        List<DataFile> now = lost.stream()
                .flatMap(file -> Stream.ofNullable(term.state().file(file.id())))
                .filter(file -> file.source().storedSums() != null)
                .toList();
        summing.withLostSums(now).forEach(file -> changed.add(file.id()));
    }

    static boolean lacksDigest(DataFile file) {
        return file.source().etag() != null && file.source().digest() == null;
    }
}
