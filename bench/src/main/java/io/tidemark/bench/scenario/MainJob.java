package io.tidemark.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.model.Judge;
import io.tidemark.bench.rig.Faults;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.traffic.IndexKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole job: both indexes are built on a live table while nodes are killed, and are then used and verified.
 *
 * @param warmUp how long ingest runs untimed
 * @param idle how long commits are timed before the build
 * @param buildTime the build is throttled to take about this long; zero for full speed
 * @param verify compare both indexes with a full scan, and its row count with the model's
 * @param listCommits whether the report lists every commit
 */
public record MainJob(
        Duration warmUp,
        Duration idle,
        Duration buildTime,
        List<Kill> kills,
        LookupLoad load,
        Duration lookupTime,
        boolean verify,
        boolean listCommits) {
    private static final List<IndexKind> BOTH = List.of(IndexKind.KEY, IndexKind.POSTCODE);
    private static final double CROWD_KILL_SHARE = 0.2;
    private static final Duration OUTAGE = Duration.ofSeconds(2);
    private static final Duration AFTERMATH = Duration.ofSeconds(10);

    /** Who is killed, with the share of the build at which it happens. They are started again two seconds later. */
    public enum Kill {
        WORKER(0.3),
        SEQUENCER(0.4),
        /** Not a kill: each server in turn is asked to stop, and is started again. */
        ROLLING(0.5),
        WORKERS(0.88),
        ALL(0.88);

        private final double share;

        Kill(double share) {
            this.share = share;
        }
    }

    /** @param longestCommitMs of the commits that were called from a second before the kill until the recovery */
    record Outage(Kill killed, List<String> nodes, long rowsDoneBefore, long rowsDoneAfter, double longestCommitMs) {}

    private record Killing(Kill kill, List<String> nodes, long rowsDoneBefore, long rowsDoneAfter, Window window) {}

    /** @param building leaves out the outages and the ten seconds after each */
    record Commits(
            CommitLatency idle, CommitLatency building, CommitLatency buildingWithOutages, double p99RisePercent) {}

    record Figures(
            IndexBuild.Result build,
            int commitsDuringBuild,
            List<Outage> outages,
            List<LookupLoad.Result> lookups,
            List<JsonNode> verified,
            Commits commitMs,
            @Nullable CommitTrace trace) {}

    public Report run(Trial trial) {
        Rig rig = trial.rig();
        AbortCheck.run(trial);
        long origin = System.nanoTime();
        trial.startTraffic();
        rig.console()
                .say(
                        "%d writers, compaction and cleanup are running",
                        trial.workload().traffic().writers());
        trial.idle(warmUp);
        Window before = trial.idle(idle);

        int commitsBefore = trial.ledger().size();
        long rate = buildTime.isPositive()
                ? Math.max(1, trial.get("").required("stored_rows").asLong() * 1000 / buildTime.toMillis())
                : 0;
        IndexBuild building = new IndexBuild(trial, BOTH, rate);
        if (rig.crowd().size() > 0) {
            building.awaitShare(CROWD_KILL_SHARE);
            rig.console().say("Killed %d workers of the crowd", rig.crowd().killTenth());
        }
        List<Killing> killings = kills.stream()
                .sorted()
                .map(kill -> killAndRestart(trial, building, kill))
                .toList();
        IndexBuild.Result build = building.awaitReady();
        int commitsDuringBuild = trial.ledger().size() - commitsBefore;
        killings.forEach(killing -> rig.faults().awaitRestarts(killing.nodes()));

        List<LookupLoad.Result> lookups = load.run(trial, () -> trial.idle(lookupTime));
        trial.drain(BOTH);
        rig.console()
                .say(
                        "Ingest has stopped, and keys of its %,d commits were looked up",
                        trial.ledger().size());
        List<JsonNode> verified = verify ? rig.scheduler().map(BOTH, BOTH.size(), trial::verify) : List.of();
        Judge.Verdict verdict = trial.verdict(verified.stream()
                .map(result -> result.required("rows").asLong())
                .toList());
        List<Outage> outages =
                killings.stream().map(killing -> outage(trial, killing)).toList();
        Commits commits = commits(trial, before, build.window(), killings);
        CommitTrace trace = listCommits
                ? CommitTrace.of(trial.ingest(), origin, List.of(before), List.of(build.window()), List.of())
                : null;
        return new Report(
                trial.summary(verdict),
                new Figures(build, commitsDuringBuild, outages, lookups, verified, commits, trace));
    }

    private static Killing killAndRestart(Trial trial, IndexBuild build, Kill kill) {
        Faults faults = trial.rig().faults();
        build.awaitShare(kill.share);
        List<String> nodes = switch (kill) {
            case SEQUENCER -> List.of(trial.sequencer());
            case WORKER -> List.of(faults.workers().getFirst());
            case ROLLING -> faults.servers();
            case WORKERS -> faults.workers();
            case ALL ->
                Stream.concat(faults.servers().stream(), faults.workers().stream())
                        .toList();
        };
        build.meter().read();
        List<JsonNode> status = build.status();
        if (IndexBuild.ready(status)) {
            trial.judge().fault("The build ended before the kill of " + nodes + ". Give it more --build-seconds.");
        }
        long before = IndexBuild.sum(status, "rows_done");
        long start = System.nanoTime();
        if (kill == Kill.ROLLING) {
            faults.restartServersInTurn();
            trial.rig().console().say("Restarted %s one at a time", nodes);
        } else {
            faults.kill(nodes);
            trial.rig()
                    .console()
                    .say("Killed %s at %d%%", nodes, 100 * before / Math.max(1, IndexBuild.sum(status, "rows_total")));
            trial.idle(OUTAGE);
            // The job does not wait for a slow start, or the build could pass the next kill meanwhile.
            faults.beginRestart(nodes);
        }
        long after = IndexBuild.sum(build.status(), "rows_done");
        if (after < before) {
            trial.judge().fault("Killing " + nodes + " set the build back from " + before + " to " + after + " rows");
        }
        Window felt = new Window(start - Duration.ofSeconds(1).toNanos(), System.nanoTime() + AFTERMATH.toNanos());
        return new Killing(kill, nodes, before, after, felt);
    }

    private static Outage outage(Trial trial, Killing killing) {
        return new Outage(
                killing.kill(),
                killing.nodes(),
                killing.rowsDoneBefore(),
                killing.rowsDoneAfter(),
                trial.ingest().commitCalls().within(killing.window()).max());
    }

    private static Commits commits(Trial trial, Window idle, Window build, List<Killing> killings) {
        List<Window> undisturbed = new ArrayList<>();
        long from = build.fromNanos();
        for (Killing killing : killings) {
            undisturbed.add(new Window(from, killing.window().fromNanos()));
            from = killing.window().toNanos();
        }
        undisturbed.add(new Window(from, build.toNanos()));
        CommitLatency before = CommitLatency.within(trial.ingest(), List.of(idle));
        CommitLatency during = CommitLatency.within(trial.ingest(), undisturbed);
        trial.rig()
                .console()
                .say(
                        "Commit p99 was %.1f ms before the build (%,d commits) and %.1f ms during it (%,d)",
                        before.write().p99(),
                        before.write().count(),
                        during.write().p99(),
                        during.write().count());
        return new Commits(
                before,
                during,
                CommitLatency.within(trial.ingest(), List.of(build)),
                during.p99RisePercentOver(before));
    }
}
