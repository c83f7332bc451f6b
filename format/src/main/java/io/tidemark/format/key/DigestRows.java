package io.tidemark.format.key;

import io.tidemark.core.Envelope;
import io.tidemark.format.run.Search;
import io.tidemark.format.sort.StableOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A growing list of two numbers and a {@link KeyDigest} each, in one array. The first number orders it. */
public final class DigestRows {
    private static final Envelope ENVELOPE = new Envelope("TMDR", 1);
    private static final int WORDS = 4;

    /** Of a row, in memory and encoded. */
    public static final int BYTES = WORDS * Long.BYTES;

    private long[] words;
    private int size;

    public DigestRows() {
        this(new long[0], 0);
    }

    private DigestRows(long[] words, int size) {
        this.words = words;
        this.size = size;
    }

    public static DigestRows join(List<DigestRows> parts) {
        DigestRows all = new DigestRows(
                new long[WORDS * parts.stream().mapToInt(DigestRows::size).sum()], 0);
        parts.forEach(all::addAll);
        return all;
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

    public void clear() {
        size = 0;
    }

    public void addAll(DigestRows other) {
        add(other, 0, other.size);
    }

    /** By key and then by digest. Rows that agree in both keep their order. */
    public DigestRows sorted() {
        DigestRows sorted = inOrder(StableOrder.of(size, this::key));
        for (int from = 0, to; from < size; from = to) {
            to = sorted.endOfKey(from);
            if (to - from > 1 && sorted.endOfDigest(from) < to) {
                sorted.orderByDigest(from, to);
            }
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

    private void orderByDigest(int from, int to) {
        DigestRows ordered = inOrder(IntStream.range(from, to)
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(row -> digest(row).high())
                        .thenComparingLong(row -> digest(row).low()))
                .mapToInt(Integer::intValue)
                .toArray());
        System.arraycopy(ordered.words, 0, words, WORDS * from, ordered.words.length);
    }

    private DigestRows inOrder(int[] rows) {
        long[] gathered = new long[WORDS * rows.length];
        for (int i = 0; i < rows.length; i++) {
            System.arraycopy(words, WORDS * rows[i], gathered, WORDS * i, WORDS);
        }
        return new DigestRows(gathered, rows.length);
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
