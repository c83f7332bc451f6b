package io.tidemark.format.run;

import io.tidemark.core.ObjectPool;
import io.tidemark.format.sort.PaddedBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores a block's keys field by field, each in the form that suits its values there. Not safe to share. See
 * journal/decisions/covering-entries-by-field.md.
 *
 * <pre>
 * fields = count:u16 field*
 * field  = 00 sharedLengths:stream suffixLengths:stream zstdLength:u32 suffixes    as whole keys are
 *        | 01 distinct:u16 ids:numbers field                                       its distinct values, as they first occur
 *        | 02 words                                                                see {@link WordCodec}
 * </pre>
 */
final class FieldCodec {
    /** What may be read after the last key. */
    static final int PADDING = 3 * Long.BYTES;

    private static final ObjectPool<Boolean, FieldCodec> SPARES = new ObjectPool<>();

    private static final int TEXT = 0;
    private static final int DICTIONARY = 1;
    private static final int WORDS = 2;
    private static final int VALUES_THAT_SHOW_A_LENGTH = 32;
    private static final int LEAST_VALUES_FOR_WORDS = 24;

    /** Text costs ten times what words do, so it is tried on few blocks, and must be clearly smaller. */
    private static final int BLOCKS_PER_TRIAL = 64;

    /** A dictionary or a trend that has not paid is looked for again this often. */
    private static final int BLOCKS_PER_LOOK = 8;

    private static final double WORTHWHILE_SHARE = 0.9;

    private static final byte[] ANY = {};

    private final NumberCodec numbers = new NumberCodec();
    private final WordCodec words = new WordCodec(numbers);
    private final DistinctValues distinct = new DistinctValues();
    private final Suffixes suffixes = new Suffixes();
    private final long[] sharedLengths = new long[Block.MAX_ENTRIES];
    private final long[] suffixLengths = new long[Block.MAX_ENTRIES];
    private final long[] ids = new long[Block.MAX_ENTRIES];
    private final int[] places = new int[Block.MAX_ENTRIES];
    private final FieldValues field = new FieldValues();
    private final FieldValues own = new FieldValues();
    private final List<FieldValues> decoded = new ArrayList<>();

    /** What a writer remembers from block to block. */
    static final class Trials {
        private final BitSet wonByText = new BitSet();
        private final BitSet wonByDictionary = new BitSet();
        private final BitSet wonByTrend = new BitSet();
        private final boolean compress;
        private int blocks;

        Trials(boolean compress) {
            this.compress = compress;
        }

        private boolean isWorthALook(BitSet won, int place) {
            if (blocks % BLOCKS_PER_LOOK == 0) {
                won.clear(place);
                return true;
            }
            return won.get(place);
        }
    }

    private FieldCodec() {}

    /** Its buffers are large beside a lookup's other needs, so they are used again. */
    static FieldCodec take() {
        return SPARES.take(true, FieldCodec::new);
    }

    void giveBack() {
        SPARES.giveBack(true, this);
    }

    static int maxBytes(EntryShape shape, int keys, int keyBytes) {
        return keyBytes + (shape.widths().size() + 1) * (3 * NumberCodec.maxBytes(keys) + WordCodec.maxOverhead(keys));
    }

    /**
     * Returns the position after them.
     *
     * @param ends of each key in the {@link PaddedBytes}, which have no gaps, and {@link #PADDING}
     * @param rows each key's first ordinal
     */
    int write(
            EntryShape shape,
            byte[] bytes,
            int[] ends,
            long[] rows,
            int keys,
            Trials trials,
            byte[] target,
            int start) {
        int fields = shape.widths().size() + 1;
        Bits.putLong(target, start, fields);
        int at = start + Short.BYTES;
        field.resize(keys).bytes = bytes;
        field.starts[0] = 0;
        System.arraycopy(ends, 0, field.starts, 1, keys - 1);
        Arrays.fill(field.lengths, 0, keys, 0);
        for (int place = 0; place < fields; place++) {
            advance(place == fields - 1 ? Integer.MAX_VALUE : shape.widths().get(place), ends);
            if (trials.isWorthALook(trials.wonByDictionary, place)
                    && (place == 0 ? distinct.findInOrder(field, ids) : distinct.find(field, ids))) {
                trials.wonByDictionary.set(place);
                target[at] = DICTIONARY;
                Bits.putLong(target, at + 1, distinct.values.count);
                at = numbers.write(ids, keys, target, at + 1 + Short.BYTES);
                at = writeValues(distinct.values, null, trials, place, target, at);
            } else {
                long trendsBefore = numbers.trendsWritten();
                at = writeValues(
                        field, trials.isWorthALook(trials.wonByTrend, place) ? rows : null, trials, place, target, at);
                if (numbers.trendsWritten() > trendsBefore) {
                    trials.wonByTrend.set(place);
                }
            }
        }
        trials.blocks++;
        return at;
    }

    /** Reads the keys from {@link #firstKey} to {@link #endKey}, which include all with the prefix. Returns their bytes, for {@link #join}. */
    int read(byte[] source, int start, long[] rows, int keys, byte[] prefix) {
        int fields = Objects.checkIndex((int) Bits.getLong(source, start) & 0xFFFF, source.length - start);
        while (decoded.size() < fields) {
            decoded.add(new FieldValues());
        }
        decoded.subList(fields, decoded.size()).clear();
        FieldValues first = decoded.get(0).resize(keys);
        int at = readField(source, start + Short.BYTES, rows, first, prefix);
        first.narrowTo(prefix);
        int total = first.lengthOf(first.from, first.to);
        for (FieldValues values : decoded.subList(1, first.from < first.to ? fields : 1)) {
            values.resize(keys).from = first.from;
            values.to = first.to;
            at = readField(source, at, rows, values, ANY);
            total = Math.addExact(total, values.lengthOf(first.from, first.to));
        }
        return total;
    }

    int firstKey() {
        return decoded.get(0).from;
    }

    int endKey() {
        return decoded.get(0).to;
    }

    /** Key {@code i} of those read becomes {@code target[offsets[i], offsets[i + 1])}. */
    void join(byte[] target, int[] offsets) {
        int first = firstKey();
        int keys = endKey() - first;
        if (keys == 0) {
            return;
        }
        Arrays.fill(places, 0, keys, 0);
        decoded.forEach(values -> values.addLengthsTo(places, first, keys));
        for (int i = 0, end = 0; i < keys; i++) {
            end += places[i];
            offsets[i + 1] = end;
        }
        System.arraycopy(offsets, 0, places, 0, keys);
        decoded.forEach(values -> values.copyTo(target, places, first, keys));
    }

    /** Moves on to the next field, which ends with its key at the latest. */
    private void advance(int width, int[] keyEnds) {
        int[] starts = field.starts;
        int[] lengths = field.lengths;
        for (int i = 0; i < field.count; i++) {
            starts[i] += lengths[i];
            lengths[i] = keyEnds[i] - starts[i];
        }
        if (width == EntryShape.TERMINATED) {
            endAfterZero(field.bytes, starts, lengths, field.count);
        } else if (width < Integer.MAX_VALUE) {
            for (int i = 0; i < field.count; i++) {
                lengths[i] = Math.min(lengths[i], field.bytes[starts[i]] == 0 ? 1 : width);
            }
        }
    }

    private static void endAfterZero(byte[] bytes, int[] starts, int[] lengths, int count) {
        int usual = 0;
        for (int i = 0; i < count; i++) {
            // Any division gives the keys back, so where the first values are of one length an earlier zero is not
            // looked for.
            if (i == VALUES_THAT_SHOW_A_LENGTH && Arrays.equals(lengths, 0, i - 1, lengths, 1, i)) {
                usual = lengths[0];
            }
            if (usual > 0 && usual <= lengths[i] && bytes[starts[i]] != 0 && bytes[starts[i] + usual - 1] == 0) {
                lengths[i] = usual;
                continue;
            }
            int passed = 0;
            int more;
            do {
                more = bytesBeforeZeroInThreeWords(bytes, starts[i] + passed);
                passed += more;
            } while (more == 3 * Long.BYTES && passed < lengths[i]);
            lengths[i] = Math.min(lengths[i], passed + 1);
        }
    }

    /** With no branch, since the lengths of short texts cannot be foreseen. */
    private static int bytesBeforeZeroInThreeWords(byte[] bytes, int start) {
        int first = bytesBeforeZero(bytes, start);
        int second = bytesBeforeZero(bytes, start + Long.BYTES);
        int third = bytesBeforeZero(bytes, start + 2 * Long.BYTES);
        return first + (-(first >>> 3) & (second + (-(second >>> 3) & third)));
    }

    private static int bytesBeforeZero(byte[] bytes, int start) {
        long word = Bits.getLong(bytes, start);
        // The lowest bit of this that is set lies in the first byte that is zero.
        return Long.numberOfTrailingZeros((word - 0x0101010101010101L) & ~word & 0x8080808080808080L) >>> 3;
    }

    private int writeValues(
            FieldValues values, long @Nullable [] rows, Trials trials, int place, byte[] target, int start) {
        boolean trial = trials.compress && trials.blocks % BLOCKS_PER_TRIAL == 0;
        if (values.count < LEAST_VALUES_FOR_WORDS || (!trial && trials.wonByText.get(place))) {
            return writeText(values, trials.compress, target, start);
        }
        int textBytes = trial ? writeText(values, true, target, start) - start : Integer.MAX_VALUE;
        target[start] = WORDS;
        int end = words.write(values, rows, target, start + 1);
        boolean textWins = end > 0 && textBytes < WORTHWHILE_SHARE * (end - start);
        if (trial) {
            trials.wonByText.set(place, textWins);
        }
        return end < 0 || textWins ? writeText(values, trials.compress, target, start) : end;
    }

    private int readField(byte[] source, int start, long[] rows, FieldValues values, byte[] prefix) {
        return source[start] == DICTIONARY
                ? readDictionary(source, start + 1, values)
                : readValues(source, start, rows, values, prefix);
    }

    private int readValues(byte[] source, int start, long @Nullable [] rows, FieldValues values, byte[] prefix) {
        return switch (source[start]) {
            case TEXT -> readText(source, start + 1, values);
            case WORDS -> words.read(source, start + 1, rows, values, prefix);
            default -> throw new IllegalArgumentException("a field has the unknown form " + source[start]);
        };
    }

    private int readDictionary(byte[] source, int start, FieldValues values) {
        int count = values.count;
        int from = values.from;
        int to = values.to;
        int at = numbers.read(source, start + Short.BYTES, ids, count, from, to);
        values.resize(Objects.checkIndex((int) Bits.getLong(source, start) & 0xFFFF, count + 1));
        at = readValues(source, at, null, values, ANY);
        values.resize(count).from = from;
        values.to = to;
        // No id is above its own place, so going backwards overwrites nothing that is still needed.
        for (int i = to - 1; i >= from; i--) {
            values.starts[i] = values.starts[(int) ids[i]];
            values.lengths[i] = values.lengths[(int) ids[i]];
        }
        return at;
    }

    private int writeText(FieldValues values, boolean compress, byte[] target, int start) {
        own.reserveBytes(values.totalLength());
        int end = 0;
        for (int i = 0; i < values.count; i++) {
            int length = values.lengths[i];
            int shared = i == 0
                    ? 0
                    : PaddedBytes.shared(
                            values.bytes,
                            values.starts[i - 1],
                            values.bytes,
                            values.starts[i],
                            Math.min(length, values.lengths[i - 1]));
            sharedLengths[i] = shared;
            suffixLengths[i] = length - shared;
            PaddedBytes.copy(values.bytes, values.starts[i] + shared, own.bytes, end, length - shared);
            end += length - shared;
        }
        target[start] = TEXT;
        int at = Bits.writeStream(sharedLengths, 0, values.count, target, start + 1);
        at = Bits.writeStream(suffixLengths, 0, values.count, target, at);
        return suffixes.write(own.bytes, end, compress, target, at);
    }

    private int readText(byte[] source, int start, FieldValues values) {
        int at = Bits.readStream(source, start, sharedLengths, 0, values.count);
        at = Bits.readStream(source, at, suffixLengths, 0, values.count);
        values.reserveBytes(Suffixes.wholeBytes(source, at, sharedLengths, suffixLengths, values.count));
        int[] ends = own.resize(values.count + 1).starts;
        at = suffixes.read(source, at, sharedLengths, suffixLengths, values.count, values.bytes, ends);
        for (int i = 0; i < values.count; i++) {
            values.starts[i] = ends[i];
            values.lengths[i] = ends[i + 1] - ends[i];
        }
        return at;
    }
}
