package io.tidemark.format.parquet.value;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.parquet.page.LittleEndian;
import java.util.UUID;

/** Sixteen bytes, the most significant first. */
final class UuidConversion implements Conversion {
    @Override
    public Object value(byte[] bytes, int start, int length) {
        return new UUID(half(bytes, start), half(bytes, start + Long.BYTES));
    }

    @Override
    public void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last) {
        keys.put128(half(bytes, start), half(bytes, start + Long.BYTES), last);
    }

    private static long half(byte[] bytes, int start) {
        return Long.reverseBytes(LittleEndian.getLong(bytes, start));
    }
}
