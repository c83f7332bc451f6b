package io.tidemark.simulation.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The documented order and equality of values, stated without the product's key encoding. */
public final class Cells {
    private Cells() {}

    @SuppressWarnings("unchecked")
    static int compare(Object one, Object other) {
        return switch (one) {
            case String text ->
                Arrays.compare(
                        text.codePoints().toArray(),
                        ((String) other).codePoints().toArray());
            // Adding zero turns -0 into 0, and every NaN is the same to Double.compare.
            case Double number -> Double.compare(number + 0.0, (Double) other + 0.0);
            default -> ((Comparable<Object>) one).compareTo(other);
        };
    }

    /** No comparison matches null. */
    static boolean equal(List<@Nullable Object> one, List<@Nullable Object> other) {
        for (int i = 0; i < one.size(); i++) {
            if (!(one.get(i) instanceof Object mine
                    && other.get(i) instanceof Object theirs
                    && compare(mine, theirs) == 0)) {
                return false;
            }
        }
        return true;
    }

    /** A row without its last nulls, so that it stays the same when columns are added. */
    public static List<@Nullable Object> row(@Nullable Object[] values) {
        int length = values.length;
        while (length > 0 && values[length - 1] == null) {
            length--;
        }
        return Arrays.asList(Arrays.copyOf(values, length));
    }

    static List<@Nullable Object> pick(List<@Nullable Object> row, List<Integer> positions) {
        List<@Nullable Object> picked = new ArrayList<>();
        positions.forEach(position -> picked.add(position < row.size() ? row.get(position) : null));
        return picked;
    }
}
