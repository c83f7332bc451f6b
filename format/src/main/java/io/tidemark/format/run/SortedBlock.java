package io.tidemark.format.run;

import com.github.luben.zstd.Zstd;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.parquet.page.Codecs;
import io.tidemark.format.sort.PaddedBytes;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what {@link SortedEncoder} writes. Key {@code k} has entries {@code firstEntries[k]} up to the next key's. */
final class SortedBlock extends Block {
    byte[] keyBytes = {};
    int[] keyOffsets = {0};
    int[] firstEntries = {0};
    int keys;

    private final Streams streams;
    private int walkedKey;

    /** A block's parts, while it is being decoded. */
    private static final class Streams {
        long[] sharedLengths = {};
        long[] suffixLengths = {};
        long[] entriesLessOne = {};
        long[] gaps = {};
        byte[] suffixes = {};
    }

    SortedBlock() {
        this(new Streams());
    }

    private SortedBlock(Streams streams) {
        this.streams = streams;
    }

    @Override
    Block sibling() {
        return new SortedBlock(streams);
    }

    @Override
    void clear() {
        super.clear();
        keys = 0;
        walkedKey = 0;
    }

    @Override
    void decode(byte[] bytes, int start, int entries, Cut from, @Nullable Cut to) {
        keys = Objects.checkIndex((int) Bits.getLong(bytes, start) & 0xFFFF, entries + 1);
        size = entries;
        walkedKey = 0;
        reserve();
        int at = Bits.readStream(bytes, start + Short.BYTES, streams.sharedLengths, 0, keys);
        at = Bits.readStream(bytes, at, streams.suffixLengths, 0, keys);
        at = Bits.readStream(bytes, at, streams.entriesLessOne, 0, keys);
        at = Bits.readStream(bytes, at, streams.gaps, 0, size);
        decodeOrdinals(streams.entriesLessOne, streams.gaps);
        decodeKeys(bytes, at, streams.sharedLengths, streams.suffixLengths);
    }

    private void reserve() {
        int capacity = Math.min(MAX_ENTRIES, keys + keys / 4);
        if (streams.sharedLengths.length < keys) {
            streams.sharedLengths = new long[capacity];
            streams.suffixLengths = new long[capacity];
            streams.entriesLessOne = new long[capacity];
        }
        if (keyOffsets.length <= keys) {
            keyOffsets = new int[capacity + 1];
            firstEntries = new int[capacity + 1];
        }
        if (streams.gaps.length < size) {
            streams.gaps = new long[size];
        }
        if (ordinals.length < size) {
            ordinals = new long[size];
        }
    }

    private void decodeOrdinals(long[] entriesLessOne, long[] gaps) {
        // One pass with no branch on where keys end: each key's first entry is marked, and resets the sum.
        Arrays.fill(ordinals, 0, size, -1);
        int entry = 0;
        for (int key = 0; key < keys; key++) {
            firstEntries[key] = entry;
            ordinals[entry] = 0;
            entry += 1 + (int) Objects.checkIndex(entriesLessOne[key], size);
        }
        if (entry != size) {
            throw new IllegalArgumentException("its keys have " + entry + " entries, not " + size);
        }
        firstEntries[keys] = size;
        long ordinal = 0;
        for (int i = 0; i < size; i++) {
            ordinal = (ordinal & ordinals[i]) + gaps[i];
            ordinals[i] = ordinal;
        }
    }

    private void decodeKeys(byte[] bytes, int start, long[] sharedLengths, long[] suffixLengths) {
        long total = 0;
        long suffixBytes = 0;
        for (int key = 0; key < keys; key++) {
            total += sharedLengths[key] + suffixLengths[key];
            suffixBytes += suffixLengths[key];
        }
        if (total > (keys > 1 ? SortedEncoder.MAX_KEY_BYTES_PER_BLOCK : suffixBytes)) {
            throw new IllegalArgumentException("its keys take " + total + " bytes");
        }
        int zstdLength = (int) Bits.getLong(bytes, start);
        int at = start + Integer.BYTES;
        Objects.checkFromIndexSize(at, zstdLength == 0 ? suffixBytes : zstdLength, bytes.length);
        byte[] suffixes = bytes;
        if (zstdLength != 0) {
            suffixes = decompress(bytes, at, zstdLength, Math.toIntExact(suffixBytes));
            at = 0;
        }
        if (keyBytes.length < total + PaddedBytes.PADDING) {
            keyBytes = new byte[(int) (total + total / 4) + PaddedBytes.PADDING];
        }
        int previous = 0;
        int end = 0;
        for (int key = 0; key < keys; key++) {
            int shared = (int) sharedLengths[key];
            int suffix = (int) suffixLengths[key];
            PaddedBytes.copy(keyBytes, previous, keyBytes, end, shared);
            PaddedBytes.copy(suffixes, at, keyBytes, end + shared, suffix);
            at += suffix;
            previous = end;
            end += shared + suffix;
            keyOffsets[key + 1] = end;
        }
    }

    private byte[] decompress(byte[] bytes, int start, int frameLength, int length) {
        if (Zstd.getFrameContentSize(bytes, start, frameLength) != length) {
            throw new IllegalArgumentException("its compressed keys have the wrong length");
        }
        if (streams.suffixes.length - PaddedBytes.PADDING < length) {
            streams.suffixes = new byte[Math.addExact(length, PaddedBytes.PADDING)];
        }
        Codecs.decompressZstd(bytes, start, frameLength, streams.suffixes, length);
        return streams.suffixes;
    }

    @Override
    int rank(Cut cut) {
        return rankAt(Search.first(0, keys, key -> compareKey(key, cut) >= 0), cut);
    }

    @Override
    int rankFrom(int next, Cut cut) {
        return rankAt(Search.firstByWalking(walkTo(next), keys, key -> compareKey(key, cut) >= 0), cut);
    }

    /** @param key the first that is not below the cut's */
    private int rankAt(int key, Cut cut) {
        return key < keys && compareKey(key, cut) == 0
                ? rankInKey(firstEntries[key], firstEntries[key + 1], cut)
                : firstEntries[key];
    }

    private int compareKey(int key, Cut cut) {
        return Arrays.compareUnsigned(keyBytes, keyOffsets[key], keyOffsets[key + 1], cut.key(), 0, cut.key().length);
    }

    /** The key of an entry that is not before the last one asked for. */
    int walkTo(int entry) {
        walkedKey = Search.firstByWalking(walkedKey, keys, key -> firstEntries[key + 1] > entry);
        return walkedKey;
    }

    @Override
    long keyHash(int entry) {
        int key = Search.first(0, keys, candidate -> firstEntries[candidate + 1] > entry);
        return KeyHash.of(keyBytes, keyOffsets[key], keyOffsets[key + 1]);
    }

    @Override
    void removeDropped() {
        int keptKeys = 0;
        int kept = 0;
        int entry = 0;
        int keyStart = 0;
        for (int key = 0; key < keys; key++) {
            int keyEnd = keyOffsets[key + 1];
            for (; entry < firstEntries[key + 1]; entry++) {
                long ordinal = ordinals[entry];
                ordinals[kept] = ordinal;
                kept += (int) (~ordinal >>> 63);
            }
            if (kept > firstEntries[keptKeys]) {
                System.arraycopy(keyBytes, keyStart, keyBytes, keyOffsets[keptKeys], keyEnd - keyStart);
                keyOffsets[keptKeys + 1] = keyOffsets[keptKeys] + keyEnd - keyStart;
                firstEntries[++keptKeys] = kept;
            }
            keyStart = keyEnd;
        }
        keys = keptKeys;
        size = kept;
    }
}
