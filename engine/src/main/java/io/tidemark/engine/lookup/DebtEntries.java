package io.tidemark.engine.lookup;

import io.tidemark.core.CacheKey;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Gives the entries of a file that no run covers yet. Every lookup needs them until a worker has indexed the file, as with
 * each new file of a followed table, so those of a small one are read once and kept.
 */
record DebtEntries(Readers readers, IndexTerms terms, List<Column> carried) {
    private static final int MOST_ROWS_TO_KEEP = 1 << 18;
    private static final int SHARE_OF_CACHE = 16;

    private record Key(ParquetSource origin, IndexTerms terms, List<Column> carried) implements CacheKey {}

    void forEach(DataFile file, KeyVisitor visitor) {
        Optional<KeyBatch> kept = file.rows() > MOST_ROWS_TO_KEEP
                ? Optional.empty()
                : readers.cache().get(new Key(file.source(), terms, carried), () -> read(file), DebtEntries::bytesOf);
        if (kept.isPresent()) {
            kept.get().forEach(0, visitor);
        } else {
            scan(file).forEach(visitor);
        }
    }

    /** Empty if they take too much room. */
    private Optional<KeyBatch> read(DataFile file) {
        long room = Math.min(Integer.MAX_VALUE / 4, readers.cache().budgetBytes() / SHARE_OF_CACHE);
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
        return Optional.of(new KeyBatch(keys.bytes(), keys.offsets(), keys.count(), rowsBefore[0], keyRows))
                .filter(_ -> fits.getAsBoolean());
    }

    private KeyScan scan(DataFile file) {
        return terms.scan(readers.parquet().open(file.source()), carried);
    }

    private static long bytesOf(Optional<KeyBatch> kept) {
        return kept.map(batch -> batch.bytes().length
                        + (long) Integer.BYTES
                                * (batch.offsets().length + (batch.keyRows() == null ? 0 : batch.count())))
                .orElse(0L);
    }
}
