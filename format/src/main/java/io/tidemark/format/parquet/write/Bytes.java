package io.tidemark.format.parquet.write;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.parquet.page.LittleEndian;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growing array of little-endian bytes. */
final class Bytes {
    private static final int MAX_BYTES = 1 << 29;

    private byte[] array = new byte[64];
    private int size;

    byte[] array() {
        return array;
    }

    int size() {
        return size;
    }

    ByteBuffer view() {
        return ByteBuffer.wrap(array, 0, size);
    }

    void truncate(int newSize) {
        size = newSize;
    }

    /** Appends the lowest {@code width} bytes. */
    void putNumber(long value, int width) {
        reserve(Long.BYTES);
        LittleEndian.putLong(array, size, value);
        size += width;
    }

    void putVarint(int value) {
        int rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            putNumber(rest | 0x80, 1);
        }
        putNumber(rest, 1);
    }

    void put(byte[] source, int start, int length) {
        reserve(length);
        System.arraycopy(source, start, array, size, length);
        size += length;
    }

    /** Appends the lowest {@code bitWidth} bits of each value, the first in the lowest bits, padded to a byte. */
    void putBits(int[] values, int count, int bitWidth) {
        long word = 0;
        int held = 0;
        for (int i = 0; i < count; i++) {
            word |= (long) values[i] << held;
            held += bitWidth;
            if (held >= Integer.SIZE) {
                putNumber(word, Integer.BYTES);
                word >>>= Integer.SIZE;
                held -= Integer.SIZE;
            }
        }
        putNumber(word, (held + 7) / 8);
    }

    /** Appends one run of the {@link Hybrid} encoding. Finding shorter runs is left to the compressor. */
    void putRun(int[] values, int count, int bitWidth) {
        if (Arrays.equals(values, 0, count - 1, values, 1, count)) {
            putVarint(count << 1);
            putNumber(values[0], (bitWidth + 7) / 8);
            return;
        }
        int groups = (count + 7) / 8;
        putVarint(groups << 1 | 1);
        int end = size + groups * bitWidth;
        putBits(values, count, bitWidth);
        while (size < end) {
            putNumber(0, 1);
        }
    }

    private void reserve(int more) {
        if (more > array.length - size) {
            if (more > MAX_BYTES - size) {
                throw ErrorCode.TOO_LARGE.error("Cannot write more than 512 MB to one column of one row");
            }
            array = Arrays.copyOf(array, Math.min(MAX_BYTES, Math.max(size + more, 2 * array.length)));
        }
    }
}
