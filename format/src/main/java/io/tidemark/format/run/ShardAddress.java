package io.tidemark.format.run;

import io.tidemark.core.CacheKey;
import io.tidemark.core.Origin;
import io.tidemark.store.Slice;

/** The part of a {@link Shard} that it takes to read it. */
public record ShardAddress(Slice slice, int directoryLength, int checksum) implements Origin, CacheKey {
    /** It is the key of the shard's directory. */
    @Override
    public Origin origin() {
        return this;
    }
}
