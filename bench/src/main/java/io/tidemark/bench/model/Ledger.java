package io.tidemark.bench.model;

import io.tidemark.bench.workload.Mix;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The acknowledged commits, in the order of their acknowledgement. Safe to share between threads. */
public final class Ledger {
    public record Entry(int batch, long instant, long acknowledgedNanos) {}

    private final long importInstant;
    private final List<Entry> entries = new ArrayList<>();
    private long highestInstant;

    public Ledger(long importInstant) {
        this.importInstant = importInstant;
        this.highestInstant = importInstant;
    }

    public synchronized void add(int batch, long instant) {
        entries.add(new Entry(batch, instant, System.nanoTime()));
        highestInstant = Math.max(highestInstant, instant);
    }

    public long importInstant() {
        return importInstant;
    }

    /** A read of the latest instant that starts now must be at least here. */
    public synchronized long highestInstant() {
        return highestInstant;
    }

    public synchronized int size() {
        return entries.size();
    }

    public synchronized List<Entry> entries() {
        return List.copyOf(entries);
    }

    /** One of the commits that were acknowledged lately, chosen by a hash. */
    public synchronized Optional<Entry> recent(Duration within, long hash) {
        long since = System.nanoTime() - within.toNanos();
        int low = 0;
        int high = entries.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (entries.get(middle).acknowledgedNanos() - since < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low == entries.size()
                ? Optional.empty()
                : Optional.of(entries.get(low + (int) Mix.below(hash, entries.size() - low)));
    }
}
