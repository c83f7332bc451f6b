package io.tidemark.format.run;

import org.jspecify.annotations.Nullable;

/**
 * What a merge knows of the entries that it is about to sort.
 *
 * @param to null for no end
 * @param endOrdinal above all their ordinals
 */
record Window(Cut from, @Nullable Cut to, int mostEntries, long endOrdinal) {}
