package io.tidemark.engine.lookup;

import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;

/**
 * The first lookup after a pause needs the tail, the runs' directories, the debt and the heads of the delete log, each in a turn or two of
 * its own. None depends on another or on the question, so the others begin here while it loads the tail.
 */
record ColdStart(Readers readers, TableState state, Index index) {
    private static final int MOST_RUNS = 32;
    private static final int MOST_FILES_OF_DEBT = 32;

    void begin() {
        readers.scheduler()
                .startForAll(() -> NewsLoader.attempt(
                        () -> readers.deletes().loadHeads(state.tail().log().shards())));
        readers.scheduler().startForAll(() -> NewsLoader.attempt(this::loadDirectories));
        // The tail stands in for most of a record key's debt.
        if (!index.spec().encodesKeyOf(state.schema())) {
            DebtRuns runs = new DebtRuns(readers, index.spec());
            index.coverage().debt().stream()
                    .limit(MOST_FILES_OF_DEBT)
                    .map(state::file)
                    .filter(Objects::nonNull)
                    .filter(file -> !file.removed())
                    .map(DataFile::source)
                    .forEach(runs::expect);
        }
    }

    /** Which shard of a larger run is needed depends on the question. */
    private void loadDirectories() {
        TailedRuns tailed = new TailedRuns(state, readers.cache());
        List<Shard> shards = index.coverage().runs().values().stream()
                .filter(stored ->
                        stored.run().shards().size() == 1 && stored.damaged().isEmpty())
                .filter(stored -> !(index.spec().encodesKeyOf(state.schema()) && tailed.holds(index, stored)))
                .map(stored -> stored.run().shards().getFirst())
                .filter(shard -> shard.entries() > 0)
                .limit(MOST_RUNS)
                .toList();
        readers.scheduler().map(shards, MOST_RUNS, shard -> {
            readers.runs().loadDirectory(index.spec().layout(), shard);
            return shard;
        });
    }
}
