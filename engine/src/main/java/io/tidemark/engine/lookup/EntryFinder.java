package io.tidemark.engine.lookup;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.engine.lookup.CandidateFinder.RunProbe;
import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RunReader;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds whole entries of a sorted index, in the places where a {@link CandidateFinder} would find their addresses. */
final class EntryFinder {
    /** Where to look for the entries in some ranges, and which of them to take. */
    private record Search(List<RunProbe> runs, List<DataFile> debt, List<KeyRange> ranges, LongPredicate addresses) {}

    /** A record key has about one entry that counts, so this many are sought at once. */
    private static final int RECORD_KEYS_OF_A_WINDOW = 4096;

    private final TableView view;
    private final IndexSpec spec;
    private final KeyRanges keys;
    private final ReadTrace trace;
    private final CandidateFinder places;
    private final List<Search> searches = new ArrayList<>();
    /** How many whole record keys are sought, or 0 for any other condition. */
    private final int recordKeys;

    private final List<WrittenEntries.Place> written;
    private List<StoredRun> laterRuns = List.of();
    private @Nullable Function<List<Entry>, Iterator<Row>> liveRows;

    EntryFinder(TableView view, Index index, KeyRanges ranges, LongPredicate files, ReadTrace trace) {
        this.view = view;
        this.spec = index.spec();
        this.keys = ranges;
        this.trace = trace;
        this.recordKeys = ranges.allExact() && spec.encodesKeyOf(view.state().schema())
                ? ranges.ranges().size()
                : 0;
        WrittenEntries atHand = recordKeys > 0 && spec.covering()
                ? WrittenEntries.of(view, spec, ranges, files)
                : new WrittenEntries(List.of(), ranges);
        this.written = atHand.found();
        if (!written.isEmpty()) {
            trace.readIndex(
                    written.size(),
                    () -> "The tail has the last write of " + written.size() + " keys, with their entries");
        }
        this.places = new CandidateFinder(view, index, atHand.rest(), files, trace);
        if (!places.fromTail().isEmpty()) {
            searches.add(lastWrites(index, places.fromTail()));
        }
        if (!places.remaining().isEmpty()) {
            List<StoredRun> runs = places.runs();
            if (recordKeys > 0) {
                CandidateFinder.Steps steps = places.inSteps(runs);
                runs = steps.first();
                laterRuns = steps.later();
            }
            List<KeyRange> entries = spec.entryRanges(places.remaining());
            searches.add(new Search(places.probes(runs, entries), places.debt(), entries, _ -> true));
        }
    }

    /** Lets it spare some runs, if it is cheap to tell which entries are live. */
    EntryFinder judgingBy(Function<List<Entry>, Iterator<Row>> live) {
        liveRows = live;
        return this;
    }

    /** Returns the window's entries, in order. It reads about that many blocks of the largest run. */
    List<Entry> fill(EntryWindow window, int blocks) {
        if (recordKeys == 0 || recordKeys > (blocks < OrderedLookup.FIRST_BLOCKS ? 1 : RECORD_KEYS_OF_A_WINDOW)) {
            searches.forEach(search -> limit(search, window, blocks));
        }
        written.forEach(place -> window.offer(place.entry()));
        searches.forEach(search -> fill(window, search));
        if (!laterRuns.isEmpty()) {
            List<KeyRange> open =
                    withNoLiveRow(window.touching(searches.getLast().ranges()), window.finish());
            fill(window, new Search(places.probes(laterRuns, open), List.of(), open, _ -> true));
        }
        List<Entry> found = spec.terms().ofElements() ? FirstMatches.inWindow(window.finish()) : window.finish();
        return spec.encodesKeyOf(view.state().schema()) ? withoutDisplaced(found) : found;
    }

    private void fill(EntryWindow window, Search search) {
        List<KeyRange> ranges = window.clip(search.ranges());
        if (!ranges.isEmpty()) {
            view.fanout().map(search.runs(), probe -> search(probe, new Collector(window, search.addresses())));
            view.fanout()
                    .map(
                            search.debt(),
                            file -> scan(file, new KeyRanges(ranges), new Collector(window, search.addresses())));
        }
    }

    private List<KeyRange> withNoLiveRow(List<KeyRange> keys, List<Entry> found) {
        if (liveRows == null) {
            return keys;
        }
        Set<ByteBuffer> live = new HashSet<>();
        liveRows.apply(withoutDisplaced(found)).forEachRemaining(row -> {
            byte[] entry = Objects.requireNonNull(row.entryKey());
            live.add(ByteBuffer.wrap(entry, 0, endOfKey(entry)));
        });
        return keys.stream()
                .filter(key -> !live.contains(ByteBuffer.wrap(key.from())))
                .toList();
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
        List<KeyRange> entries = spec.entryRanges(List.copyOf(writes.values()));
        return new Search(places.probes(runs, entries), debt, entries, writes::containsKey);
    }

    private void limit(Search search, EntryWindow window, int blocks) {
        RunReader runs = view.readers().runs();
        view.fanout()
                .map(
                        search.runs(),
                        probe -> Optional.ofNullable(
                                window.descending()
                                        ? runs.reachBack(probe.stored().run(), window.clip(probe.ranges()), blocks)
                                        : runs.reach(probe.stored().run(), window.clip(probe.ranges()), blocks)))
                .forEach(reach -> reach.ifPresent(window::endWith));
    }

    private long search(RunProbe probe, Collector collector) {
        StoredRun stored = probe.stored();
        EntryWindow window = collector.window;
        long reads = recordKeys > 0
                ? new KeyVersions(view, spec.id(), stored, collector::takes, window)
                        .find(window.touching(probe.ranges()))
                : view.readers().runs().findKeys(stored.run(), window.clip(probe.ranges()), collector);
        trace.readRun(stored, reads);
        return reads;
    }

    private DataFile scan(DataFile file, KeyRanges ranges, Collector collector) {
        trace.scannedDebt(file);
        new DebtRuns(view.readers(), spec)
                .findEntries(
                        view,
                        file,
                        keys,
                        ranges,
                        (position, bytes, start, end) -> collector.accept(bytes, start, end, file.id(), position));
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

        boolean takes(long address) {
            return addresses.test(address) && searched.computeIfAbsent(Address.fileId(address), places::searches);
        }

        @Override
        public void accept(byte[] bytes, int start, int end, long fileId, int position) {
            long address = Address.of(fileId, position);
            if (takes(address)) {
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
