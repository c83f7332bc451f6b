package io.tidemark.format.parquet.value;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.parquet.page.PlainValues;

/** Turns one stored value, in PLAIN layout, into a table's value or key. Throws if the type cannot hold it exactly. */
public interface Conversion {
    Object value(byte[] bytes, int start, int length);

    /** Puts the same bytes as {@link KeyBuffer#put} would for {@link #value}, making no object for common types. */
    void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last);

    /** The same, but the key of a value that it cannot hold is that of the one which a reader would ask for, where that is known. */
    default Conversion rounding() {
        return this;
    }

    /** Whether a value's key in the last place is what {@link KeyBuffer#putPicked} makes of its stored bytes. */
    default boolean keepsBytes() {
        return false;
    }

    /** Puts and ends a key for each of the values from one index up to another. */
    default void keys(PlainValues values, int from, int to, KeyBuffer keys, boolean last) {
        for (int i = from; i < to; i++) {
            key(values.bytes(), values.start(i), values.length(i), keys, last);
            keys.endKey();
        }
    }
}
