package io.tidemark.bench.measure;

import com.carrotsearch.hppc.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Durations with their start times, so that they can be grouped into windows afterwards. */
public final class Samples {
    private final LongArrayList starts = new LongArrayList();
    private final LongArrayList durations = new LongArrayList();

    /** Records something that ends now. */
    public void add(long startNanos) {
        long duration = System.nanoTime() - startNanos;
        synchronized (this) {
            starts.add(startNanos);
            durations.add(duration);
        }
    }

    public Latency within(List<Window> windows) {
        return Latency.of(durations(windows));
    }

    /** In rising order, of what began in the windows. */
    synchronized long[] durations(List<Window> windows) {
        return IntStream.range(0, starts.size())
                .filter(i -> windows.stream().anyMatch(window -> window.contains(starts.get(i))))
                .mapToLong(durations::get)
                .sorted()
                .toArray();
    }

    /** Each sample as its start in seconds after the origin, and its length in milliseconds. */
    public synchronized List<double[]> since(long originNanos) {
        return IntStream.range(0, starts.size())
                .mapToObj(i -> new double[] {(starts.get(i) - originNanos) / 1e9, durations.get(i) / 1e6})
                .toList();
    }

    public Latency within(Window window) {
        return within(List.of(window));
    }
}
