package io.tidemark.format.tail;

import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapGate;
import io.tidemark.core.HeapLimit;
import io.tidemark.core.Scheduler;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.sort.Strides;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Builds a {@link TailIndex} from the hashes in commits' key sets. */
public final class TailLoader {
    /** How many key sets can be {@link #expect}ed at a time. */
    public static final int MOST_EXPECTED = 16;

    private static final int PARALLEL_SEGMENTS = 4;
    private static final int PARALLEL_READS = 96;

    /** Its hash as it was read, and the sort's copy of its entry. */
    private static final long PASSING_BYTES_PER_KEY = 2L * Long.BYTES;

    /** The newest commits' keys never wait behind a long load. */
    private static final int KEYS_THAT_TAKE_NO_TURN = 1 << 19;

    /** Only this many of a load's last key sets can be fresh. */
    private static final int MOST_FRESH = 256;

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
        this.expected = new ExpectedHashes(keys -> hashes(keys, copies(List.of(keys))), scheduler);
    }

    /** Begins to read a key set that is likely to be loaded next. */
    public void expect(KeysRef keys) {
        expected.expect(keys);
    }

    /** The same, through a reader that has it at hand. */
    public void expect(KeysRef keys, KeySetReader reader) {
        expected.expect(keys, reader::hashes);
    }

    /** Parts must be in write order. */
    public TailIndex load(List<PartKeys> parts) {
        List<List<TailSegment.Span>> segments = divide(parts);
        Map<KeysRef, long[]> copies = copies(parts.stream()
                .skip(Math.max(0, parts.size() - MOST_FRESH))
                .map(PartKeys::keys)
                .filter(keys -> !expected.has(keys))
                .toList());
        int readsPerSegment = PARALLEL_READS / Math.max(1, Math.min(PARALLEL_SEGMENTS, segments.size()));
        return new TailIndex(
                scheduler.map(segments, PARALLEL_SEGMENTS, spans -> build(spans, copies, readsPerSegment)), null);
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

    private TailSegment build(List<TailSegment.Span> spans, Map<KeysRef, long[]> copies, int parallelism) {
        long keys = spans.stream().mapToLong(TailSegment.Span::count).sum();
        return keys <= KEYS_THAT_TAKE_NO_TURN
                ? readAndSort(spans, copies, parallelism)
                : HeapGate.during(
                        scheduler,
                        scheduler.heap().claim(HeapAccount.TAIL_LOADS),
                        Math.min(PASSING_BYTES_PER_KEY * keys, HeapLimit.MOST_BYTES),
                        () -> readAndSort(spans, copies, parallelism));
    }

    private TailSegment readAndSort(List<TailSegment.Span> spans, Map<KeysRef, long[]> copies, int parallelism) {
        List<long[]> hashes = scheduler.map(
                spans,
                parallelism,
                span -> expected.take(span.part().keys())
                        .map(scheduler::await)
                        .orElseGet(() -> hashes(span.part().keys(), copies)));
        return TailSegment.of(spans, hashes, new Strides(scheduler::giveWay));
    }

    private long[] hashes(KeysRef keys, Map<KeysRef, long[]> copies) {
        return Objects.requireNonNullElseGet(copies.get(keys), () -> keySets.hashes(keys));
    }

    /** A single part may need several segments. */
    private static List<List<TailSegment.Span>> divide(List<PartKeys> parts) {
        List<List<TailSegment.Span>> segments = new ArrayList<>();
        int room = 0;
        for (PartKeys part : parts) {
            for (int start = 0; start < part.keys().count(); start += TailSegment.MAX_KEYS) {
                int count = Math.min(TailSegment.MAX_KEYS, part.keys().count() - start);
                if (count > room) {
                    segments.add(new ArrayList<>());
                    room = TailSegment.MAX_KEYS;
                }
                segments.get(segments.size() - 1).add(new TailSegment.Span(part, start, count));
                room -= count;
            }
        }
        return segments;
    }
}
