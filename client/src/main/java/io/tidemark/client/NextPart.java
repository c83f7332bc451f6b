package io.tidemark.client;

import io.tidemark.format.text.Lookahead;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows of a long input that make up its next part. */
final class NextPart extends Lookahead<Object[]> {
    private static final int MAX_ROWS = 1 << 20;
    private static final int FIXED_VALUE_BYTES = 8;

    private final Iterator<Object[]> input;
    private long bytesLeft;
    private int rowsLeft = MAX_ROWS;

    NextPart(Iterator<Object[]> input, long bytes) {
        this.input = input;
        this.bytesLeft = bytes;
    }

    @Override
    protected Object @Nullable [] read() {
        if (rowsLeft == 0 || bytesLeft <= 0 || !input.hasNext()) {
            return null;
        }
        Object[] row = input.next();
        rowsLeft--;
        for (Object value : row) {
            bytesLeft -= sizeOf(value);
        }
        return row;
    }

    private static long sizeOf(@Nullable Object value) {
        if (value instanceof String text) {
            return text.length();
        }
        if (value instanceof byte[] bytes) {
            return bytes.length;
        }
        if (value instanceof Collection<?> elements) {
            return elements.stream().mapToLong(NextPart::sizeOf).sum();
        }
        return value instanceof Map<?, ?> map ? sizeOf(map.keySet()) + sizeOf(map.values()) : FIXED_VALUE_BYTES;
    }
}
