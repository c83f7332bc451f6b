package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Window;
import io.tidemark.bench.traffic.IndexKind;
import java.time.Duration;
import java.util.List;

/** Times writes by themselves, and then builds an index to check what they wrote. */
public record WriteScenario(int flood, Duration warmUp, Duration window) {

    /** @param commitsPerSecond of the flood, whose uploads were made beforehand */
    record Figures(long commitsPerSecond, CommitLatency commitMs) {}

    public Report run(Trial trial) {
        long rate =
                flood == 0 ? 0 : Math.round(flood / trial.ingest().flood(flood).seconds());
        trial.startTraffic();
        trial.idle(warmUp);
        List<Window> timed = List.of(trial.idle(window));
        trial.ingest().stop();
        new IndexBuild(trial, List.of(IndexKind.KEY), 0).awaitReady();
        trial.spotCheck(IndexKind.KEY, 20);
        trial.drain(List.of());
        return new Report(
                trial.summary(trial.verdict()), new Figures(rate, CommitLatency.within(trial.ingest(), timed)));
    }
}
