package io.tidemark.engine.lookup;

import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.StoredRun;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects one answer's statistics and, if asked, the reasons for its reads. Safe to share between threads. */
final class ReadTrace {
    private static final int MAX_LINES = 200;

    private final boolean explain;
    private final List<String> lines = new ArrayList<>();
    private @Nullable Set<String> indexes;
    private long linesLeftOut;
    private long indexReads;
    private long dataReads;
    private long filesScanned;
    private long candidates;

    ReadTrace(boolean explain) {
        this.explain = explain;
    }

    /** Its statistics name the indexes. */
    static ReadTrace ofQuery(boolean explain) {
        ReadTrace trace = new ReadTrace(explain);
        trace.indexes = new LinkedHashSet<>();
        return trace;
    }

    synchronized void searched(String index) {
        Objects.requireNonNull(indexes).add(index);
    }

    synchronized void readIndex(long reads, Supplier<String> why) {
        indexReads += reads;
        note(why);
    }

    void readRun(StoredRun stored, long reads) {
        readIndex(reads, () -> "Run " + stored.id() + " of " + stored.run().rows() + " rows: " + reads + " reads");
    }

    void scannedDebt(DataFile file) {
        scannedFile(() -> "Scanned " + file.source().location() + ", because no run covers it yet");
    }

    synchronized void fetchedRows(Supplier<String> why) {
        dataReads++;
        note(why);
    }

    synchronized void scannedFile(Supplier<String> why) {
        filesScanned++;
        note(why);
    }

    synchronized void foundCandidates(int count) {
        candidates += count;
    }

    synchronized long candidates() {
        return candidates;
    }

    synchronized void note(Supplier<String> line) {

        if (explain && lines.size() < MAX_LINES) {
            lines.add(line.get());
        } else if (explain) {
            linesLeftOut++;
        }
    }

    synchronized ReadStats stats() {
        return new ReadStats(indexReads, dataReads, filesScanned, indexes == null ? null : List.copyOf(indexes));
    }

    synchronized List<String> lines() {
        List<String> all = new ArrayList<>(lines);
        if (linesLeftOut > 0) {
            all.add("... and " + linesLeftOut + " more lines");
        }
        return all;
    }
}
