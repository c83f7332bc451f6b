package io.tidemark.engine.lookup;

import org.jspecify.annotations.Nullable;

/**
 * A live row and its {@link Address}.
 *
 * @param entryKey in an answer that is in the index's order
 */
@SuppressWarnings("ArrayRecordComponent")
public record Row(long address, Object[] values, byte @Nullable [] entryKey) {
    public Row(long address, Object[] values) {
        this(address, values, null);
    }
}
