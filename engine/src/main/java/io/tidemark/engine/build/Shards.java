package io.tidemark.engine.build;

import io.tidemark.format.run.Shard;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a task that writes index entries.
 *
 * @param keeper the URL of the worker that keeps a copy of them, if any does
 * @param ofRiders by index, what the same pass wrote for other builds
 */
public record Shards(
        List<Shard> list, @Nullable String keeper, @Nullable Map<Long, Shards> ofRiders) {
    public Shards(List<Shard> list, @Nullable String keeper) {
        this(list, keeper, null);
    }

    public Shards(List<Shard> list) {
        this(list, null);
    }

    public Stream<Slice> slices() {
        return Stream.concat(
                list.stream().map(Shard::slice),
                Stream.ofNullable(ofRiders)
                        .flatMap(others -> others.values().stream())
                        .flatMap(Shards::slices));
    }

    Optional<Shards> ofRider(long indexId) {
        return Optional.ofNullable(ofRiders).map(others -> others.get(indexId));
    }
}
