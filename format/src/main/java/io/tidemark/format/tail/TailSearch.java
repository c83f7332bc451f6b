package io.tidemark.format.tail;

import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.sort.Strides;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the writes of real keys up to one instant: first by hash in memory, then confirmed in bulk from key sets. */
public final class TailSearch {
    public static final Predicate<PartKeys> ALL_PARTS = part -> true;

    /** A search of the store keeps every key that it is asked for, so of a longer one only the digest. */
    private static final int MOST_BYTES_OF_A_KEPT_KEY = 64;

    private final TailIndex tail;

    /** Set if no hash is in memory. */
    private final @Nullable Consumer<List<TailHit>> inStore;

    private final WriteOrder through;
    private final KeySetReader keys;
    private final Scheduler scheduler;

    public TailSearch(TailIndex tail, long through, KeySetReader keys, Scheduler scheduler) {
        this(tail, null, through, keys, scheduler);
    }

    TailSearch(
            TailIndex tail,
            @Nullable Consumer<List<TailHit>> inStore,
            long through,
            KeySetReader keys,
            Scheduler scheduler) {
        this.tail = tail;
        this.inStore = inStore;
        this.through = WriteOrder.endOf(through);
        this.keys = keys;
        this.scheduler = scheduler;
    }

    /** The same search, made faster for this many keys if that is worth its set-up. */
    public TailSearch forKeys(long count) {
        return inStore == null && count > tail.keys() / 8
                ? new TailSearch(tail.withFilter(Strides.UNBROKEN), through.instant(), keys, scheduler)
                : this;
    }

    /** If so, every key that it is asked for is a hit, and {@link #confirm} waits for a pass over the store. */
    public boolean isInStore() {
        return inStore != null;
    }

    /** How many of this many different keys can be hits. */
    public long mostHitsAmong(long count) {
        return isInStore() ? count : Math.min(count, tail.keys());
    }

    /** False only if no write has this hash. */
    public boolean mayContain(long hash) {
        return inStore != null || tail.mayContain(hash);
    }

    /** The same for each of many hashes, by its number. */
    public IntPredicate candidates(long[] hashes) {
        if (inStore != null) {
            return unused -> true;
        }
        boolean[] marks = tail.candidates(hashes);
        return number -> marks[number];
    }

    /** Looks for the first write after a place of the key {@code bytes[start, end)}. */
    public @Nullable TailHit first(byte[] bytes, int start, int end, WriteOrder after) {
        return first(bytes, start, end, after, ALL_PARTS);
    }

    /** The same among the writes of some parts. */
    public @Nullable TailHit first(byte[] bytes, int start, int end, WriteOrder after, Predicate<PartKeys> parts) {
        long hash = KeyHash.of(bytes, start, end);
        if (inStore != null) {
            boolean digested = end - start > MOST_BYTES_OF_A_KEPT_KEY;
            byte[] key = digested ? KeySetFormat.digestOf(bytes, start, end) : Arrays.copyOfRange(bytes, start, end);
            return new TailHit(key, digested, hash, after, through, false, parts, null);
        }
        TailEntry entry = tail.mayContain(hash) ? tail.first(hash, after, through, parts) : null;
        return entry == null
                ? null
                : new TailHit(Arrays.copyOfRange(bytes, start, end), false, hash, after, through, false, parts, entry);
    }

    /** Looks for the latest write of the key, if it lies after a place. */
    public @Nullable TailHit last(byte[] key, WriteOrder after) {
        long hash = KeyHash.of(key);
        TailEntry entry = tail.last(hash, after, through);
        return entry == null && inStore == null
                ? null
                : new TailHit(key, false, hash, after, through, true, ALL_PARTS, entry);
    }

    /** The same for a caller that compares the keys itself. It looks only in memory, so null proves nothing. */
    public @Nullable TailEntry lastOfHash(byte[] key, WriteOrder after) {
        return tail.last(KeyHash.of(key), after, through);
    }

    /** Compares real keys, with few reads of each key set, and steps past writes that only share a hash. */
    public void confirm(List<TailHit> hits) {
        List<TailHit> open = inStore == null ? hits : withNextCandidates(hits);
        while (!open.isEmpty()) {
            compareKeys(open);
            open = withNextCandidates(
                    open.stream().filter(hit -> !hit.hasCandidate()).toList());
        }
    }

    private List<TailHit> withNextCandidates(List<TailHit> hits) {
        if (hits.isEmpty()) {
            return hits;
        }
        if (inStore == null) {
            hits.forEach(hit -> hit.seekIn(tail));
        } else {
            inStore.accept(hits);
        }
        return hits.stream().filter(TailHit::hasCandidate).toList();
    }

    private void compareKeys(List<TailHit> hits) {
        Map<PartKeys, List<TailHit>> byPart = new LinkedHashMap<>();
        for (TailHit hit : hits) {
            byPart.computeIfAbsent(hit.candidate().part(), part -> new ArrayList<>())
                    .add(hit);
        }
        Map<PartKeys, int[]> positions = new LinkedHashMap<>();
        byPart.forEach((part, ofPart) -> {
            ofPart.sort(Comparator.comparingInt(hit -> hit.candidate().position()));
            positions.put(
                    part,
                    ofPart.stream().mapToInt(hit -> hit.candidate().position()).toArray());
        });
        Map<PartKeys, List<byte[]>> real = keys.keys(positions, scheduler);
        byPart.forEach((part, ofPart) -> {
            Iterator<byte[]> written = Objects.requireNonNull(real.get(part)).iterator();
            ofPart.forEach(hit -> hit.compareWith(written.next()));
        });
    }
}
