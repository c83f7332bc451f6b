package io.tidemark.bench.measure;

/** Exact percentiles, in milliseconds. All are zero when there is no sample. */
public record Latency(int count, double p50, double p90, double p99, double max) {
    static Latency of(long[] sortedNanos) {
        return new Latency(
                sortedNanos.length,
                percentile(sortedNanos, 0.5),
                percentile(sortedNanos, 0.9),
                percentile(sortedNanos, 0.99),
                percentile(sortedNanos, 1));
    }

    /** Zero if either has no sample. */
    public double p99RisePercentOver(Latency before) {
        return Rise.percent(before.p99, p99);
    }

    private static double percentile(long[] sortedNanos, double share) {
        return sortedNanos.length == 0 ? 0 : sortedNanos[(int) Math.ceil(share * sortedNanos.length) - 1] / 1e6;
    }
}
