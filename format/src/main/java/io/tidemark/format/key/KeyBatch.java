package io.tidemark.format.key;

/** Encoded keys of consecutive rows: key {@code i} is {@code bytes[offsets[i], offsets[i + 1])}. Reused by its maker. */
public record KeyBatch(byte[] bytes, int[] offsets, int count) {
    /** Gives each key, numbered from {@code firstPosition} on. */
    public void forEach(int firstPosition, KeyVisitor visitor) {
        for (int i = 0; i < count; i++) {
            visitor.visit(firstPosition + i, bytes, offsets[i], offsets[i + 1]);
        }
    }
}
