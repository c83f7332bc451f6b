package io.tidemark.interop.covered;

import java.util.List;
import java.util.Map;

/**
 * One commit, which adds one file. Files are numbered from the table's first ones on.
 *
 * @param deletedKeys what a keyed table must be told to delete
 * @param ended by file, the positions of the rows that it replaces or deletes
 */
record Batch(int number, List<Object[]> rows, List<Object[]> deletedKeys, Map<Integer, List<Integer>> ended) {
    /** The number that stands for the table as it began. */
    static final int FIRST_FILES = 0;

    /** Such a writer only registers a file, so it brings no index entries and cannot delete. */
    static boolean unaware(int number) {
        return number % 20 == 0;
    }
}
