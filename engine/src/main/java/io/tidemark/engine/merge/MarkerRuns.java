package io.tidemark.engine.merge;

import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.SortedStreams;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Output;
import io.tidemark.store.Twins;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.timeline.change.MarkersMerged;
import io.tidemark.timeline.state.Marker;
import io.tidemark.timeline.state.MarkerRun;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Makes the runs of a table's markers, and keeps them few. A commit's markers ride in its record, until there are enough to store. */
public record MarkerRuns(Term term) {
    /** A run lasts as long as its newest marker, so only those of one such share of their life are merged. */
    private static final int PERIODS_PER_LIFE = 8;

    /** By default 32,768 markers, in up to 512 runs. */
    private static final int RECEIPTS_PER_HELD_MARKER = 8;

    private static final int HELD_MARKERS_PER_RUN = 64;
    private static final int MOST_STORED_RUNS_OF_A_PERIOD = 12;

    /** About 1.6 GB. */
    private static final long LARGEST_RUN = 1L << 26;

    /** Whether a commit's markers are so many that they must be stored before its record. */
    public boolean areStored(List<Marker> markers) {
        return markers.size() > mostHeld();
    }

    /** @param markers in order, and not empty */
    public MarkerRun of(List<Marker> markers, Output output) {
        long now = term.scheduler().nowMillis();
        return areStored(markers)
                ? StoredMarkers.write(term.node(), nameIn(output), markers.stream(), now)
                : new MarkerRun(
                        markers.size(),
                        markers.stream().mapToLong(Marker::rank).max().orElseThrow(),
                        now,
                        markers,
                        null);
    }

    /** Reads all of a stored run from its first copy, and throws unless it is as written. */
    public static void requireIntact(Storage node, MarkerRun run) {
        new StoredMarkers(node, run).readBack(Objects.requireNonNull(run.location()));
    }

    public void start() {
        if (term.state().schema().ranked()) {
            term.whenever(
                    "Merging the markers of table " + term.state().name(),
                    () -> !toMerge(term.state()).isEmpty(),
                    Duration.ofSeconds(1),
                    this::merge);
        }
    }

    private void merge() {
        try (Job job = Job.pinned(term, Pin.Kind.CLEAN, Term.PATIENCE)) {
            Map<Long, MarkerRun> runs = toMerge(job.snapshot());
            if (!runs.isEmpty()) {
                List<Iterator<Marker>> inputs = runs.values().stream()
                        .map(run -> StoredMarkers.all(term.node(), run))
                        .toList();
                long timeMillis = runs.values().iterator().next().timeMillis();
                // No commit waits for this, so a slow store is better than one store for both copies.
                String name = job.output()
                        .nameApart(term.node(), StoredMarkers.EXTENSION)
                        .orElseGet(() -> nameIn(job.output()));
                MarkerRun merged = StoredMarkers.write(term.node(), name, greatestOfEachKey(inputs), timeMillis);
                job.await(job.record(new MarkersMerged(job.pin(), List.copyOf(runs.keySet()), merged)));
            }
        }
    }

    /** By instant. Empty if no merge is due. */
    private Map<Long, MarkerRun> toMerge(TableState state) {
        // A commit's own run lies among the uploads, which may all be in one store. Another may have had no choice.
        StoreHealth stores = term.node().store().health();
        if (stores.hasFurtherStores()) {
            for (Map.Entry<Long, MarkerRun> entry :
                    state.tail().ranks().markers().entrySet()) {
                if (entry.getValue().location() instanceof String location
                        && (location.startsWith(state.paths().uploads())
                                || stores.crowdsWithoutNeed(location, Twins.of(location)))) {
                    return Map.ofEntries(entry);
                }
            }
        }
        long periodMillis = Math.max(1, state.header().retention().requestSeconds() * 1000 / PERIODS_PER_LIFE);
        NavigableMap<Long, List<Map.Entry<Long, MarkerRun>>> periods = new TreeMap<>();
        long heldWeight = 0;
        for (Map.Entry<Long, MarkerRun> entry : state.tail().ranks().markers().entrySet()) {
            MarkerRun run = entry.getValue();
            periods.computeIfAbsent(run.timeMillis() / periodMillis, _ -> new ArrayList<>())
                    .add(entry);
            heldWeight +=
                    run.location() == null ? Math.max(run.count(), Math.min(HELD_MARKERS_PER_RUN, mostHeld() / 2)) : 0;
        }
        for (Map.Entry<Long, List<Map.Entry<Long, MarkerRun>>> period : periods.entrySet()) {
            List<Map.Entry<Long, MarkerRun>> runs = period.getValue();
            long stored = runs.stream()
                    .filter(run -> run.getValue().location() != null)
                    .count();
            boolean whole = stored > (period.getKey().equals(periods.lastKey()) ? MOST_STORED_RUNS_OF_A_PERIOD : 1);
            if (whole || (heldWeight > mostHeld() && stored < runs.size())) {
                Map<Long, MarkerRun> chosen = choose(runs, whole);
                if (chosen.size() > 1 || stored < runs.size()) {
                    return chosen;
                }
            }
        }
        return Map.of();
    }

    /** All that are held, and the smallest others. Unless it takes all that fit, each run stays over twice as large as the next. */
    private static Map<Long, MarkerRun> choose(List<Map.Entry<Long, MarkerRun>> runs, boolean whole) {
        Map<Long, MarkerRun> chosen = new TreeMap<>();
        long count = 0;
        runs.sort(
                Map.Entry.comparingByValue(Comparator.comparingLong(run -> run.location() == null ? 0 : run.count())));
        for (Map.Entry<Long, MarkerRun> entry : runs) {
            MarkerRun run = entry.getValue();
            if (run.location() == null || ((whole || run.count() <= 2 * count) && count + run.count() <= LARGEST_RUN)) {
                chosen.put(entry.getKey(), run);
                count += run.count();
            }
        }
        return chosen;
    }

    private static Stream<Marker> greatestOfEachKey(List<Iterator<Marker>> inputs) {
        Marker[] previous = {new Marker(0, 0, 0)};
        return SortedStreams.merged(inputs, Marker.BY_KEY.thenComparing(Marker::rank, Comparator.reverseOrder()))
                .filter(marker -> {
                    boolean first = Marker.BY_KEY.compare(previous[0], marker) != 0;
                    previous[0] = marker;
                    return first;
                });
    }

    private long mostHeld() {
        return Math.max(2, term.settings().receiptsPerRun() / RECEIPTS_PER_HELD_MARKER);
    }

    private String nameIn(Output output) {
        return output.names(term.node(), StoredMarkers.EXTENSION).get();
    }
}
