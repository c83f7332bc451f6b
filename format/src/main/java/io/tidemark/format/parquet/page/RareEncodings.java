package io.tidemark.format.parquet.page;

import io.tidemark.core.HighWater;
import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Physical;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.bitpacking.ByteBitPackingValuesReader;
import org.apache.parquet.column.values.bitpacking.Packer;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridEncoder;
import org.apache.parquet.format.Encoding;

/** Translates the other encodings into PLAIN and {@link Hybrid}, so that all else deals with only those two. */
final class RareEncodings {

    private static final int FIRST_SLAB_BYTES = 64;
    private static final int MAX_SLAB_BYTES = 1 << 20;

    private RareEncodings() {}

    static ByteBuffer toPlain(Leaf leaf, Encoding encoding, ByteBuffer data, int count, HighWater memory)
            throws IOException {
        Physical physical = leaf.physical();
        boolean bytes = physical == Physical.BYTE_ARRAY || physical == Physical.FIXED_LEN_BYTE_ARRAY;
        if (bytes && (encoding == Encoding.DELTA_BYTE_ARRAY || encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY)) {
            return DeltaEncodings.byteArrays(
                    stream(data), encoding == Encoding.DELTA_BYTE_ARRAY, leaf.width(), count, memory);
        }
        if (encoding == Encoding.DELTA_BINARY_PACKED && (physical == Physical.INT32 || physical == Physical.INT64)) {
            memory.reach(2L * Long.BYTES * count);
            return drain(DeltaEncodings.integers(stream(data), count), leaf.width(), count);
        }
        if (encoding == Encoding.BYTE_STREAM_SPLIT
                && leaf.width() > 0
                && data.remaining() == (long) leaf.width() * count) {
            return interleave(data, leaf.width(), count);
        }
        if (encoding == Encoding.RLE && physical == Physical.BOOLEAN) {
            return booleans(data, count);
        }
        throw new IllegalArgumentException("it does not hold " + count + " " + physical + " values as " + encoding);
    }

    static ByteBuffer bitPackedLevels(ByteBuffer data, int maxLevel, int count) throws IOException {
        ValuesReader reader = new ByteBitPackingValuesReader(maxLevel, Packer.BIG_ENDIAN);
        reader.initFromPage(count, stream(data));
        try (RunLengthBitPackingHybridEncoder hybrid = new RunLengthBitPackingHybridEncoder(
                Hybrid.bitWidth(maxLevel), FIRST_SLAB_BYTES, MAX_SLAB_BYTES, HeapByteBufferAllocator.getInstance())) {
            for (int i = 0; i < count; i++) {
                hybrid.writeInt(reader.readInteger());
            }
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            hybrid.toBytes().writeAllTo(bytes);
            return ByteBuffer.wrap(bytes.toByteArray());
        }
    }

    private static ByteBuffer drain(ValuesReader reader, int width, int count) {
        byte[] plain = new byte[count * width + Long.BYTES];
        for (int i = 0; i < count; i++) {
            LittleEndian.putLong(plain, i * width, reader.readLong());
        }
        return ByteBuffer.wrap(plain, 0, count * width);
    }

    private static ByteBuffer interleave(ByteBuffer streams, int width, int count) {
        byte[] plain = new byte[width * count];
        for (int place = 0; place < width; place++) {
            for (int i = 0; i < count; i++) {
                plain[i * width + place] = streams.get();
            }
        }
        return ByteBuffer.wrap(plain);
    }

    private static ByteBuffer booleans(ByteBuffer data, int count) {
        int[] bits = new int[count];
        Hybrid.decode(data.position(data.position() + Integer.BYTES), 1, bits, count, 1);
        byte[] plain = new byte[count];
        for (int i = 0; i < count; i++) {
            plain[i] = (byte) bits[i];
        }
        return ByteBuffer.wrap(plain);
    }

    private static ByteBufferInputStream stream(ByteBuffer data) {
        return ByteBufferInputStream.wrap(data.slice());
    }
}
