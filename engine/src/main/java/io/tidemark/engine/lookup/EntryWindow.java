package io.tidemark.engine.lookup;

import io.tidemark.engine.liveness.Address;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.Search;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the lowest entries that are offered above a start, in bounded memory. An answer in the index's order is a series of
 * such windows. Safe to share between threads.
 */
final class EntryWindow {
    private static final int OVERHEAD_BYTES = 56;

    private final Entry after;
    private final long capacityBytes;
    private final List<Entry> entries = new ArrayList<>();
    private long bytes;
    private boolean overflowed;
    private volatile @Nullable Entry ceiling;

    EntryWindow(Entry after, long capacityBytes) {
        this.after = after;
        this.capacityBytes = capacityBytes;
    }

    /** Leaves all higher keys to later windows. Call it before any entry is offered. */
    synchronized void endWith(byte[] key) {
        if (ceiling == null || Arrays.compareUnsigned(key, ceiling.key()) < 0) {
            ceiling = Entry.endOf(key);
        }
    }

    /** The parts of sorted, disjoint ranges that can have entries for it. */
    List<KeyRange> clip(List<KeyRange> ranges) {
        byte[] from = after.address() == Address.AFTER_ALL ? successor(after.key()) : after.key();
        byte[] to = ceiling instanceof Entry last ? successor(last.key()) : null;
        int first =
                Search.first(0, ranges.size(), i -> below(from, ranges.get(i).to()));
        int end = Search.first(first, ranges.size(), i -> !below(ranges.get(i).from(), to));
        List<KeyRange> inside = new ArrayList<>(ranges.subList(first, end));
        if (!inside.isEmpty() && below(inside.getFirst().from(), from)) {
            inside.set(0, new KeyRange(from, inside.getFirst().to()));
        }
        if (!inside.isEmpty() && to != null && below(to, inside.getLast().to())) {
            inside.set(inside.size() - 1, new KeyRange(inside.getLast().from(), to));
        }
        return inside;
    }

    /** Whether one of those rows of that file could belong here with that key. */
    boolean wants(byte[] key, long fileId, int firstPosition, int lastPosition) {
        return new Entry(key, Address.of(fileId, lastPosition)).compareTo(after) > 0
                && underCeiling(new Entry(key, Address.of(fileId, firstPosition)));
    }

    void offer(Entry entry) {
        if (entry.compareTo(after) > 0 && underCeiling(entry)) {
            add(entry);
        }
    }

    /** The entries in order. */
    synchronized List<Entry> finish() {
        trim();
        return entries;
    }

    /** Every entry up to here that was offered has been kept. Null if there is no such bound. */
    @Nullable
    Entry ceiling() {
        return ceiling;
    }

    /** How much of its capacity it needed: 1 if it had to leave some entries. */
    synchronized double fullness() {
        return overflowed ? 1 : (double) bytes / capacityBytes;
    }

    private synchronized void add(Entry entry) {
        if (underCeiling(entry)) {
            entries.add(entry);
            bytes += weight(entry);
            if (bytes > 2 * capacityBytes) {
                trim();
            }
        }
    }

    private void trim() {
        entries.sort(null);
        int kept = 0;
        for (bytes = 0; kept < entries.size() && bytes < capacityBytes; kept++) {
            bytes += weight(entries.get(kept));
        }
        if (kept < entries.size()) {
            entries.subList(kept, entries.size()).clear();
            ceiling = entries.getLast();
            overflowed = true;
        }
    }

    private boolean underCeiling(Entry entry) {
        return !(ceiling instanceof Entry last) || entry.compareTo(last) <= 0;
    }

    static long weight(Entry entry) {
        return OVERHEAD_BYTES + entry.key().length;
    }

    private static byte[] successor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    private static boolean below(byte[] key, byte @Nullable [] end) {
        return end == null || Arrays.compareUnsigned(key, end) < 0;
    }
}
