package io.tidemark.engine.cleanup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.ReadCache;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Groups;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.store.WholeObjects;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the inputs of a compaction for as long as its output cannot be read, since they are then the only copy of its rows.
 * The output may have been lost or damaged since its record, or an older release may have recorded it unseen.
 */
public record Replacements(Storage node, TableState state) {
    private static final Logger LOG = LoggerFactory.getLogger(Replacements.class);
    /** Few, since each takes the buffers of a scan. */
    private static final int PARALLEL_READS = 2;

    private static final long MOST_BUFFER_BYTES = 32 << 20;

    /** The furthest horizon, up to the wanted one, that passes no such compaction. */
    long limit(long wanted) {
        return firstFlawed(wanted, _ -> true)
                .map(output -> output.addedAt() - 1)
                .orElse(wanted);
    }

    /** Among the outputs whose inputs this horizon would expire. */
    public Optional<DataFile> firstFlawed(long wanted, Predicate<DataFile> needed) {
        List<DataFile> outputs = state.history().headMap(wanted, true).values().stream()
                .filter(event -> event.kind() == Event.Kind.COMPACT && event.instant() > state.horizon())
                .flatMap(event -> state.files().addedAt(event.instant()).stream())
                .filter(output -> isNeeded(output, needed))
                .toList();
        for (List<DataFile> group : Groups.ofSize(outputs, PARALLEL_READS)) {
            Optional<DataFile> kept = node.scheduler().map(group, PARALLEL_READS, this::ifFlawed).stream()
                    .flatMap(Optional::stream)
                    .findFirst();
            if (kept.isPresent()) {
                return kept;
            }
        }
        return Optional.empty();
    }

    /** Whether it is still in the table and passes the test, or an output that may have taken its rows does. */
    private boolean isNeeded(DataFile output, Predicate<DataFile> needed) {
        return output.removed()
                ? successorsOf(output).stream().anyMatch(later -> isNeeded(later, needed))
                : needed.test(output);
    }

    /** Whether all its rows can be read from the outputs of later compactions. */
    private boolean isReplacedSoundly(DataFile output) {
        Collection<DataFile> successors = successorsOf(output);
        return !successors.isEmpty()
                && successors.stream().allMatch(later -> flawOf(later).isEmpty() || isReplacedSoundly(later));
    }

    private Collection<DataFile> successorsOf(DataFile file) {
        return state.history().get(file.removedAt()) instanceof Event event && event.kind() == Event.Kind.COMPACT
                ? state.files().addedAt(event.instant())
                : List.of();
    }

    private Optional<String> flawOf(DataFile output) {
        ParquetSource source = output.source();
        return WholeObjects.flaw(node.store(), source.location(), source.size()).or(() -> damageOf(source));
    }

    /** Unless a later output has its rows. */
    private Optional<DataFile> ifFlawed(DataFile output) {
        return flawOf(output).filter(_ -> !isReplacedSoundly(output)).map(flaw -> {
            long before = output.addedAt() - 1;
            LOG.warn(
                    "Table {} keeps instant {} and the files that a compaction then replaced, since its output {}. Read the rows at that instant, and run `tidemark repair`.",
                    state.name(),
                    before,
                    flaw);
            return output;
        });
    }

    /** Reads every row, and with no cache, which would only show what the store once had. */
    private Optional<String> damageOf(ParquetSource source) {
        try {
            ParquetReader reader =
                    new ParquetFiles(node.store(), node.scheduler(), new ReadCache(node.scheduler(), 0)).open(source);
            // The rounds of many tables can fall together, so large files take turns.
            HeapGate.during(node.scheduler(), Math.min(MOST_BUFFER_BYTES, 2 * source.size()), source.location(), () -> {
                state.schema().columns().forEach(column -> read(reader, column));
                return true;
            });
            return Optional.empty();
        } catch (DamagedObjectException damage) {
            return Optional.of(source.location() + " cannot be read: " + damage.problem());
        }
    }

    /** One at a time, since a server may have less memory than the worker that wrote them. */
    private void read(ParquetReader reader, Column column) {
        try {
            reader.rows(List.of(column)).forEachRemaining(_ -> node.scheduler().giveWay());
        } catch (NoRoomException e) {
            // Such a page would never fit, and would hold up all expiry and erasure for good.
            if (e.code() != ErrorCode.TOO_LARGE) {
                throw e;
            }
            LOG.warn("Column {} of a compaction's output goes unread: {}", column.name(), e.getMessage());
        }
    }
}
