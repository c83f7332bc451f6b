package io.tidemark.engine.lookup;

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

/**
 * Keeps ready what every lookup of a table needs, the tail and the runs' directories, for as long as the table is being
 * asked. Otherwise the first lookup after a start or a quiet minute would wait for them.
 */
final class CacheWarmer {
    private static final Duration KEPT_FOR = Duration.ofMinutes(15);
    private static final int PARALLEL_READS = 64;

    private record Directory(Layout layout, Shard shard) {}

    private final Readers readers;
    private volatile boolean asked;
    private volatile long askedNanos;

    /** By index id, the first run id that has not been considered. */
    private volatile Map<Long, Long> nextRuns = Map.of();

    CacheWarmer(Readers readers) {
        this.readers = readers;
    }

    void noteLookup() {
        askedNanos = readers.scheduler().nanoTime();
        asked = true;
    }

    boolean wanted() {
        return asked && readers.scheduler().since(askedNanos).compareTo(KEPT_FOR) < 0;
    }

    /** Loads the directories of the large runs that are new since the last call, up to half the cache. */
    void loadDirectories(TableState state, long smallRunRows) {
        Map<Long, Long> before = nextRuns;
        Map<Long, Long> after = new TreeMap<>();
        List<Directory> directories = new ArrayList<>();
        for (Index index : state.indexes().values()) {
            if (index.ready()) {
                after.put(index.id(), index.coverage().nextRunId());
                index.coverage().runs().tailMap(before.getOrDefault(index.id(), 0L)).values().stream()
                        .filter(stored -> stored.run().rows() >= smallRunRows)
                        .flatMap(stored -> stored.run().shards().stream())
                        .filter(shard -> shard.entries() > 0)
                        .forEach(shard ->
                                directories.add(new Directory(index.spec().layout(), shard)));
            }
        }
        nextRuns = after;
        long[] room = {readers.cache().budgetBytes() / 2};
        List<Directory> fitting = directories.stream()
                .takeWhile(directory -> (room[0] -= directory.shard().directoryLength()) >= 0)
                .toList();
        readers.scheduler().map(fitting, PARALLEL_READS, directory -> {
            readers.runs().loadDirectory(directory.layout(), directory.shard());
            return directory;
        });
    }
}
