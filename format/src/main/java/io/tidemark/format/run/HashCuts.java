package io.tidemark.format.run;

import io.tidemark.format.key.KeyHash;

/** In a cut of the hash layout the key is the hash, big-endian, so that both layouts order cuts alike. */
final class HashCuts {
    static final int BYTES = KeyHash.BITS / Byte.SIZE;
    static final long HIGHEST = (1L << KeyHash.BITS) - 1;

    private HashCuts() {}

    static Cut cut(long hash, long ordinal) {
        byte[] key = new byte[BYTES];
        for (int i = 0; i < BYTES; i++) {
            key[i] = (byte) (hash >>> (KeyHash.BITS - Byte.SIZE * (i + 1)));
        }
        return new Cut(key, ordinal);
    }

    static long hash(Cut cut) {
        long hash = 0;
        for (int i = 0; i < BYTES; i++) {
            hash = hash << Byte.SIZE | (i < cut.key().length ? Byte.toUnsignedLong(cut.key()[i]) : 0);
        }
        return hash;
    }
}
