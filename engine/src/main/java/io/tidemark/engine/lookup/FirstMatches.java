package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Lookahead;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.schema.Column;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a row that has several matching elements only at the first of them in the answer's direction. The row itself tells
 * which that is, so a page needs to know nothing of those before it.
 */
record FirstMatches(IndexSpec index, KeyRanges ranges, boolean descending, List<Column> wanted) {
    /** Leaves each row its first entry, so that a long list is fetched once for a window and not once for each element. */
    static List<Entry> inWindow(List<Entry> entries) {
        Set<Long> seen = new HashSet<>();
        return entries.stream().filter(entry -> seen.add(entry.address())).toList();
    }

    /** The wanted columns, and then any that only the keys need. */
    List<Column> columns() {
        return RowFetcher.union(wanted, index.terms().sources());
    }

    /** Takes a row of the {@link #columns} for each entry. */
    Iterator<Row> among(Iterator<Row> rows) {
        KeyBatchBuilder keys = index.terms().keysOfRows(columns(), new KeyBuffer());
        return new Lookahead<>() {
            @Override
            protected @Nullable Row read() {
                while (rows.hasNext()) {
                    Row row = rows.next();
                    byte[] entry = Objects.requireNonNull(row.entryKey());
                    if (firstEntryOf(row, keys).contains(entry, 0, entry.length)) {
                        return new Row(row.address(), Arrays.copyOf(row.values(), wanted.size()), entry);
                    }
                }
                return null;
            }
        };
    }

    /** The one of a row's entries at which the answer gives it. */
    Optional<byte[]> firstOf(ParquetReader file, int position) {
        KeyScan entries = index.entries(file).seeking(ranges::contains);
        return first(
                visitor -> entries.run(position, position + 1, batch -> batch.forEach(position, visitor)),
                new KeyRanges(index.entryRanges(ranges.ranges())));
    }

    private KeyRange firstEntryOf(Row row, KeyBatchBuilder keys) {
        byte[] key = first(visitor -> keys.visit(row.values(), 0, visitor), ranges)
                .orElseThrow(() -> ErrorCode.DAMAGED.error("An entry of the index on " + index.terms()
                        + " names a row that has no such value. Run `tidemark index verify`."));
        return index.entryRanges(List.of(KeyRange.exactly(key))).getFirst();
    }

    private Optional<byte[]> first(Consumer<KeyVisitor> keys, KeyRanges within) {
        AtomicReference<byte @Nullable []> first = new AtomicReference<>();
        keys.accept((_, bytes, start, end) -> {
            if (within.contains(bytes, start, end)) {
                byte[] best = first.get();
                if (best == null
                        || (Arrays.compareUnsigned(bytes, start, end, best, 0, best.length) > 0) == descending) {
                    first.set(Arrays.copyOfRange(bytes, start, end));
                }
            }
        });
        return Optional.ofNullable(first.get());
    }
}
