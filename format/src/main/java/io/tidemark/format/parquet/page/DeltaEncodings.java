package io.tidemark.format.parquet.page;

import io.tidemark.core.HighWater;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;

/** parquet-java's delta readers allocate whatever a page says, so the sizes are checked before it sees them. */
final class DeltaEncodings {
    private static final int MAX_BLOCK_VALUES = 1 << 20;

    private DeltaEncodings() {}

    /** Consumes one DELTA_BINARY_PACKED sequence. */
    static ValuesReader integers(ByteBufferInputStream in, int count) throws IOException {
        in.mark(Integer.MAX_VALUE);
        int blockValues = BytesUtils.readUnsignedVarInt(in);
        int miniBlocks = BytesUtils.readUnsignedVarInt(in);
        int values = BytesUtils.readUnsignedVarInt(in);
        in.reset();
        if (blockValues > MAX_BLOCK_VALUES || miniBlocks <= 0 || miniBlocks > blockValues || values != count) {
            throw new IllegalArgumentException("its delta header does not fit it");
        }
        ValuesReader reader = new DeltaBinaryPackingValuesReader();
        reader.initFromPage(count, in);
        return reader;
    }

    /** DELTA_BYTE_ARRAY, where a value shares a prefix with the one before, or else DELTA_LENGTH_BYTE_ARRAY. */
    static ByteBuffer byteArrays(
            ByteBufferInputStream in, boolean sharesPrefixes, int width, int count, HighWater memory)
            throws IOException {
        long lengthBytes = 3L * Long.BYTES * count;
        memory.reach(lengthBytes);
        int[] prefixes = sharesPrefixes ? lengths(in, count) : new int[count];
        int[] suffixes = lengths(in, count);
        int size = plainSize(prefixes, suffixes, width, in.available());
        ByteBuffer plain = memory.reach(lengthBytes + size, () -> ByteBuffer.allocate(size))
                .order(ByteOrder.LITTLE_ENDIAN);
        int previous = 0;
        for (int i = 0; i < count; i++) {
            if (width == 0) {
                plain.putInt(prefixes[i] + suffixes[i]);
            }
            int start = plain.position();
            plain.put(plain.array(), previous, prefixes[i]).put(in.slice(suffixes[i]));
            previous = start;
        }
        return plain.flip();
    }

    private static int[] lengths(ByteBufferInputStream in, int count) throws IOException {
        ValuesReader reader = integers(in, count);
        int[] lengths = new int[count];
        Arrays.setAll(lengths, i -> reader.readInteger());
        return lengths;
    }

    private static int plainSize(int[] prefixes, int[] suffixes, int width, int suffixBytes) {
        long size = 0;
        int unclaimed = suffixBytes;
        int length = 0;
        for (int i = 0; i < prefixes.length; i++) {
            boolean fits = prefixes[i] >= 0 && prefixes[i] <= length && suffixes[i] >= 0 && suffixes[i] <= unclaimed;
            length = prefixes[i] + suffixes[i];
            unclaimed -= suffixes[i];
            size += width == 0 ? Integer.BYTES + length : length;
            if (!fits || (width > 0 && length != width) || size > Page.MAX_BYTES) {
                throw new IllegalArgumentException("the length of a value does not fit it");
            }
        }
        return (int) size;
    }
}
