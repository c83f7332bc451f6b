package io.tidemark.engine.settling;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.engine.task.Output;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.part.TablePaths;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a worker last saw each of a table's often written keys. The rows below there were dealt with by that write. Without this
 * a round would log every version of a hot key again, which is harmless but grows with the square of its writes.
 *
 * <p>A key has two places, because the round of its last write may be lost, and the next one then needs the place before.
 *
 * <p>It serves one term of one sequencer. A restore uses instants and addresses again, and a worker cannot see that it happened.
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

    private static final Pattern TERM_IN_PREFIX = Pattern.compile("-term([0-9a-f]+)-$");

    private record Key(TablePaths origin) implements CacheKey {}

    private record OfTerm(String term, HotKeys keys) {}

    private final long[] words;

    HotKeys(int sets) {
        this.words = new long[sets * SET_WORDS];
    }

    /** A term's name travels in the output's prefix, where workers of release 0.5.0 look for it. */
    static Output inTerm(Output output, String term) {
        return new Output(output.prefix() + "term" + term + "-");
    }

    /** Nothing is remembered for a sequencer that does not name its term. */
    static HotKeys of(TablePaths table, Output output, ReadCache cache) {
        Matcher term = TERM_IN_PREFIX.matcher(output.prefix());
        if (!term.find()) {
            return new HotKeys(1);
        }
        OfTerm kept = cache.get(new Key(table), () -> empty(term.group(1), cache), HotKeys::bytesOf);
        if (!kept.term().equals(term.group(1))) {
            kept = empty(term.group(1), cache);
            cache.put(new Key(table), kept, bytesOf(kept));
        }
        return kept.keys();
    }

    private static OfTerm empty(String term, ReadCache cache) {
        int sets = Math.clamp(cache.budgetBytes() / SHARE_OF_CACHE / SET_WORDS / Long.BYTES, 1, MOST_SETS);
        return new OfTerm(term, new HotKeys(sets));
    }

    private static long bytesOf(OfTerm kept) {
        return (long) Long.BYTES * kept.keys().words.length;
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
