package io.tidemark.format.parquet.value;

import io.tidemark.format.key.KeyBuffer;

/** Turns one stored value, in PLAIN layout, into a table's value or key. Throws if the type cannot hold it exactly. */
public interface Conversion {
    Object value(byte[] bytes, int start, int length);

    /** Puts the same bytes as {@link KeyBuffer#put} would for {@link #value}, making no object for common types. */
    void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last);
}
