package io.tidemark.format.parquet.page;

import java.nio.ByteBuffer;

/** Values of any physical type as slices of one array, in PLAIN layout, except that a boolean takes a whole byte. */
public final class PlainValues {
    private static final byte[] NO_BYTES = {};
    private static final int[] NO_ENDS = {};

    private byte[] bytes = NO_BYTES;
    private int[] ends = NO_ENDS;
    private int base;
    private int width;
    private int count;

    public byte[] bytes() {
        return bytes;
    }

    public int count() {
        return count;
    }

    public int start(int index) {
        return width > 0 ? base + index * width : ends[index] + Integer.BYTES;
    }

    public int length(int index) {
        return width > 0 ? width : ends[index + 1] - ends[index] - Integer.BYTES;
    }

    public boolean fixedWidth() {
        return width > 0;
    }

    /** Unless the width is fixed, value {@code i} is its 4-byte length and its bytes, from bound {@code i} to the next. */
    public int[] bounds() {
        return ends;
    }

    public long sizeInBytes() {
        return bytes.length + (long) ends.length * Integer.BYTES;
    }

    /** Points at the values, with no copy, after checking that they are all there. */
    public void wrap(ByteBuffer data, int valueWidth, int valueCount) {
        if ((long) valueCount * (valueWidth > 0 ? valueWidth : Integer.BYTES) > data.remaining()) {
            throw new IllegalArgumentException("it is too short for " + valueCount + " values");
        }
        bytes = data.array();
        base = data.position();
        width = valueWidth;
        count = valueCount;
        if (width == 0) {
            findEnds(data.limit());
        }
    }

    private void findEnds(int limit) {
        if (ends.length <= count) {
            ends = new int[Page.withHeadroom(count)];
        }
        int end = base;
        ends[0] = end;
        for (int i = 1; i <= count; i++) {
            int length = LittleEndian.getInt(bytes, end);
            end += Integer.BYTES;
            if (length < 0 || length > limit - end) {
                throw new IllegalArgumentException("a value runs past its end");
            }
            end += length;
            ends[i] = end;
        }
    }
}
