package io.tidemark.engine.lookup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.Fanout;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.RunReader;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/**
 * Finds the files that may have matches, from an index's runs alone and in bounded time. It counts entries while they are few.
 * After that it wants only each file's first, and in the end it keeps the files that it has not ruled out.
 */
public final class MatchFinder {
    /** Reading this many keys of a file that no run covers costs about as much as fetching a row. */
    private static final int DEBT_ROWS_PER_ENTRY = 16_384;

    /** How many entries are counted, and how many are looked at. */
    public record Limits(long counted, long visited) {}

    private static final class Enough extends RuntimeException {
        Enough() {
            super(null, null, false, false);
        }
    }

    private final Readers readers;
    private final Fanout fanout;
    private final TableSource source;

    public MatchFinder(TableReader reader) {
        Storage context = reader.context();
        this.readers = Readers.of(context);
        this.fanout = new Fanout(context.scheduler(), context.store());
        this.source = reader.source();
    }

    /** Among the files of an instant that pass a test. The probe's index is one of the state's. */
    public Matches find(TableState state, long at, Probe probe, LongPredicate among, Limits limits) {
        IndexSpec index = probe.index().spec();
        KeyRanges ranges = KeyRanges.of(probe.condition(), probe.index().name(), index);
        Search search = new Search(
                index,
                ranges,
                id -> among.test(id) && state.files().find(id) instanceof DataFile file && file.visibleAt(at),
                limits,
                state);
        Map<Long, Long> entries = new TreeMap<>();
        if (!ranges.ranges().isEmpty()) {
            fanout.map(List.copyOf(probe.index().coverage().runs().values()), search::in)
                    .forEach(entries::putAll);
            for (long id : probe.index().coverage().debt()) {
                if (search.files.test(id) && state.file(id) instanceof DataFile file) {
                    entries.put(id, 1L + file.rows() / DEBT_ROWS_PER_ENTRY);
                }
            }
        }
        // A hot record key has an entry for each of its versions, and a lookup passes over the dead ones.
        boolean recordKeys = index.encodesKeyOf(state.schema()) && ranges.allExact();
        return new Matches(
                probe, entries, search.counting(), recordKeys ? ranges.ranges().size() : Matches.MANY);
    }

    private final class Search {
        final IndexSpec index;
        final KeyRanges ranges;
        final LongPredicate files;
        final Limits limits;
        final TableState state;
        final AtomicLong kept = new AtomicLong();
        final AtomicLong found = new AtomicLong();
        final AtomicLong visited = new AtomicLong();
        volatile boolean cutShort;

        Search(IndexSpec index, KeyRanges ranges, LongPredicate files, Limits limits, TableState state) {
            this.state = state;
            this.index = index;
            this.ranges = ranges;
            this.files = files;
            this.limits = limits;
        }

        boolean counting() {
            return !cutShort && found.get() <= limits.counted();
        }

        Map<Long, Long> in(StoredRun stored) {
            if (Arrays.stream(stored.run().fileIds()).noneMatch(files)) {
                return Map.of();
            }
            Tally tally = new Tally(this, stored.run());
            try {
                readers.runs().find(index.layout(), stored.run(), index.entryRanges(ranges.ranges()), tally);
                return tally.entries;
            } catch (DamagedObjectException damage) {
                new Recovery(source).reportRuns(source.fresh(), damage.location());
            } catch (Enough _) {
                // Any of the run's other files may have a match too.
            }
            cutShort = true;
            long[] wanted = tally.wantedFiles();
            state.requireListable(kept.addAndGet(wanted.length));
            Arrays.stream(wanted).forEach(id -> tally.entries.putIfAbsent(id, 1L));
            return tally.entries;
        }
    }

    private static final class Tally implements RunReader.HitConsumer {
        final Search search;
        final Run run;
        final Map<Long, Long> entries = new HashMap<>();
        int wantedCount = -1;

        Tally(Search search, Run run) {
            this.search = search;
            this.run = run;
        }

        @Override
        public boolean wants(long fileId) {
            return (search.counting() || !entries.containsKey(fileId)) && search.files.test(fileId);
        }

        @Override
        public void accept(long fileId, int position) {
            if (entries.containsKey(fileId) || search.files.test(fileId)) {
                entries.merge(fileId, 1L, Long::sum);
                search.found.incrementAndGet();
            }
            if (search.visited.incrementAndGet() > search.limits.visited() || (!search.counting() && hasEveryFile())) {
                throw new Enough();
            }
        }

        long[] wantedFiles() {
            return Arrays.stream(run.fileIds()).filter(search.files).toArray();
        }

        private boolean hasEveryFile() {
            if (wantedCount < 0) {
                wantedCount = wantedFiles().length;
            }
            return entries.size() == wantedCount;
        }
    }
}
