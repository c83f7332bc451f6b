package io.tidemark.engine.lookup;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RunReader;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Finds whole entries of a sorted index, in the places where a {@link CandidateFinder} would find their addresses. */
final class EntryFinder {
    /** Where to look for the entries in some ranges, and which of them to take. */
    private record Search(List<StoredRun> runs, List<DataFile> debt, List<KeyRange> ranges, LongPredicate addresses) {}

    private final TableView view;
    private final IndexSpec spec;
    private final ReadTrace trace;
    private final CandidateFinder places;
    private final List<Search> searches = new ArrayList<>();
    private final boolean oneRecordKey;

    EntryFinder(TableView view, Index index, KeyRanges ranges, LongPredicate files, ReadTrace trace) {
        this.view = view;
        this.spec = index.spec();
        this.trace = trace;
        this.oneRecordKey = ranges.oneKey() && spec.encodesKeyOf(view.state().schema());
        this.places = new CandidateFinder(view, index, ranges, files, trace);
        if (!places.fromTail().isEmpty()) {
            searches.add(lastWrites(index, places.fromTail()));
        }
        if (!places.remaining().isEmpty()) {
            searches.add(new Search(places.runs(), places.debt(), spec.entryRanges(places.remaining()), _ -> true));
        }
    }

    /** Returns the window's entries, in order. It reads about that many blocks of the largest run. */
    List<Entry> fill(EntryWindow window, int blocks) {
        if (!oneRecordKey) {
            searches.forEach(search -> limit(search, window, blocks));
        }
        for (Search search : searches) {
            List<KeyRange> ranges = window.clip(search.ranges());
            if (!ranges.isEmpty()) {
                view.fanout().map(search.runs(), run -> search(run, ranges, new Collector(window, search.addresses())));
                view.fanout()
                        .map(
                                search.debt(),
                                file -> scan(file, new KeyRanges(ranges), new Collector(window, search.addresses())));
            }
        }
        List<Entry> found = spec.terms().ofElements() ? FirstMatches.inWindow(window.finish()) : window.finish();
        return spec.encodesKeyOf(view.state().schema()) ? withoutDisplaced(found) : found;
    }

    /** The tail gives only addresses. Their entries are in the runs that cover those files, which are among the newest. */
    private Search lastWrites(Index index, Map<Long, KeyRange> writes) {
        NavigableSet<Long> files =
                writes.keySet().stream().map(Address::fileId).collect(Collectors.toCollection(TreeSet::new));
        List<DataFile> debt = files.stream()
                .filter(index.coverage().debt()::contains)
                .map(id -> Objects.requireNonNull(view.file(id)))
                .toList();
        long lowest = files.first();
        long uncovered = files.size() - debt.size();
        List<StoredRun> runs = new ArrayList<>();
        for (StoredRun stored : index.coverage().runs().descendingMap().values()) {
            if (uncovered == 0) {
                break;
            }
            long covered = Arrays.stream(stored.run().fileIds())
                    .filter(id -> id >= lowest && files.contains(id))
                    .count();
            if (covered > 0) {
                runs.add(stored);
                uncovered -= covered;
            }
        }
        return new Search(runs, debt, spec.entryRanges(List.copyOf(writes.values())), writes::containsKey);
    }

    private void limit(Search search, EntryWindow window, int blocks) {
        List<KeyRange> ranges = window.clip(search.ranges());
        RunReader runs = view.readers().runs();
        view.fanout()
                .map(
                        search.runs(),
                        stored -> Optional.ofNullable(
                                window.descending()
                                        ? runs.reachBack(stored.run(), ranges, blocks)
                                        : runs.reach(stored.run(), ranges, blocks)))
                .forEach(reach -> reach.ifPresent(window::endWith));
    }

    private long search(StoredRun stored, List<KeyRange> ranges, Collector collector) {
        long reads = view.readers().runs().findKeys(stored.run(), ranges, collector);
        trace.readRun(stored, reads);
        return reads;
    }

    private DataFile scan(DataFile file, KeyRanges ranges, Collector collector) {
        trace.scannedDebt(file);
        new DebtEntries(view.readers(), spec.terms(), spec.carried()).forEach(file, (position, bytes, start, end) -> {
            if (ranges.contains(bytes, start, end)) {
                collector.accept(bytes, start, end, file.id(), position);
            }
        });
        return file;
    }

    /** An upsert of a record key supersedes its rows at lower addresses, so a hot key's dead versions need no check. */
    private List<Entry> withoutDisplaced(List<Entry> entries) {
        List<Entry> kept = new ArrayList<>();
        for (int first = 0, end = 0; first < entries.size(); first = end) {
            while (end < entries.size()
                    && sameKey(entries.get(first).key(), entries.get(end).key())) {
                end++;
            }
            long floor = Address.BEFORE_ALL;
            for (int i = first; i < end && end - first > 1; i++) {
                long address = entries.get(i).address();
                floor = address > floor && view.hasUpserts(Address.fileId(address)) ? address : floor;
            }
            for (Entry version : entries.subList(first, end)) {
                if (version.address() >= floor) {
                    kept.add(version);
                }
            }
        }
        return kept;
    }

    private boolean sameKey(byte[] one, byte[] other) {
        return Arrays.equals(one, 0, endOfKey(one), other, 0, endOfKey(other));
    }

    private int endOfKey(byte[] entry) {
        return spec.covering() ? CoveringKeys.endOfKey(entry, 0, entry.length) : entry.length;
    }

    /** For one run or file. */
    private final class Collector implements RunReader.KeyConsumer {
        private final EntryWindow window;
        private final LongPredicate addresses;
        /** A large answer has several rows of most files, and asking the table's state is a walk down a tree. */
        private final Map<Long, Boolean> searched = new HashMap<>();

        Collector(EntryWindow window, LongPredicate addresses) {
            this.window = window;
            this.addresses = addresses;
        }

        @Override
        public void accept(byte[] bytes, int start, int end, long fileId, int position) {
            long address = Address.of(fileId, position);
            if (addresses.test(address) && searched.computeIfAbsent(fileId, places::searches)) {
                window.offer(new Entry(Arrays.copyOfRange(bytes, start, end), address));
            }
        }

        @Override
        public boolean wants(byte[] key, long fileId, int firstPosition, int lastPosition) {
            return window.wants(key, fileId, firstPosition, lastPosition);
        }

        @Override
        public boolean backwards() {
            return window.descending();
        }
    }
}
