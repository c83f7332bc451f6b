package io.tidemark.format.parquet.value;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.parquet.page.PlainValues;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Text and binary, whose keys are their stored bytes. */
enum BytesConversion implements Conversion {
    TEXT,
    BINARY;

    private static final char REPLACEMENT = '\uFFFD';

    @Override
    public Object value(byte[] bytes, int start, int length) {
        if (this == BINARY) {
            return Arrays.copyOfRange(bytes, start, start + length);
        }
        String text = new String(bytes, start, length, StandardCharsets.UTF_8);
        if (text.indexOf(REPLACEMENT) >= 0) {
            byte[] again = text.getBytes(StandardCharsets.UTF_8);
            if (!Arrays.equals(again, 0, again.length, bytes, start, start + length)) {
                throw new IllegalArgumentException("it is not UTF-8, so its column must be binary");
            }
        }
        return text;
    }

    @Override
    public void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last) {
        keys.putBytes(bytes, start, length, last);
    }

    @Override
    public void keys(PlainValues values, int from, int to, KeyBuffer keys, boolean last) {
        if (last && !values.fixedWidth() && from < to) {
            keys.putAll(values.bytes(), values.bounds(), Integer.BYTES, from, to);
        } else {
            Conversion.super.keys(values, from, to, keys, last);
        }
    }
}
