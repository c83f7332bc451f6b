package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.rig.Rig;
import io.tidemark.engine.Lifetime;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Times source commits until their files are in every index. It reads the logs itself, since a request would hurry the servers. */
final class IndexingDelays implements AutoCloseable {
    private static final Duration BETWEEN_READINGS = Duration.ofMillis(250);

    private record Pending(String tableId, int files, long sinceNanos, List<Samples> samples) {}

    private final Rig rig;
    private final Lifetime lifetime;
    private final Queue<Pending> pending = new ConcurrentLinkedQueue<>();
    private final Map<String, Timeline> timelines = new HashMap<>();

    IndexingDelays(Rig rig) {
        this.rig = rig;
        this.lifetime = new Lifetime(rig.scheduler());
        lifetime.repeat("Reading the logs", BETWEEN_READINGS, this::read);
    }

    /** The source has just come to have this many files. */
    void expect(String tableId, int files, List<Samples> samples) {
        pending.add(new Pending(tableId, files, System.nanoTime(), samples));
    }

    /** Returns how many are left. */
    int awaitAll(Duration longest) {
        long start = System.nanoTime();
        while (!pending.isEmpty() && rig.scheduler().since(start).compareTo(longest) < 0) {
            rig.scheduler().sleep(BETWEEN_READINGS);
        }
        return pending.size();
    }

    private void read() {
        Map<String, TableState> states = new HashMap<>();
        for (Pending commit : List.copyOf(pending)) {
            TableState state = states.computeIfAbsent(commit.tableId, this::stateOf);
            if (state.files().live().files() >= commit.files
                    && state.indexes().values().stream()
                            .noneMatch(index -> index.coverage().debt().contains(commit.files - 1L))) {
                commit.samples.forEach(samples -> samples.add(commit.sinceNanos));
                pending.remove(commit);
            }
        }
    }

    private TableState stateOf(String tableId) {
        return timelines
                .computeIfAbsent(tableId, _ -> new Timeline(new TableLog(rig.store(), tableId), rig.scheduler()))
                .fresh()
                .state();
    }

    @Override
    public void close() {
        lifetime.end();
    }
}
