package io.tidemark.engine.build;

import io.tidemark.format.run.Shard;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a task that writes index entries.
 *
 * @param keeper the URL of the worker that keeps a copy of them, if any does
 */
public record Shards(List<Shard> list, @Nullable String keeper) {
    public Shards(List<Shard> list) {
        this(list, null);
    }

    public Stream<Slice> slices() {
        return list.stream().map(Shard::slice);
    }
}
