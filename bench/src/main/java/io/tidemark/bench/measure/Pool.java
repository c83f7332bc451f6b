package io.tidemark.bench.measure;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The durations of many cycles, ordered once, so that a p99 is quick to find for any draw of the cycles. */
final class Pool {
    private record Sample(long nanos, int cycle) {}

    private final int[] counts;
    private final List<Sample> slowestFirst;

    Pool(List<long[]> cycles) {
        counts = cycles.stream().mapToInt(durations -> durations.length).toArray();
        slowestFirst = IntStream.range(0, cycles.size())
                .boxed()
                .flatMap(cycle -> Arrays.stream(cycles.get(cycle)).mapToObj(nanos -> new Sample(nanos, cycle)))
                .sorted(Comparator.comparingLong(Sample::nanos).reversed())
                .toList();
    }

    int size() {
        return slowestFirst.size();
    }

    /** As {@link Latency} has it, with each cycle taken the given number of times. Zero if that leaves no sample. */
    long p99(int[] times) {
        long count = IntStream.range(0, counts.length)
                .mapToLong(cycle -> (long) counts[cycle] * times[cycle])
                .sum();
        long slower = count - (long) Math.ceil(0.99 * count);
        for (Sample sample : slowestFirst) {
            slower -= times[sample.cycle()];
            if (slower < 0) {
                return sample.nanos();
            }
        }
        return 0;
    }
}
