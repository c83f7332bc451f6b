package io.tidemark.engine.pace;

import java.util.Arrays;
import java.util.stream.LongStream;

/** The last so many durations, and their quantiles. */
final class RecentTimes {
    record Quantiles(long p50, long p90, long p99) {
        Quantiles lowerOf(Quantiles other) {
            return new Quantiles(Math.min(p50, other.p50), Math.min(p90, other.p90), Math.min(p99, other.p99));
        }
    }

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
        return quantilesOfLast(nanos.length);
    }

    Quantiles quantilesOfLast(int count) {
        long[] sorted = LongStream.range(added - Math.min(count, size()), added)
                .map(number -> nanos[(int) (number % nanos.length)])
                .sorted()
                .toArray();
        // One standard error up: a p90 that few samples put too low would make every fifth write look slow.
        int p90 = (int) (0.9 * sorted.length + Math.sqrt(0.9 * 0.1 * sorted.length));
        return new Quantiles(
                sorted[sorted.length / 2], sorted[Math.min(p90, sorted.length - 1)], sorted[sorted.length * 99 / 100]);
    }

    private int size() {
        return (int) Math.min(added, nanos.length);
    }
}
