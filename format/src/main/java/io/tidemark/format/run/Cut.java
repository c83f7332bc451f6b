package io.tidemark.format.run;

import java.util.Arrays;
import java.util.HexFormat;

/** A point in the (key, row ordinal) order of a run's entries. */
public record Cut(byte[] key, long ordinal) implements Comparable<Cut> {
    /** No entry lies below this. */
    static final Cut START = new Cut(new byte[0], 0);

    @Override
    public int compareTo(Cut other) {
        int byKey = Arrays.compareUnsigned(key, other.key);
        return byKey != 0 ? byKey : Long.compare(ordinal, other.ordinal);
    }

    /** A cut at or below this one whose key has at most that many bytes. */
    Cut shortenedDown(int keyBytes) {
        return key.length <= keyBytes ? this : new Cut(Arrays.copyOf(key, keyBytes), 0);
    }

    /** A cut at or above this one whose key has that many bytes, or as few more as can be. */
    Cut shortenedUp(int keyBytes) {
        for (int end = keyBytes; end < key.length; end++) {
            if (key[end - 1] != (byte) 0xFF) {
                byte[] above = Arrays.copyOf(key, end);
                above[end - 1]++;
                return new Cut(above, 0);
            }
        }
        return this;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Cut cut && compareTo(cut) == 0;
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(key) + Long.hashCode(ordinal);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(key) + "@" + ordinal;
    }
}
