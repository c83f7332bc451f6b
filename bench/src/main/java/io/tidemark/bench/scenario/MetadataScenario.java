package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Window;
import io.tidemark.bench.rig.Faults;
import io.tidemark.bench.traffic.IndexKind;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import io.tidemark.store.ObjectInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * What a table's metadata costs: piles up a backlog of commits as fast as the table takes them, and then times commits,
 * the locked steps, a restart and a takeover. An empty table gets the same traffic at the same time, for comparison.
 */
public record MetadataScenario(int backlog, Duration window, List<IndexKind> indexes) {
    private static final int COMMITS_PER_FLOOD = 20_000;
    private static final Duration WARM_UP = Duration.ofSeconds(5);

    /**
     * @param commitsPerSecond of each flood in turn, with the uploads made beforehand
     * @param serverLiveHeapBytes the largest, after a full collection
     * @param restartSeconds from starting a follower's process until it answers for the table
     * @param takeoverMs the longest commit around the kill of the sequencer
     */
    record Figures(
            List<Long> commitsPerSecond,
            CommitLatency commitMs,
            CommitLatency emptyTableCommitMs,
            IndexBuild.Result build,
            long checkpointBytes,
            long serverLiveHeapBytes,
            double restartSeconds,
            double takeoverMs) {}

    public Report run(Trial trial) {
        Faults faults = trial.rig().faults();
        if (faults.servers().size() < 2 || !trial.ingesting()) {
            throw ErrorCode.INVALID.error("Cannot time a takeover: it takes writers and at least 2 servers");
        }
        List<Long> rates = pileUp(trial);
        trial.startTraffic();
        CommitLatency full;
        CommitLatency empty;
        try (Trial control = trial.withOneRow()) {
            control.startTraffic();
            trial.idle(WARM_UP);
            List<Window> timed = List.of(trial.idle(window));
            control.drain(List.of());
            full = CommitLatency.within(trial.ingest(), timed);
            empty = CommitLatency.within(control.ingest(), timed);
            control.verdict().firstFaults().forEach(trial.judge()::fault);
            // Its registered files are deleted next, which its upkeep would keep failing on.
            control.table().drop();
        }
        trial.rig().console().say("Commits: %s, and on an empty table %s", full.call(), empty.call());
        long heap = trial.rig().largestLiveServerHeap();
        double restart = restartFollower(trial, faults);
        trial.idle(WARM_UP);
        double takeover = killSequencer(trial, faults);
        trial.rig().console().say("Heap %,d bytes, restart %.1f s, takeover %.0f ms", heap, restart, takeover);
        IndexBuild.Result build = new IndexBuild(trial, indexes, 0).awaitReady();
        indexes.forEach(kind -> trial.spotCheck(kind, 20));
        trial.drain(List.of());
        return new Report(
                trial.summary(trial.verdict()),
                new Figures(rates, full, empty, build, checkpointBytes(trial), heap, restart, takeover));
    }

    private List<Long> pileUp(Trial trial) {
        List<Long> rates = new ArrayList<>();
        for (int done = 0; done < backlog; done += COMMITS_PER_FLOOD) {
            int count = Math.min(COMMITS_PER_FLOOD, backlog - done);
            rates.add(Math.round(count / trial.ingest().flood(count).seconds()));
            trial.rig().console().say("%,d commits, the last at %,d a second", done + count, rates.getLast());
        }
        return rates;
    }

    private static double restartFollower(Trial trial, Faults faults) {
        String sequencer = trial.sequencer();
        List<String> follower = faults.servers().stream()
                .filter(name -> !name.equals(sequencer))
                .limit(1)
                .toList();
        faults.kill(follower);
        long start = System.nanoTime();
        faults.restart(follower);
        try (TidemarkClient client = faults.clientOf(follower.getFirst())) {
            client.table(trial.table().name()).info();
        }
        return Window.since(start).seconds();
    }

    private static double killSequencer(Trial trial, Faults faults) {
        List<String> sequencer = List.of(trial.sequencer());
        long start = System.nanoTime();
        trial.idle(Duration.ofSeconds(1));
        faults.kill(sequencer);
        trial.idle(Duration.ofSeconds(2));
        Window around = Window.since(start);
        long before = trial.ledger().highestInstant();
        while (trial.ledger().highestInstant() == before) {
            trial.idle(Duration.ofMillis(100));
        }
        trial.idle(WARM_UP);
        faults.restart(sequencer);
        return trial.ingest().commitCalls().within(around).max();
    }

    private static long checkpointBytes(Trial trial) {
        return trial.rig().store().list("log/" + trial.table().info().id() + "/checkpoints/", 1).stream()
                .mapToLong(ObjectInfo::size)
                .sum();
    }
}
