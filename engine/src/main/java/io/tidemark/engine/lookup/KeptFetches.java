package io.tidemark.engine.lookup;

import io.tidemark.core.ReadRoom;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RowSize;
import io.tidemark.timeline.state.DataFile;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The first few fetches of one lookup, kept for when its {@link SpeculativeLookup} turns out to be on an old state. Files never
 * change, so what was read holds for any state.
 */
final class KeptFetches {
    private static final int MOST_ROWS = Lookup.FIRST_BATCH;
    private static final int MOST_BYTES = 256 << 10;

    private record Key(ParquetSource source, List<Column> columns, List<Integer> positions) {}

    interface Fetch {
        List<Object[]> rows(DataFile file, List<Column> columns, int[] positions, ReadRoom room);
    }

    private final Fetch files;
    private final Map<Key, List<Object[]>> kept = new ConcurrentHashMap<>();
    private final AtomicLong rowsFetched = new AtomicLong();
    private final AtomicLong bytesFetched = new AtomicLong();

    KeptFetches(Fetch files) {
        this.files = files;
    }

    /** Callers must not change the rows. */
    List<Object[]> fetch(DataFile file, List<Column> columns, int[] positions, ReadRoom room) {
        if (positions.length > MOST_ROWS) {
            return files.rows(file, columns, positions, room);
        }
        Key key =
                new Key(file.source(), columns, Arrays.stream(positions).boxed().toList());
        List<Object[]> rows = kept.get(key);
        if (rows == null) {
            rows = files.rows(file, columns, positions, room);
            if (rowsFetched.addAndGet(positions.length) <= MOST_ROWS
                    && bytesFetched.addAndGet(
                                    rows.stream().mapToLong(RowSize::of).sum())
                            <= MOST_BYTES) {
                kept.put(key, rows);
            }
        }
        return rows;
    }
}
