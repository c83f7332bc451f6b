package io.tidemark.engine.lookup;

import io.tidemark.core.ReadRoom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the live rows that match a condition in the order of a sorted index, a window of entries at a time. */
final class OrderedLookup implements ReadAhead.Reads {
    /** A window holds up to twice this, and the batches that are under way may hold on to one more. */
    private static final long WINDOW_BYTES = 4 << 20;

    /** A small run size in the settings gives small windows too, so that tests with few rows meet many. */
    private static final int WINDOW_BYTES_PER_SMALL_RUN_ROW = 16;

    static final int FIRST_BLOCKS = 32;
    private static final int ROWS_PER_BLOCK = 256;
    private static final int BLOCKS_OF_A_WINDOW = 1024;
    private static final int MOST_BLOCKS = 4096;

    private final EntryFinder finder;
    private final Function<List<Entry>, Iterator<Row>> liveRows;
    private final Batches batches;
    private final ReadTrace trace;
    private final boolean descending;
    private final long windowBytes;
    private @Nullable Entry searchedThrough;
    private final ReadRoom answer;
    private ReadRoom ofEntries;
    private int blocks;
    private List<Entry> entries = List.of();
    private int next;

    OrderedLookup(
            EntryFinder finder,
            Function<List<Entry>, Iterator<Row>> liveRows,
            Batches batches,
            ReadTrace trace,
            Entry after,
            boolean descending,
            long smallRunRows,
            ReadRoom answer) {
        this.answer = answer;
        this.ofEntries = answer.part();
        this.descending = descending;
        this.finder = finder;
        this.liveRows = liveRows;
        this.batches = batches;
        this.trace = trace;
        this.searchedThrough = after;
        this.windowBytes = Math.min(WINDOW_BYTES, WINDOW_BYTES_PER_SMALL_RUN_ROW * smallRunRows);
        this.blocks = (int) Math.min(FIRST_BLOCKS, 2 + batches.limit() / ROWS_PER_BLOCK);
    }

    /**
     * Gives the rows after an address in address order instead, which needs all their entries at once. Call it before
     * any row is taken. Returns false if the entries fill more than a window, and this is then of no more use.
     */
    boolean sortByAddress(long after) {
        List<Entry> all = new ArrayList<>();
        long bytes = 0;
        // Scattered values have few entries in many blocks, so a window can end long before it is full.
        while (searchedThrough != null) {
            if (bytes >= windowBytes) {
                return false;
            }
            blocks = BLOCKS_OF_A_WINDOW;
            nextWindow(searchedThrough);
            all.addAll(entries);
            bytes += entries.stream().mapToLong(EntryWindow::weight).sum();
        }
        // A row has an entry for each element of a list.
        Set<Long> seen = new HashSet<>();
        entries = all.stream()
                .filter(entry -> entry.address() > after && seen.add(entry.address()))
                .sorted(Comparator.comparingLong(Entry::address))
                .toList();
        return true;
    }

    @Override
    public @Nullable Supplier<Iterator<Row>> next(boolean early) {
        if (early && (batches.pastLimit() || next == entries.size())) {
            return null;
        }
        while (next == entries.size()) {
            if (searchedThrough == null) {
                return null;
            }
            entries = List.of();
            next = 0;
            ofEntries.close();
            ofEntries = answer.part();
            nextWindow(searchedThrough);
        }
        int first = next;
        next = batches.endOfNext(first, entries.size(), i -> entries.get(i).address());
        List<Entry> batch = entries.subList(first, next);
        return () -> liveRows.apply(batch);
    }

    private void nextWindow(Entry after) {
        EntryWindow window = new EntryWindow(after, descending, windowBytes, ofEntries);
        entries = finder.fill(window, blocks);
        trace.foundCandidates(entries.size());
        next = 0;
        searchedThrough = window.ceiling();
        // What a window has no room for is read again, and a nearly empty one costs as many requests as a full one.
        if (window.fullness() >= 1) {
            blocks = Math.max(1, blocks / 2);
        } else if (window.fullness() < 0.5) {
            blocks = Math.min(MOST_BLOCKS, blocks * 2);
        }
    }
}
