package io.tidemark.engine.read;

import io.tidemark.engine.live.Readers;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The first few fetches of one lookup, shared with its {@link HeadStart}. Files never change, so what either has read
 * holds for both, whatever their states.
 */
final class SharedFetches {
    private static final int MOST_KEPT = 32;

    private record Key(ParquetSource source, List<Column> columns, List<Integer> positions) {}

    private final Readers readers;
    private final Map<Key, CompletableFuture<List<Object[]>>> fetches = new ConcurrentHashMap<>();
    private volatile boolean sharing;

    SharedFetches(Readers readers) {
        this.readers = readers;
    }

    /** Until this is called nothing is kept. */
    void share() {
        sharing = true;
    }

    /** Callers must not change the rows. */
    List<Object[]> fetch(DataFile file, List<Column> columns, int[] positions) {
        Supplier<List<Object[]>> read = () -> readers.parquet().fetch(file.source(), columns, positions);
        if (!sharing || positions.length > MOST_KEPT || fetches.size() > MOST_KEPT) {
            return read.get();
        }
        Key key =
                new Key(file.source(), columns, Arrays.stream(positions).boxed().toList());
        CompletableFuture<List<Object[]>> mine = new CompletableFuture<>();
        CompletableFuture<List<Object[]>> theirs = fetches.putIfAbsent(key, mine);
        if (theirs != null) {
            return readers.scheduler().await(theirs);
        }
        try {
            List<Object[]> rows = read.get();
            mine.complete(rows);
            return rows;
        } catch (RuntimeException | Error e) {
            fetches.remove(key);
            mine.completeExceptionally(e);
            throw e;
        }
    }
}
