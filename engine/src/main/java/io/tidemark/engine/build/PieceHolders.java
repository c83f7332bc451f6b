package io.tidemark.engine.build;

import io.tidemark.format.run.MergeSource;
import io.tidemark.format.run.RangeMerge;
import io.tidemark.timeline.state.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Which worker made each piece of a segment. Others stand in for those that have gone. */
final class PieceHolders {
    private final Map<String, String> byLocation = new HashMap<>();

    PieceHolders(Segment segment) {
        for (Segment.Piece piece : segment.pieces().values()) {
            if (piece.keeper() instanceof String url) {
                piece.run()
                        .shards()
                        .forEach(shard -> byLocation.put(shard.slice().location(), url));
            }
        }
    }

    /** For each input of the range, a URL or the empty string. */
    List<String> of(RangeMerge range) {
        return range.inputs().stream()
                .map(input -> byLocation.getOrDefault(
                        input.shards().getFirst().slice().location(), ""))
                .toList();
    }

    /** By location. */
    Map<String, String> of(List<MergeSource> sources) {
        return sources.stream()
                .map(source -> source.address().slice().location())
                .filter(byLocation::containsKey)
                .collect(Collectors.toMap(location -> location, byLocation::get, (one, _) -> one, TreeMap::new));
    }
}
