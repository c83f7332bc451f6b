package io.tidemark.engine.lookup;

import io.tidemark.core.CacheKey;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.format.schema.Column;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the entries of one file, in row order. Every lookup needs those of debt until a worker has indexed the file, as with
 * each new file of a followed table, so those of a small one are read once and kept.
 */
record FileEntries(Readers readers, IndexTerms terms, List<Column> carried) {
    private static final int MOST_ROWS_TO_KEEP = 1 << 18;
    private static final int SHARE_OF_CACHE = 16;
    private static final long BYTES_TO_LOAD_A_ROW = 512;

    private record Key(ParquetSource origin, IndexTerms terms, List<Column> carried) implements CacheKey {}

    /** A guess at the heap that keeping them takes for a moment. */
    static long bytesToLoad(ParquetSource file) {
        return file.rows() > MOST_ROWS_TO_KEEP ? 0 : BYTES_TO_LOAD_A_ROW * file.rows();
    }

    void forEach(ParquetSource file, KeyVisitor visitor) {
        Optional<KeyBatch> kept = keep(file);
        if (kept.isPresent()) {
            kept.get().forEach(0, visitor);
        } else {
            scan(file).forEach(visitor);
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
        long room = room();
        KeyBuffer all = new KeyBuffer();
        BooleanSupplier fits =
                () -> all.sizeInBytes() + 2L * Integer.BYTES * Math.max(0, all.count() - file.rows()) <= room;
        IntStream.Builder positions = IntStream.builder();
        int[] rowsBefore = {0};
        scan(file).run(batch -> {
            for (int i = 0; i < batch.count() && fits.getAsBoolean(); i++) {
                all.putEncoded(batch, i);
                all.endKey();
                positions.add(rowsBefore[0] + batch.rowOf(i));
            }
            rowsBefore[0] += batch.rows();
        });
        KeyBatch keys = all.batch();
        int[] keyRows = terms.ofElements() ? positions.build().toArray() : null;
        return Optional.of(new KeyBatch(
                        Arrays.copyOf(keys.bytes(), all.sizeInBytes()),
                        keys.offsets(),
                        keys.count(),
                        rowsBefore[0],
                        keyRows))
                .filter(_ -> fits.getAsBoolean());
    }

    private KeyScan scan(ParquetSource file) {
        return terms.scan(readers.parquet().open(file), carried);
    }

    private static long bytesOf(Optional<KeyBatch> kept) {
        return kept.map(batch -> batch.bytes().length
                        + (long) Integer.BYTES
                                * (batch.offsets().length + (batch.keyRows() == null ? 0 : batch.count())))
                .orElse(0L);
    }
}
