package io.tidemark.format.tail;

import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the writes of real keys up to one instant: first by hash in memory, then confirmed in bulk from key sets. */
public final class TailSearch {
    private static final int PARALLEL_READS = 16;

    private final TailIndex tail;
    private final WriteOrder through;
    private final KeySetReader keySets;
    private final Scheduler scheduler;

    public TailSearch(TailIndex tail, long through, KeySetReader keySets, Scheduler scheduler) {
        this.tail = tail;
        this.through = WriteOrder.endOf(through);
        this.keySets = keySets;
        this.scheduler = scheduler;
    }

    /** Looks for the first write after a place of the key {@code bytes[start, end)}. */
    public @Nullable TailHit first(byte[] bytes, int start, int end, WriteOrder after) {
        long hash = KeyHash.of(bytes, start, end);
        TailEntry entry = tail.mayContain(hash) ? tail.first(hash, after, through) : null;
        return entry == null ? null : new TailHit(Arrays.copyOfRange(bytes, start, end), after, false, entry);
    }

    /** Looks for the latest write of the key, if it lies after a place. */
    public @Nullable TailHit last(byte[] key, WriteOrder after) {
        TailEntry entry = tail.last(KeyHash.of(key), after, through);
        return entry == null ? null : new TailHit(key, after, true, entry);
    }

    /** Compares real keys, with few reads of each key set, and steps past writes that only share a hash. */
    public void confirm(List<TailHit> hits) {
        List<TailHit> open = hits;
        while (!open.isEmpty()) {
            scheduler.map(byPart(open), PARALLEL_READS, this::compareKeys);
            List<TailHit> collided = new ArrayList<>();
            for (TailHit hit : open) {
                TailEntry next = hit.confirmed ? null : nextCandidate(hit);
                if (next != null) {
                    hit.entry = next;
                    collided.add(hit);
                }
            }
            open = collided;
        }
    }

    private static List<List<TailHit>> byPart(List<TailHit> hits) {
        Map<PartKeys, List<TailHit>> groups = new LinkedHashMap<>();
        for (TailHit hit : hits) {
            groups.computeIfAbsent(hit.entry.part(), part -> new ArrayList<>()).add(hit);
        }
        return new ArrayList<>(groups.values());
    }

    private List<TailHit> compareKeys(List<TailHit> ofOnePart) {
        ofOnePart.sort(Comparator.comparingInt(hit -> hit.entry.position()));
        List<byte[]> real = keySets.keys(
                ofOnePart.get(0).entry.part().keys(),
                ofOnePart.stream().mapToInt(hit -> hit.entry.position()).toArray());
        for (int i = 0; i < real.size(); i++) {
            ofOnePart.get(i).confirmed = Arrays.equals(real.get(i), ofOnePart.get(i).key);
        }
        return ofOnePart;
    }

    private @Nullable TailEntry nextCandidate(TailHit hit) {
        long hash = KeyHash.of(hit.key);
        WriteOrder tried = hit.entry.order();
        return hit.wantsLatest
                ? tail.last(hash, hit.after, new WriteOrder(tried.instant(), tried.part(), tried.position() - 1))
                : tail.first(hash, tried, through);
    }
}
