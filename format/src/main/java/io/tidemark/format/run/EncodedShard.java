package io.tidemark.format.run;

import io.tidemark.store.Slice;

/** A shard that has yet to be stored, alone or inside a larger object. */
public record EncodedShard(byte[] bytes) {
    public Shard at(String location, long offset) {
        return ShardReader.describe(bytes, new Slice(location, offset, bytes.length));
    }
}
