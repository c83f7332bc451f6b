package io.tidemark.engine.lookup;

import io.tidemark.core.Errand;
import io.tidemark.core.JobCosts;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps ready what every lookup of a table needs. The directories of large runs are a 400th of an index, so they are always
 * loaded. The tail and the other directories change all the time, so they are only while the table is being asked.
 */
final class CacheWarmer {
    private static final Logger LOG = LoggerFactory.getLogger(CacheWarmer.class);
    private static final Duration KEPT_FOR = Duration.ofMinutes(15);
    private static final int MOST_PARALLEL_READS = 64;

    /** A new index's directories, all asked for at once, would hold up the commits at a small store. */
    private static final int TURNS_OF_A_LOAD = 16;

    /** Nobody waits for these, and commits do wait for the server. */
    private static final int PARALLEL_READS_UNASKED = 2;

    private static final int SMALL_RUNS_IN_A_LARGE_ONE = 256;

    private record Directory(Layout layout, Shard shard) {}

    private final Readers readers;
    private volatile boolean asked;
    private volatile long askedNanos;

    private final long smallRunRows;
    private final NewRuns larger = new NewRuns();
    private final NewRuns largest = new NewRuns();
    private final AtomicBoolean preloading = new AtomicBoolean();

    CacheWarmer(Readers readers, long smallRunRows) {
        this.readers = readers;
        this.smallRunRows = smallRunRows;
    }

    void noteLookup() {
        askedNanos = readers.scheduler().nanoTime();
        asked = true;
    }

    boolean wanted() {
        return asked && readers.scheduler().since(askedNanos).compareTo(KEPT_FOR) < 0;
    }

    /** Whether no lookup has ever come. */
    boolean unasked() {
        return !asked;
    }

    /** Loads the directories of the runs that are new since the last call, but for the small ones. */
    void loadDirectories(TableState state) {
        List<Directory> directories = larger.directories(state, smallRunRows);
        load(
                directories,
                Math.clamp(directories.size() / TURNS_OF_A_LOAD, PARALLEL_READS_UNASKED, MOST_PARALLEL_READS));
    }

    /** Loads those of new large runs in the background, and then runs {@code afterwards} if there were any. */
    void preload(TableState state, Runnable afterwards) {
        if (!preloading.compareAndSet(false, true)) {
            return;
        }
        List<Directory> directories = largest.directories(state, SMALL_RUNS_IN_A_LARGE_ONE * smallRunRows);
        if (directories.isEmpty()) {
            preloading.set(false);
            return;
        }
        readers.scheduler().start(() -> {
            try {
                readers.scheduler().runOn(Errand.UPKEEP, () -> load(directories, PARALLEL_READS_UNASKED));
                afterwards.run();
            } catch (TidemarkException e) {
                LOG.debug("Cannot prepare for lookups, which load what they need and report their own errors", e);
            } finally {
                preloading.set(false);
            }
        });
    }

    /** Up to half the cache. */
    private void load(List<Directory> directories, int parallelism) {
        long[] room = {readers.cache().budgetBytes() / 2};
        List<Directory> fitting = directories.stream()
                .takeWhile(directory -> (room[0] -= directory.shard().directoryLength()) >= 0)
                .toList();
        JobCosts.of(
                "LoadDirectories",
                () -> readers.scheduler().map(fitting, parallelism, directory -> {
                    readers.runs().loadDirectory(directory.layout(), directory.shard());
                    return directory;
                }));
    }

    private static final class NewRuns {
        /** By index id, the first run id that has not been considered. */
        private Map<Long, Long> nextRuns = Map.of();

        synchronized List<Directory> directories(TableState state, long leastRows) {
            Map<Long, Long> before = nextRuns;
            nextRuns = new TreeMap<>();
            List<Directory> directories = new ArrayList<>();
            for (Index index : state.indexes().values()) {
                if (index.ready()) {
                    nextRuns.put(index.id(), index.coverage().nextRunId());
                    index.coverage().runs().tailMap(before.getOrDefault(index.id(), 0L)).values().stream()
                            .filter(stored -> stored.run().rows() >= leastRows)
                            .flatMap(stored -> stored.run().shards().stream())
                            .filter(shard -> shard.entries() > 0)
                            .forEach(shard ->
                                    directories.add(new Directory(index.spec().layout(), shard)));
                }
            }
            return directories;
        }
    }
}
