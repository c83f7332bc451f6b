package io.tidemark.engine.lookup;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.tail.TailEntry;
import io.tidemark.format.tail.TailHit;
import io.tidemark.format.tail.TailSearch;
import io.tidemark.format.tail.WriteOrder;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the addresses of rows that may match a lookup: from the tail, from the index's runs, and in its debt. */
final class CandidateFinder implements AddressFinder {
    /** A run with this share of the entries is likely enough to have the key to be worth a read at once. */
    private static final int RUNS_SEARCHED_FIRST_FOR_SIZE = 4;

    record RunProbe(StoredRun stored, List<KeyRange> ranges) {}

    record Steps(List<StoredRun> first, List<StoredRun> later) {}

    private final TableView view;
    private final Index index;
    private final LongPredicate files;
    private final ReadTrace trace;
    private final Map<Long, KeyRange> fromTail = new LinkedHashMap<>();
    private final KeyRanges remaining;
    private final boolean oneKey;
    private final boolean exactKeys;
    private final boolean askedTail;

    CandidateFinder(TableView view, Index index, KeyRanges ranges, LongPredicate files, ReadTrace trace) {
        this.files = files;
        this.view = view;
        this.index = index;
        this.trace = trace;
        this.oneKey = ranges.oneKey();
        this.exactKeys = ranges.allExact();
        this.askedTail = exactKeys && index.spec().encodesKeyOf(view.state().schema());
        this.remaining = askedTail && !ranges.ranges().isEmpty() ? answerFromTail(ranges) : ranges;
    }

    /** Counts the keys that the tail answered too: a row of one of them matches the lookup, but supersedes no other key. */
    @Override
    public boolean seeksOneRecordKey() {
        return oneKey
                && fromTail.isEmpty()
                && index.spec().encodesKeyOf(view.state().schema());
    }

    @Override
    public boolean searches(long fileId) {
        return files.test(fileId) && view.file(fileId) != null;
    }

    @Override
    public void fill(AddressWindow window) {
        fromTail.keySet().forEach(address -> window.accept(Address.fileId(address), Address.position(address)));
        if (!remaining.ranges().isEmpty()) {
            search(runs(), debt(), window);
        }
    }

    /**
     * The same if it {@link #seeksOneRecordKey}, in two steps. An upserted row is live only while no other row of its key is.
     * So once the first step has found a live row, the places that have only upserted ones need no search. That does not
     * hold once deletes have been given up.
     *
     * @param hasLiveRow is asked between the steps, if both have something to search
     */
    @Override
    public void fillUntil(AddressWindow window, BooleanSupplier hasLiveRow) {
        if (remaining.ranges().isEmpty()) {
            return;
        }
        if (HeaderNote.REVIVED_ROWS.isIn(view.state().header())) {
            fill(window);
            return;
        }
        Steps steps = inSteps(runs());
        Map<Boolean, List<DataFile>> debtLater = debt().stream().collect(Collectors.partitioningBy(DataFile::upserted));
        search(steps.first(), debtLater.getOrDefault(false, List.of()), window);
        List<StoredRun> runs = steps.later();
        List<DataFile> debt = debtLater.getOrDefault(true, List.of());
        if (!(runs.isEmpty() && debt.isEmpty()) && !isSure(hasLiveRow)) {
            search(runs, List.of(), window);
            Optional<TidemarkException> unread = view.fanout().map(debt, file -> tryToScan(file, window)).stream()
                    .flatMap(Optional::stream)
                    .findFirst();
            if (unread.isPresent() && !hasLiveRow.getAsBoolean()) {
                throw unread.get();
            }
        }
    }

    /** The first step may have found only an old version, in a file whose store is away or lost. */
    private boolean isSure(BooleanSupplier hasLiveRow) {
        try {
            return hasLiveRow.getAsBoolean();
        } catch (StoreFault | MissingObjectException e) {
            if (!view.readers().store().health().hasFurtherStores()) {
                throw e;
            }
            return false;
        }
    }

    /** A file whose store is away or lost must not fail the lookups of other files' rows. */
    private Optional<TidemarkException> tryToScan(DataFile file, AddressWindow window) {
        try {
            scan(file, window);
            return Optional.empty();
        } catch (StoreFault | MissingObjectException e) {
            if (view.readers()
                    .store()
                    .health()
                    .furtherStoreOf(file.source().location())
                    .isEmpty()) {
                throw e;
            }
            return Optional.of(e);
        }
    }

    private void search(List<StoredRun> runs, List<DataFile> debt, AddressWindow window) {
        view.fanout().map(probes(runs, index.spec().entryRanges(remaining.ranges())), probe -> search(probe, window));
        view.fanout().map(debt, file -> scan(file, window));
    }

    /** Leaves out the runs whose filters have none of the entries. */
    List<RunProbe> probes(List<StoredRun> runs, List<KeyRange> entries) {
        RunFilters filters = filters();
        List<RunProbe> probes = new ArrayList<>();
        for (StoredRun stored : runs) {
            List<KeyRange> ranges = exactKeys ? filters.passing(stored, entries) : entries;
            if (ranges.isEmpty()) {
                trace.readRun(stored, 0);
            } else {
                probes.add(new RunProbe(stored, ranges));
            }
        }
        return probes;
    }

    /** A search for record keys needs the later runs only for a key that has no live row by then: see {@link #fillUntil}. */
    Steps inSteps(List<StoredRun> all) {
        if (all.size() < 2 || HeaderNote.REVIVED_ROWS.isIn(view.state().header())) {
            return new Steps(all, List.of());
        }
        RunLives lives = lives();
        RunFilters filters = filters();
        Steps steps = new Steps(new ArrayList<>(), new ArrayList<>());
        for (StoredRun stored : all) {
            boolean first = filters.has(stored) || lives.mayHaveDuplicates(index, stored, view.instant());
            (first ? steps.first() : steps.later()).add(stored);
        }
        if (!steps.later().isEmpty()) {
            long bytes = all.stream().mapToLong(stored -> stored.run().bytes()).sum();
            steps.later()
                    .removeIf(stored -> stored.run().bytes() * RUNS_SEARCHED_FIRST_FOR_SIZE >= bytes
                            && !filters.isComing(stored)
                            && steps.first().add(stored));
        }
        return steps;
    }

    private RunLives lives() {
        return new RunLives(view.state(), view.readers().cache());
    }

    private RunFilters filters() {
        return new RunFilters(view.readers(), view.state().paths(), index.spec());
    }

    /** The addresses of the last writes that the tail has, with their keys, in key order. */
    Map<Long, KeyRange> fromTail() {
        return fromTail;
    }

    /** The keys to look for in {@link #runs} and {@link #debt}. */
    List<KeyRange> remaining() {
        return remaining.ranges();
    }

    /** A key that is left has no write in the tail, or its last one has moved to another file and superseded the rest. */
    List<StoredRun> runs() {
        SearchedRuns searched = SearchedRuns.of(view, index, askedTail);
        List<StoredRun> runs = searched.runs();
        int spared = searched.spared();
        if (spared > 0) {
            // The tail is in memory, so it counts as a read only where it is all of the index.
            trace.readIndex(
                    runs.isEmpty() ? 1 : 0, () -> "The tail stands in for " + spared + " runs of unsettled commits");
        }
        return runs;
    }

    List<DataFile> debt() {
        if (index.coverage().debt().isEmpty()) {
            return List.of();
        }
        TailedRuns tailed = new TailedRuns(view.state(), view.readers().cache());
        return index.coverage().debt().stream()
                .map(view::file)
                .filter(Objects::nonNull)
                .filter(file -> !(askedTail && tailed.holds(file)))
                .toList();
    }

    /**
     * The last write of a record key supersedes all its other rows. So where the tail has that write, no run is needed,
     * however many versions the key has had. Returns the keys that are left.
     */
    private KeyRanges answerFromTail(KeyRanges keys) {
        TailSearch search = view.liveness().search();
        WriteOrder settled = WriteOrder.endOf(TableView.settledInstant(view.state()));
        List<@Nullable TailHit> hits = new ArrayList<>();
        keys.ranges().forEach(key -> hits.add(search.last(key.from(), settled)));
        if (Collections.frequency(hits, null) == hits.size()) {
            return keys;
        }
        view.liveness().confirmHits(hits.stream().filter(Objects::nonNull).toList());
        List<KeyRange> left = new ArrayList<>();
        for (int i = 0; i < hits.size(); i++) {
            KeyRange key = keys.ranges().get(i);
            if (!(hits.get(i) instanceof TailHit hit
                    && hit.write().filter(write -> takeWrite(write, key)).isPresent())) {
                left.add(key);
            }
        }
        int answered = hits.size() - left.size();
        if (answered > 0) {
            trace.readIndex(
                    answered, () -> "The tail has the last write of " + answered + " of " + hits.size() + " keys");
        }
        return new KeyRanges(left);
    }

    /** Returns false if the row may have moved to another file. */
    private boolean takeWrite(TailEntry write, KeyRange key) {
        DataFile file = view.fileOf(write.part());
        if (file == null) {
            // A file that was added inside the retention cannot have expired, so such a write was a delete.
            return write.part().instant() >= view.state().horizon();
        }
        if (!file.visibleAt(view.instant())) {
            return false;
        }
        fromTail.put(Address.of(file.id(), write.position()), key);
        return true;
    }

    private long search(RunProbe probe, AddressWindow window) {
        long reads =
                view.readers().runs().find(index.spec().layout(), probe.stored().run(), probe.ranges(), window);
        trace.readRun(probe.stored(), reads);
        return reads;
    }

    private DataFile scan(DataFile file, AddressWindow window) {
        if (window.wants(file.id())) {
            trace.scannedDebt(file);
            new DebtRuns(view.readers(), index.spec())
                    .find(view, file, remaining, position -> window.accept(file.id(), position));
        }
        return file;
    }
}
