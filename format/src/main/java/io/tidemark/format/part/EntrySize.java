package io.tidemark.format.part;

import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.RowSize;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells from a row, before any key is made, how much memory its entries for one index take while a part is written. */
final class EntrySize {
    /** A row whose list would take more is left to the workers, which index it in slices. */
    private static final long MOST_BYTES_OF_A_LIST = 8 << 20;
    /** What sorting one entry takes, apart from its key. */
    private static final int BYTES_PER_ENTRY = 48;
    /** A key is copied into the sorter, into blocks and into the sidecar. */
    private static final int COPIES_OF_A_KEY = 3;

    private final List<Column> fields;
    private final int[] positions;
    private final boolean ofElements;

    /** Of the field whose words or trigrams are indexed, or -1. */
    private final int splitPlace;

    EntrySize(List<Column> input, IndexSpec index) {
        this(
                input,
                Stream.concat(index.terms().fields().stream(), index.carried().stream())
                        .toList(),
                IntStream.range(0, index.terms().size())
                        .filter(place -> index.terms().term(place).splits())
                        .findFirst()
                        .orElse(-1));
    }

    EntrySize(List<Column> input, List<Column> fields) {
        this(input, fields, -1);
    }

    private EntrySize(List<Column> input, List<Column> fields, int splitPlace) {
        this.splitPlace = splitPlace;
        this.fields = fields;
        this.positions = RowKeys.positionsIn(input, fields);
        this.ofElements = splitPlace >= 0 || fields.stream().anyMatch(Column::inList);
    }

    long of(Object[] row) {
        long entries = 1;
        long ofEach = BYTES_PER_ENTRY;
        long ofAll = 0;
        for (int i = 0; i < positions.length; i++) {
            Column field = fields.get(i);
            Object root = positions[i] < 0 ? null : row[positions[i]];
            Object value = field.path() == null ? root : FieldPaths.valueIn(root, field);
            if (i == splitPlace) {
                // At most one for each character, of a few bytes.
                entries = Math.max(1, RowSize.ofValue(value) - RowSize.ofValue(null));
                ofEach += RowSize.ofValue(null);
            } else if (value instanceof List<?> elements) {
                entries = Math.max(1, elements.size());
                ofAll += elements.stream().mapToLong(EntrySize::ofValue).sum();
            } else {
                ofEach += ofValue(value);
            }
        }
        return entries * ofEach + ofAll;
    }

    boolean isLeftToWorkers(long bytesOfRow) {
        return ofElements && bytesOfRow > MOST_BYTES_OF_A_LIST;
    }

    private static long ofValue(@Nullable Object value) {
        long fixed = RowSize.ofValue(null);
        return fixed + COPIES_OF_A_KEY * (RowSize.ofValue(value) - fixed);
    }
}
