package io.tidemark.format.tail;

import io.tidemark.core.Origin;
import io.tidemark.format.part.KeysRef;

/** The key set of part number {@code part} of the commit at {@code instant}. */
public record PartKeys(long instant, int part, KeysRef keys) implements Origin {}
