package io.tidemark.format.key;

/** A Bloom filter that sets four bits of one word, so that a probe costs one cache miss. About 0.5% of misses pass. */
public final class HashFilter {
    private static final int KEYS_PER_WORD = 4;
    private static final int BITS_PER_CHOICE = 6;
    private static final int WORD_CHOICE_BITS = 31;
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    private final long[] words;
    private final int hashBits;

    public HashFilter(long keys, int hashBits) {
        this.words = new long[Math.toIntExact(bytesFor(keys) / Long.BYTES)];
        this.hashBits = hashBits;
    }

    public static long bytesFor(long keys) {
        return (keys / KEYS_PER_WORD + 1) * Long.BYTES;
    }

    public void add(long hash) {
        words[wordOf(hash)] |= maskOf(hash);
    }

    public boolean mayContain(long hash) {
        long mask = maskOf(hash);
        return (words[wordOf(hash)] & mask) == mask;
    }

    public long memoryBytes() {
        return (long) words.length * Long.BYTES;
    }

    // The top bits choose the word, so adding sorted hashes writes memory in order.
    private int wordOf(long hash) {
        return (int) ((hash >>> (hashBits - WORD_CHOICE_BITS)) * words.length >>> WORD_CHOICE_BITS);
    }

    private static long maskOf(long hash) {
        long choices = hash * MIXER >>> (Long.SIZE - 4 * BITS_PER_CHOICE);
        return 1L << choices
                | 1L << (choices >>> BITS_PER_CHOICE)
                | 1L << (choices >>> 2 * BITS_PER_CHOICE)
                | 1L << (choices >>> 3 * BITS_PER_CHOICE);
    }
}
