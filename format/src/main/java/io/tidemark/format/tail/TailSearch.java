package io.tidemark.format.tail;

import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the writes of real keys up to one instant: first by hash in memory, then confirmed in bulk from key sets. */
public final class TailSearch {
    private final TailIndex tail;
    private final WriteOrder through;
    private final KeySetReader keys;
    private final Scheduler scheduler;

    public TailSearch(TailIndex tail, long through, KeySetReader keys, Scheduler scheduler) {
        this.tail = tail;
        this.through = WriteOrder.endOf(through);
        this.keys = keys;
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
        TailEntry entry = lastOfHash(key, after);
        return entry == null ? null : new TailHit(key, after, true, entry);
    }

    /** The same for a caller that compares the keys itself. */
    public @Nullable TailEntry lastOfHash(byte[] key, WriteOrder after) {
        return tail.last(KeyHash.of(key), after, through);
    }

    /** Compares real keys, with few reads of each key set, and steps past writes that only share a hash. */
    public void confirm(List<TailHit> hits) {
        List<TailHit> open = hits;
        while (!open.isEmpty()) {
            compareKeys(open);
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

    private void compareKeys(List<TailHit> hits) {
        Map<PartKeys, List<TailHit>> byPart = new LinkedHashMap<>();
        for (TailHit hit : hits) {
            byPart.computeIfAbsent(hit.entry.part(), part -> new ArrayList<>()).add(hit);
        }
        Map<PartKeys, int[]> positions = new LinkedHashMap<>();
        byPart.forEach((part, ofPart) -> {
            ofPart.sort(Comparator.comparingInt(hit -> hit.entry.position()));
            positions.put(
                    part, ofPart.stream().mapToInt(hit -> hit.entry.position()).toArray());
        });
        Map<PartKeys, List<byte[]>> real = keys.keys(positions, scheduler);
        byPart.forEach((part, ofPart) -> {
            Iterator<byte[]> written = Objects.requireNonNull(real.get(part)).iterator();
            ofPart.forEach(hit -> hit.confirmed = Arrays.equals(written.next(), asStored(hit.key, part)));
        });
    }

    private static byte[] asStored(byte[] key, PartKeys part) {
        return part.keys().digested() ? KeySetFormat.digestOf(key, 0, key.length) : key;
    }

    private @Nullable TailEntry nextCandidate(TailHit hit) {
        long hash = KeyHash.of(hit.key);
        WriteOrder tried = hit.entry.order();
        return hit.wantsLatest
                ? tail.last(hash, hit.after, new WriteOrder(tried.instant(), tried.part(), tried.position() - 1))
                : tail.first(hash, tried, through);
    }
}
