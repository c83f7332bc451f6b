package io.tidemark.engine.lookup;

import io.tidemark.core.Allowance;
import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Deadline;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyFilter;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.parquet.identity.BlockSums;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Gives the entries of one file, in row order. Those of a small new part can be kept, where a write in the tail finds its own. */
record FileEntries(Readers readers, IndexTerms terms, List<Column> carried) {
    private static final int MOST_ROWS_TO_KEEP = 1 << 18;
    private static final int SHARE_OF_CACHE = 16;
    private static final long BYTES_TO_LOAD_A_ROW = 512;

    private static final int LONGEST_PAUSE_MILLIS = 200;

    private static final class TooManyToKeep extends RuntimeException {
        TooManyToKeep() {
            super(null, null, false, false);
        }
    }

    private record Key(ParquetSource origin, IndexTerms terms, List<Column> carried) implements CacheKey {}

    /** A guess at the heap that keeping them takes for a moment. */
    static long bytesToLoad(ParquetSource file) {
        return file.rows() > MOST_ROWS_TO_KEEP ? 0 : BYTES_TO_LOAD_A_ROW * file.rows();
    }

    /**
     * Gives at least the entries of live rows whose keys lie in the ranges. Those of a list may come more than once.
     */
    void forEach(TableView view, DataFile file, KeyRanges sought, KeyVisitor visitor) {
        int[] rowsDone = {0};
        try {
            Optional.ofNullable(ifKept(file.source()))
                    .ifPresentOrElse(
                            kept -> kept.forEach(0, visitor),
                            () -> search(file.source(), scan -> scan.seeking(sought::contains), (batch, position) -> {
                                batch.forEach(position, visitor);
                                rowsDone[0] = position + batch.rows();
                            }));
        } catch (DamagedObjectException damage) {
            if (!UnreadableValues.mayExplain(damage)) {
                throw damage;
            }
            readers.scheduler().outOfTurn(() -> forEachOfNeededRows(view, file, rowsDone[0], sought, visitor));
        }
    }

    /** A value that cannot be read fails only the lookups that may match its row, and only while that row is live. */
    private void forEachOfNeededRows(TableView view, DataFile file, int from, KeyRanges sought, KeyVisitor visitor) {
        RoaringBitmap near = UnreadableValues.rowsThatMayMatch(
                file.rows(),
                terms,
                sought,
                (options, noting) -> new FileEntries(readers, terms, List.of())
                        .search(file.source(), options, (batch, first) -> batch.forEach(first, noting)));
        near.remove(0L, from);
        List<Column> columns = RowFetcher.union(terms.sources(), carried);
        KeyBatchBuilder keys = terms.keysOfRows(columns, new KeyBuffer());
        try (ReadRoom room = ReadRoom.frugalIn(readers.scheduler().heap())) {
            UnreadableValues.readOnly(
                    UnreadableValues.liveAmong(near, view, file, room),
                    readers.parquet().open(file.source()),
                    columns,
                    room,
                    (row, position) -> keys.visit(
                            row,
                            position,
                            carried.isEmpty() ? visitor : carrying(columns, row, sought::contains, visitor)));
        }
    }

    private KeyVisitor carrying(List<Column> columns, Object[] row, KeyFilter sought, KeyVisitor visitor) {
        KeyBatchBuilder values = IndexTerms.of(carried).keysOfRows(columns, KeyBuffer.keepingSignedZeros());
        values.add(row);
        CoveringKeys covering = new CoveringKeys(Allowance.CLAIMED);
        return (position, bytes, start, end) -> {
            if (sought.passes(bytes, start, end)) {
                covering.join(new KeyBatch(bytes, new int[] {start, end}, 1), values.batch(), 0)
                        .forEach(position, visitor);
            }
        };
    }

    /** For one lookup alone, so it yields to the others. */
    private void search(ParquetSource file, UnaryOperator<KeyScan> options, ObjIntConsumer<KeyBatch> use) {
        Scheduler scheduler = readers.scheduler();
        scheduler.outOfTurn(() -> scan(file, options, (batch, position) -> {
            scheduler.betweenSteps();
            use.accept(batch, position);
        }));
    }

    /** Gives each batch with its first row. If memory is short, it gives back all that it holds, waits, and goes on from that row. */
    void scan(ParquetSource file, UnaryOperator<KeyScan> options, ObjIntConsumer<KeyBatch> use) {
        scan(file, 0, Integer.MAX_VALUE, options, use);
    }

    /** The same for the rows from one position up to another. */
    void scan(ParquetSource file, int from, int to, UnaryOperator<KeyScan> options, ObjIntConsumer<KeyBatch> use) {
        Scheduler scheduler = readers.scheduler();
        long startNanos = scheduler.nanoTime();
        // A scan that needs more than the account has would wait for ever. With this much it runs alone.
        long mostBytes = scheduler.heap().sizeOf(HeapAccount.ALL) / 3;
        // A small file's checksums and its columns then take one request.
        ParquetFiles parquet = file.digest() != null && file.size() <= BlockSums.SMALL_FILE_BYTES
                ? readers.parquet().through(TakeIn.of(readers.store()))
                : readers.parquet();
        int[] rowsDone = {from};
        while (true) {
            try (ReadRoom room = ReadRoom.frugalIn(scheduler.heap())) {
                options.apply(terms.scan(parquet.open(file), carried))
                        .countedIn(bytes -> room.take(Math.min(bytes, mostBytes - room.ownBytes())))
                        .run(rowsDone[0], to, batch -> {
                            use.accept(batch, rowsDone[0]);
                            rowsDone[0] += batch.rows();
                        });
                return;
            } catch (NoRoomException refusal) {
                if (refusal.code() != ErrorCode.UNAVAILABLE
                        || scheduler.since(startNanos).compareTo(Deadline.LONGEST_IN_LINE) > 0) {
                    throw refusal;
                }
                // Not on this thread, which holds the lock of its own answer.
                scheduler.start(ReadRoom::askAllToMakeWay);
                scheduler.backOff(Duration.ofMillis(1 + scheduler.random().nextInt(LONGEST_PAUSE_MILLIS)));
            }
        }
    }

    @Nullable
    KeyBatch ifKept(ParquetSource file) {
        Optional<KeyBatch> kept = readers.cache().ifPresent(new Key(file, terms, carried));
        return Objects.requireNonNullElse(kept, Optional.<KeyBatch>empty()).orElse(null);
    }

    /** Empty if they take too much room. */
    Optional<KeyBatch> keep(ParquetSource file) {
        return keep(file, () -> read(file));
    }

    /** The same from the run that came with the file, which must have one entry for each row. */
    void keepFrom(ParquetSource file, List<Shard> shards) {
        keep(file, () -> inRowOrder(new Run(new long[1], new int[] {file.rows()}, shards)));
    }

    private Optional<KeyBatch> keep(ParquetSource file, Supplier<Optional<KeyBatch>> read) {
        return file.rows() > MOST_ROWS_TO_KEEP
                ? Optional.empty()
                : readers.cache().get(new Key(file, terms, carried), read, FileEntries::bytesOf);
    }

    private Optional<KeyBatch> inRowOrder(Run run) {
        KeyBuffer sorted = new KeyBuffer();
        int[] places = new int[run.fileRows()[0]];
        long room = room();
        readers.runs().findKeys(run, List.of(KeyRange.startingWith(new byte[0])), (bytes, start, end, _, position) -> {
            if (sorted.sizeInBytes() <= room) {
                places[position] = sorted.count();
                sorted.putEncoded(new KeyBatch(bytes, new int[] {start, end}, 1), 0);
                sorted.endKey();
            }
        });
        KeyBatch all = sorted.batch();
        if (all.count() != places.length) {
            return Optional.empty();
        }
        byte[] bytes = new byte[sorted.sizeInBytes()];
        int[] offsets = new int[places.length + 1];
        for (int row = 0; row < places.length; row++) {
            int start = all.offsets()[places[row]];
            int length = all.offsets()[places[row] + 1] - start;
            System.arraycopy(all.bytes(), start, bytes, offsets[row], length);
            offsets[row + 1] = offsets[row] + length;
        }
        return Optional.of(new KeyBatch(bytes, offsets, places.length));
    }

    private long room() {
        return Math.min(Integer.MAX_VALUE / 4, readers.cache().budgetBytes() / SHARE_OF_CACHE);
    }

    private Optional<KeyBatch> read(ParquetSource file) {
        try (ReadRoom memory = ReadRoom.holding(readers.scheduler().heap(), 0)) {
            return read(file, new KeyBuffer(memory));
        }
    }

    private Optional<KeyBatch> read(ParquetSource file, KeyBuffer all) {
        long room = room();
        IntStream.Builder positions = IntStream.builder();
        try {
            scan(file, UnaryOperator.identity(), (batch, first) -> {
                for (int i = 0; i < batch.count(); i++) {
                    all.putEncoded(batch, i);
                    all.endKey();
                    positions.add(first + batch.rowOf(i));
                    if (all.sizeInBytes() + 2L * Integer.BYTES * Math.max(0, all.count() - file.rows()) > room) {
                        throw new TooManyToKeep();
                    }
                }
            });
        } catch (TooManyToKeep _) {
            return Optional.empty();
        }
        KeyBatch keys = all.batch();
        int[] keyRows = terms.ofElements() ? positions.build().toArray() : null;
        return Optional.of(new KeyBatch(
                Arrays.copyOf(keys.bytes(), all.sizeInBytes()), keys.offsets(), keys.count(), file.rows(), keyRows));
    }

    private static long bytesOf(Optional<KeyBatch> kept) {
        return kept.map(batch -> batch.bytes().length
                        + (long) Integer.BYTES
                                * (batch.offsets().length + (batch.keyRows() == null ? 0 : batch.count())))
                .orElse(0L);
    }
}
