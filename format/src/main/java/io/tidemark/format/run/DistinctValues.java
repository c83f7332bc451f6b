package io.tidemark.format.run;

import io.tidemark.format.key.KeyHash;
import io.tidemark.format.sort.PaddedBytes;
import java.util.Arrays;

/** Finds a field's distinct values, if they are few enough to be worth a dictionary. */
final class DistinctValues {
    private static final int SLOT_BITS = 13;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** If nearly all of this many first values differ, the rest are not looked at. */
    private static final int SAMPLE = 128;

    private static final int MOST_DISTINCT_IN_SAMPLE = 120;

    /** A number takes little more room than its id would. */
    private static final int LONGEST_NUMBER = 1 + Long.BYTES;

    final FieldValues values = new FieldValues();

    private final short[] idsPlusOne = new short[1 << SLOT_BITS];
    private final long[] heads = new long[Block.MAX_ENTRIES];
    private final long[] middles = new long[Block.MAX_ENTRIES];
    private final long[] tails = new long[Block.MAX_ENTRIES];

    /** Gives each of the field's values its place among the {@link #values}, or returns false. */
    boolean find(FieldValues field, long[] ids) {
        int count = field.count;
        int most = mostOf(field);
        byte[] bytes = field.bytes;
        values.resize(count).bytes = bytes;
        Arrays.fill(idsPlusOne, (short) 0);
        int found = 0;
        for (int i = 0; i < count; i++) {
            int start = field.starts[i];
            int length = field.lengths[i];
            long mask = maskOf(length);
            int beyond = Math.max(0, length - Long.BYTES);
            long head = Bits.getLong(bytes, start) & mask;
            long middle = Bits.getLong(bytes, start + (beyond >>> 1)) & mask;
            long tail = Bits.getLong(bytes, start + beyond) & mask;
            long hash = beyond > 2 * Long.BYTES
                    ? KeyHash.of(bytes, start, start + length)
                    : head
                            + Long.rotateLeft(
                                    (tail + Long.rotateLeft(middle * MULTIPLIER, Integer.SIZE)) * MULTIPLIER,
                                    Integer.SIZE);
            int slot = (int) (hash * MULTIPLIER >>> (Long.SIZE - SLOT_BITS));
            int id = idsPlusOne[slot] - 1;
            while (id >= 0
                    && !(heads[id] == head
                            && middles[id] == middle
                            && tails[id] == tail
                            && values.lengths[id] == length
                            && (beyond <= 2 * Long.BYTES
                                    || PaddedBytes.shared(bytes, start, bytes, values.starts[id], length) == length))) {
                slot = (slot + 1) & (idsPlusOne.length - 1);
                id = idsPlusOne[slot] - 1;
            }
            if (id < 0) {
                if (found == most || (found == MOST_DISTINCT_IN_SAMPLE && i < SAMPLE)) {
                    return false;
                }
                id = found++;
                idsPlusOne[slot] = (short) found;
                heads[id] = head;
                middles[id] = middle;
                tails[id] = tail;
                values.starts[id] = start;
                values.lengths[id] = length;
            }
            ids[i] = id;
        }
        values.count = found;
        return true;
    }

    /** The same for sorted values, which need no table. It has no branch on whether a value is new, which cannot be foreseen. */
    boolean findInOrder(FieldValues field, long[] ids) {
        int count = field.count;
        byte[] bytes = field.bytes;
        values.resize(count).bytes = bytes;
        int id = -1;
        int lastStart = 0;
        int lastLength = -1;
        for (int i = 0; i < count; i++) {
            int start = field.starts[i];
            int length = field.lengths[i];
            int beyond = Math.max(0, Math.min(length, lastLength) - Long.BYTES);
            long difference = Bits.getLong(bytes, start) ^ Bits.getLong(bytes, lastStart);
            difference |= Bits.getLong(bytes, start + beyond) ^ Bits.getLong(bytes, lastStart + beyond);
            difference = (difference & maskOf(length)) | (length ^ lastLength);
            if (beyond > Long.BYTES && difference == 0) {
                difference = length - PaddedBytes.shared(bytes, start, bytes, lastStart, length);
            }
            id += (int) ((difference | -difference) >>> 63);
            values.starts[id] = start;
            values.lengths[id] = length;
            ids[i] = id;
            lastStart = start;
            lastLength = length;
        }
        values.count = id + 1;
        return values.count <= mostOf(field);
    }

    private static int mostOf(FieldValues field) {
        boolean numeric = field.totalLength() == field.count * field.lengths[0] && field.lengths[0] <= LONGEST_NUMBER;
        return numeric ? field.count / 8 : field.count * 3 / 4;
    }

    /** Keeps the bytes of a word that a value of this length has. */
    private static long maskOf(int length) {
        int halfBits = Byte.SIZE / 2 * Math.min(length, Long.BYTES);
        return ~(-1L << halfBits << halfBits);
    }
}
