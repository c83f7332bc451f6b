package io.tidemark.engine.follow;

import io.tidemark.format.key.DigestRows;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows that an index says a round's equality deletes may match, dead or alive.
 *
 * @param rows by file id, all of them
 * @param hashed those that a hash index has entries for
 */
record Suspects(Map<Long, RoaringBitmap> rows, @Nullable Hashed hashed) {
    static final Suspects NONE = new Suspects(Map.of(), null);

    /**
     * @param keys sorted, as {@link DigestDeletedKeys} gives them
     * @param debt the ids of the files that the index knows nothing of
     */
    record Hashed(List<Column> columns, DigestRows keys, List<Hit> hits, Set<Long> debt) {}

    record Hit(long hash, long fileId, int position) {}
}
