package io.tidemark.format.key;

/** Encoded keys of consecutive rows: key {@code i} is {@code bytes[offsets[i], offsets[i + 1])}. Reused by its maker. */
public record KeyBatch(byte[] bytes, int[] offsets, int count) {}
