package io.tidemark.engine.build;

import io.tidemark.format.run.RangeMerge;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Which worker has each piece of a segment in its memory. Only a hint, so a new sequencer does without it. */
final class PieceKeepers {
    private final Map<String, String> byLocation = new ConcurrentHashMap<>();

    void note(Shards piece) {
        if (piece.keeper() instanceof String url) {
            piece.list().forEach(shard -> byLocation.put(shard.slice().location(), url));
        }
    }

    void retainAll(Set<String> urls) {
        byLocation.values().retainAll(urls);
    }

    /** For each input of the range, a URL or the empty string. */
    List<String> of(RangeMerge range) {
        return range.inputs().stream()
                .map(input -> byLocation.getOrDefault(
                        input.shards().getFirst().slice().location(), ""))
                .toList();
    }
}
