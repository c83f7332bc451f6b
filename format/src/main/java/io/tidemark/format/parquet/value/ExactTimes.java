package io.tidemark.format.parquet.value;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.parquet.page.LittleEndian;

/** Fails on an INT96 time that would lose its nanoseconds. */
record ExactTimes(Conversion stored) implements Conversion {
    @Override
    public Object value(byte[] bytes, int start, int length) {
        IntegralConversion.timestampMicros(LittleEndian.getLong(bytes, start));
        return stored.value(bytes, start, length);
    }

    @Override
    public Conversion rounding() {
        return stored;
    }

    @Override
    public void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last) {
        IntegralConversion.timestampMicros(LittleEndian.getLong(bytes, start));
        stored.key(bytes, start, length, keys, last);
    }
}
