package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Usage;
import io.tidemark.bench.traffic.IndexKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Builds the same indexes by turns undisturbed and while workers are lost. The first build only warms the workers. */
public record SpotScenario(
        List<IndexKind> kinds, List<WorkerLoss.Kind> losses, Duration every, Duration replaceAfter, int repeats) {
    private static final int CHECKS = 50;

    /** @param addedPercent over the undisturbed build of the same repeat */
    record Build(WorkerLoss.Kind loss, int lost, double seconds, double addedPercent, Usage usage) {}

    record Figures(List<Build> builds) {}

    public Report run(Trial trial) {
        WorkerLoss workers =
                new WorkerLoss(trial.rig(), new Random(trial.workload().shape().seed()), every, replaceAfter);
        trial.startTraffic();
        List<Build> builds = new ArrayList<>();
        for (int repeat = 0; repeat < repeats; repeat++) {
            // A loss leaves cold workers, which would slow the build that it is compared with.
            build(trial, workers, WorkerLoss.Kind.NONE, 0);
            Build calm = build(trial, workers, WorkerLoss.Kind.NONE, 0);
            builds.add(calm);
            losses.forEach(loss -> builds.add(build(trial, workers, loss, calm.seconds())));
        }
        trial.drain(List.of());
        return new Report(trial.summary(trial.verdict()), new Figures(builds));
    }

    private Build build(Trial trial, WorkerLoss workers, WorkerLoss.Kind loss, double calmSeconds) {
        IndexBuild build = new IndexBuild(trial, kinds, 0);
        WorkerLoss.Spell spell = workers.begin(loss, Duration.ofMillis((long) (1000 * calmSeconds)), build.meter());
        IndexBuild.Result result = build.awaitReady();
        int lost = spell.end();
        kinds.forEach(kind -> trial.spotCheck(kind, CHECKS));
        if (lost > 0) {
            kinds.forEach(trial::verify);
        }
        trial.dropAndClean(kinds);
        double added = calmSeconds == 0 ? 0 : 100 * (result.seconds() / calmSeconds - 1);
        return new Build(loss, lost, result.seconds(), added, result.usage());
    }
}
