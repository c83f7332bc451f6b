package io.tidemark.engine.merge;

import io.tidemark.engine.Storage;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.timeline.state.Marker;
import io.tidemark.timeline.state.MarkerRun;
import io.tidemark.timeline.state.Ranking;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;

/** Finds the markers of keys. It looks only in the runs that are new enough to matter. */
public record MarkerSearch(Storage node, Ranking table) {
    private static final int PARALLEL_RUNS = 8;

    /** At least those that are newer than their keys' ranks here. A key may have several. */
    public List<Marker> newerThan(Map<KeyDigest, Long> leastRanks) {
        if (table.markers().isEmpty()) {
            return List.of();
        }
        DigestTable keys = new DigestTable(leastRanks.size());
        long[] ranks = new long[leastRanks.size()];
        leastRanks.forEach((key, rank) -> ranks[keys.add(key.high(), key.low())] = rank);
        return among(keys, key -> ranks[key]);
    }

    /** The same as each key's greatest rank. */
    public Map<KeyDigest, Long> greatestOf(Map<KeyDigest, Long> leastRanks) {
        return newerThan(leastRanks).stream()
                .collect(Collectors.toMap(
                        marker -> new KeyDigest(marker.high(), marker.low()), Marker::rank, Math::max));
    }

    /** @param ignoredUpTo by key, the greatest rank of a marker that may be left out */
    List<Marker> among(DigestTable keys, IntToLongFunction ignoredUpTo) {
        List<Marker> found = new ArrayList<>();
        if (table.markers().isEmpty()) {
            return found;
        }
        long[] bounds = new long[keys.count()];
        Arrays.setAll(bounds, ignoredUpTo);
        long least = Arrays.stream(bounds).reduce(Long.MAX_VALUE, Math::min);
        List<MarkerRun> stored = new ArrayList<>();
        for (MarkerRun run : table.markers().values()) {
            if (run.greatest() > least && run.location() != null) {
                stored.add(run);
            } else if (run.greatest() > least) {
                run.held().stream()
                        .filter(marker -> keys.find(marker.high(), marker.low()) >= 0)
                        .forEach(found::add);
            }
        }
        node.scheduler()
                .map(
                        stored,
                        PARALLEL_RUNS,
                        run -> new StoredMarkers(node, run).among(keys, key -> bounds[key] < run.greatest()))
                .forEach(found::addAll);
        return found;
    }
}
