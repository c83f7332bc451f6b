package io.tidemark.engine.lookup;

import io.tidemark.core.JobCosts;
import io.tidemark.core.ReadCache;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.SourceHeads;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While an index is busy, loads what upkeep has just written: the smaller runs whole and with their filters, and the deletes.
 * Lookups would otherwise miss each block of them in turn.
 */
final class NewsLoader {
    private static final Logger LOG = LoggerFactory.getLogger(NewsLoader.class);
    private static final int SHARE_OF_CACHE_FOR_RUNS = 3;
    private static final int SHARE_OF_CACHE_FOR_DELETES = 16;
    private static final int PARALLEL_SHARDS = 4;

    /** Most deletes are of recent rows, and no look may pass over all files. */
    private static final int RECENT_FILES = 1024;

    private static final int MOST_FILES_OF_DEBT = 32;

    /** Lookups may go on with a state that has been left, or with its runs as {@link StandIns}. */
    static final Duration GRACE = Duration.ofSeconds(3);

    private static final Duration LOADED_STATE_KEPT_FOR = Duration.ofMinutes(1);

    private record RunId(long index, long run) {}

    private record DebtId(long index, long file) {}

    private record Load(CompletableFuture<?> done, ReadCache values) {}

    /** @param loads by what they load */
    private record Seen(long instant, Map<Object, Load> loads) {}

    private final Readers readers;
    private final TableSource source;
    private final BusyIndexes busy;
    private final long smallRunRows;
    private final AtomicBoolean looking = new AtomicBoolean();
    private final AtomicReference<@Nullable LoadedState> loaded = new AtomicReference<>();
    private volatile Seen seen = new Seen(0, Map.of());

    NewsLoader(Readers readers, TableSource source, BusyIndexes busy, long smallRunRows) {
        this.readers = readers;
        this.source = source;
        this.busy = busy;
        this.smallRunRows = smallRunRows;
    }

    void keepUpWith(TableState state) {
        if (state.instant() > seen.instant() && looking.compareAndSet(false, true)) {
            readers.scheduler().after(Duration.ZERO, () -> {
                try {
                    attempt(() -> new Look(source.known()).take());
                } finally {
                    looking.set(false);
                }
            });
        }
    }

    /** Whether a run that the table had at that instant is being loaded, or may be about to. */
    boolean isAwaited(long index, long run, long instant) {
        Seen now = seen;
        return now.instant() < instant
                || (now.loads().get(new RunId(index, run)) instanceof Load load
                        && !load.done().isDone());
    }

    /** For a lookup that allows a followed table a lag: an earlier state within it whose news have been loaded, if there is one. */
    TableState loadedWithin(Duration lag, TableState fresh, String index) {
        return fresh.following() != null
                        && loaded.get() instanceof LoadedState last
                        && last.state() instanceof TableState earlier
                        && earlier.instant() < fresh.instant()
                        && SourceHeads.latest(earlier) >= Math.max(fresh.horizon(), source.oldestInstantWithin(lag))
                        && earlier.header().equals(fresh.header())
                        && earlier.findIndex(index)
                                .filter(Index::ready)
                                .map(Index::spec)
                                .equals(Optional.of(fresh.index(index).spec()))
                        && fresh.index(index).ready()
                ? earlier
                : fresh;
    }

    @Nullable
    LoadedState lastLoaded() {
        return loaded.get();
    }

    private void noteLoaded(TableState state) {
        long instant = state.instant();
        loaded.updateAndGet(
                other -> other == null || other.state().instant() < instant ? new LoadedState(state) : other);
        readers.scheduler()
                .after(
                        LOADED_STATE_KEPT_FOR,
                        () -> loaded.updateAndGet(
                                other -> other != null && other.state().instant() > instant ? other : null));
    }

    static void attempt(Runnable work) {
        try {
            JobCosts.of("LoadNews", () -> {
                work.run();
                return true;
            });
        } catch (TidemarkException e) {
            LOG.debug("Cannot load ahead; lookups read what they need, and report their own errors", e);
        }
    }

    private final class Look {
        private final TableState state;
        private final Map<Object, Load> before = seen.loads();
        private final Map<Object, Load> loads = new LinkedHashMap<>();

        Look(TableState state) {
            this.state = state;
        }

        void take() {
            List<Index> indexes = busy.in(state);
            wantLoggedDeletes();
            wantVectors();
            for (Index index : indexes) {
                wantRuns(index, readers.cache().budgetBytes() / SHARE_OF_CACHE_FOR_RUNS / indexes.size());
                wantDebt(index);
            }
            seen = new Seen(state.instant(), loads);
            Set<Load> left = new LinkedHashSet<>(before.values());
            loads.values().forEach(left::remove);
            var unused = CompletableFuture.allOf(
                            loads.values().stream().map(Load::done).toArray(CompletableFuture<?>[]::new))
                    .thenRun(() -> noteLoaded(state));
            if (!left.isEmpty()) {
                readers.scheduler()
                        .after(GRACE, () -> left.forEach(load -> load.values().withdraw()));
            }
        }

        private void wantLoggedDeletes() {
            long room = readers.cache().budgetBytes() / SHARE_OF_CACHE_FOR_DELETES;
            for (DeleteLogShard shard : state.tail().log().shards().reversed()) {
                room -= shard.slice().length();
                want(
                        List.of(shard.slice()),
                        room >= 0,
                        2 * shard.slice().length(),
                        ahead -> ahead.deletes().loadWhole(shard));
            }
        }

        private void wantVectors() {
            long room = readers.cache().budgetBytes() / SHARE_OF_CACHE_FOR_DELETES;
            List<Slice> fresh = new ArrayList<>();
            for (DataFile file : state.retainedFiles(Math.max(0, state.files().nextId() - RECENT_FILES), Long.MAX_VALUE)
                    .toList()
                    .reversed()) {
                if (file.vector() instanceof VectorRef vector) {
                    room -= vector.slice().length();
                    if (!keep(vector.slice()) && room >= 0) {
                        fresh.add(vector.slice());
                    }
                }
            }
            if (!fresh.isEmpty()) {
                want(
                        fresh,
                        true,
                        2 * fresh.stream().mapToLong(Slice::length).sum(),
                        ahead -> ahead.vectors().readAll(fresh, ahead.scheduler()));
            }
        }

        /** Most small runs that the tail stands in for are merged before they are needed. */
        private void wantRuns(Index index, long bytes) {
            IndexSpec spec = index.spec();
            TailedRuns tailed = new TailedRuns(state, readers.cache());
            RunLives lives = new RunLives(state, readers.cache());
            boolean ofRecordKey = spec.encodesKeyOf(state.schema());
            List<StoredRun> runs = new ArrayList<>(index.coverage().runs().values());
            runs.sort(Comparator.comparingLong(stored -> stored.run().bytes()));
            long room = bytes;
            for (StoredRun stored : runs) {
                boolean needed = stored.damaged().isEmpty()
                        && lives.spans(index, stored, state.instant())
                        && !(ofRecordKey
                                && tailed.holds(index, stored)
                                && stored.run().rows() < smallRunRows);
                room -= needed ? stored.run().bytes() : 0;
                want(
                        List.of(new RunId(index.id(), stored.id())),
                        needed && room >= 0,
                        stored.run().bytes(),
                        ahead -> {
                            Runnable load =
                                    () -> ahead.scheduler().map(stored.run().shards(), PARALLEL_SHARDS, shard -> {
                                        if (shard.entries() > 0) {
                                            ahead.runs().loadWhole(spec.layout(), shard);
                                        }
                                        return shard;
                                    });
                            if (!ofRecordKey && spec.layout() != Layout.HASH) {
                                load.run();
                            } else {
                                new RunFilters(ahead, state.paths(), spec).prepare(stored, load);
                            }
                        });
            }
        }

        /** An own table's comes with its {@link PartFeed parts}. */
        private void wantDebt(Index index) {
            IndexSpec spec = index.spec();
            if (state.following() == null || index.coverage().debt().size() > MOST_FILES_OF_DEBT) {
                return;
            }
            for (long id : index.coverage().debt()) {
                if (state.file(id) instanceof DataFile file && !file.removed()) {
                    want(
                            List.of(new DebtId(index.id(), id)),
                            true,
                            FileEntries.bytesToLoad(file.source()),
                            ahead -> new DebtRuns(ahead, spec).prepare(file.source()));
                }
            }
        }

        private boolean keep(Object subject) {
            if (before.get(subject) instanceof Load load) {
                loads.put(subject, load);
            }
            return loads.containsKey(subject);
        }

        private void want(List<?> subjects, boolean worthBeginning, long bytes, Consumer<Readers> work) {
            if (!keep(subjects.getFirst()) && worthBeginning) {
                Readers ahead = readers.loadingAhead();
                ahead.cache()
                        .startIfRoom(bytes, () -> attempt(() -> work.accept(ahead)))
                        .map(done -> new Load(done, ahead.cache()))
                        .ifPresent(load -> subjects.forEach(subject -> loads.put(subject, load)));
            }
        }
    }
}
