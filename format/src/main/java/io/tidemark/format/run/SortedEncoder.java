package io.tidemark.format.run;

import io.tidemark.format.sort.PaddedBytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts ordered keys and their ordinals into blocks. A key is stored once in a block, without the prefix that it shares
 * with the key before it. Its first ordinal is stored as a gap from zero.
 *
 * <pre>
 * block = keys:u16le sharedLengths:stream suffixLengths:stream entriesLessOne:stream ordinalGaps:stream
 *         zstdLength:u32le suffixes zero:16    (zstdLength is 0 if the suffixes are plain; see {@link Bits})
 *       | (keys + 8000 hex):u16le entriesLessOne:stream ordinalGaps:stream fields zero:16    (see {@link FieldCodec})
 * </pre>
 */
final class SortedEncoder implements BlockEncoder {
    static final int BY_FIELD = 0x8000;

    private static final int MAX_KEY_BYTES_PER_BLOCK = 32 * 1024;
    // Each field has some bytes of its own in a block, which more keys share.
    private static final int MAX_KEY_BYTES_BY_FIELD = 64 * 1024;

    // Below this, the ordinals outweigh the keys, and compression costs more time than it saves space.
    private static final int COMPRESS_FROM_BYTES_PER_ENTRY = 4;

    private final BlockSink sink;
    private final int mostEntries;
    private int blockEntries;
    private final boolean compress;
    private final @Nullable EntryShape shape;
    private final int mostKeyBytes;
    private FieldCodec.Trials trials;

    // The present key is read where the caller has it, since a copy would stall the comparison that follows.
    private byte[] keySource = {};
    private int keyStart;
    private byte[] ownKey = {};
    private int keyLength = -1;
    private long previousOrdinal;

    private Cut floor = Cut.START;
    private long[] sharedLengths = {};
    private long[] suffixLengths = {};
    private long[] firstEntries = {};
    private int keys;
    private int keyBytes;
    private byte[] suffixes = {};
    private int suffixBytes;
    private long[] gaps = {};
    private int size;
    private final Suffixes stored = new Suffixes();
    private int[] keyEnds = {};
    private byte[] bytes = {};

    SortedEncoder(BlockSink sink, RunLimits limits, boolean compress) {
        this.sink = sink;
        this.mostEntries = limits.blockEntries();
        this.blockEntries = mostEntries;
        this.compress = compress;
        this.trials = new FieldCodec.Trials(compress);
        this.shape = limits.shape();
        this.mostKeyBytes = shape == null ? MAX_KEY_BYTES_PER_BLOCK : MAX_KEY_BYTES_BY_FIELD;
    }

    /** Throws if no block has that many. */
    static int checkedKeyBytes(long total, int keys) {
        if (total < 0 || (keys > 1 && total > MAX_KEY_BYTES_BY_FIELD)) {
            throw new IllegalArgumentException("its keys take " + total + " bytes");
        }
        return Math.toIntExact(total);
    }

    /**
     * Sets the key of the ordinals that follow, of which there must be at least one. Takes {@link PaddedBytes}, which
     * must stay as they are until {@link #releaseSource}.
     */
    void key(byte[] source, int start, int end) {
        int length = end - start;
        boolean firstEver = keyLength < 0;
        int shared =
                firstEver ? 0 : PaddedBytes.shared(keySource, keyStart, source, start, Math.min(length, keyLength));
        if (shared == length && length == keyLength) {
            return;
        }
        if (size == blockEntries || keyBytes + length > mostKeyBytes) {
            flush();
        }
        // Storing a reference costs the collector's barrier.
        if (keySource != source) {
            keySource = source;
        }
        keyStart = start;
        keyLength = length;
        if (size == 0) {
            floor = cutAtKey(firstEver ? length : shared + 1, 0);
            shared = 0;
        }
        storeKey(shape == null ? shared : 0);
    }

    /** Copies the present key, so that the caller may reuse the bytes that it came from. */
    void releaseSource() {
        if (keyLength < 0 || keySource == ownKey) {
            return;
        }
        if (ownKey.length < keyLength + PaddedBytes.PADDING) {
            ownKey = new byte[2 * keyLength + PaddedBytes.PADDING];
        }
        System.arraycopy(keySource, keyStart, ownKey, 0, keyLength);
        keySource = ownKey;
        keyStart = 0;
    }

    private Cut cutAtKey(int length, long ordinal) {
        return new Cut(Arrays.copyOfRange(keySource, keyStart, keyStart + length), ordinal);
    }

    void add(long[] ordinals, int from, int to) {
        if (to - from == 1 && size < Math.min(blockEntries, gaps.length)) {
            gaps[size++] = ordinals[from] - previousOrdinal;
            previousOrdinal = ordinals[from];
        } else {
            addMany(ordinals, from, to);
        }
    }

    private void addMany(long[] ordinals, int from, int to) {
        for (int next = from; next < to; ) {
            if (size == blockEntries) {
                flush();
                floor = cutAtKey(keyLength, ordinals[next]);
                storeKey(0);
            }
            int taken = Math.min(to - next, blockEntries - size);
            if (gaps.length < size + taken) {
                gaps = Arrays.copyOf(gaps, 2 * size + taken);
            }
            long previous = previousOrdinal;
            for (int i = 0; i < taken; i++) {
                gaps[size + i] = ordinals[next + i] - previous;
                previous = ordinals[next + i];
            }
            previousOrdinal = previous;
            size += taken;
            next += taken;
        }
    }

    private void storeKey(int shared) {
        int suffix = keyLength - shared;
        if (keys == sharedLengths.length) {
            sharedLengths = Arrays.copyOf(sharedLengths, 2 * keys + 4);
            suffixLengths = Arrays.copyOf(suffixLengths, sharedLengths.length);
            firstEntries = Arrays.copyOf(firstEntries, sharedLengths.length);
        }
        if (suffixes.length < suffixBytes + suffix + FieldCodec.PADDING) {
            suffixes = Arrays.copyOf(suffixes, 2 * suffixBytes + suffix + FieldCodec.PADDING);
        }
        PaddedBytes.copy(keySource, keyStart + shared, suffixes, suffixBytes, suffix);
        sharedLengths[keys] = shared;
        suffixLengths[keys] = suffix;
        firstEntries[keys++] = size;
        suffixBytes += suffix;
        keyBytes += keyLength;
        previousOrdinal = 0;
    }

    @Override
    public void finish() {
        flush();
        keyLength = -1;
        trials = new FieldCodec.Trials(compress);
    }

    private void flush() {
        if (size == 0) {
            return;
        }
        int bound = 3 * Bits.maxStreamBytes(keys)
                + Bits.maxStreamBytes(size)
                + (shape == null ? suffixBytes : FieldCodec.maxBytes(shape, keys, suffixBytes))
                + 2 * PaddedBytes.PADDING;
        if (bytes.length < bound) {
            bytes = new byte[bound + bound / 4];
        }
        long[] entriesLessOne = firstEntries;
        for (int i = 0; i < keys; i++) {
            entriesLessOne[i] = (i + 1 < keys ? firstEntries[i + 1] : size) - firstEntries[i] - 1;
        }
        int at = shape == null ? writeWhole(entriesLessOne) : writeByField(shape, entriesLessOne);
        Arrays.fill(bytes, at, at + PaddedBytes.PADDING, (byte) 0);
        sink.accept(bytes, at + PaddedBytes.PADDING, size, floor, cutAtKey(keyLength, previousOrdinal));
        size = 0;
        keys = 0;
        keyBytes = 0;
        suffixBytes = 0;
        blockEntries = mostEntries;
    }

    @Override
    public void shortenNextBlock(double share) {
        blockEntries = 1 + (int) (share * mostEntries);
    }

    private int writeWhole(long[] entriesLessOne) {
        Bits.putLong(bytes, 0, keys);
        int at = Bits.writeStream(sharedLengths, 0, keys, bytes, Short.BYTES);
        at = writeOrdinals(entriesLessOne, Bits.writeStream(suffixLengths, 0, keys, bytes, at));
        return stored.write(
                suffixes, suffixBytes, compress && suffixBytes >= COMPRESS_FROM_BYTES_PER_ENTRY * size, bytes, at);
    }

    private int writeByField(EntryShape fields, long[] entriesLessOne) {
        Bits.putLong(bytes, 0, keys | BY_FIELD);
        int at = writeOrdinals(entriesLessOne, Short.BYTES);
        if (keyEnds.length < keys) {
            keyEnds = new int[sharedLengths.length];
        }
        long[] firstOrdinals = sharedLengths;
        for (int key = 0, entry = 0, end = 0; key < keys; entry += 1 + (int) entriesLessOne[key++]) {
            end += (int) suffixLengths[key];
            keyEnds[key] = end;
            firstOrdinals[key] = gaps[entry];
        }
        FieldCodec codec = FieldCodec.take();
        at = codec.write(fields, suffixes, keyEnds, firstOrdinals, keys, trials, bytes, at);
        codec.giveBack();
        return at;
    }

    private int writeOrdinals(long[] entriesLessOne, int start) {
        return Bits.writeStream(gaps, 0, size, bytes, Bits.writeStream(entriesLessOne, 0, keys, bytes, start));
    }
}
