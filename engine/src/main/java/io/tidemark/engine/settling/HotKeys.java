package io.tidemark.engine.settling;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.part.TablePaths;
import java.util.Arrays;

/**
 * Where a worker last saw each of a table's often written keys. The rows below there were dealt with by that write. Without this
 * a round would log every version of a hot key again, which is harmless but grows with the square of its writes.
 *
 * <p>A key has two places, because the round of its last write may be lost, and the next one then needs the place before.
 */
final class HotKeys {
    private static final int MOST_SETS = 1 << 16;
    private static final int SHARE_OF_CACHE = 16;
    private static final int KEYS_PER_SET = 4;

    /** So that a key which has cooled gives way in the end. */
    private static final int MOST_WEIGHT = 1 << 10;

    private static final int DIGEST_HIGH = 0;
    private static final int DIGEST_LOW = 1;
    private static final int SETTLED_ADDRESS = 2;
    private static final int LAST_ADDRESS = 3;
    private static final int LAST_INSTANT = 4;
    private static final int WEIGHT = 5;
    private static final int WORDS = 6;
    private static final int SET_WORDS = KEYS_PER_SET * WORDS;

    private record Key(TablePaths origin) implements CacheKey {}

    private final long[] words;

    HotKeys(int sets) {
        this.words = new long[sets * SET_WORDS];
    }

    static HotKeys of(TablePaths table, ReadCache cache) {
        int sets = Math.clamp(cache.budgetBytes() / SHARE_OF_CACHE / SET_WORDS / Long.BYTES, 1, MOST_SETS);
        return cache.get(new Key(table), () -> new HotKeys(sets), hot -> (long) Long.BYTES * hot.words.length);
    }

    /**
     * The lowest address at which the key can have a row that no earlier round has logged. It may be too high for a round that
     * a later one has overtaken, but that can no longer be recorded.
     */
    synchronized long floorOf(KeyDigest key, long settledThrough) {
        int at = find(key);
        return at < 0 ? 0 : floorAt(at, settledThrough);
    }

    /** @param weight how many rows of the key this round has met. Where there is no room, the heavier key stays. */
    synchronized void note(KeyDigest key, long instant, long address, int weight, long settledThrough) {
        int at = find(key);
        if (at < 0) {
            at = lightest(key);
            if (words[at + WEIGHT] > weight) {
                words[at + WEIGHT] -= weight;
                return;
            }
            Arrays.fill(words, at, at + WORDS, 0);
            words[at + DIGEST_HIGH] = key.high();
            words[at + DIGEST_LOW] = key.low();
        }
        words[at + SETTLED_ADDRESS] = floorAt(at, settledThrough);
        words[at + LAST_ADDRESS] = address;
        words[at + LAST_INSTANT] = instant;
        words[at + WEIGHT] = Math.min(MOST_WEIGHT, words[at + WEIGHT] + weight);
    }

    private long floorAt(int at, long settledThrough) {
        boolean lastIsSettled = words[at + LAST_INSTANT] <= settledThrough;
        return Math.max(words[at + SETTLED_ADDRESS], lastIsSettled ? words[at + LAST_ADDRESS] : 0);
    }

    private int find(KeyDigest key) {
        for (int at = setOf(key), end = at + SET_WORDS; at < end; at += WORDS) {
            if (words[at + DIGEST_HIGH] == key.high() && words[at + DIGEST_LOW] == key.low()) {
                return at;
            }
        }
        return -1;
    }

    private int lightest(KeyDigest key) {
        int lightest = setOf(key);
        for (int at = lightest, end = at + SET_WORDS; at < end; at += WORDS) {
            lightest = words[at + WEIGHT] < words[lightest + WEIGHT] ? at : lightest;
        }
        return lightest;
    }

    private int setOf(KeyDigest key) {
        return SET_WORDS * (int) Math.unsignedMultiplyHigh(key.low(), words.length / SET_WORDS);
    }
}
