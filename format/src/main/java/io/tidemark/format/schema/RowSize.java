package io.tidemark.format.schema;

import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** About how many bytes of memory a row takes. */
public final class RowSize {
    private static final int VALUE_BYTES = 16;

    private RowSize() {}

    public static long of(Object[] row) {
        long bytes = 0;
        for (Object value : row) {
            bytes += ofValue(value);
        }
        return bytes;
    }

    public static long ofValue(@Nullable Object value) {
        if (value instanceof String text) {
            return VALUE_BYTES + text.length();
        }
        if (value instanceof RawText text) {
            return VALUE_BYTES + text.length();
        }
        if (value instanceof byte[] bytes) {
            return VALUE_BYTES + bytes.length;
        }
        if (value instanceof Collection<?> elements) {
            return VALUE_BYTES + elements.stream().mapToLong(RowSize::ofValue).sum();
        }
        return value instanceof Map<?, ?> map ? ofValue(map.keySet()) + ofValue(map.values()) : VALUE_BYTES;
    }
}
