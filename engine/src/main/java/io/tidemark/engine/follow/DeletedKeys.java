package io.tidemark.engine.follow;

import io.tidemark.format.key.HashFilter;
import io.tidemark.format.key.KeyHash;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The keys of some equality deletes, in memory. A hot key is in every file, and finding its first delete is still one search. */
final class DeletedKeys {
    /** In the order of their steps. */
    private final List<Deletion> deletions;

    private final byte[][] keys;

    /** For each deletion, the number of its first key. */
    private final int[] starts;

    private final int[] deletionOfKey;

    /** Ascending. Each has a part of a key's hash, and then its number. */
    private final long[] entries;

    private final HashFilter filter;

    /** Some or all of one delete file's keys. */
    record Part(Deletion deletion, List<byte[]> keys) {}

    DeletedKeys(List<Part> unordered) {
        List<Part> parts = unordered.stream()
                .sorted(Comparator.comparingInt(part -> part.deletion.step()))
                .toList();
        deletions = parts.stream().map(Part::deletion).toList();
        List<List<byte[]>> read = parts.stream().map(Part::keys).toList();
        keys = read.stream().flatMap(List::stream).toArray(byte[][]::new);
        starts = new int[read.size() + 1];
        deletionOfKey = new int[keys.length];
        for (int i = 0; i < read.size(); i++) {
            starts[i + 1] = starts[i] + read.get(i).size();
            Arrays.fill(deletionOfKey, starts[i], starts[i + 1], i);
        }
        filter = new HashFilter(keys.length, KeyHash.BITS);
        entries = new long[keys.length];
        for (int number = 0; number < keys.length; number++) {
            long hash = KeyHash.of(keys[number]);
            filter.add(hash);
            entries[number] = hash << Integer.SIZE | number;
        }
        Arrays.sort(entries);
    }

    BitSet numbersOf(Predicate<Deletion> wanted) {
        BitSet numbers = new BitSet();
        IntStream.range(0, deletions.size())
                .filter(i -> wanted.test(deletions.get(i)))
                .forEach(numbers::set);
        return numbers;
    }

    /** Visits those of some deletions that have the key, the earliest first, for as long as the visitor returns true. */
    void find(byte[] bytes, int start, int end, BitSet among, Predicate<Deletion> visitor) {
        long hash = KeyHash.of(bytes, start, end);
        if (!filter.mayContain(hash) || among.isEmpty()) {
            return;
        }
        int found = Arrays.binarySearch(entries, hash << Integer.SIZE | starts[among.nextSetBit(0)]);
        for (int at = found < 0 ? -found - 1 : found;
                at < entries.length && (int) (entries[at] >> Integer.SIZE) == (int) hash;
                at++) {
            int number = (int) entries[at];
            if (among.get(deletionOfKey[number])
                    && Arrays.equals(keys[number], 0, keys[number].length, bytes, start, end)
                    && !visitor.test(deletions.get(deletionOfKey[number]))) {
                return;
            }
        }
    }
}
