package io.tidemark.format.key;

import io.tidemark.core.Envelope;
import io.tidemark.format.run.Search;
import io.tidemark.format.sort.StableOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Comparator;

/** A growing list of two numbers and a {@link KeyDigest} each, in one array. The first number orders it. */
public final class DigestRows {
    private static final Envelope ENVELOPE = new Envelope("TMDR", 1);
    private static final int WORDS = 4;

    private long[] words;
    private int size;

    public DigestRows() {
        this(new long[0], 0);
    }

    private DigestRows(long[] words, int size) {
        this.words = words;
        this.size = size;
    }

    public int size() {
        return size;
    }

    public long key(int row) {
        return words[WORDS * row];
    }

    public long value(int row) {
        return words[WORDS * row + 1];
    }

    public KeyDigest digest(int row) {
        return new KeyDigest(words[WORDS * row + 2], words[WORDS * row + 3]);
    }

    public void add(long key, long value, KeyDigest digest) {
        int at = reserve(1);
        words[at] = key;
        words[at + 1] = value;
        words[at + 2] = digest.high();
        words[at + 3] = digest.low();
    }

    public void add(DigestRows other, int from, int to) {
        int at = reserve(to - from);
        System.arraycopy(other.words, WORDS * from, words, at, WORDS * (to - from));
    }

    public void addAll(DigestRows other) {
        add(other, 0, other.size);
    }

    /** By key and then by digest. Rows that agree in both keep their order. */
    public DigestRows sorted() {
        int[] order = StableOrder.of(size, this::key);
        for (int from = 0, to; from < size; from = to) {
            boolean mixed = false;
            for (to = from + 1; to < size && key(order[to]) == key(order[from]); to++) {
                mixed |= !sameDigest(order[to], order[from]);
            }
            if (mixed) {
                orderByDigest(order, from, to);
            }
        }
        DigestRows sorted = new DigestRows(new long[WORDS * size], 0);
        for (int row : order) {
            sorted.add(this, row, row + 1);
        }
        return sorted;
    }

    /** In sorted rows, the first whose key is at least this. */
    public int firstFrom(long key) {
        return Search.first(0, size, row -> key(row) >= key);
    }

    /** In sorted rows, the first after this one that has another key. */
    public int endOfKey(int row) {
        int end = row + 1;
        while (end < size && key(end) == key(row)) {
            end++;
        }
        return end;
    }

    /** In sorted rows, the first after this one that has another key or another digest. */
    public int endOfDigest(int row) {
        int end = row + 1;
        while (end < size && key(end) == key(row) && sameDigest(end, row)) {
            end++;
        }
        return end;
    }

    public byte[] encode(int from, int to) {
        int count = WORDS * (to - from);
        return ENVELOPE.seal(count * Long.BYTES, body -> {
            body.asLongBuffer().put(words, WORDS * from, count);
            body.position(body.position() + count * Long.BYTES);
        });
    }

    public static DigestRows decode(byte[] sealed, String location) {
        LongBuffer body = ENVELOPE.open(sealed, location).asLongBuffer();
        long[] words = new long[body.remaining()];
        body.get(words);
        return new DigestRows(words, words.length / WORDS);
    }

    private boolean sameDigest(int row, int other) {
        return words[WORDS * row + 2] == words[WORDS * other + 2] && words[WORDS * row + 3] == words[WORDS * other + 3];
    }

    private void orderByDigest(int[] order, int from, int to) {
        int[] ordered = Arrays.stream(order, from, to)
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(row -> digest(row).high())
                        .thenComparingLong(row -> digest(row).low()))
                .mapToInt(Integer::intValue)
                .toArray();
        System.arraycopy(ordered, 0, order, from, ordered.length);
    }

    private int reserve(int rows) {
        int at = WORDS * size;
        size += rows;
        if (words.length < Math.multiplyExact(WORDS, size)) {
            words = Arrays.copyOf(words, Math.max(WORDS * size, words.length + words.length / 2));
        }
        return at;
    }
}
