package io.tidemark.format.parquet.write;

import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.page.LittleEndian;
import io.tidemark.format.parquet.page.PlainValues;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The distinct values of a chunk, in PLAIN layout, for as long as they are few. */
final class DictionaryBuilder {
    /** A cold fetch reads the whole dictionary for one value. */
    private static final int MAX_BYTES = 64 << 10;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final int MAX_PROBES = 256;
    private static final long ENTRY_BYTES = 32;

    private record Entry(int id, int start, int length, long hash) {}

    private final boolean lengthPrefixed;
    private final Bytes plain = new Bytes();
    private @Nullable Entry[] table = new Entry[64];
    private int count;

    DictionaryBuilder(Leaf leaf) {
        this.lengthPrefixed = leaf.width() == 0;
    }

    Bytes plain() {
        return plain;
    }

    int count() {
        return count;
    }

    long memoryBytes() {
        return plain.array().length + (long) Long.BYTES * table.length + ENTRY_BYTES * count;
    }

    /** Finds or adds each value. Returns false if they do not all fit, and is then of no use for further pages. */
    boolean encode(PlainValues values, int[] ids) {
        int countBefore = count;
        int bytesBefore = plain.size();
        for (int i = 0; i < values.count(); i++) {
            ids[i] = idOf(values.bytes(), values.start(i), values.length(i));
            if (ids[i] < 0) {
                count = countBefore;
                plain.truncate(bytesBefore);
                return false;
            }
        }
        return true;
    }

    private int idOf(byte[] bytes, int start, int length) {
        long hash = hash(bytes, start, length);
        int slot = slot(hash);
        int probes = 0;
        for (Entry entry = table[slot]; entry != null; entry = table[slot]) {
            // Values of one length up to eight bytes never share a hash.
            if (entry.hash() == hash
                    && entry.length() == length
                    && (length <= Long.BYTES
                            || Arrays.equals(
                                    plain.array(),
                                    entry.start(),
                                    entry.start() + length,
                                    bytes,
                                    start,
                                    start + length))) {
                return entry.id();
            }
            if (++probes == MAX_PROBES) {
                return -1;
            }
            slot = (slot + 1) & (table.length - 1);
        }
        if (length > MAX_BYTES - plain.size()) {
            return -1;
        }
        if (lengthPrefixed) {
            plain.putNumber(length, Integer.BYTES);
        }
        table[slot] = new Entry(count, plain.size(), length, hash);
        plain.put(bytes, start, length);
        if (++count * 2 > table.length) {
            grow();
        }
        return count - 1;
    }

    private void grow() {
        @Nullable Entry[] old = table;
        table = new Entry[old.length * 4];
        for (Entry entry : old) {
            if (entry != null) {
                int slot = slot(entry.hash());
                while (table[slot] != null) {
                    slot = (slot + 1) & (table.length - 1);
                }
                table[slot] = entry;
            }
        }
    }

    private int slot(long hash) {
        return (int) (hash >>> (Long.numberOfLeadingZeros(table.length) + 1));
    }

    private static long hash(byte[] bytes, int start, int length) {
        long hash = 0;
        for (int i = 0; i < length; i += Long.BYTES) {
            long word = LittleEndian.getUpTo8(bytes, start + i, length - i);
            hash = (Long.rotateLeft(hash, 29) ^ word) * GOLDEN_RATIO;
        }
        return hash;
    }
}
