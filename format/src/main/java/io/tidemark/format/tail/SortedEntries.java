package io.tidemark.format.tail;

/** Distinct longs that are not negative, in order. */
interface SortedEntries {
    long NONE = -1;

    int size();

    /** The least entry at or above the value, or {@link #NONE}. */
    long ceiling(long value);

    /** The greatest entry at or below the value, or {@link #NONE}. */
    long floor(long value);

    /** Callers must not change it. */
    long[] toArray();

    long memoryBytes();
}
