package io.tidemark.bench.measure;

/** A span of {@link System#nanoTime}. */
public record Window(long fromNanos, long toNanos) {
    public static Window since(long fromNanos) {
        return new Window(fromNanos, System.nanoTime());
    }

    public boolean contains(long nanos) {
        return nanos - fromNanos >= 0 && nanos - toNanos < 0;
    }

    public double seconds() {
        return (toNanos - fromNanos) / 1e9;
    }
}
