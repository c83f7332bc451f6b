package io.tidemark.format.parquet.page;

import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Physical;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.bytes.LittleEndianDataOutputStream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.bitpacking.ByteBitPackingValuesReader;
import org.apache.parquet.column.values.bitpacking.Packer;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridEncoder;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type.Repetition;

/** Has parquet-java translate the delta, split and bit-packed encodings into the two that the lean reader knows. */
final class RareEncodings {
    private static final int MAX_DELTA_BLOCK_VALUES = 1 << 20;
    private static final int FIRST_SLAB_BYTES = 64;
    private static final int MAX_SLAB_BYTES = 1 << 20;

    private RareEncodings() {}

    static ByteBuffer toPlain(Leaf leaf, Encoding encoding, ByteBuffer data, int count) throws IOException {
        if (encoding == Encoding.BIT_PACKED || (encoding == Encoding.RLE && leaf.physical() != Physical.BOOLEAN)) {
            throw new IllegalArgumentException(leaf.physical() + " values cannot be " + encoding);
        }
        if (encoding.name().startsWith("DELTA")) {
            checkDeltaHeader(stream(data), count);
        }
        PrimitiveType type = new PrimitiveType(
                Repetition.REQUIRED,
                PrimitiveType.PrimitiveTypeName.valueOf(javaName(leaf.physical())),
                leaf.width(),
                "value");
        ValuesReader reader = org.apache.parquet.column.Encoding.valueOf(encoding.name())
                .getValuesReader(new ColumnDescriptor(new String[] {"value"}, type, 0, 0), ValuesType.VALUES);
        reader.initFromPage(count, stream(data));
        ByteArrayOutputStream plain = new ByteArrayOutputStream();
        LittleEndianDataOutputStream out = new LittleEndianDataOutputStream(plain);
        for (int i = 0; i < count; i++) {
            switch (leaf.physical()) {
                case BOOLEAN -> out.writeBoolean(reader.readBoolean());
                case INT32 -> out.writeInt(reader.readInteger());
                case INT64 -> out.writeLong(reader.readLong());
                case FLOAT -> out.writeFloat(reader.readFloat());
                case DOUBLE -> out.writeDouble(reader.readDouble());
                case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 -> write(reader.readBytes(), leaf.width(), out);
            }
        }
        return ByteBuffer.wrap(plain.toByteArray());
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

    /** parquet-java allocates whatever these numbers say. */
    private static void checkDeltaHeader(InputStream in, int count) throws IOException {
        int blockValues = BytesUtils.readUnsignedVarInt(in);
        int miniBlocks = BytesUtils.readUnsignedVarInt(in);
        int values = BytesUtils.readUnsignedVarInt(in);
        if (blockValues > MAX_DELTA_BLOCK_VALUES || miniBlocks <= 0 || miniBlocks > blockValues || values != count) {
            throw new IllegalArgumentException("its delta header does not fit it");
        }
    }

    private static void write(Binary value, int width, LittleEndianDataOutputStream out) throws IOException {
        if (width == 0) {
            out.writeInt(value.length());
        } else if (value.length() != width) {
            throw new IllegalArgumentException("a value is not " + width + " bytes long");
        }
        value.writeTo((OutputStream) out);
    }

    private static String javaName(Physical physical) {
        return physical == Physical.BYTE_ARRAY ? "BINARY" : physical.name();
    }

    private static ByteBufferInputStream stream(ByteBuffer data) {
        return ByteBufferInputStream.wrap(data.slice());
    }
}
