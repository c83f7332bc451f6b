package io.tidemark.format.run;

import io.tidemark.store.Slice;

/** The part of a {@link Shard} that it takes to read it. */
public record ShardAddress(Slice slice, int directoryLength, int checksum) {}
