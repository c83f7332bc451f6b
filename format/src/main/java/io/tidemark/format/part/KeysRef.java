package io.tidemark.format.part;

import io.tidemark.store.Slice;

/** The stored record keys of one part, in row order. */
public record KeysRef(Slice slice, int count) {}
