package io.tidemark.bench.measure;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * How much a p99 rose from some windows to those that alternated with them, in percent, with a 95% interval.
 *
 * <p>Slow operations come in bunches, so the interval is from drawing whole cycles anew, and not single operations.
 */
public record Rise(double percent, double low, double high, int cycles, Verdict verdict) {
    private static final double LIMIT_PERCENT = 20;
    private static final int LEAST_SAMPLES = 2_000;
    private static final int LEAST_CYCLES = 20;
    private static final int DRAWS = 2_000;
    private static final int DRAWS_BEYOND_EACH_END = DRAWS / 40;

    /** Against the limit of 20%. */
    public enum Verdict {
        /** The interval ends under the limit. */
        MET,
        /** It begins at the limit or above. */
        MISSED,
        /** It holds the limit. */
        UNDECIDED,
        /** There were under 20 cycles, or under 2,000 operations on one side. */
        TOO_SHORT
    }

    /** A window with no treatment, and the windows of the treatment that went with it. */
    public record Cycle(Window idle, List<Window> treated) {
        /** Takes the idle window's second half for the treatment, which shows what chance and aftermath alone do. */
        public Cycle control() {
            long middle = idle.fromNanos() + (idle.toNanos() - idle.fromNanos()) / 2;
            return new Cycle(new Window(idle.fromNanos(), middle), List.of(new Window(middle, idle.toNanos())));
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    record Durations(long[] idle, long[] treated) {}

    public static Rise of(Samples samples, List<Cycle> cycles) {
        return of(cycles.stream()
                .map(cycle ->
                        new Durations(samples.durations(List.of(cycle.idle())), samples.durations(cycle.treated())))
                .toList());
    }

    static Rise of(List<Durations> cycles) {
        Pool idle = new Pool(cycles.stream().map(Durations::idle).toList());
        Pool treated = new Pool(cycles.stream().map(Durations::treated).toList());
        SplittableRandom random = new SplittableRandom(1);
        double[] drawn = Stream.generate(() -> draw(cycles.size(), random))
                .limit(DRAWS)
                .mapToDouble(times -> percent(idle.p99(times), treated.p99(times)))
                .sorted()
                .toArray();
        int[] once = cycles.stream().mapToInt(_ -> 1).toArray();
        double percent = percent(idle.p99(once), treated.p99(once));
        double low = Math.min(percent, drawn[DRAWS_BEYOND_EACH_END]);
        double high = Math.max(percent, drawn[DRAWS - 1 - DRAWS_BEYOND_EACH_END]);
        Verdict verdict = cycles.size() < LEAST_CYCLES || Math.min(idle.size(), treated.size()) < LEAST_SAMPLES
                ? Verdict.TOO_SHORT
                : high < LIMIT_PERCENT ? Verdict.MET : low >= LIMIT_PERCENT ? Verdict.MISSED : Verdict.UNDECIDED;
        return new Rise(percent, low, high, cycles.size(), verdict);
    }

    /** How often each cycle comes up in as many draws as there are cycles. */
    private static int[] draw(int cycles, SplittableRandom random) {
        int[] times = new int[cycles];
        for (int i = 0; i < cycles; i++) {
            times[random.nextInt(cycles)]++;
        }
        return times;
    }

    static double percent(double before, double after) {
        return before == 0 || after == 0 ? 0 : (after / before - 1) * 100;
    }
}
