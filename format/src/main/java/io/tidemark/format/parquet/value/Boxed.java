package io.tidemark.format.parquet.value;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.schema.Type;

/** A conversion that reaches the key through the value, for types too rare to deserve better. */
record Boxed(Type type, Decoder decoder) implements Conversion {
    interface Decoder {
        Object decode(byte[] bytes, int start, int length);
    }

    @Override
    public Object value(byte[] bytes, int start, int length) {
        return decoder.decode(bytes, start, length);
    }

    @Override
    public void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last) {
        keys.put(type, value(bytes, start, length), last);
    }
}
