package io.tidemark.engine.lookup;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapGate;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.MemoryRun;
import io.tidemark.format.schema.Column;
import io.tidemark.store.wrapper.DoubledStore;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Searches the files that no stored run covers. Every lookup needs them until a worker has indexed them, so each is read once,
 * into a run in the cache. A file whose run would take too much of that is scanned by each lookup.
 */
record DebtRuns(Readers readers, IndexSpec index) {
    private static final int SHARE_OF_CACHE_FOR_ONE = 16;
    private static final int SHARE_OF_CACHE_FOR_ALL = 4;
    private static final int MOST_ROWS_IN_A_TURN = 1 << 16;
    private static final int LEAST_ROWS_OF_A_STRETCH = 1 << 15;
    private static final int MOST_STRETCHES = 4;
    private static final int MOST_ROWS_TO_DIVIDE = 1 << 19;
    private static final int HURRIED_READS = 8;
    private static final int MOST_BYTES_OUT_OF_TURN = 256 << 10;
    private static final int LIKELY_BYTES_PER_ENTRY = 8;
    private static final int LIKELY_BYTES_PER_COVERING_ENTRY = 48;

    private static final class TooManyToKeep extends RuntimeException {
        TooManyToKeep() {
            super(null, null, false, false);
        }
    }

    private record Key(ParquetSource origin, Layout layout, IndexTerms terms, List<Column> carried)
            implements CacheKey {}

    /** About so many rows of debt can have their runs at once. */
    long mostRows() {
        return readers.cache().budgetBytes() / SHARE_OF_CACHE_FOR_ALL / bytesPerEntry();
    }

    boolean mayKeep(ParquetSource file) {
        return file.rows() * bytesPerEntry() <= roomForOne();
    }

    boolean has(ParquetSource file) {
        return readers.cache().ifPresent(keyOf(file)) instanceof Optional<?> made && made.isPresent();
    }

    /** As from a stored run, the positions for a hash index are only candidates. */
    void find(TableView view, DataFile file, KeyRanges keys, IntConsumer positions) {
        runOf(file.source())
                .ifPresentOrElse(
                        run -> readers.runs()
                                .find(
                                        run,
                                        file.id(),
                                        index.entryRanges(keys.ranges()),
                                        (_, at) -> positions.accept(at)),
                        () -> new FileEntries(readers, index.terms(), List.of())
                                .forEach(view, file, keys, within(keys, (at, _, _, _) -> positions.accept(at))));
    }

    /**
     * Gives the entries of a sorted index.
     *
     * @param entries what is wanted of those of the keys
     */
    void findEntries(TableView view, DataFile file, KeyRanges keys, KeyRanges entries, KeyVisitor visitor) {
        FileEntries inRowOrder = new FileEntries(readers, index.terms(), index.carried());
        Optional<MemoryRun> found = inRowOrder.ifKept(file.source()) == null ? runOf(file.source()) : Optional.empty();
        found.ifPresentOrElse(
                run -> readers.runs()
                        .findKeys(
                                run,
                                file.id(),
                                entries.ranges(),
                                (bytes, start, end, _, position) -> visitor.visit(position, bytes, start, end)),
                () -> inRowOrder.forEach(view, file, keys, within(entries, visitor)));
    }

    /** Makes the file's run before a lookup needs it. */
    void prepare(ParquetSource file) {
        var unused = runOf(file);
    }

    /** Begins that for a lookup which is about to wait for it. */
    void expect(ParquetSource file) {
        if (mayKeep(file) && !readers.cache().hasOrLoads(keyOf(file))) {
            Readers hurried =
                    readers.through(DoubledStore.ifDistant(readers.store(), readers.scheduler(), HURRIED_READS));
            readers.cache()
                    .startIfRoom(
                            FileEntries.bytesToLoad(file),
                            () -> NewsLoader.attempt(() -> new DebtRuns(hurried, index).prepare(file)));
        }
    }

    private static KeyVisitor within(KeyRanges ranges, KeyVisitor visitor) {
        return (position, bytes, start, end) -> {
            if (ranges.contains(bytes, start, end)) {
                visitor.visit(position, bytes, start, end);
            }
        };
    }

    private Optional<MemoryRun> runOf(ParquetSource file) {
        return mayKeep(file)
                ? readers.cache()
                        .get(
                                keyOf(file),
                                () -> make(file),
                                made -> made.map(MemoryRun::heapBytes).orElse(0L))
                : Optional.empty();
    }

    private Key keyOf(ParquetSource file) {
        return new Key(file, index.layout(), index.terms(), index.carried());
    }

    private long roomForOne() {
        return readers.cache().budgetBytes() / SHARE_OF_CACHE_FOR_ONE;
    }

    /** Every lookup waits for a source's compacted file, so one of middling size is divided. Each stretch may read the same chunks. */
    private Optional<MemoryRun> make(ParquetSource file) {
        int stretches = file.rows() > MOST_ROWS_TO_DIVIDE
                ? 1
                : Math.clamp(file.rows() / LEAST_ROWS_OF_A_STRETCH, 1, MOST_STRETCHES);
        Scheduler scheduler = readers.scheduler();
        long likelyBytes =
                MemoryRun.likelyBytesToMake(file.rows(), file.rows() * bytesPerEntry(), file.size(), stretches);
        // One lookup may make the runs of a hundred files at once.
        return likelyBytes <= MOST_BYTES_OUT_OF_TURN
                ? make(file, stretches, 0)
                : HeapGate.during(
                        scheduler,
                        scheduler.heap().claim(HeapAccount.DEBT_RUNS),
                        likelyBytes,
                        () -> make(file, stretches, likelyBytes / stretches));
    }

    private Optional<MemoryRun> make(ParquetSource file, int stretches, long claimedForEach) {
        int rowsOfOne = Math.ceilDiv(file.rows(), stretches);
        AtomicLong bytes = new AtomicLong();
        try {
            return Optional.of(MemoryRun.joining(readers.scheduler()
                    .map(
                            IntStream.range(0, stretches).boxed().toList(),
                            stretches,
                            i -> make(
                                    file,
                                    i * rowsOfOne,
                                    i == stretches - 1 ? Integer.MAX_VALUE : (i + 1) * rowsOfOne,
                                    bytes,
                                    claimedForEach))));
        } catch (TooManyToKeep _) {
            return Optional.empty();
        } catch (DamagedObjectException damage) {
            if (UnreadableValues.mayExplain(damage)) {
                return Optional.empty();
            }
            throw damage;
        }
    }

    /** @param allBytes of the file's stretches so far */
    private MemoryRun make(ParquetSource file, int from, int to, AtomicLong allBytes, long claimed) {
        MemoryRun.Builder run = new MemoryRun.Builder(index.layout(), file.location(), from);
        try (ReadRoom memory = ReadRoom.holding(readers.scheduler().heap(), 0)) {
            Runnable reading = () -> new FileEntries(readers, index.terms(), index.carried())
                    .scan(file, from, to, UnaryOperator.identity(), (batch, _) -> {
                        long before = run.sortedBytes();
                        run.add(batch);
                        if (allBytes.addAndGet(run.sortedBytes() - before) > roomForOne()) {
                            throw new TooManyToKeep();
                        }
                        memory.take(Math.max(0, run.sortedBytes() + run.unsortedBytes() - claimed - memory.ownBytes()));
                    });
            if (file.rows() > MOST_ROWS_IN_A_TURN) {
                readers.scheduler().outOfTurn(reading);
            } else {
                reading.run();
            }
            return run.finish();
        }
    }

    private long bytesPerEntry() {
        return index.covering() ? LIKELY_BYTES_PER_COVERING_ENTRY : LIKELY_BYTES_PER_ENTRY;
    }
}
