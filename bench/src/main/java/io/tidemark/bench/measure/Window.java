package io.tidemark.bench.measure;

import java.time.Duration;
import java.util.List;

/** A span of {@link System#nanoTime}. */
public record Window(long fromNanos, long toNanos) {
    public static Window since(long fromNanos) {
        return new Window(fromNanos, System.nanoTime());
    }

    public static Duration lengthOf(List<Window> windows) {
        return Duration.ofNanos(windows.stream()
                .mapToLong(window -> window.toNanos - window.fromNanos)
                .sum());
    }

    public boolean contains(long nanos) {
        return nanos - fromNanos >= 0 && nanos - toNanos < 0;
    }

    public double seconds() {
        return (toNanos - fromNanos) / 1e9;
    }
}
