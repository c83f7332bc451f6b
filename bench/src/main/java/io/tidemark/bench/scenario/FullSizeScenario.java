package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Window;
import io.tidemark.bench.traffic.IndexKind;
import io.tidemark.client.Verification;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gets every figure from one table, for a size at which making it takes minutes: both indexes are built under ingest, verified
 * in full, and then kept up. Each stage reports as it ends.
 *
 * @param idle how long commits are timed before each build
 * @param builds those after the first start from dropped indexes, and leave time for faults from outside
 * @param upkeepWorkers upkeep is measured once no more workers than this answer
 * @param stages takes the figures of each stage
 */
public record FullSizeScenario(
        Duration warmUp,
        Duration idle,
        int builds,
        int checks,
        boolean verify,
        int upkeepWorkers,
        UpkeepScenario upkeep,
        Consumer<Object> stages) {
    private static final List<IndexKind> BOTH = List.of(IndexKind.KEY, IndexKind.POSTCODE);
    private static final Duration LOOK_AT_WORKERS = Duration.ofSeconds(2);

    record Built(IndexBuild.Result build, CommitLatency idle, CommitLatency building, double p99RisePercent) {}

    record Verified(IndexKind index, double seconds, Verification result) {}

    record Figures(List<Built> builds, List<Verified> verified, UpkeepScenario.Figures upkeep) {}

    public Report run(Trial trial) {
        UpkeepScenario.requireWriters(trial);
        trial.startTraffic();
        trial.idle(warmUp);
        List<Built> built = new ArrayList<>();
        while (built.size() < builds) {
            trial.dropAndClean(built.isEmpty() ? List.of() : BOTH);
            built.add(build(trial));
        }
        List<Verified> verified =
                verify ? trial.rig().scheduler().map(BOTH, BOTH.size(), kind -> verify(trial, kind)) : List.of();
        trial.rig().console().say("Waiting until at most %d workers answer", upkeepWorkers);
        while (trial.rig().answeringWorkers() > upkeepWorkers) {
            trial.idle(LOOK_AT_WORKERS);
        }
        UpkeepScenario.Figures kept = upkeep.keepUp(trial, built.getLast().build());
        stages.accept(kept);
        return new Report(trial.summary(trial.verdict(kept.rowCounts())), new Figures(built, verified, kept));
    }

    private Built build(Trial trial) {
        Window before = trial.idle(idle);
        trial.rig().console().say("Building both indexes");
        IndexBuild.Result build = new IndexBuild(trial, BOTH, 0).awaitReady();
        trial.spotCheck(IndexKind.KEY, checks);
        CommitLatency idling = CommitLatency.within(trial.ingest(), List.of(before));
        CommitLatency building = CommitLatency.within(trial.ingest(), List.of(build.window()));
        Built built = new Built(build, idling, building, building.p99RisePercentOver(idling));
        stages.accept(built);
        return built;
    }

    private Verified verify(Trial trial, IndexKind kind) {
        long start = System.nanoTime();
        Verification result = UpkeepScenario.verify(trial, kind);
        Verified verified = new Verified(kind, Window.since(start).seconds(), result);
        stages.accept(verified);
        return verified;
    }
}
