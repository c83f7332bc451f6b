package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Latency;
import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.model.Question;
import io.tidemark.bench.traffic.IndexKind;
import io.tidemark.bench.traffic.Lookups;
import io.tidemark.bench.traffic.QuestionMix;
import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Open-loop lookups on the ready indexes.
 *
 * @param covering through covering indexes
 * @param postcodeRows only postcodes with about this many rows, or 0 for all
 */
public record LookupLoad(
        double keysPerSecond,
        double postcodesPerSecond,
        Draw draw,
        int keysPerLookup,
        boolean covering,
        int postcodeRows) {
    /** Which keys are asked for. */
    public enum Draw {
        MIXED,
        /** Those of the first rows, each as likely as any other. */
        UNIFORM,
        /** Those that writers keep replacing. */
        HOT
    }

    public LookupLoad(double keysPerSecond, double postcodesPerSecond, boolean uniformKeys) {
        this(keysPerSecond, postcodesPerSecond, uniformKeys ? Draw.UNIFORM : Draw.MIXED, 1, false, 0);
    }

    LookupLoad at(double keys, double postcodes, Draw drawn) {
        return new LookupLoad(keys, postcodes, drawn, keysPerLookup, covering, postcodeRows);
    }

    LookupLoad inBatches(double keys, int size) {
        return new LookupLoad(keys, 0, draw, size, covering, postcodeRows);
    }

    /** @param p99BySecond shows how long a fault was felt */
    record Result(IndexKind index, Latency ms, Latency firstRowMs, Lookups.Totals totals, List<Double> p99BySecond) {}

    public List<IndexKind> indexes() {
        return Stream.of(keyIndex(), covering ? IndexKind.COVERING_POSTCODE : IndexKind.POSTCODE)
                .filter(kind -> rate(kind) > 0)
                .toList();
    }

    /** Starts gently, because the full rate would swamp servers whose code is not compiled yet. */
    void warmUp(Trial trial, Duration duration) {
        for (int slowdown : duration.isPositive() ? List.of(8, 2, 1) : List.<Integer>of()) {
            at(keysPerSecond / slowdown, postcodesPerSecond, draw).run(trial, () -> trial.idle(duration.dividedBy(3)));
        }
    }

    /** Keeps the load up for as long as {@code meanwhile} runs. */
    List<Result> run(Trial trial, Runnable meanwhile) {
        QuestionMix mix = trial.questions();
        Map<IndexKind, Lookups> lookups = new TreeMap<>();
        List<Runnable> stops = new ArrayList<>();
        long start = System.nanoTime();
        for (IndexKind kind : indexes()) {
            Lookups ofKind = trial.lookups(kind);
            lookups.put(kind, ofKind);

            stops.add(ofKind.start(trial.rig().scheduler(), rate(kind), () -> draw(mix, kind), mix));
        }
        Window window;
        try {
            meanwhile.run();
            window = Window.since(start);
        } finally {
            // All at once, or one kind would go on while the last of another are awaited.
            Scheduler scheduler = trial.rig().scheduler();
            stops.stream().map(scheduler::start).toList().forEach(scheduler::await);
        }
        List<Result> results = new ArrayList<>();
        lookups.forEach((kind, done) -> {
            trial.requireIndexAnswered(kind, done.totals());
            Latency latency = done.latencies().within(window);
            trial.rig()
                    .console()
                    .say(
                            "%,d %s lookups: p50 %.1f ms, p99 %.1f ms, slowest %.0f ms",
                            latency.count(), kind.indexName(), latency.p50(), latency.p99(), latency.max());
            results.add(new Result(
                    kind, latency, done.firstRows().within(window), done.totals(), bySecond(done.latencies(), window)));
        });
        return results;
    }

    private Question draw(QuestionMix mix, IndexKind kind) {
        if (kind == keyIndex()) {
            return keysPerLookup == 1
                    ? key(mix)
                    : new Question.Keys(Stream.generate(() -> ((Question.Key) key(mix)).key())
                            .limit(keysPerLookup)
                            .collect(Collectors.toUnmodifiableSet()));
        }
        return postcodeRows > 0 ? mix.postcodeWith(postcodeRows) : mix.next(kind);
    }

    private Question key(QuestionMix mix) {
        return switch (draw) {
            case MIXED -> mix.next(keyIndex());
            case UNIFORM -> mix.uniformKey();
            case HOT -> mix.hotKey();
        };
    }

    private IndexKind keyIndex() {
        return covering ? IndexKind.COVERING_KEY : IndexKind.KEY;
    }

    private double rate(IndexKind kind) {
        return kind == keyIndex() ? keysPerSecond / keysPerLookup : postcodesPerSecond;
    }

    private static List<Double> bySecond(Samples samples, Window window) {
        long second = Duration.ofSeconds(1).toNanos();
        return LongStream.iterate(window.fromNanos(), window::contains, from -> from + second)
                .mapToObj(
                        from -> samples.within(new Window(from, from + second)).p99())
                .toList();
    }
}
