package io.tidemark.format.tail;

import io.tidemark.core.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Builds a {@link TailIndex} from the hashes in commits' key sets. */
public final class TailLoader {
    private static final int PARALLEL_SEGMENTS = 4;
    private static final int PARALLEL_READS = 96;

    private final KeySetReader keySets;
    private final Scheduler scheduler;

    public TailLoader(KeySetReader keySets, Scheduler scheduler) {
        this.keySets = keySets;
        this.scheduler = scheduler;
    }

    /** Parts must be in write order. */
    public TailIndex load(List<PartKeys> parts) {
        return new TailIndex(segments(parts, segment -> segment), null);
    }

    /** Each segment passes through {@code place} as soon as it is built. */
    List<TailSegment> segments(List<PartKeys> parts, UnaryOperator<TailSegment> place) {
        List<List<TailSegment.Span>> groups = group(parts);
        int readsPerSegment = PARALLEL_READS / Math.max(1, Math.min(PARALLEL_SEGMENTS, groups.size()));
        return scheduler.map(
                groups,
                PARALLEL_SEGMENTS,
                spans -> place.apply(TailSegment.of(
                        spans,
                        scheduler.map(
                                spans,
                                readsPerSegment,
                                span -> keySets.hashes(span.part().keys())))));
    }

    private static List<List<TailSegment.Span>> group(List<PartKeys> parts) {
        List<List<TailSegment.Span>> groups = new ArrayList<>();
        int room = 0;
        for (PartKeys part : parts) {
            for (int start = 0; start < part.keys().count(); start += TailSegment.MAX_KEYS) {
                int count = Math.min(TailSegment.MAX_KEYS, part.keys().count() - start);
                if (count > room) {
                    groups.add(new ArrayList<>());
                    room = TailSegment.MAX_KEYS;
                }
                groups.get(groups.size() - 1).add(new TailSegment.Span(part, start, count));
                room -= count;
            }
        }
        return groups;
    }
}
