package io.tidemark.format.run;

import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.schema.Column;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Fetches the key columns of the next files while the present one is decoded, within a budget of memory. */
final class ReadAhead {
    private static final long BUDGET_BYTES = 32 << 20;
    private static final int MAX_FILES = 16;
    // A column's size is not known until its footer is read. One that is larger than this is not read ahead.
    private static final long ALLOWED_BYTES_PER_ROW = 64;
    private static final long ALLOWED_BYTES_PER_FILE = 64 << 10;

    private final Scheduler scheduler;
    private final ParquetFiles parquet;
    private final List<Column> columns;
    private final List<ParquetSource> files;
    private final Deque<CompletableFuture<KeyScan>> ahead = new ArrayDeque<>();
    private long aheadBytes;
    private int next;

    ReadAhead(Scheduler scheduler, ParquetFiles parquet, List<Column> columns, List<ParquetSource> files) {
        this.scheduler = scheduler;
        this.parquet = parquet;
        this.columns = columns;
        this.files = files;
    }

    KeyScan next() {
        ParquetSource file = files.get(next++);
        CompletableFuture<KeyScan> started = ahead.poll();
        aheadBytes -= started == null ? 0 : allowance(file);
        while (ahead.size() < MAX_FILES && next + ahead.size() < files.size()) {
            ParquetSource later = files.get(next + ahead.size());
            if (aheadBytes + allowance(later) > BUDGET_BYTES) {
                break;
            }
            aheadBytes += allowance(later);
            ahead.add(scheduler.fork(() -> open(later)));
        }
        return started == null ? open(file) : scheduler.await(started);
    }

    private KeyScan open(ParquetSource file) {
        return parquet.open(file).keys(columns).preload(allowance(file));
    }

    private static long allowance(ParquetSource file) {
        return Math.min(
                BUDGET_BYTES, Math.min(file.size(), ALLOWED_BYTES_PER_FILE + ALLOWED_BYTES_PER_ROW * file.rows()));
    }
}
