package io.tidemark.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.bench.measure.Usage;
import io.tidemark.bench.measure.UsageMeter;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.rig.Faults;
import io.tidemark.bench.traffic.IndexKind;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Measures what could grow with the number of commits, once early and once late.
 *
 * @param rush between the stages ingest is this many times faster; as many commits as lead to the early one lead to the
 *     late one at the given pace
 */
public record SoakScenario(LookupLoad load, Duration duration, int earlyCommits, int lateCommits, int rush) {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

    /** Runs and the tail rise and fall with the rounds of upkeep, so they are means over the window. */
    record Stage(
            int commits,
            List<LookupLoad.Result> lookups,
            double runs,
            double unsettledKeys,
            long liveServerHeapBytes,
            double restartSeconds) {}

    /** What servers and workers use for each commit while there are no lookups. Writers' own uploads are extra. */
    record StandingCost(double storeRequests, double bytesRead, double bytesWritten, double coreMillis) {}

    record Figures(Stage early, Stage late, StandingCost perCommit) {}

    public Report run(Trial trial) {
        if (!trial.ingesting()) {
            throw ErrorCode.INVALID.error("Cannot soak a table with no writers. Leave out --quiet.");
        }
        new IndexBuild(trial, load.indexes(), 0).awaitReady();
        load.warmUp(trial, duration.multipliedBy(3));
        trial.startTraffic(batch -> due(trial.workload().traffic(), batch));
        Stage early = measure(trial, earlyCommits);
        UsageMeter meter = trial.rig().meter();
        int before = trial.ledger().size();
        awaitStage(trial, lateCommits);
        Usage used = meter.read();
        double commits = Math.max(1, trial.ledger().size() - before);
        StandingCost cost = new StandingCost(
                used.storeRequests() / commits,
                used.storeBytesRead() / commits,
                used.storeBytesWritten() / commits,
                used.coreSeconds() * 1000 / commits);
        Stage late = measure(trial, lateCommits);
        trial.drain(load.indexes());
        return new Report(trial.summary(trial.verdict()), new Figures(early, late, cost));
    }

    private Duration due(Traffic traffic, int batch) {
        int from = earlyCommits + earlyCommits / 4;
        Duration rushed = traffic.due(Math.clamp(batch, from, Math.max(from, lateCommits - earlyCommits)))
                .minus(traffic.due(from));
        return traffic.due(batch).minus(rushed).plus(rushed.dividedBy(rush));
    }

    private Stage measure(Trial trial, int commits) {
        awaitStage(trial, commits);
        load.warmUp(trial, duration.dividedBy(2));
        List<JsonNode> samples = new ArrayList<>();
        List<LookupLoad.Result> lookups = load.run(trial, () -> {
            for (long i = 0; i < duration.dividedBy(SAMPLE_INTERVAL); i++) {
                samples.add(trial.get(""));
                trial.idle(SAMPLE_INTERVAL);
            }
        });
        return new Stage(
                trial.ledger().size(),
                lookups,
                mean(samples, "/indexes/0/runs"),
                mean(samples, "/unsettled_keys"),
                trial.rig().largestLiveServerHeap(),
                restartSeconds(trial, samples.getLast().required("name").asText()));
    }

    /** Returns early by the length of a stage, so that the stage ends at that many commits. */
    private void awaitStage(Trial trial, int commits) {
        Traffic traffic = trial.workload().traffic();
        long during = duration.multipliedBy(3L * traffic.writers()).dividedBy(2).dividedBy(traffic.period());
        trial.rig().console().say("Waiting for %,d commits", commits);
        while (trial.ledger().size() < commits - during) {
            trial.idle(SAMPLE_INTERVAL);
        }
    }

    /** From killing a server, a follower if there is one, until it has answered a lookup. */
    private double restartSeconds(Trial trial, String table) {
        Faults faults = trial.rig().faults();
        String sequencer = trial.sequencer();
        String server = faults.servers().stream()
                .filter(name -> !name.equals(sequencer))
                .findFirst()
                .orElse(sequencer);
        IndexKind kind = load.indexes().getFirst();
        long start = System.nanoTime();
        faults.restart(List.of(server));
        try (TidemarkClient client = faults.clientOf(server)) {
            trial.lookups(client.table(table), kind).ask(trial.questions().next(kind), OptionalLong.empty(), start);
        }
        return Window.since(start).seconds();
    }

    private static double mean(List<JsonNode> samples, String pointer) {
        return samples.stream()
                .mapToDouble(table -> table.requiredAt(pointer).asDouble())
                .average()
                .orElseThrow();
    }
}
