package io.tidemark.format.tail;

import io.tidemark.format.key.KeyHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The key hashes of consecutive writes, sorted. An entry is one long: the top of the hash, then the write's ordinal
 * in the segment. So the writes of one key lie together in write order, and finding one among a hundred thousand is a
 * binary search.
 */
final class TailSegment {
    private static final int ORDINAL_BITS = 22;
    static final int MAX_KEYS = 1 << ORDINAL_BITS;

    private static final int KEPT_HASH_BITS = Long.SIZE - 1 - ORDINAL_BITS;
    private static final int KEYS_PER_BUCKET = 8;

    /** Consecutive keys of one part. Only a part of over {@link #MAX_KEYS} keys has more than one. */
    record Span(PartKeys part, int firstPosition, int count) {
        WriteOrder first() {
            return new WriteOrder(part.instant(), part.part(), firstPosition);
        }

        WriteOrder last() {
            return new WriteOrder(part.instant(), part.part(), firstPosition + count - 1);
        }
    }

    private final List<Span> spans;
    private final int[] spanStarts;
    private final long[] entries;
    private final int bucketShift;
    private final int[] bucketStarts;
    private final WriteOrder first;
    private final WriteOrder last;

    private TailSegment(List<Span> spans, long[] sortedEntries) {
        this.spans = List.copyOf(spans);
        this.entries = sortedEntries;
        this.first = spans.get(0).first();
        this.last = spans.get(spans.size() - 1).last();
        this.spanStarts = new int[spans.size()];
        for (int i = 1; i < spanStarts.length; i++) {
            spanStarts[i] = spanStarts[i - 1] + spans.get(i - 1).count();
        }
        int bucketBits = Integer.SIZE - Integer.numberOfLeadingZeros(entries.length / (2 * KEYS_PER_BUCKET));
        this.bucketShift = Long.SIZE - 1 - bucketBits;
        this.bucketStarts = new int[(1 << bucketBits) + 1];
        for (long entry : entries) {
            bucketStarts[(int) (entry >>> bucketShift) + 1]++;
        }
        for (int i = 1; i < bucketStarts.length; i++) {
            bucketStarts[i] += bucketStarts[i - 1];
        }
    }

    /** {@code hashes} has all the hashes of each span's part. */
    static TailSegment of(List<Span> spans, List<long[]> hashes) {
        long[] entries = new long[spans.stream().mapToInt(Span::count).sum()];
        int ordinal = 0;
        for (int i = 0; i < spans.size(); i++) {
            Span span = spans.get(i);
            long[] partHashes = hashes.get(i);
            for (int k = 0; k < span.count(); k++, ordinal++) {
                entries[ordinal] = prefix(partHashes[span.firstPosition() + k]) | ordinal;
            }
        }
        Arrays.sort(entries);
        return new TailSegment(spans, entries);
    }

    /** Joins this segment with the one that follows it. */
    TailSegment merge(TailSegment later) {
        long[] merged = new long[size() + later.size()];
        for (int mine = 0, theirs = 0, out = 0; out < merged.length; out++) {
            boolean takeMine =
                    theirs == later.size() || (mine < size() && entries[mine] < later.entries[theirs] + size());
            merged[out] = takeMine ? entries[mine++] : later.entries[theirs++] + size();
        }
        List<Span> allSpans = new ArrayList<>(spans);
        allSpans.addAll(later.spans);
        return new TailSegment(allSpans, merged);
    }

    int size() {
        return entries.length;
    }

    long memoryBytes() {
        return (long) entries.length * Long.BYTES + (long) bucketStarts.length * Integer.BYTES;
    }

    WriteOrder first() {
        return first;
    }

    WriteOrder last() {
        return last;
    }

    /** The earliest write with this hash after the given place. */
    @Nullable
    TailEntry firstAfter(long hash, WriteOrder place) {
        long prefix = prefix(hash);
        int found = search(prefix, writesThrough(place));
        return found < entries.length ? entryWith(prefix, found) : null;
    }

    /** The latest write with this hash at or before the given place. */
    @Nullable
    TailEntry lastThrough(long hash, WriteOrder place) {
        long prefix = prefix(hash);
        int found = search(prefix, writesThrough(place)) - 1;
        return found >= 0 ? entryWith(prefix, found) : null;
    }

    void addTo(HashFilter filter) {
        for (long entry : entries) {
            filter.add(entry >>> ORDINAL_BITS);
        }
    }

    static long keptBits(long hash) {
        return hash >>> (KeyHash.BITS - KEPT_HASH_BITS);
    }

    static HashFilter newFilter(long keys) {
        return new HashFilter(keys, KEPT_HASH_BITS);
    }

    private static long prefix(long hash) {
        return keptBits(hash) << ORDINAL_BITS;
    }

    /** The index of the first entry that is not below this hash and ordinal. */
    private int search(long prefix, int ordinal) {
        int bucket = (int) (prefix >>> bucketShift);
        int low = bucketStarts[bucket];
        int high = bucketStarts[bucket + 1];
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (entries[middle] - prefix < ordinal) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private @Nullable TailEntry entryWith(long prefix, int index) {
        long ordinal = entries[index] - prefix;
        if (ordinal < 0 || ordinal >= MAX_KEYS) {
            return null;
        }
        int found = Arrays.binarySearch(spanStarts, (int) ordinal);
        int spanIndex = found >= 0 ? found : -found - 2;
        Span span = spans.get(spanIndex);
        return new TailEntry(span.part(), span.firstPosition() + (int) ordinal - spanStarts[spanIndex]);
    }

    /** How many of this segment's writes lie at or before the place. */
    private int writesThrough(WriteOrder place) {
        if (place.compareTo(first) < 0) {
            return 0;
        }
        if (place.compareTo(last) >= 0) {
            return entries.length;
        }
        int low = 0;
        int high = spans.size() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (spans.get(middle).last().compareTo(place) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        Span span = spans.get(low);
        boolean inside = span.first().compareTo(place) <= 0;
        return spanStarts[low] + (inside ? place.position() - span.firstPosition() + 1 : 0);
    }
}
