package io.tidemark.format.text;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Values;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the columns that a file's names mean, forgiving letter case and surrounding spaces. */
final class ColumnNames {
    private static final int AMBIGUOUS = -1;

    private final List<Column> columns;
    private final Map<String, Integer> exact = new HashMap<>();
    private final Map<String, Integer> loose = new HashMap<>();

    ColumnNames(List<Column> columns) {
        this.columns = columns;
        for (int i = 0; i < columns.size(); i++) {
            exact.put(columns.get(i).name(), i);
            loose.merge(loosen(columns.get(i).name()), i, (first, second) -> AMBIGUOUS);
        }
    }

    /** The column's position, which is added to {@code seen}. Throws {@code invalid} if it was already there. */
    int claim(String name, BitSet seen) {
        Integer position = exact.get(name);
        if (position == null) {
            position = loose.get(loosen(name));
        }
        if (position == null || position == AMBIGUOUS) {
            throw ErrorCode.INVALID.error("Unknown column '" + Values.abbreviate(name) + "'. Expected "
                    + columns.stream().map(Column::name).collect(Collectors.joining(", ")));
        }
        if (seen.get(position)) {
            throw ErrorCode.INVALID.error("Column '" + columns.get(position).name() + "' is given twice");
        }
        seen.set(position);
        return position;
    }

    boolean has(String name) {
        return loose.containsKey(loosen(name));
    }

    void requireAll(BitSet seen) {
        for (int i = seen.nextClearBit(0); i < columns.size(); i = seen.nextClearBit(i + 1)) {
            if (columns.get(i).required()) {
                throw ErrorCode.INVALID.error(
                        "Required column '" + columns.get(i).name() + "' is missing");
            }
        }
    }

    private static String loosen(String name) {
        return name.strip().toLowerCase(Locale.ROOT);
    }
}
