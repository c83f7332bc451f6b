package io.tidemark.format.parquet.page;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.parquet.format.CompressionCodec;

/**
 * Snappy's usual compressors take 64 KB of input at a time, and refer to nothing outside it. So each such block can be
 * decompressed alone, once its bounds are known. The format does not promise this, and what breaks it throws here.
 */
final class SnappyBlocks {
    /** The most that those compressors make of a block. */
    static final int MAX_STORED_BYTES = 32 + PageBytes.BLOCK_BYTES + PageBytes.BLOCK_BYTES / 6;

    static final int MAX_PREAMBLE_BYTES = 5;

    private static final int LONGEST_LITERAL_IN_TAG = 60;

    private SnappyBlocks() {}

    /** The bytes that Snappy puts before all blocks: their decompressed size, as a varint. */
    static ByteBuffer putPreamble(ByteBuffer target, int size) {
        int rest = size;
        for (; rest >= 0x80; rest >>>= 7) {
            target.put((byte) (rest | 0x80));
        }
        return target.put((byte) rest);
    }

    /** How many of these bytes decompress to exactly {@code size}, going by their tags alone. */
    static int storedLength(ByteBuffer stored, int size) throws IOException {
        byte[] bytes = stored.array();
        int limit = stored.position() + Math.min(stored.remaining(), MAX_STORED_BYTES);
        long at = stored.position();
        long made = 0;
        while (made < size && at < limit) {
            int tag = bytes[(int) at++] & 0xFF;
            int kind = tag & 3;
            long length = (tag >>> 2) + 1;
            if (kind != 0) {
                // A copy, whose distance takes 1, 2 or 4 bytes.
                made += kind == 1 ? 4 + (tag >>> 2 & 7) : length;
                at += 1 << (kind - 1);
                continue;
            }
            if (length > LONGEST_LITERAL_IN_TAG) {
                int lengthBytes = (int) length - LONGEST_LITERAL_IN_TAG;
                length = LittleEndian.getUpTo8(bytes, (int) at, lengthBytes) + 1;
                at += lengthBytes;
            }
            made += length;
            at += length;
        }
        if (made != size || at > limit) {
            throw new IOException("it was not compressed in blocks");
        }
        return (int) at - stored.position();
    }

    /** @param scratch has room for a preamble and a stored block */
    static void decompress(ByteBuffer stored, byte[] scratch, byte[] target, int size) throws IOException {
        ByteBuffer alone = putPreamble(ByteBuffer.wrap(scratch), size).put(stored);
        Codecs.decompress(CompressionCodec.SNAPPY, alone.flip(), target, size);
    }
}
