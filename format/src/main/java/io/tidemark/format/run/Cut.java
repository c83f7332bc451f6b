package io.tidemark.format.run;

/** A point in the (key, row ordinal) order of a run's entries. */
public record Cut(byte[] key, int ordinal) {}
