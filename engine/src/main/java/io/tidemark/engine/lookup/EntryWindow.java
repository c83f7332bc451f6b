package io.tidemark.engine.lookup;

import io.tidemark.core.ReadRoom;
import io.tidemark.engine.liveness.Address;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.Search;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first entries that are offered after a start, in bounded memory. An answer in the index's order is a series of
 * such windows. A descending one takes the highest entries first, so its ceiling is its lowest. Safe to share between threads.
 */
final class EntryWindow {
    private static final int OVERHEAD_BYTES = 56;

    /** It has this much whatever the heap holds. If it is refused more, it keeps fewer entries. */
    private static final long STEP_BYTES = 128 << 10;

    private final ReadRoom room;
    private long allowedBytes = STEP_BYTES;

    /** Null at the answer's start. */
    private final @Nullable Entry after;

    private final boolean descending;
    private final Comparator<Entry> order;
    private volatile long capacityBytes;
    private final List<Entry> entries = new ArrayList<>();
    private long bytes;
    private boolean overflowed;
    private volatile @Nullable Entry ceiling;

    EntryWindow(Entry after, boolean descending, long capacityBytes, ReadRoom room) {
        this.room = room;
        this.after = after.key().length == 0 && after.address() == Address.BEFORE_ALL ? null : after;
        this.descending = descending;
        this.order = descending ? Comparator.reverseOrder() : Comparator.naturalOrder();
        this.capacityBytes = capacityBytes;
    }

    long capacityBytes() {
        return capacityBytes;
    }

    boolean descending() {
        return descending;
    }

    /** Leaves all later keys to later windows. Call it before any entry is offered. */
    synchronized void endWith(byte[] key) {
        Entry end = new Entry(key, descending ? Address.BEFORE_ALL : Address.AFTER_ALL);
        boolean noneLater = descending && key.length == 0;
        if (!noneLater && underCeiling(end)) {
            ceiling = end;
        }
    }

    /** The parts of sorted, disjoint ranges that can have entries for it. */
    List<KeyRange> clip(List<KeyRange> ranges) {
        KeyRange own = keys();
        byte[] from = own.from();
        byte[] to = own.to();
        List<KeyRange> inside = new ArrayList<>(touching(ranges, own));
        if (!inside.isEmpty() && below(inside.getFirst().from(), from)) {
            inside.set(0, new KeyRange(from, inside.getFirst().to()));
        }
        if (!inside.isEmpty() && to != null && below(to, inside.getLast().to())) {
            inside.set(inside.size() - 1, new KeyRange(inside.getLast().from(), to));
        }
        return inside;
    }

    /** The same ranges, but whole. */
    List<KeyRange> touching(List<KeyRange> ranges) {
        return touching(ranges, keys());
    }

    private static List<KeyRange> touching(List<KeyRange> ranges, KeyRange own) {
        int first = Search.first(
                0, ranges.size(), i -> below(own.from(), ranges.get(i).to()));
        return ranges.subList(
                first,
                Search.first(first, ranges.size(), i -> !below(ranges.get(i).from(), own.to())));
    }

    private KeyRange keys() {
        Entry low = descending ? ceiling : after;
        Entry high = descending ? after : ceiling;
        byte[] from = low == null ? new byte[0] : low.address() == Address.AFTER_ALL ? successor(low.key()) : low.key();
        byte[] to = high == null ? null : high.address() == Address.BEFORE_ALL ? high.key() : successor(high.key());
        return new KeyRange(from, to);
    }

    /** Whether one of those rows of that file could belong here with that key. */
    boolean wants(byte[] key, long fileId, int firstPosition, int lastPosition) {
        Entry low = new Entry(key, Address.of(fileId, firstPosition));
        Entry high = new Entry(key, Address.of(fileId, lastPosition));
        return pastStart(descending ? low : high) && underCeiling(descending ? high : low);
    }

    void offer(Entry entry) {
        if (pastStart(entry) && underCeiling(entry)) {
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
            if (bytes > allowedBytes) {
                if (room.takeIfFree(bytes + STEP_BYTES - allowedBytes)) {
                    allowedBytes = bytes + STEP_BYTES;
                } else {
                    capacityBytes = Math.min(capacityBytes, allowedBytes / 2);
                }
            }
            if (bytes > 2 * capacityBytes) {
                trim();
            }
        }
    }

    private void trim() {
        entries.sort(order);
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

    private boolean pastStart(Entry entry) {
        return after == null || order.compare(entry, after) > 0;
    }

    private boolean underCeiling(Entry entry) {
        return !(ceiling instanceof Entry last) || order.compare(entry, last) <= 0;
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
