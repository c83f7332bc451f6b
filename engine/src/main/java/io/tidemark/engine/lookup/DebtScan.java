package io.tidemark.engine.lookup;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.timeline.state.DataFile;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a file that no run covers, by reading its indexed columns. */
final class DebtScan {
    /** Every lookup reads a straggler's file until it is covered, so the hashes of a small one are kept. */
    private static final int MAX_ROWS_TO_KEEP = 1 << 18;

    private static final int POSITION_BITS = Integer.numberOfTrailingZeros(MAX_ROWS_TO_KEEP);

    private record HashesKey(ParquetSource origin, IndexTerms terms) implements CacheKey {}

    private final TableView view;
    private final FileEntries all;
    private final IndexSpec index;
    private final KeyRanges ranges;

    DebtScan(TableView view, IndexSpec index, KeyRanges ranges) {
        this.view = view;
        this.all = new FileEntries(view.readers(), index.terms(), List.of());
        this.index = index;
        this.ranges = ranges;
    }

    /** As from a run, the positions for a hash index are only candidates. */
    void find(DataFile file, IntConsumer positions) {
        long[] entries = keptHashes(file);
        if (entries == null) {
            all.forEach(view, file, ranges, (position, bytes, start, end) -> {
                if (ranges.contains(bytes, start, end)) {
                    positions.accept(position);
                }
            });
            return;
        }

        for (KeyRange key : ranges.ranges()) {
            long first = entry(KeyHash.of(key.from()), 0);
            int found = Arrays.binarySearch(entries, first);
            for (int i = found >= 0 ? found : -found - 1;
                    i < entries.length && entries[i] - first < MAX_ROWS_TO_KEEP;
                    i++) {
                positions.accept((int) (entries[i] - first));
            }
        }
    }

    private long @Nullable [] keptHashes(DataFile file) {
        if (index.layout() != Layout.HASH || index.terms().ofElements() || file.rows() > MAX_ROWS_TO_KEEP) {
            return null;
        }
        try {
            return view.readers()
                    .cache()
                    .get(
                            new HashesKey(file.source(), index.terms()),
                            () -> sortedEntries(file),
                            kept -> (long) kept.length * Long.BYTES);
        } catch (DamagedObjectException damage) {
            if (UnreadableValues.mayExplain(damage)) {
                return null;
            }
            throw damage;
        }
    }

    private long[] sortedEntries(DataFile file) {
        long[] entries = new long[file.rows()];
        KeyVisitor hashing =
                (position, bytes, start, end) -> entries[position] = entry(KeyHash.of(bytes, start, end), position);
        all.scan(file.source(), UnaryOperator.identity(), (batch, first) -> batch.forEach(first, hashing));
        Arrays.sort(entries);
        return entries;
    }

    private static long entry(long hash, int position) {
        return (hash << POSITION_BITS | position) & Long.MAX_VALUE;
    }
}
