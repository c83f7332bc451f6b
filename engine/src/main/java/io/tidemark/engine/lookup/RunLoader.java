package io.tidemark.engine.lookup;

import io.tidemark.core.JobCosts;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the smaller runs of busy indexes whole as soon as they appear, and makes their filters. Lookups would miss each block. */
final class RunLoader {
    private static final Logger LOG = LoggerFactory.getLogger(RunLoader.class);
    private static final int SHARE_OF_CACHE = 3;
    private static final int MOST_AT_ONCE = 16;
    private static final int PARALLEL_SHARDS = 4;

    private record RunId(long index, long run) {}

    private final Readers readers;
    private final TableSource source;
    private final BusyIndexes busy;
    private final long smallRunRows;
    private final AtomicBoolean looking = new AtomicBoolean();
    private final AtomicInteger loading = new AtomicInteger();
    private volatile Set<RunId> begun = Set.of();
    private volatile long seenInstant;

    RunLoader(Readers readers, TableSource source, BusyIndexes busy, long smallRunRows) {
        this.readers = readers;
        this.source = source;
        this.busy = busy;
        this.smallRunRows = smallRunRows;
    }

    void keepUpWith(TableState state) {
        if (state.instant() > seenInstant && looking.compareAndSet(false, true)) {
            readers.scheduler().after(Duration.ZERO, () -> {
                try {
                    look(source.known());
                } finally {
                    looking.set(false);
                }
            });
        }
    }

    private void look(TableState state) {
        seenInstant = state.instant();
        List<Index> indexes = busy.in(state);
        Set<RunId> wanted = new HashSet<>();
        for (Index index : indexes) {
            long room = readers.cache().budgetBytes() / SHARE_OF_CACHE / indexes.size();
            for (StoredRun stored : searchedSoon(state, index)) {
                RunId id = new RunId(index.id(), stored.id());
                room -= stored.run().bytes();
                if (begun.contains(id)) {
                    wanted.add(id);
                } else if (room >= 0 && loading.get() < MOST_AT_ONCE) {
                    wanted.add(id);
                    loading.incrementAndGet();
                    readers.scheduler().start(() -> JobCosts.of("LoadRuns", () -> load(state, index.spec(), stored)));
                }
            }
        }
        begun = wanted;
    }

    /** The smallest first. Most small runs that the tail stands in for are merged before they are needed. */
    private List<StoredRun> searchedSoon(TableState state, Index index) {
        TailedRuns tailed = new TailedRuns(state, readers.cache());
        RunLives lives = new RunLives(state, readers.cache());
        boolean ofRecordKey = index.spec().encodesKeyOf(state.schema());
        return index.coverage().runs().values().stream()
                .filter(stored -> stored.damaged().isEmpty() && lives.spans(index, stored, state.instant()))
                .filter(stored -> !ofRecordKey
                        || !tailed.holds(index, stored)
                        || stored.run().rows() >= smallRunRows)
                .sorted(Comparator.comparingLong(stored -> stored.run().bytes()))
                .toList();
    }

    private StoredRun load(TableState state, IndexSpec index, StoredRun stored) {
        try {
            readers.scheduler()
                    .map(
                            stored.run().shards().stream()
                                    .filter(shard -> shard.entries() > 0)
                                    .toList(),
                            PARALLEL_SHARDS,
                            shard -> {
                                readers.runs().loadWhole(index.layout(), shard);
                                return shard;
                            });
            if (index.layout() == Layout.HASH || index.encodesKeyOf(state.schema())) {
                new RunFilters(readers, state.paths(), index).prepare(stored);
            }
        } catch (TidemarkException e) {
            LOG.debug("Cannot load run {}; lookups read what they need, and report their own errors", stored.id(), e);
        } finally {
            loading.decrementAndGet();
        }
        return stored;
    }
}
