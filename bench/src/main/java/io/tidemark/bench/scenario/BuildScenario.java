package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.traffic.IndexKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds and drops indexes again and again. Under ingest, idle windows alternate with the builds, so that drift in the
 * table or the machine falls on both alike.
 *
 * @param rounds the indexes that are built at once, for each build of a repeat
 * @param minCommits repeats go on until the idle windows and the builds each hold this many commits
 * @param readyWindow the least time for which commits are timed with every index ready
 * @param listCommits whether the report lists every commit
 */
public record BuildScenario(
        List<List<IndexKind>> rounds,
        int warmups,
        int repeats,
        int minCommits,
        long maxRowsPerSecond,
        int checks,
        Duration warmUp,
        Duration firstIdleWindow,
        Duration readyWindow,
        boolean listCommits) {

    private static final Duration SETTLE = Duration.ofSeconds(1);

    /** The median build of one kind, and the range of all. */
    record Median(
            List<IndexKind> built,
            double seconds,
            double fastestSeconds,
            double slowestSeconds,
            long rowsPerSecondPerCore,
            long rowsPerCoreSecond,
            double indexBytesPerRow,
            double longestLockMs) {}

    record Commits(
            CommitLatency idle,
            CommitLatency building,
            CommitLatency ready,
            double p99RisePercent,
            double p99RiseWhenReadyPercent) {}

    record Figures(
            List<IndexBuild.Result> builds,
            Commits commitMs,
            List<Median> medians,
            @Nullable CommitTrace trace) {}

    public Report run(Trial trial) {
        long origin = System.nanoTime();
        trial.startTraffic();
        if (trial.ingesting()) {
            trial.idle(warmUp);
        }
        Duration pause = firstIdleWindow;
        List<IndexBuild.Result> builds = new ArrayList<>();
        List<Window> idle = new ArrayList<>();
        List<Window> ready = new ArrayList<>();
        List<IndexKind> all = rounds.stream().flatMap(List::stream).toList();
        List<IndexKind> standing = List.of();
        for (int repeat = -warmups; repeat < repeats || lacksCommits(trial, idle, builds); repeat++) {
            for (List<IndexKind> kinds : rounds) {
                trial.dropAndClean(standing);
                if (trial.ingesting() && repeat >= 0) {
                    idle.add(settled(trial, pause));
                }
                IndexBuild.Result build = new IndexBuild(trial, kinds, maxRowsPerSecond).awaitReady();
                standing = kinds;
                pause = Duration.ofMillis((long) (build.seconds() * 1000));
                if (repeat >= 0) {
                    builds.add(build);
                }
                kinds.forEach(kind -> trial.spotCheck(kind, kind == IndexKind.KEY ? checks : Math.ceilDiv(checks, 20)));
                if (readyWindow.isPositive() && repeat >= 0 && kinds.equals(all)) {
                    ready.add(settled(trial, pause));
                }
            }
        }
        Duration readyLeft = readyWindow.minusMillis(
                (long) (1000 * ready.stream().mapToDouble(Window::seconds).sum()));
        if (readyLeft.isPositive()) {
            if (!standing.equals(all)) {
                trial.dropAndClean(standing);
                standing = all;
                new IndexBuild(trial, standing, 0).awaitReady();
            }
            ready.add(settled(trial, readyLeft));
        }
        trial.drain(standing);
        CommitLatency before = CommitLatency.within(trial.ingest(), idle);
        CommitLatency during = CommitLatency.within(trial.ingest(), windows(builds));
        CommitLatency after = CommitLatency.within(trial.ingest(), ready);
        Commits commits =
                new Commits(before, during, after, during.p99RisePercentOver(before), after.p99RisePercentOver(before));
        List<Median> medians =
                rounds.stream().map(kinds -> median(kinds, builds)).toList();
        CommitTrace trace = listCommits ? CommitTrace.of(trial.ingest(), origin, idle, windows(builds), ready) : null;
        return new Report(trial.summary(trial.verdict()), new Figures(builds, commits, medians, trace));
    }

    private static Window settled(Trial trial, Duration length) {
        trial.idle(SETTLE);
        return trial.idle(length);
    }

    private boolean lacksCommits(Trial trial, List<Window> idle, List<IndexBuild.Result> builds) {
        Samples writes = trial.ingest().writes();
        return trial.ingesting()
                && Math.min(
                                writes.within(idle).count(),
                                writes.within(windows(builds)).count())
                        < minCommits;
    }

    private static List<Window> windows(List<IndexBuild.Result> builds) {
        return builds.stream().map(IndexBuild.Result::window).toList();
    }

    private static Median median(List<IndexKind> kinds, List<IndexBuild.Result> builds) {
        List<IndexBuild.Result> sorted = builds.stream()
                .filter(build -> build.built().equals(kinds))
                .sorted(Comparator.comparingDouble(IndexBuild.Result::seconds))
                .toList();
        IndexBuild.Result middle = sorted.get(sorted.size() / 2);
        return new Median(
                kinds,
                middle.seconds(),
                sorted.getFirst().seconds(),
                sorted.getLast().seconds(),
                middle.rowsPerSecondPerCore(),
                middle.rowsPerCoreSecond(),
                middle.indexBytesPerRow(),
                IndexBuild.longestLockMs(sorted));
    }
}
