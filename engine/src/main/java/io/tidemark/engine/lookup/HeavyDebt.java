package io.tidemark.engine.lookup;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceHeads;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Spares lookups the work on very many rows that a followed table's source has just rewritten or added. */
final class HeavyDebt {
    private static final int SMALL_RUNS_OF_ROWS = 4;
    private static final int SMALL_RUNS_OF_ROWS_TO_KEEP = 256;
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(20);
    private static final Duration LONGEST_WAIT_FOR_PROGRESS = Duration.ofSeconds(8);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    private record Sighting(long fileId, long nanos) {}

    private final Scheduler scheduler;
    private final Readers readers;
    private final TableSource source;
    private final long mostRowsToScan;
    private final long mostRowsToKeep;
    /** By index id. */
    private final Map<Long, Sighting> sightings = new ConcurrentHashMap<>();

    HeavyDebt(Readers readers, TableSource source, long smallRunRows) {
        this.scheduler = readers.scheduler();
        this.readers = readers;
        this.source = source;
        this.mostRowsToKeep = SMALL_RUNS_OF_ROWS_TO_KEEP * smallRunRows;
        this.mostRowsToScan = SMALL_RUNS_OF_ROWS * smallRunRows;
    }

    /** Pins a lookup of the latest instant to the last head before much debt that is yet to be read, if its lag allows that. */
    ReadOptions avoidedBy(ReadOptions options, TableState state, long indexId) {
        if (options.maxLag().isZero()
                || options.at() != null
                || options.after() != null
                || !(firstTooMany(state, indexId, SourceHeads.latest(state), DebtRuns::has) instanceof DataFile file)) {
            return options;
        }
        long head = source.headWithin(options.maxLag(), file.addedAt() - 1).orElse(0);
        if (!state.snapshots().containsKey(head)) {
            return options;
        }
        long before = Objects.requireNonNull(state.snapshots().higherKey(head)) - 1;
        boolean sameColumns = Objects.requireNonNull(state.following()).reuses().values().stream()
                .allMatch(reuse -> reuse.noticedAt() <= before);
        return sameColumns && before >= state.horizon()
                ? options.withAt(SnapshotInstants.toRead(state, head))
                : options;
    }

    /** A state in which the workers have indexed most of what does not fit memory, unless they are not getting on. */
    TableState awaitPayment(TableState first, long indexId, long instant) {
        TableState state = first;
        long startNanos = scheduler.nanoTime();
        while (firstTooMany(state, indexId, instant, DebtRuns::mayKeep) instanceof DataFile file
                && source.readWorkers().count() > 0
                && scheduler.since(firstSeen(indexId, file)).compareTo(LONGEST_WAIT_FOR_PROGRESS) < 0
                && scheduler.since(startNanos).compareTo(LONGEST_WAIT) < 0) {
            scheduler.backOff(CHECK_INTERVAL);
            TableState later = source.freshThrough(instant);
            if (later.horizon() > instant || later.instant() < instant) {
                break;
            }
            state = later;
        }
        return state;
    }

    private long firstSeen(long indexId, DataFile file) {
        return sightings
                .merge(
                        indexId,
                        new Sighting(file.id(), scheduler.nanoTime()),
                        (old, now) -> now.fileId() > old.fileId() ? now : old)
                .nanos();
    }

    /** The file with which the instant's debt, from the oldest on, becomes too much to read or to keep. */
    private @Nullable DataFile firstTooMany(
            TableState state, long indexId, long instant, BiPredicate<DebtRuns, ParquetSource> inMemory) {
        if (state.following() == null) {
            return null;
        }
        DebtRuns runs = new DebtRuns(readers, state.index(indexId).spec());
        long rowsToKeep = Math.min(mostRowsToKeep, runs.mostRows());
        long rows = 0;
        for (long id : state.index(indexId).coverage().debt()) {
            if (state.file(id) instanceof DataFile file && file.visibleAt(instant)) {
                if (file.rows() <= rowsToKeep && inMemory.test(runs, file.source())) {
                    rowsToKeep -= file.rows();
                } else {
                    rows += file.rows();
                }
                if (rows > mostRowsToScan) {
                    return file;
                }
            }
        }
        return null;
    }
}
