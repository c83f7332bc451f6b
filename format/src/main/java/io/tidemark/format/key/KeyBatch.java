package io.tidemark.format.key;

import org.jspecify.annotations.Nullable;

/**
 * Encoded keys of consecutive rows: key {@code i} is {@code bytes[offsets[i], offsets[i + 1])}. Reused by its maker.
 *
 * @param rows how many rows end in it. The keys of one more may follow theirs, and go on in the next batch.
 * @param keyRows the row of each key, in order, or null if each row has one
 * @param gap 0, but for a consumer that has asked for gaps. Each key then begins this many bytes after its offset.
 */
public record KeyBatch(byte[] bytes, int[] offsets, int count, int rows, int @Nullable [] keyRows, int gap) {
    public KeyBatch(byte[] bytes, int[] offsets, int count, int rows, int @Nullable [] keyRows) {
        this(bytes, offsets, count, rows, keyRows, 0);
    }

    public KeyBatch(byte[] bytes, int[] offsets, int count) {
        this(bytes, offsets, count, count, null);
    }

    public int rowOf(int key) {
        return keyRows == null ? key : keyRows[key];
    }

    /** The same keys, one for each of the other batch's and in its row. */
    public KeyBatch inRowsOf(KeyBatch other) {
        return new KeyBatch(bytes, offsets, count, other.rows, other.keyRows);
    }

    /** Gives each key, with its row numbered from {@code firstPosition} on. */
    public void forEach(int firstPosition, KeyVisitor visitor) {
        for (int i = 0; i < count; i++) {
            visitor.visit(firstPosition + rowOf(i), bytes, offsets[i], offsets[i + 1]);
        }
    }
}
