package io.tidemark.format.parquet.value;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.parquet.page.LittleEndian;

/** Fails on the number that fastparquet stores for a missing time or duration where it writes no nulls. */
record MissingTimes(Conversion stored) implements Conversion {
    @Override
    public Object value(byte[] bytes, int start, int length) {
        if (LittleEndian.getLong(bytes, start) == Long.MIN_VALUE) {
            throw new IllegalArgumentException(
                    "it is the NaT of pandas, stored as a number. Write the file with has_nulls=True");
        }
        return stored.value(bytes, start, length);
    }

    /** It was meant as null. */
    @Override
    public Conversion rounding() {
        return new Conversion() {
            @Override
            public Object value(byte[] bytes, int start, int length) {
                return MissingTimes.this.value(bytes, start, length);
            }

            @Override
            public void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last) {
                if (LittleEndian.getLong(bytes, start) == Long.MIN_VALUE) {
                    keys.putNull(last);
                } else {
                    stored.rounding().key(bytes, start, length, keys, last);
                }
            }
        };
    }

    @Override
    public void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last) {
        value(bytes, start, length);
        stored.key(bytes, start, length, keys, last);
    }
}
