package io.tidemark.engine.pace;

import java.util.Arrays;

/** The last so many durations, and their quantiles. */
final class RecentTimes {
    record Quantiles(long p50, long p90, long p99) {}

    private final long[] nanos;
    private long added;

    RecentTimes(int capacity) {
        this.nanos = new long[capacity];
    }

    /** Returns how many have been added in all. */
    long add(long duration) {
        nanos[(int) (added % nanos.length)] = duration;
        return ++added;
    }

    long least() {
        return Arrays.stream(nanos, 0, size()).min().orElseThrow();
    }

    Quantiles quantiles() {
        long[] sorted = Arrays.copyOf(nanos, size());
        Arrays.sort(sorted);
        // One standard error up: a p90 that few samples put too low would make every fifth write look slow.
        int p90 = (int) (0.9 * sorted.length + Math.sqrt(0.9 * 0.1 * sorted.length));
        return new Quantiles(
                sorted[sorted.length / 2], sorted[Math.min(p90, sorted.length - 1)], sorted[sorted.length * 99 / 100]);
    }

    private int size() {
        return (int) Math.min(added, nanos.length);
    }
}
