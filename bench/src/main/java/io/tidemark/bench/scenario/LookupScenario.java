package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Usage;
import io.tidemark.bench.measure.UsageMeter;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.rig.Rig;
import java.time.Duration;
import java.util.List;

/**
 * Times lookups on ready indexes.
 *
 * @param cold restart the servers first, so that their caches are empty
 * @param killServer kill one server half-way
 */
public record LookupScenario(LookupLoad load, Duration warmUp, Duration duration, boolean cold, boolean killServer) {
    /** @param usage includes ingest and upkeep */
    record Figures(Usage usage, CommitLatency commitMs, List<LookupLoad.Result> lookups) {}

    public Report run(Trial trial) {
        Rig rig = trial.rig();
        trial.startTraffic();
        new IndexBuild(trial, load.indexes(), 0).awaitReady();
        if (warmUp.isPositive()) {
            load.run(trial, () -> trial.idle(warmUp));
        }
        if (cold) {
            rig.faults().restartServersInTurn();
        }
        UsageMeter meter = rig.meter();
        long start = System.nanoTime();
        List<LookupLoad.Result> results = load.run(trial, () -> {
            trial.idle(duration.dividedBy(2));
            if (killServer) {
                meter.read();
                rig.faults().kill(List.of(rig.faults().servers().getLast()));
            }
            trial.idle(duration.dividedBy(2));
        });
        Window window = Window.since(start);
        Usage usage = meter.read();
        trial.drain(load.indexes());
        return new Report(
                trial.summary(trial.verdict()),
                new Figures(usage, CommitLatency.within(trial.ingest(), List.of(window)), results));
    }
}
