package io.tidemark.format.run;

import io.tidemark.format.key.KeyHash;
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

    // The key that was hashed last, and its entries. A scan asks for each of them in turn.
    private int hashedKey;
    private int hashedFrom;
    private int hashedTo;
    private long hash;

    /** A block's parts, while it is being decoded. */
    private static final class Streams {
        long[] sharedLengths = {};
        long[] suffixLengths = {};
        long[] entriesLessOne = {};
        long[] gaps = {};
        final Suffixes suffixes = new Suffixes();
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
        hashedTo = 0;
    }

    @Override
    void decode(byte[] bytes, int start, int entries, Cut from, @Nullable Cut to) {
        int head = (int) Bits.getLong(bytes, start) & 0xFFFF;
        boolean byField = isByField(bytes, start);
        keys = Objects.checkIndex(head & ~SortedEncoder.BY_FIELD, entries + 1);
        size = entries;
        walkedKey = 0;
        hashedTo = 0;
        reserve();
        int at = start + Short.BYTES;
        if (!byField) {
            at = Bits.readStream(bytes, at, streams.sharedLengths, 0, keys);
            at = Bits.readStream(bytes, at, streams.suffixLengths, 0, keys);
        }
        at = Bits.readStream(bytes, at, streams.entriesLessOne, 0, keys);
        at = Bits.readStream(bytes, at, streams.gaps, 0, size);
        decodeOrdinals(streams.entriesLessOne, streams.gaps);
        if (byField) {
            decodeFields(bytes, at, sharedBy(from, to));
        } else {
            decodeKeys(bytes, at, streams.sharedLengths, streams.suffixLengths);
        }
    }

    static boolean isByField(byte[] bytes, int start) {
        return (Bits.getLong(bytes, start) & SortedEncoder.BY_FIELD) != 0;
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
        reserveKeyBytes(Suffixes.wholeBytes(bytes, start, sharedLengths, suffixLengths, keys));
        streams.suffixes.read(bytes, start, sharedLengths, suffixLengths, keys, keyBytes, keyOffsets);
    }

    private static byte[] sharedBy(Cut from, @Nullable Cut to) {
        int length = to == null ? 0 : Arrays.mismatch(from.key(), to.key());
        return length < 0 ? from.key() : Arrays.copyOf(from.key(), length);
    }

    private void decodeFields(byte[] bytes, int start, byte[] prefix) {
        long[] firstOrdinals = streams.gaps;
        for (int key = 0; key < keys; key++) {
            firstOrdinals[key] = ordinals[firstEntries[key]];
        }
        FieldCodec fields = FieldCodec.take();
        reserveKeyBytes(SortedEncoder.checkedKeyBytes(fields.read(bytes, start, firstOrdinals, keys, prefix), keys));
        fields.join(keyBytes, keyOffsets);
        keepOrdinalsOf(fields.firstKey(), fields.endKey());
        fields.giveBack();
    }

    private void keepOrdinalsOf(int firstKey, int endKey) {
        int skipped = firstEntries[firstKey];
        keys = endKey - firstKey;
        size = firstEntries[endKey] - skipped;
        if (skipped > 0) {
            System.arraycopy(ordinals, skipped, ordinals, 0, size);
            for (int key = 0; key <= keys; key++) {
                firstEntries[key] = firstEntries[firstKey + key] - skipped;
            }
        }
    }

    private void reserveKeyBytes(int total) {
        if (keyBytes.length - PaddedBytes.PADDING < total) {
            keyBytes = new byte[total + total / 4 + PaddedBytes.PADDING];
        }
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
        if (entry < hashedFrom || entry >= hashedTo) {
            int key = entry == hashedTo && entry > 0 ? hashedKey + 1 : keyOf(entry);
            hash = KeyHash.of(keyBytes, keyOffsets[key], keyOffsets[key + 1]);
            hashedKey = key;
            hashedFrom = firstEntries[key];
            hashedTo = firstEntries[key + 1];
        }
        return hash;
    }

    @Override
    Cut cutAt(int entry) {
        int key = keyOf(entry);
        return new Cut(Arrays.copyOfRange(keyBytes, keyOffsets[key], keyOffsets[key + 1]), ordinals[entry]);
    }

    private int keyOf(int entry) {
        return Search.first(0, keys, candidate -> firstEntries[candidate + 1] > entry);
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
        hashedTo = 0;
        keys = keptKeys;
        size = kept;
    }
}
