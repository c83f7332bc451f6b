package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Latency;
import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.traffic.IndexKind;
import io.tidemark.bench.traffic.Lookups;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Times commits and key lookups in idle windows, by turns with windows in which an analyst reads all that they can. */
public record AnalystScenario(
        List<HeavyRead> reads, double keysPerSecond, Duration warmUp, Duration window, int cycles) {
    record Result(
            HeavyRead read,
            Latency readMs,
            Alternation.Comparison writeMs,
            Alternation.Comparison keyLookupMs,
            Alternation.StolenPercent stolenPercent) {}

    record Figures(List<Result> reads) {}

    public Report run(Trial trial) {
        List<IndexKind> indexes = Stream.concat(
                        Stream.of(IndexKind.KEY), reads.stream().map(HeavyRead::index))
                .distinct()
                .toList();
        trial.startTraffic();
        new IndexBuild(trial, indexes, 0).awaitReady();
        new LookupLoad(keysPerSecond, 0, false).warmUp(trial, warmUp);
        Lookups keys = trial.lookups(IndexKind.KEY);
        Runnable stop = keys.start(
                trial.rig().scheduler(), keysPerSecond, () -> trial.questions().next(IndexKind.KEY), trial.questions());
        List<Result> results;
        try {
            results = reads.stream().map(read -> measure(trial, read, keys)).toList();
        } finally {
            stop.run();
        }
        trial.drain(indexes);
        return new Report(trial.summary(trial.verdict()), new Figures(results));
    }

    private Result measure(Trial trial, HeavyRead read, Lookups keys) {
        Alternation alternation = new Alternation(trial);
        Samples times = new Samples();
        for (int cycle = 0; cycle < cycles; cycle++) {
            alternation.cycle(window, () -> {
                long start = System.nanoTime();
                read.keepUp(trial, window, times);
                return List.of(Window.since(start));
            });
        }
        // The last operations of a window count too, and the slowest of them are still under way.
        trial.idle(window);
        Result result = new Result(
                read,
                times.within(alternation.treated()),
                alternation.compare(trial.ingest().writes()),
                alternation.compare(keys.latencies()),
                alternation.stolenPercent());
        trial.rig().console().say("%s", result);
        return result;
    }
}
