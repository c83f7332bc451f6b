package io.tidemark.format.key;

import io.tidemark.core.Allowance;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes the keys of a covering index's entries. They sort as the index's own keys do, so runs hold them like any others.
 *
 * <pre>entry = 01 escaped(key) 00 carried</pre>
 *
 * The carried values are encoded as a key, in a buffer that {@linkplain KeyBuffer#keepingSignedZeros keeps -0}.
 */
public final class CoveringKeys {
    private final KeyBuffer entries;
    private final KeyBuffer escaped;

    public CoveringKeys(Allowance memory) {
        this.entries = new KeyBuffer(memory);
        this.escaped = new KeyBuffer(memory);
    }

    /**
     * The result lasts until the next call.
     *
     * @param firstRow where among the carried values those of the keys' first row are
     */
    public KeyBatch join(KeyBatch keys, KeyBatch carried, int firstRow) {
        entries.clear();
        int[] offsets = keys.offsets();
        for (int i = 0; i < keys.count(); i++) {
            entries.putBytes(keys.bytes(), offsets[i], offsets[i + 1] - offsets[i], false);
            entries.putEncoded(carried, firstRow + keys.rowOf(i));
            entries.endKey();
        }
        return entries.batch().inRowsOf(keys);
    }

    /** The same where each row has one key, from a batch for each carried column. */
    public KeyBatch join(KeyBatch keys, List<KeyBatch> carried) {
        if (!entries.joinBehind(keys, carried)) {
            escaped.clear();
            escaped.putAllLeading(keys.bytes(), keys.offsets(), 0, 0, keys.count());
            entries.join(
                    Stream.concat(Stream.of(escaped.batch()), carried.stream()).toList());
        }
        return entries.batch();
    }

    /** The entries whose keys are in the range. */
    public static KeyRange entriesIn(KeyRange keys) {
        return new KeyRange(firstEntryOf(keys.from()), keys.to() == null ? null : firstEntryOf(keys.to()));
    }

    /** Where the carried values of the entry {@code bytes[start, end)} begin, or its end if it is cut off before that. */
    public static int endOfKey(byte[] bytes, int start, int end) {
        int at = start;
        while (at < end && bytes[at] != KeyBuffer.TERMINATOR) {
            at++;
        }
        return Math.min(end, at + 1);
    }

    /** The start that an entry shares with all those of its key. */
    public static byte[] withoutCarried(byte[] entry) {
        return Arrays.copyOf(entry, endOfKey(entry, 0, entry.length));
    }

    private static byte[] firstEntryOf(byte[] key) {
        KeyBuffer entry = new KeyBuffer();
        entry.putBytes(key, 0, key.length, false);
        return entry.toByteArray();
    }
}
