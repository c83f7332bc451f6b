package io.tidemark.format.part;

import io.tidemark.core.Allowance;
import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyLimit;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.PartEntries;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A part's entries for a covering index or one on a list, which can be many times the size of their rows. That must not make
 * a writer's rows unacceptable, so if they are too large for a sidecar the part goes without, and workers cover its file.
 */
final class MultipliedEntries {
    private static final long SLICE_BYTES = 1 << 20;

    private final Layout layout;
    private final EntrySize size;
    private final RowKeys keys;
    private final @Nullable RowKeys carried;
    private final CoveringKeys joiner = new CoveringKeys(Allowance.CLAIMED);
    private @Nullable PartEntries entries;
    private long heldBytes;

    MultipliedEntries(IndexSpec index, List<Column> input) {
        this.layout = index.layout();
        this.size = new EntrySize(input, index);
        this.keys = new RowKeys(input, index.terms(), new KeyBuffer());
        this.carried = index.covering()
                ? new RowKeys(input, IndexTerms.of(index.carried()), KeyBuffer.keepingSignedZeros())
                : null;
        this.entries = new PartEntries(index.layout());
    }

    /** @param roomBytes how much more it may hold */
    void add(List<Object[]> batch, long roomBytes) {
        long mostBytes = heldBytes + roomBytes;
        for (int from = 0, to = 0; entries != null && from < batch.size(); from = to) {
            for (long end = heldBytes + SLICE_BYTES; to < batch.size() && heldBytes < end; to++) {
                Object[] row = batch.get(to);
                long bytes = keys.naming(() -> size.of(row));
                heldBytes += bytes;
                if (heldBytes > mostBytes || size.isLeftToWorkers(bytes)) {
                    entries = null;
                    return;
                }
            }
            addSlice(batch.subList(from, to), entries);
        }
    }

    long heldBytes() {
        return entries == null ? 0 : heldBytes;
    }

    Optional<PartEntries> collected() {
        return Optional.ofNullable(entries);
    }

    private void addSlice(List<Object[]> rows, PartEntries target) {
        KeyBatch own = layout == Layout.SORTED ? KeyLimit.check(keys.encode(rows)) : keys.encode(rows);
        KeyBatch joined = carried == null ? own : joiner.join(own, carried.encode(rows), 0);
        if (carried == null || KeyLimit.longest(joined) <= KeyLimit.MAX_BYTES) {
            target.add(joined);
        } else {
            entries = null;
        }
    }
}
