package io.tidemark.format.run;

import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.store.Distance;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Fetches the key columns of the next files while the present one is decoded, within a budget of memory. */
final class ReadAhead {
    private static final long BUDGET_BYTES = 32 << 20;
    /** Where reads are quick, more would only cost fresh memory, and leave the cache before its turn. */
    private static final long NEAR_BUDGET_BYTES = 8 << 20;

    private static final int MAX_BATCHES = 16;
    private static final long BATCH_BYTES = BUDGET_BYTES / MAX_BATCHES;
    // A column's size is not known until its footer is read, so the last file's stands for it, with a margin.
    // One that is larger than that is not read ahead.
    private static final double FIRST_BYTES_PER_ROW = 64;
    private static final double MARGIN = 1.25;
    private static final long ALLOWED_BYTES_PER_FILE = 64 << 10;

    private final Scheduler scheduler;
    private final Function<ParquetSource, KeyScan> scanOf;
    private final List<ParquetSource> files;
    private final int mostFilesInBatch;
    private final long budgetBytes;
    private final Deque<Batch> ahead = new ArrayDeque<>();
    private Iterator<KeyScan> opened = Collections.emptyIterator();
    private long aheadBytes;
    private int started;
    private int taken;
    private double bytesPerRow = FIRST_BYTES_PER_ROW;

    /** Consecutive files that one thread opens. */
    private record Batch(CompletableFuture<List<KeyScan>> scans, long allowance) {}

    ReadAhead(
            Scheduler scheduler,
            Distance distance,
            List<ParquetSource> files,
            Function<ParquetSource, KeyScan> scanOf) {
        this.scheduler = scheduler;
        this.scanOf = scanOf;
        this.files = files;
        this.budgetBytes = distance.near() ? NEAR_BUDGET_BYTES : BUDGET_BYTES;
        this.mostFilesInBatch = Math.max(1, files.size() / MAX_BATCHES);
    }

    KeyScan next() {
        if (!opened.hasNext()) {
            opened = nextBatch().iterator();
        }
        KeyScan scan = opened.next();
        learnFrom(scan, files.get(taken++));
        return scan;
    }

    /** A small file says little about the others. */
    private void learnFrom(KeyScan scan, ParquetSource file) {
        if (scan.storedBytes() >= ALLOWED_BYTES_PER_FILE && file.rows() > 0) {
            bytesPerRow = MARGIN * scan.storedBytes() / file.rows();
            startBatches();
        }
    }

    private List<KeyScan> nextBatch() {
        Batch batch = ahead.poll();
        if (batch == null) {
            ParquetSource file = files.get(started++);
            startBatches();
            KeyScan scan = scanOf.apply(file);
            learnFrom(scan, file);
            return List.of(scan.preload(allowance(file, bytesPerRow)));
        }
        aheadBytes -= batch.allowance();
        startBatches();
        return scheduler.await(batch.scans());
    }

    private void startBatches() {
        while (ahead.size() < MAX_BATCHES && started < files.size()) {
            List<ParquetSource> batch = batchFrom(started);
            long allowance = batch.stream()
                    .mapToLong(file -> allowance(file, bytesPerRow))
                    .sum();
            if (aheadBytes + allowance > budgetBytes) {
                return;
            }
            aheadBytes += allowance;
            started += batch.size();
            double expected = bytesPerRow;
            ahead.add(new Batch(
                    scheduler.fork(() ->
                            batch.stream().map(file -> open(file, expected)).toList()),
                    allowance));
        }
    }

    /** Tiny files go together, since handing one to another thread costs more than reading it from a folder. */
    private List<ParquetSource> batchFrom(int first) {
        int end = first + 1;
        long bytes = allowance(files.get(first), bytesPerRow);
        while (end < Math.min(files.size(), first + mostFilesInBatch)
                && bytes + allowance(files.get(end), bytesPerRow) <= BATCH_BYTES) {
            bytes += allowance(files.get(end++), bytesPerRow);
        }
        return files.subList(first, end);
    }

    private KeyScan open(ParquetSource file, double bytesPerRow) {
        return scanOf.apply(file).preload(allowance(file, bytesPerRow));
    }

    private long allowance(ParquetSource file, double bytesPerRow) {
        return Math.min(
                budgetBytes, Math.min(file.size(), ALLOWED_BYTES_PER_FILE + (long) (bytesPerRow * file.rows())));
    }
}
