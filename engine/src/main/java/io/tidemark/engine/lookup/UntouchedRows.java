package io.tidemark.engine.lookup;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.engine.settling.RunFiles;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows that the tail cannot supersede a row, without the row's key and without waiting for settling. The row's entry in the
 * record-key index has its key's hash, so it is enough that a probe of all the tail's hashes does not find that entry.
 * See journal/counting-beside-the-tail.md.
 */
final class UntouchedRows {
    private static final Logger LOG = LoggerFactory.getLogger(UntouchedRows.class);
    private static final int FEATURE_LEVEL = 2;

    /** Fetching a row's key from a file of its own costs about as much as this many probes of a worker's disk. */
    private static final int PROBES_PER_FETCH = 128;

    private static final int MOST_RUNS = 6;
    private static final int SHARE_LEFT_AT_WORST = 4;
    private static final int PARALLEL_READS = 64;
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

    /** New commits are probed as they come for this long after a read, so that the next finds little left to do. */
    private static final Duration KEPT_UP_FOR = Duration.ofSeconds(15);

    private static final Duration KEEPING_UP_INTERVAL = Duration.ofMillis(200);

    /** One run, and the rows of it that each unsettled commit may have superseded. */
    private static final class ProbedRun {
        final Run run;
        final RunFiles files;
        final long[] sortedFileIds;

        /** By instant. Commits that were probed together share their ascending addresses. */
        final NavigableMap<Long, CompletableFuture<long[]>> hits = new TreeMap<>();

        ProbedRun(Run run) {
            this.run = run;
            this.files = RunFiles.of(run);
            this.sortedFileIds = Arrays.stream(run.fileIds()).sorted().toArray();
        }

        boolean covers(long address) {
            return Arrays.binarySearch(sortedFileIds, Address.fileId(address)) >= 0;
        }

        synchronized long unprobedKeys(Collection<TailCommit> commits) {
            return commits.stream()
                    .filter(commit -> !hits.containsKey(commit.instant()))
                    .mapToLong(TailCommit::keyCount)
                    .sum();
        }
    }

    private final Readers readers;
    private final Scheduler scheduler;
    private final TableSource source;
    private final CopyHolders holders;
    private final AtomicBoolean keepingUp = new AtomicBoolean();

    /** Those of the last read that had any probed. */
    private volatile List<ProbedRun> lastRuns = List.of();

    private volatile long lastReadNanos;

    UntouchedRows(Readers readers, TableSource source) {
        this.readers = readers;
        this.scheduler = readers.scheduler();
        this.source = source;
        this.holders = new CopyHolders(scheduler, source::readWorkers);
    }

    /**
     * Begins to find which of the candidates are untouched at the view's instant. The supplier waits for that, and gives none if it
     * fails. Null if it would cost too much. Up to {@code mostLeft} candidates are not worth probing a further run.
     */
    @Nullable
    Supplier<LongPredicate> among(TableView view, long[] candidates, long mostLeft) {
        TableState state = view.state();
        DeleteLog log = state.tail().log();
        Collection<TailCommit> commits = state.tail().between(log.through(), view.instant());
        List<ProbedRun> runs = state.header().level() < FEATURE_LEVEL ? List.of() : choose(state, candidates, mostLeft);
        if (runs.isEmpty()
                || runs.stream()
                        .anyMatch(run -> run.unprobedKeys(commits) > (long) PROBES_PER_FETCH * candidates.length)) {
            return null;
        }
        List<CopyHolders.Holder> chosen = holders.find(state.paths());
        if (chosen.isEmpty()) {
            return null;
        }
        List<CompletableFuture<long[]>> probes = runs.stream()
                .flatMap(run -> probe(run, commits, chosen).stream())
                .toList();
        CompletableFuture<?> all = CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new));
        long startNanos = scheduler.nanoTime();
        lastRuns = runs;
        lastReadNanos = startNanos;
        if (keepingUp.compareAndSet(false, true)) {
            scheduler.after(KEEPING_UP_INTERVAL, this::keepUp);
        }
        return () -> {
            Duration left = LONGEST_WAIT.minus(scheduler.since(startNanos));
            if (!(all.isDone() || (left.isPositive() && scheduler.awaitDone(all, left)))
                    || all.isCompletedExceptionally()) {
                return _ -> false;
            }
            return address -> runs.stream().anyMatch(run -> run.covers(address))
                    && view.file(Address.fileId(address)) instanceof DataFile file
                    && log.settledThrough(file) >= log.through()
                    && probes.stream().allMatch(hits -> Arrays.binarySearch(hits.resultNow(), address) < 0);
        };
    }

    /** The largest runs, until they have nearly all the candidates. */
    private List<ProbedRun> choose(TableState state, long[] candidates, long mostLeft) {
        List<ProbedRun> chosen = new ArrayList<>();
        long left = candidates.length;
        for (Run run : largestRuns(state)) {
            ProbedRun probed = lastRuns.stream()
                    .filter(known -> known.run.equals(run))
                    .findFirst()
                    .orElseGet(() -> new ProbedRun(run));
            long covered = Arrays.stream(candidates).filter(probed::covers).count();
            if (covered > 0) {
                chosen.add(probed);
            }
            left -= covered;
            if (left <= mostLeft) {
                break;
            }
        }
        // The rest are in the newest files, where they share pages.
        return left <= Math.max(mostLeft, candidates.length / SHARE_LEFT_AT_WORST) ? chosen : List.of();
    }

    private static List<Run> largestRuns(TableState state) {
        return state.indexes().values().stream()
                .filter(index -> index.ready()
                        && index.spec().layout() == Layout.HASH
                        && index.spec().encodesKeyOf(state.schema()))
                .limit(1)
                .flatMap(index -> index.coverage().runs().values().stream())
                .filter(stored -> stored.damaged().isEmpty())
                .map(StoredRun::run)
                .sorted(Comparator.comparingLong(Run::bytes).reversed())
                .limit(MOST_RUNS)
                .toList();
    }

    /** Begins one probe of the commits that have none yet, and returns those of all. */
    private List<CompletableFuture<long[]>> probe(
            ProbedRun run, Collection<TailCommit> commits, List<CopyHolders.Holder> chosen) {
        CompletableFuture<long[]> mine = new CompletableFuture<>();
        List<TailCommit> unprobed = new ArrayList<>();
        Set<CompletableFuture<long[]>> all = new LinkedHashSet<>();
        synchronized (run) {
            run.hits.values().removeIf(CompletableFuture::isCompletedExceptionally);
            for (TailCommit commit : commits) {
                if (run.hits.putIfAbsent(commit.instant(), mine) == null) {
                    unprobed.add(commit);
                }
                all.add(Objects.requireNonNull(run.hits.get(commit.instant())));
            }
        }
        if (!unprobed.isEmpty()) {
            // Other reads share it, so it is no part of this one's request.
            scheduler.after(Duration.ZERO, () -> {
                try {
                    mine.complete(holders.probe(chosen, run.run, hashesOf(unprobed))
                            .map(run.files::addressOf)
                            .sorted()
                            .toArray());
                } catch (RuntimeException e) {
                    LOG.debug("Reads go on without a probe of the tail's keys", e);
                    mine.completeExceptionally(e);
                }
            });
        }
        return List.copyOf(all);
    }

    private long[] hashesOf(List<TailCommit> commits) {
        long[] all = scheduler
                .map(
                        TailCommit.partsOf(commits),
                        PARALLEL_READS,
                        part -> readers.keySets().hashes(part.keys()))
                .stream()
                .flatMapToLong(Arrays::stream)
                .toArray();
        Arrays.sort(all);
        return IntStream.range(0, all.length)
                .filter(i -> i == 0 || all[i] != all[i - 1])
                .mapToLong(i -> all[i])
                .toArray();
    }

    private void keepUp() {
        try {
            while (scheduler.since(lastReadNanos).compareTo(KEPT_UP_FOR) < 0 && probeNewCommits(source.known())) {
                scheduler.sleep(KEEPING_UP_INTERVAL);
            }
        } catch (TidemarkException e) {
            LOG.debug("The tail's keys are probed again once a read needs that", e);
        } finally {
            lastRuns = List.of();
            keepingUp.set(false);
        }
    }

    /** Returns false if no worker has the copies any more. */
    private boolean probeNewCommits(TableState state) {
        List<CopyHolders.Holder> chosen = holders.find(state.paths());
        long settled = state.tail().log().through();
        for (ProbedRun run : chosen.isEmpty() ? List.<ProbedRun>of() : lastRuns) {
            synchronized (run) {
                run.hits.headMap(settled, true).clear();
            }
            probe(run, state.tail().between(settled, state.instant()), chosen).forEach(scheduler::await);
        }
        return !chosen.isEmpty();
    }
}
