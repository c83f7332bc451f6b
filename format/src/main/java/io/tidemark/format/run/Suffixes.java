package io.tidemark.format.run;

import com.github.luben.zstd.Zstd;
import io.tidemark.format.parquet.page.Codecs;
import io.tidemark.format.sort.PaddedBytes;
import java.util.Objects;

/**
 * Stores what is left of byte strings without the prefix that each shares with the one before. Not safe to share.
 *
 * <pre>zstdLength:u32le suffixes    (zstdLength is 0 if they are plain)</pre>
 */
final class Suffixes {
    private static final int COMPRESS_FROM_BYTES = 512;
    private static final int ZSTD_LEVEL = 1;

    private byte[] buffer = {};

    /** How much {@link #read} will give. Throws unless the stored bytes bear the lengths out. */
    static int wholeBytes(byte[] source, int start, long[] sharedLengths, long[] suffixLengths, int count) {
        long total = 0;
        long suffixBytes = 0;
        for (int i = 0; i < count; i++) {
            total += sharedLengths[i] + suffixLengths[i];
            suffixBytes += suffixLengths[i];
        }
        int zstdLength = (int) Bits.getLong(source, start);
        int at = start + Integer.BYTES;
        Objects.checkFromIndexSize(at, zstdLength == 0 ? suffixBytes : zstdLength, source.length);
        if (sharedLengths[0] != 0
                || (zstdLength != 0 && Zstd.getFrameContentSize(source, at, zstdLength) != suffixBytes)) {
            throw new IllegalArgumentException("its keys have the wrong lengths");
        }
        return SortedEncoder.checkedKeyBytes(total, count);
    }

    /** Returns the position after them. */
    int write(byte[] suffixes, int length, boolean compress, byte[] target, int start) {
        int at = start + Integer.BYTES;
        if (compress && length >= COMPRESS_FROM_BYTES) {
            if (buffer.length < Codecs.zstdBound(length)) {
                buffer = new byte[Codecs.zstdBound(suffixes.length)];
            }
            int compressed = Codecs.compressZstd(ZSTD_LEVEL, suffixes, length, buffer);
            if (compressed < length) {
                Bits.putLong(target, start, compressed);
                System.arraycopy(buffer, 0, target, at, compressed);
                return at + compressed;
            }
        }
        Bits.putLong(target, start, 0);
        System.arraycopy(suffixes, 0, target, at, length);
        return at + length;
    }

    /** String {@code i} becomes {@code target[offsets[i], offsets[i + 1])}, which must be padded. Returns the position after them. */
    int read(
            byte[] source,
            int start,
            long[] sharedLengths,
            long[] suffixLengths,
            int count,
            byte[] target,
            int[] offsets) {
        int length = 0;
        for (int i = 0; i < count; i++) {
            length += (int) suffixLengths[i];
        }
        int zstdLength = (int) Bits.getLong(source, start);
        int stored = zstdLength == 0 ? length : zstdLength;
        int at = start + Integer.BYTES;
        byte[] suffixes = source;
        if (zstdLength != 0) {
            suffixes = decompress(source, at, zstdLength, length);
            at = 0;
        }
        int previous = 0;
        int end = 0;
        for (int i = 0; i < count; i++) {
            int shared = (int) sharedLengths[i];
            int suffix = (int) suffixLengths[i];
            PaddedBytes.copy(target, previous, target, end, shared);
            PaddedBytes.copy(suffixes, at, target, end + shared, suffix);
            at += suffix;
            previous = end;
            end += shared + suffix;
            offsets[i + 1] = end;
        }
        return start + Integer.BYTES + stored;
    }

    private byte[] decompress(byte[] bytes, int start, int frameLength, int length) {

        if (buffer.length - PaddedBytes.PADDING < length) {
            buffer = new byte[Math.addExact(length, PaddedBytes.PADDING)];
        }
        Codecs.decompressZstd(bytes, start, frameLength, buffer, length);
        return buffer;
    }
}
