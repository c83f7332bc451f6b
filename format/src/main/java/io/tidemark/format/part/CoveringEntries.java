package io.tidemark.format.part;

import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyLimit;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.PartEntries;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A part's entries for a covering index. Including a column must not make a writer's rows unacceptable, so if they are too
 * large for a sidecar the part goes without, and workers cover its file.
 */
final class CoveringEntries {
    private final RowKeys keys;
    private final RowKeys carried;
    private final CoveringKeys joiner = new CoveringKeys();
    private @Nullable PartEntries entries;
    private long room;

    CoveringEntries(IndexSpec index, List<Column> input, long mostBytes) {
        this.keys = new RowKeys(input, index.terms(), new KeyBuffer());
        this.carried = new RowKeys(input, IndexTerms.of(index.carried()), KeyBuffer.keepingSignedZeros());
        this.entries = new PartEntries(index.layout());
        this.room = mostBytes;
    }

    void add(List<Object[]> batch) {
        if (entries == null) {
            return;
        }
        KeyBatch joined = joiner.join(KeyLimit.check(keys.encode(batch)), carried.encode(batch));
        room -= joined.offsets()[joined.count()];
        if (room >= 0 && KeyLimit.longest(joined) <= KeyLimit.MAX_BYTES) {
            entries.add(joined);
        } else {
            entries = null;
        }
    }

    Optional<PartEntries> collected() {
        return Optional.ofNullable(entries);
    }
}
