package io.tidemark.format.parquet.read;

import io.tidemark.format.schema.RowSize;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A term's values that must be put together from several stored columns, row by row: those of a map or a variant. */
final class AssembledValues {
    private static final int MOST_AHEAD = 1024;

    private final FieldReader reader;
    private final FieldReader.Nested stored;
    private final UnaryOperator<@Nullable Object> term;
    private final List<@Nullable Object> ahead = new ArrayList<>();
    private Cursor[] cursors = {};
    private int rowsLeft;

    private AssembledValues(FieldReader reader, FieldReader.Nested stored, UnaryOperator<@Nullable Object> term) {
        this.reader = reader;
        this.stored = stored;
        this.term = term;
    }

    /** Null for a field that is one stored column, or none. */
    static @Nullable AssembledValues of(FieldReader reader, UnaryOperator<@Nullable Object> term) {
        FieldReader whole = reader instanceof FieldReader.OfVariant variant ? variant.stored() : reader;
        return whole instanceof FieldReader.Nested nested ? new AssembledValues(reader, nested, term) : null;
    }

    void start(GroupScan.OpenGroup group, int row) {
        ahead.clear();
        rowsLeft = group.rows() - row;
        cursors = group.columns().stream().map(Cursor::new).toArray(Cursor[]::new);
        for (int i = stored.firstCursor(); i < stored.endCursor(); i++) {
            cursors[i].passOverRows(row);
        }
    }

    /** How many can be taken next: at least one, and not far over the budget. */
    int available(int budgetBytes) {
        for (long bytes = ahead.isEmpty() ? 0 : budgetBytes;
                bytes < budgetBytes && ahead.size() < MOST_AHEAD && rowsLeft > 0;
                rowsLeft--) {
            for (int i = stored.firstCursor(); i < stored.endCursor(); i++) {
                cursors[i].requireRowStart();
            }
            Object value = term.apply(reader.read(cursors));
            ahead.add(value);
            bytes += RowSize.ofValue(value);
        }
        return ahead.size();
    }

    void take(int rows, Consumer<@Nullable Object> consumer) {
        ahead.subList(0, rows).forEach(consumer);
        ahead.subList(0, rows).clear();
    }
}
