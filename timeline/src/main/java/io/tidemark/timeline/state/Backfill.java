package io.tidemark.timeline.state;

import org.pcollections.TreePMap;

/**
 * The durable progress of a backfill.
 *
 * @param divided whether its share has been divided into segments
 * @param segments the unfinished ones, by first file id
 */
public record Backfill(boolean divided, TreePMap<Long, Segment> segments, long rowsSorted, long rowsMerged) {
    static final Backfill UNDIVIDED = new Backfill(false, TreePMap.empty(), 0, 0);

    public boolean finished() {
        return divided && segments.isEmpty();
    }

    /** The size of the objects that only the build needs. */
    public long scratchBytes() {
        return segments.values().stream()
                .flatMap(Segment::shards)
                .mapToLong(shard -> shard.slice().length())
                .sum();
    }

    public Backfill with(Segment segment, long moreSorted, long moreMerged) {
        return new Backfill(
                true, segments.plus(segment.fromId(), segment), rowsSorted + moreSorted, rowsMerged + moreMerged);
    }

    public Backfill without(Segment segment) {
        return new Backfill(true, segments.minus(segment.fromId()), rowsSorted, rowsMerged);
    }

    Backfill abandoned() {
        return new Backfill(false, TreePMap.empty(), rowsSorted, rowsMerged);
    }
}
