package io.tidemark.format.tail;

import io.tidemark.core.Scheduler;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.sort.Strides;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Builds a {@link TailIndex} from the hashes in commits' key sets. */
public final class TailLoader {
    /** How many key sets can be {@link #expect}ed at a time. */
    public static final int MOST_EXPECTED = 16;

    private static final int PARALLEL_SEGMENTS = 4;
    private static final int PARALLEL_READS = 96;
    /** Only this many of a load's last key sets can be fresh. */
    private static final int MOST_FRESH = 256;

    /** One read, and for each of its parts the keys that go into a segment. */
    private record Read(KeyGroup group, List<TailSegment.Span> spans) {
        int keys() {
            return spans.stream().mapToInt(TailSegment.Span::count).sum();
        }
    }

    private final KeySetReader keySets;
    private final FreshHashes fresh;
    private final Scheduler scheduler;
    private final ExpectedHashes expected;

    public TailLoader(KeySetReader keySets, Scheduler scheduler) {
        this(keySets, FreshHashes.NONE, scheduler);
    }

    public TailLoader(KeySetReader keySets, FreshHashes fresh, Scheduler scheduler) {
        this.keySets = keySets;
        this.fresh = fresh;
        this.scheduler = scheduler;
        this.expected = new ExpectedHashes(
                keys -> Objects.requireNonNullElseGet(copies(List.of(keys)).get(keys), () -> keySets.hashes(keys)),
                scheduler);
    }

    /** Begins to read a key set that is likely to be loaded next. */
    public void expect(KeysRef keys) {
        expected.expect(keys);
    }

    /** Groups must be in write order. */
    public TailIndex load(List<KeyGroup> groups) {
        return new TailIndex(segments(groups, segment -> segment), null);
    }

    /** Each segment passes through {@code place} as soon as it is built. */
    List<TailSegment> segments(List<KeyGroup> groups, UnaryOperator<TailSegment> place) {
        List<List<Read>> segments = divide(groups);
        Map<KeysRef, long[]> copies = copies(groups.stream()
                .skip(Math.max(0, groups.size() - MOST_FRESH))
                .filter(group -> group.pack() == null)
                .map(group -> group.first().keys())
                .filter(keys -> !expected.has(keys))
                .toList());
        int readsPerSegment = PARALLEL_READS / Math.max(1, Math.min(PARALLEL_SEGMENTS, segments.size()));
        return scheduler.map(segments, PARALLEL_SEGMENTS, reads -> place.apply(build(reads, copies, readsPerSegment)));
    }

    private Map<KeysRef, long[]> copies(List<KeysRef> wanted) {
        Map<KeysRef, long[]> found = new HashMap<>();
        List<byte[]> sections = wanted.isEmpty() ? List.of() : fresh.sectionsOf(wanted);
        for (int i = 0; i < wanted.size(); i++) {
            KeysRef keys = wanted.get(i);
            if (sections.get(i).length > 0) {
                found.put(
                        keys,
                        KeySetReader.hashes(keys, sections.get(i), keys.slice().location()));
            }
        }
        return found;
    }

    private TailSegment build(List<Read> reads, Map<KeysRef, long[]> copies, int parallelism) {
        return TailSegment.of(
                reads.stream().flatMap(read -> read.spans().stream()).toList(),
                scheduler.map(reads, parallelism, read -> hashes(read.group(), copies)).stream()
                        .flatMap(List::stream)
                        .toList(),
                new Strides(scheduler::giveWay));
    }

    private List<long[]> hashes(KeyGroup group, Map<KeysRef, long[]> copies) {
        long[] copy = copies.get(group.first().keys());
        if (copy != null) {
            return List.of(copy);
        }
        return expected.take(group.first().keys())
                .filter(read -> group.parts().size() == 1)
                .map(read -> List.of(scheduler.await(read)))
                .orElseGet(() -> keySets.hashes(group, scheduler));
    }

    private static List<List<Read>> divide(List<KeyGroup> groups) {
        List<List<Read>> segments = new ArrayList<>();
        int room = 0;
        for (KeyGroup group : groups) {
            for (Read read : reads(group)) {
                if (read.keys() > room) {
                    segments.add(new ArrayList<>());
                    room = TailSegment.MAX_KEYS;
                }
                segments.get(segments.size() - 1).add(read);
                room -= read.keys();
            }
        }
        return segments;
    }

    /** A pack fits one segment, but a single part may need several. */
    private static List<Read> reads(KeyGroup group) {
        if (group.pack() != null) {
            return List.of(new Read(
                    group,
                    group.parts().stream()
                            .map(part ->
                                    new TailSegment.Span(part, 0, part.keys().count()))
                            .toList()));
        }
        List<Read> reads = new ArrayList<>();
        int keys = group.first().keys().count();
        for (int start = 0; start < keys; start += TailSegment.MAX_KEYS) {
            int count = Math.min(TailSegment.MAX_KEYS, keys - start);
            reads.add(new Read(group, List.of(new TailSegment.Span(group.first(), start, count))));
        }
        return reads;
    }
}
