package io.tidemark.format.run;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.schema.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where a covering index's entries divide into fields. It only helps to store them well: readers join the fields, and need no shape.
 *
 * @param widths of a present value of each field but the last, or {@link #TERMINATED}
 */
public record EntryShape(List<Integer> widths) {

    static final int TERMINATED = 0;

    /** Null if the index's entries are stored whole. */
    public static @Nullable EntryShape of(IndexSpec index) {
        if (index.carried().isEmpty()) {
            return null;
        }
        List<Integer> widths = new ArrayList<>(List.of(TERMINATED));
        index.carried().subList(0, index.carried().size() - 1).forEach(column -> widths.add(widthOf(column.type())));
        return new EntryShape(widths);
    }

    private static int widthOf(Type type) {
        KeyBuffer sample = new KeyBuffer();
        if (type instanceof Type.Decimal decimal) {
            sample.putUnscaled(decimal, 0, false);
        } else if (type instanceof Type.Primitive primitive) {
            switch (primitive) {
                case STRING, BINARY -> {}
                case BOOLEAN -> sample.putBoolean(false, false);
                case INT, FLOAT, DATE -> sample.putInt(0, false);
                case LONG, DOUBLE, TIMESTAMP, TIMESTAMPTZ -> sample.putLong(0, false);
                case UUID -> sample.put128(0, 0, false);
            }
        }
        return sample.sizeInBytes();
    }
}
