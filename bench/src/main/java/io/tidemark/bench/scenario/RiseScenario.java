package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Rise;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.traffic.IndexKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether builds raise commit p99 by under 20%. Idle windows have no index, and each is as long as the builds
 * before it.
 *
 * @param window builds follow one another until they have taken this long
 * @param leastCommits in the idle windows, and in the builds
 * @param longest no cycle begins after this time, though commits or cycles may be lacking
 */
public record RiseScenario(
        Duration warmUp, Duration window, int leastCycles, int leastCommits, Duration longest, boolean listCommits) {
    private static final List<IndexKind> INDEXES = List.of(IndexKind.KEY, IndexKind.POSTCODE);
    private static final int QUIET_BUILDS = 3;
    private static final int KEY_CHECKS = 20;

    /**
     * Medians, but for the longest locked step.
     *
     * @param timesQuiet the time for each row under ingest, over that with none
     * @param cpuTimesQuiet the same for the nodes' CPU time, which includes all that the ingest itself costs them meanwhile
     * @param coresUsed by the nodes
     */
    record Builds(
            int count,
            double seconds,
            double quietSeconds,
            double timesQuiet,
            double cpuTimesQuiet,
            double coresUsed,
            double quietCoresUsed,
            double longestLockMs) {}

    record Figures(
            Alternation.Comparison writeMs,
            Alternation.Comparison callMs,
            Alternation.StolenPercent stolenPercent,
            Builds builds,
            @Nullable CommitTrace trace) {}

    public Report run(Trial trial) {
        long origin = System.nanoTime();
        trial.startTraffic();
        trial.idle(warmUp);
        Alternation alternation = new Alternation(trial);
        List<IndexBuild.Result> builds = new ArrayList<>();
        Duration idleLength = window;
        for (int cycles = 1; ; cycles++) {
            Rise.Cycle cycle = alternation.cycle(idleLength, () -> fillWindow(trial, builds));
            idleLength = Window.lengthOf(cycle.treated());
            trial.spotCheck(IndexKind.KEY, KEY_CHECKS);
            trial.spotCheck(IndexKind.POSTCODE, 1);
            if ((cycles >= leastCycles && alternation.fewestWrites() >= leastCommits)
                    || trial.rig().scheduler().since(origin).compareTo(longest) > 0) {
                break;
            }
            trial.dropAndClean(INDEXES);
        }
        trial.drain(INDEXES);
        Alternation.Comparison writes = alternation.compare(trial.ingest().writes());
        trial.rig().console().say("%s", writes);
        List<IndexBuild.Result> quiet = quietBuilds(trial);
        Figures figures = new Figures(
                writes,
                alternation.compare(trial.ingest().commitCalls()),
                alternation.stolenPercent(),
                summary(builds, quiet),
                listCommits
                        ? CommitTrace.of(trial.ingest(), origin, alternation.idle(), alternation.treated(), List.of())
                        : null);
        return new Report(trial.summary(trial.verdict()), figures);
    }

    /** These come last, so that the first build of young processes is one that commits feel. */
    private static List<IndexBuild.Result> quietBuilds(Trial trial) {
        if (trial.get("").hasNonNull("follows")) {
            trial.idle(FollowedTrial.UNTIL_QUIET);
        } else {
            // Upkeep that ingest has left would slow them.
            trial.post("/compact");
        }
        List<IndexBuild.Result> builds = new ArrayList<>();
        while (builds.size() < QUIET_BUILDS) {
            trial.dropAndClean(INDEXES);
            builds.add(new IndexBuild(trial, INDEXES, 0).awaitReady());
        }
        return builds;
    }

    /** Leaves the last build's indexes standing. */
    private List<Window> fillWindow(Trial trial, List<IndexBuild.Result> builds) {
        List<Window> windows = new ArrayList<>();
        while (true) {
            builds.add(new IndexBuild(trial, INDEXES, 0).awaitReady());
            windows.add(builds.getLast().window());
            if (Window.lengthOf(windows).compareTo(window) >= 0) {
                return windows;
            }
            trial.drop(INDEXES);
        }
    }

    private static Builds summary(List<IndexBuild.Result> builds, List<IndexBuild.Result> quiet) {
        ToDoubleFunction<IndexBuild.Result> perRow = build -> build.seconds() / build.rows();
        ToDoubleFunction<IndexBuild.Result> cpuPerRow = build -> build.usage().coreSeconds() / build.rows();
        ToDoubleFunction<IndexBuild.Result> cores = build -> build.usage().coreSeconds() / build.seconds();
        return new Builds(
                builds.size(),
                median(builds, IndexBuild.Result::seconds),
                median(quiet, IndexBuild.Result::seconds),
                median(builds, perRow) / median(quiet, perRow),
                median(builds, cpuPerRow) / median(quiet, cpuPerRow),
                median(builds, cores),
                median(quiet, cores),
                IndexBuild.longestLockMs(builds));
    }

    private static double median(List<IndexBuild.Result> builds, ToDoubleFunction<IndexBuild.Result> figure) {
        return builds.stream().mapToDouble(figure).sorted().toArray()[builds.size() / 2];
    }
}
