package io.tidemark.engine.lookup;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.TableView;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the live rows that match a condition, in address order. It takes candidates a window at a time and fetches
 * them in batches. Both start small, for an early first row, and grow to a bound.
 */
final class Lookup implements ReadAhead.Reads {
    private static final int MAX_WINDOW = 1 << 21;
    private static final int MAX_FRUGAL_WINDOW = 1 << 17;
    private static final int FIRST_WINDOW = 1 << 11;
    private static final int WINDOW_GROWTH = 16;
    static final int FIRST_BATCH = 32;
    private static final int FULL_BATCH = 1 << 13;

    private final TableView view;
    private final AddressFinder finder;
    private final RowFetcher fetcher;
    private final ReadTrace trace;
    private Batches batches;
    private long searchedThrough;
    private int windowSize;
    private long[] candidates = new long[0];
    private @Nullable AddressWindow ofCandidates;
    private int next;
    private boolean inFullBatches;
    /** The rest of the answer, if the search for one record key had to fetch it. */
    private List<Row> rowsOfKey = List.of();

    private Lookup(TableView view, AddressFinder finder, RowFetcher fetcher, ReadTrace trace, long after, long limit) {
        this.view = view;
        this.finder = finder;
        this.fetcher = fetcher;
        this.trace = trace;
        this.batches = Batches.toFetch(view, limit);
        this.searchedThrough = after;
        this.windowSize = FIRST_WINDOW;
    }

    static Iterator<Row> rows(
            TableView view, AddressFinder finder, RowFetcher fetcher, ReadTrace trace, long after, long limit) {
        return new ReadAhead(
                view.readers().scheduler(),
                fetcher.batchesAhead(),
                new Lookup(view, finder, fetcher, trace, after, limit));
    }

    /** For a caller that has no use for the first row before the last, so each small batch would only cost a round trip. */
    static Iterator<Row> allRows(
            TableView view, AddressFinder finder, RowFetcher fetcher, ReadTrace trace, long after, long limit) {
        Lookup lookup = new Lookup(view, finder, fetcher, trace, after, limit);
        lookup.batches = Batches.toFetch(view, limit, FULL_BATCH);
        lookup.windowSize = FIRST_WINDOW * WINDOW_GROWTH;
        return new ReadAhead(view.readers().scheduler(), fetcher.batchesAhead(), lookup);
    }

    /** For a lookup that needs few values or none, and has filled its first window. */
    static Iterator<Row> rows(
            TableView view,
            AddressFinder finder,
            RowFetcher fetcher,
            ReadTrace trace,
            AddressWindow first,
            long limit) {
        Lookup lookup = new Lookup(view, finder, fetcher, trace, Address.BEFORE_ALL, limit);
        lookup.take(first);
        lookup.inFullBatches = true;
        return new ReadAhead(view.readers().scheduler(), fetcher.batchesAhead(), lookup);
    }

    @Override
    public @Nullable Supplier<Iterator<Row>> next(boolean early) {
        if (early && (batches.pastLimit() || next == candidates.length)) {
            return null;
        }
        while (next == candidates.length) {
            if (searchedThrough == Address.AFTER_ALL) {
                return null;
            }
            nextWindow();
        }
        if (!rowsOfKey.isEmpty()) {
            next = candidates.length;
            return rowsOfKey::iterator;
        }
        long[] batch = nextBatch();
        return () -> fetcher.fetch(batch);
    }

    private void nextWindow() {
        candidates = new long[0];
        next = 0;
        if (ofCandidates != null) {
            ofCandidates.close();
        }
        take(finder.seeksOneRecordKey() ? searchForKey() : search());
    }

    /** An upsert of a record key supersedes its rows at lower addresses, so a hot key's dead versions need no check. */
    private AddressWindow searchForKey() {
        AddressWindow window = new AddressWindow(
                searchedThrough, windowSize, finder::searches, view::hasUpserts, fetcher.answerRoom());
        finder.fillUntil(window, () -> fetchRowsOfKey(window));
        if (!rowsOfKey.isEmpty() || window.displacer().stream().allMatch(fetcher::matches)) {
            return window;
        }
        window.close();
        return search();
    }

    /** Returns whether the window has a live row, and has left out none. */
    private boolean fetchRowsOfKey(AddressWindow window) {
        long[] found = window.finish();
        if (found.length > 0 && found.length <= FIRST_BATCH && window.ceiling() == Address.AFTER_ALL) {
            List<Row> rows = fetcher.fetchAtOnce(found).orElse(List.of());
            if (window.displacer().stream()
                    .allMatch(address -> rows.stream().anyMatch(row -> row.address() == address))) {
                rowsOfKey = rows;
            }
        }
        return !rowsOfKey.isEmpty();
    }

    private void take(AddressWindow window) {
        inFullBatches = false;
        ofCandidates = window;
        candidates = window.finish();
        trace.foundCandidates(candidates.length);
        next = 0;
        searchedThrough = window.ceiling();
        windowSize =
                Math.min(fetcher.answerRoom().frugal() ? MAX_FRUGAL_WINDOW : MAX_WINDOW, windowSize * WINDOW_GROWTH);
    }

    private AddressWindow search() {
        AddressWindow window =
                new AddressWindow(searchedThrough, windowSize, finder::searches, _ -> false, fetcher.answerRoom());
        finder.fill(window);
        return window;
    }

    private long[] nextBatch() {
        int first = next;
        next = inFullBatches
                ? Math.min(candidates.length, first + FULL_BATCH)
                : batches.endOfNext(first, candidates.length, i -> candidates[i]);
        return Arrays.copyOfRange(candidates, first, next);
    }
}
