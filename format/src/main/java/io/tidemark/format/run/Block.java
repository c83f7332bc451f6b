package io.tidemark.format.run;

import org.jspecify.annotations.Nullable;

/** The decoded entries of one block, in order. It is reused from block to block. */
abstract sealed class Block permits HashBlock, SortedBlock {
    static final int MAX_ENTRIES = 4096;

    long[] ordinals = {};
    int size;

    static Block of(Layout layout) {
        return layout == Layout.HASH ? new HashBlock() : new SortedBlock();
    }

    /** Another block for the same thread, with which this one may share its scratch memory. */
    abstract Block sibling();

    void clear() {
        size = 0;
    }

    /** Decodes at least the entries from one cut to the other. Bad bytes throw any runtime exception. */
    abstract void decode(byte[] bytes, int start, int entries, Cut from, @Nullable Cut to);

    /** How many entries lie below the cut. */
    abstract int rank(Cut cut);

    /**
     * The same where that is over {@code next}, for a merge that has taken the entries before that one. With many inputs the
     * block has left the cache since the last call, so this walks and does not search.
     */
    abstract int rankFrom(int next, Cut cut);

    abstract long keyHash(int entry);

    abstract Cut cutAt(int entry);

    /** Removes the entries whose ordinal is negative. */
    abstract void removeDropped();

    /** The first entry from {@code from} to {@code to}, which share a key, whose ordinal is at least the cut's. */
    final int rankInKey(int from, int to, Cut cut) {
        return Search.first(from, to, entry -> ordinals[entry] >= cut.ordinal());
    }
}
