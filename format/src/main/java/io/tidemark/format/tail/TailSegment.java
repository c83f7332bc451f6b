package io.tidemark.format.tail;

import io.tidemark.format.key.HashFilter;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.sort.RecordSort;
import io.tidemark.format.sort.Strides;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The key hashes of consecutive writes, sorted. An entry is one long: the top of the hash, then the write's ordinal
 * in the segment. So the writes of one key lie together in write order, and finding one among a hundred thousand is a
 * binary search.
 */
final class TailSegment {
    private static final int ORDINAL_BITS = 22;
    static final int MAX_KEYS = 1 << ORDINAL_BITS;

    /** A search with one hash for this many keys leaves a filter, at 2 bytes a key. A few such searches repay it. */
    private static final int KEYS_PER_PROBE = 2048;

    private static final int KEPT_HASH_BITS = Long.SIZE - 1 - ORDINAL_BITS;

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
    private final SortedEntries entries;
    private final WriteOrder first;
    private final WriteOrder last;
    private volatile @Nullable HashFilter filter;

    private TailSegment(List<Span> spans, SortedEntries entries) {
        this.spans = List.copyOf(spans);
        this.entries = entries;
        this.first = spans.get(0).first();
        this.last = spans.get(spans.size() - 1).last();
        this.spanStarts = new int[spans.size()];
        for (int i = 1; i < spanStarts.length; i++) {
            spanStarts[i] = spanStarts[i - 1] + spans.get(i - 1).count();
        }
    }

    /** {@code hashes} has all the hashes of each span's part. */
    static TailSegment of(List<Span> spans, List<long[]> hashes, Strides strides) {
        long[] entries = new long[spans.stream().mapToInt(Span::count).sum()];
        int ordinal = 0;
        for (int i = 0; i < spans.size(); i++) {
            Span span = spans.get(i);
            long[] partHashes = hashes.get(i);
            for (int k = 0; k < span.count(); k++, ordinal++) {
                entries[ordinal] = prefix(partHashes[span.firstPosition() + k]) | ordinal;
            }
        }
        new RecordSort(strides).sort(entries, 0, entries.length, ORDINAL_BITS);
        return new TailSegment(spans, new SortedEntries(entries));
    }

    /** Joins this segment with the one that follows it. */
    TailSegment merge(TailSegment later) {
        long[] mine = entries.toArray();
        long[] theirs = later.entries.toArray();
        long[] merged = new long[mine.length + theirs.length];
        for (int i = 0, j = 0, out = 0; out < merged.length; out++) {
            boolean takeMine = j == theirs.length || (i < mine.length && mine[i] < theirs[j] + mine.length);
            merged[out] = takeMine ? mine[i++] : theirs[j++] + mine.length;
        }
        List<Span> allSpans = new ArrayList<>(spans);
        allSpans.addAll(later.spans);
        return new TailSegment(allSpans, new SortedEntries(merged));
    }

    int size() {
        return entries.size();
    }

    long memoryBytes() {
        return entries.memoryBytes() + (filter == null ? 0 : HashFilter.bytesFor(size()));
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
        // Nearly every probe is a miss, which is quicker to see than where the place lies.
        if (!hasPrefix(prefix, entries.ceiling(prefix))) {
            return null;
        }
        int before = writesThrough(place);
        return before < size() ? write(prefix, entries.ceiling(prefix + before)) : null;
    }

    /** Marks at least those of the hashes that it has. In a short loop with no branch, the misses of the processor's caches overlap. */
    void markCandidates(long[] hashes, boolean[] marks) {
        HashFilter known = filter;
        if (known == null && (hashes.length < 2 || hashes.length < size() / KEYS_PER_PROBE)) {
            Arrays.fill(marks, true);
            return;
        }
        if (known == null) {
            known = newFilter(size());
            forEachHash(Strides.UNBROKEN, known::add);
            filter = known;
        }
        for (int i = 0; i < hashes.length; i++) {
            marks[i] |= known.mayContain(keptBits(hashes[i]));
        }
    }

    /** The latest write with this hash at or before the given place. */
    @Nullable
    TailEntry lastThrough(long hash, WriteOrder place) {
        long prefix = prefix(hash);
        int through = writesThrough(place);
        return through > 0 ? write(prefix, entries.floor(prefix + through - 1)) : null;
    }

    /** Gives the {@link #keptBits} of each write's hash, ascending. */
    void forEachHash(Strides strides, LongConsumer consumer) {
        long[] all = entries.toArray();
        for (int start = 0, end; start < all.length; start = end) {
            end = strides.end(start, all.length);
            for (int i = start; i < end; i++) {
                consumer.accept(all[i] >>> ORDINAL_BITS);
            }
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

    private static boolean hasPrefix(long prefix, long entry) {
        return entry >>> ORDINAL_BITS == prefix >>> ORDINAL_BITS;
    }

    /** Null unless the entry has this hash. */
    private @Nullable TailEntry write(long prefix, long entry) {
        if (!hasPrefix(prefix, entry)) {
            return null;
        }
        long ordinal = entry - prefix;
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
            return size();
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
