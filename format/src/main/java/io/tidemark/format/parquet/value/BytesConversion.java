package io.tidemark.format.parquet.value;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.parquet.page.PlainValues;
import io.tidemark.format.schema.RawText;
import java.util.Arrays;

/** Text and binary, whose keys are their stored bytes. */
enum BytesConversion implements Conversion {
    TEXT,
    BINARY;

    @Override
    public Object value(byte[] bytes, int start, int length) {
        return this == BINARY
                ? Arrays.copyOfRange(bytes, start, start + length)
                : RawText.orString(bytes, start, length);
    }

    @Override
    public void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last) {
        keys.putBytes(bytes, start, length, last);
    }

    @Override
    public boolean keepsBytes() {
        return true;
    }

    @Override
    public void keys(PlainValues values, int from, int to, KeyBuffer keys, boolean last) {
        if (values.fixedWidth() || from == to) {
            Conversion.super.keys(values, from, to, keys, last);
        } else if (last) {
            keys.putAll(values.bytes(), values.bounds(), Integer.BYTES, from, to);
        } else {
            keys.putAllLeading(values.bytes(), values.bounds(), Integer.BYTES, from, to);
        }
    }
}
