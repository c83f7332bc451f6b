package io.tidemark.format.tail;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.format.key.HashList;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.parquet.page.Codecs;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The record keys of one part, in row order. Hashes come first, so that a server can take a commit into its tail
 * without reading the keys, and later read only the block that confirms a hit. Integers are little-endian.
 *
 * <pre>
 * keySet    = hashes directory block*
 * hashes    = see {@link HashList}
 * directory = envelope "TMKD" (end:u64 * blocks)      each block's end, from the start of the first block
 * block     = envelope "TMKB" (plainLength:u32 keys)  keys are one zstd frame if shorter than plainLength
 * keys      = length:u32 * n, bytes * n               n is 256, or less in the last block
 * </pre>
 */
final class KeySetFormat {
    static final Envelope DIRECTORY = new Envelope("TMKD", 1);
    static final int KEYS_PER_BLOCK = 256;

    private static final Envelope BLOCK = new Envelope("TMKB", 1);
    private static final int LEAST_BYTES_TO_COMPRESS = 512;

    private KeySetFormat() {}

    static int blocks(int keys) {
        return (int) ((keys + (long) KEYS_PER_BLOCK - 1) / KEYS_PER_BLOCK);
    }

    static long hashesLength(int keys) {
        return HashList.length(keys);
    }

    static long directoryLength(int keys) {
        return Envelope.OVERHEAD_BYTES + (long) blocks(keys) * Long.BYTES;
    }

    static ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    static byte[] sealBlock(KeyBatch keys) {
        int[] offsets = keys.offsets();
        ByteBuffer plain = allocate(keys.count() * Integer.BYTES + offsets[keys.count()]);
        for (int i = 0; i < keys.count(); i++) {
            plain.putInt(offsets[i + 1] - offsets[i]);
        }
        byte[] stored = plain.put(keys.bytes(), 0, offsets[keys.count()]).array();
        if (stored.length >= LEAST_BYTES_TO_COMPRESS) {
            byte[] compressed = new byte[Codecs.zstdBound(stored.length)];
            int length = Codecs.compressZstd(1, stored, stored.length, compressed);
            stored = length < stored.length ? Arrays.copyOf(compressed, length) : stored;
        }
        return BLOCK.seal(allocate(Integer.BYTES + stored.length)
                .putInt(plain.capacity())
                .put(stored)
                .array());
    }

    static void checkBlock(byte[] sealed, String location) {
        BLOCK.open(sealed, location);
    }

    static KeyBatch openBlock(byte[] sealed, int count, String location) {
        ByteBuffer body = BLOCK.open(sealed, location);
        int plainLength = body.remaining() < Integer.BYTES ? -1 : body.getInt();
        if (plainLength < Math.max(count * Integer.BYTES, body.remaining())) {
            throw new DamagedObjectException(location, "a block of keys is too short");
        }
        byte[] plain = new byte[body.remaining()];
        body.get(plain);
        if (plain.length < plainLength) {
            plain = decompress(plain, plainLength, location);
        }
        ByteBuffer lengths = ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
        int[] offsets = new int[count + 1];
        offsets[0] = count * Integer.BYTES;
        for (int i = 0; i < count; i++) {
            int length = lengths.getInt();
            if (length < 0 || length > plain.length - offsets[i]) {
                throw new DamagedObjectException(location, "a key runs past its block");
            }
            offsets[i + 1] = offsets[i] + length;
        }
        return new KeyBatch(plain, offsets, count);
    }

    private static byte[] decompress(byte[] frame, int plainLength, String location) {
        try {
            if (Zstd.getFrameContentSize(frame) != plainLength) {
                throw new DamagedObjectException(location, "a block of keys has the wrong length");
            }
            return Zstd.decompress(frame, plainLength);
        } catch (ZstdException e) {
            throw new DamagedObjectException(location, "a block of keys does not decompress", e);
        }
    }

    /** What a digested key set holds in place of a key. */
    static byte[] digestOf(byte[] bytes, int start, int end) {
        return bytesOf(KeyDigest.of(bytes, start, end));
    }

    static byte[] bytesOf(KeyDigest digest) {
        return ByteBuffer.allocate(KeyDigest.BYTES)
                .putLong(digest.high())
                .putLong(digest.low())
                .array();
    }

    static KeyDigest digestAt(byte[] bytes, int start) {
        ByteBuffer stored = ByteBuffer.wrap(bytes, start, KeyDigest.BYTES);
        return new KeyDigest(stored.getLong(), stored.getLong());
    }
}
