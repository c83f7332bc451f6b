package io.tidemark.bench.scenario;

import io.tidemark.bench.lake.Lake;
import io.tidemark.bench.lake.SourceTable;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.model.Ledger;
import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.traffic.Ingest;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.Table;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs a scenario on a followed table. Its writers are the source's own, and never call the cluster. */
public final class FollowedTrial {
    private static final Duration BETWEEN_EXPIRIES = Duration.ofSeconds(2);
    /** The cluster leaves a source's writers room for this long after their last commit. */
    static final Duration UNTIL_QUIET = Duration.ofSeconds(62);

    private FollowedTrial() {}

    public static Report run(Rig rig, Workload workload, Trial.Settings settings, Function<Trial, Report> scenario) {
        Lake lake = new Lake(rig.asWritersMeet(rig.files().getFirst()), rig.scheduler(), workload.shape());
        try (SourceTable source = new SourceTable(
                lake, workload, ImitatedS3.CATALOG, rig.catalog().uri())) {
            source.mergeManifestsInSmallSteps();
            if (System.getenv("ONE_THREAD") != null) source.commitOnOneThread();
            long start = System.nanoTime();
            Table table = rig.client().follow("shipments", ImitatedS3.CATALOG, source.name(), settings.retention());
            Ledger ledger = new Ledger(SourceTable.FIRST_INSTANT);
            Trial.Opening opening = new Trial.Opening(
                    table,
                    Window.since(start).seconds(),
                    source.instants(settings.retention()),
                    ledger,
                    new Ingest(rig.scheduler(), source, workload, ledger),
                    Trial.judgeFor(rig));
            CompletableFuture<Boolean> ended = new CompletableFuture<>();
            // Each commit writes the list of all snapshots.
            CompletableFuture<?> expiry = rig.scheduler().start(() -> {
                while (!rig.scheduler().awaitDone(ended, BETWEEN_EXPIRIES)) {
                    source.forgetBefore(
                            rig.scheduler().nowMillis() - settings.retention().toMillis());
                }
            });
            try (Trial trial = new Trial(rig, workload, settings, opening)) {
                return scenario.apply(trial);
            } finally {
                ended.complete(true);
                rig.scheduler().await(expiry);
            }
        }
    }
}
