package io.tidemark.bench.scenario;

import java.time.Duration;
import java.util.List;

/** Times lookups on ready indexes, in one window after another. */
public record LookupScenario(LookupLoad load, Duration warmUp, Duration duration, List<LookupWindow> windows) {
    record Figures(List<LookupWindow.Figures> windows) {}

    public Report run(Trial trial) {
        trial.startTraffic();
        new IndexBuild(trial, load.indexes(), 0).awaitReady();
        load.warmUp(trial, warmUp);
        Figures figures = new Figures(windows.stream()
                .map(window -> window.run(trial, load, duration))
                .toList());
        trial.drain(load.indexes());
        return new Report(trial.summary(trial.verdict()), figures);
    }
}
