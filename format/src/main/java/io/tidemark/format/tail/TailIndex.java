package io.tidemark.format.tail;

import io.tidemark.format.key.HashFilter;
import io.tidemark.format.sort.Strides;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable index from key hash to the writes of consecutive commits, at about 8.5 bytes a key. What it finds is
 * only a candidate, until the real key in the commit's key set has confirmed it.
 */
public final class TailIndex {
    public static final TailIndex EMPTY = new TailIndex(List.of(), null);

    private final List<TailSegment> segments;
    private final @Nullable HashFilter filter;

    /** The first so many segments count only up to the {@link #cut}. */
    private final int cutSegments;

    private final WriteOrder cut;

    TailIndex(List<TailSegment> segments, @Nullable HashFilter filter) {
        this(segments, filter, 0, WriteOrder.endOf(0));
    }

    private TailIndex(List<TailSegment> segments, @Nullable HashFilter filter, int cutSegments, WriteOrder cut) {
        this.cutSegments = cutSegments;
        this.cut = cut;
        this.segments = List.copyOf(segments);
        this.filter = filter;
    }

    /** This one's commits up to an instant, and then those of the others, which all come after it. This one may have others there. */
    public TailIndex continuedAfter(long instant, List<TailIndex> later) {
        return new TailIndex(
                Stream.concat(segments.stream(), later.stream().flatMap(tail -> tail.segments.stream()))
                        .toList(),
                null,
                segments.size(),
                WriteOrder.endOf(instant));
    }

    /** The same tail with 2 more bytes a key, which turn most misses into one memory access. For bulk probing. */
    public TailIndex withFilter(Strides strides) {
        if (filter != null) {
            return this;
        }
        HashFilter all = TailSegment.newFilter(keys());
        segments.forEach(segment -> segment.forEachHash(strides, all::add));
        return new TailIndex(segments, all, cutSegments, cut);
    }

    public boolean mayContain(long hash) {
        return filter == null || filter.mayContain(TailSegment.keptBits(hash));
    }

    /** For each of many hashes, false if it has no write. */
    public boolean[] candidates(long[] hashes) {
        boolean[] marks = new boolean[hashes.length];
        segments.forEach(segment -> segment.markCandidates(hashes, marks));
        return marks;
    }

    /** The earliest write with this hash that lies after one place and not after another. */
    public @Nullable TailEntry first(long hash, WriteOrder after, WriteOrder through) {
        for (int i = 0; i < segments.size(); i++) {
            TailSegment segment = segments.get(i);
            WriteOrder end = endIn(i, through);
            TailEntry entry = overlaps(segment, after, end) ? segment.firstAfter(hash, after) : null;
            while (entry != null && entry.ignored()) {
                entry = segment.firstAfter(hash, entry.order());
            }
            if (entry != null && entry.order().compareTo(end) <= 0) {
                return entry;
            }
        }
        return null;
    }

    /** The same among the writes of some parts. */
    @Nullable
    TailEntry first(long hash, WriteOrder after, WriteOrder through, Predicate<PartKeys> parts) {
        TailEntry entry = first(hash, after, through);
        while (entry != null && !parts.test(entry.part())) {
            entry = first(
                    hash, new WriteOrder(entry.part().instant(), entry.part().part(), Integer.MAX_VALUE), through);
        }
        return entry;
    }

    /** The latest write with this hash that lies after one place and not after another. */
    public @Nullable TailEntry last(long hash, WriteOrder after, WriteOrder through) {
        for (int i = segments.size() - 1; i >= 0; i--) {
            TailSegment segment = segments.get(i);
            WriteOrder end = endIn(i, through);
            TailEntry entry = overlaps(segment, after, end) ? segment.lastThrough(hash, end) : null;
            while (entry != null && entry.ignored()) {
                entry = segment.lastThrough(hash, entry.order().previous());
            }
            if (entry != null) {
                return entry.order().compareTo(after) > 0 ? entry : null;
            }
        }
        return null;
    }

    public long keys() {
        return segments.stream().mapToLong(TailSegment::size).sum();
    }

    public int segmentCount() {
        return segments.size();
    }

    public long memoryBytes() {
        return segments.stream().mapToLong(TailSegment::memoryBytes).sum()
                + (filter == null ? 0 : filter.memoryBytes());
    }

    List<TailSegment> segments() {
        return segments;
    }

    private WriteOrder endIn(int segment, WriteOrder through) {
        return segment < cutSegments && cut.compareTo(through) < 0 ? cut : through;
    }

    private static boolean overlaps(TailSegment segment, WriteOrder after, WriteOrder through) {
        return segment.last().compareTo(after) > 0 && segment.first().compareTo(through) <= 0;
    }
}
