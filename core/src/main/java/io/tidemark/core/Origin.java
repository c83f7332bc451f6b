package io.tidemark.core;

/**
 * Names content that is the same for every table and for all time, so that a cache may keep what is made from it.
 *
 * <p>These do not: a table's name, which a later table can take; a number that each table counts for itself, such as an
 * index id, a file id or an instant; and the path of a user's file, where another file can be put.
 */
public interface Origin {
    /** What a cache keeps alive by holding it in a key. */
    default long heapBytes() {
        return 0;
    }
}
