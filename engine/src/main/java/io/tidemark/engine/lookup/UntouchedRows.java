package io.tidemark.engine.lookup;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.liveness.TableView;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows that the tail cannot supersede a row, without the row's key and without waiting for settling. The row's entry in the
 * record-key index has its key's hash, so it is enough that a probe of all the tail's hashes does not find that entry.
 * See journal/decisions/counting-beside-the-tail.md.
 */
final class UntouchedRows {
    private static final Logger LOG = LoggerFactory.getLogger(UntouchedRows.class);

    /** Fetching a row's key from a file of its own costs about as much as this many probes of a worker's disk. */
    private static final int PROBES_PER_FETCH = 128;

    private static final int MOST_RUNS = 6;
    private static final int SHARE_LEFT_AT_WORST = 4;
    private static final int FETCHES_PER_VERSION_LISTED = 8;
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

    /** New commits are probed as they come for this long after a read, so that the next finds little left to do. */
    private static final Duration KEPT_UP_FOR = Duration.ofSeconds(15);

    private static final Duration KEEPING_UP_INTERVAL = Duration.ofMillis(200);

    private final Readers readers;
    private final Scheduler scheduler;
    private final TableSource source;
    private final CopyHolders holders;
    private final long mostLeft;
    private final AtomicBoolean keepingUp = new AtomicBoolean();

    /** Those of the last read that had any probed. */
    private volatile List<ProbedRun> lastRuns = List.of();

    private volatile long lastReadNanos;

    /** @param mostLeft so many rows are not worth probing a further run for */
    UntouchedRows(Readers readers, TableSource source, long mostLeft) {
        this.mostLeft = mostLeft;
        this.readers = readers;
        this.scheduler = readers.scheduler();
        this.source = source;
        this.holders = new CopyHolders(scheduler, source::readWorkers);
    }

    /**
     * Begins to find which of the candidates are untouched at the view's instant. The supplier waits for that, and leaves out the runs whose probes fail. Null if it would cost too much.
     */
    @Nullable
    Supplier<LongPredicate> among(TableView view, long[] candidates) {
        TableState state = view.state();
        DeleteLog log = state.tail().log();
        Collection<TailCommit> commits = state.tail().between(log.through(), view.instant());
        List<ProbedRun> runs = choose(state, candidates);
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
                .map(run -> scheduler.fork(() -> run.untouched(candidates, commits, chosen)))
                .toList();
        long startNanos = scheduler.nanoTime();
        lastRuns = runs;
        lastReadNanos = startNanos;
        if (keepingUp.compareAndSet(false, true)) {
            scheduler.after(KEEPING_UP_INTERVAL, this::keepUp);
        }
        return () -> {
            Duration left = LONGEST_WAIT.minus(scheduler.since(startNanos));
            if (left.isPositive()) {
                scheduler.awaitWhileWanted(CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new)), left);
            }
            LongPredicate found = _ -> false;
            for (int i = 0; i < runs.size(); i++) {
                if (probes.get(i).state() == Future.State.SUCCESS) {
                    ProbedRun run = runs.get(i);
                    long[] ordinals = probes.get(i).resultNow();
                    found = found.or(address -> Arrays.binarySearch(ordinals, run.ordinalOf(address)) >= 0);
                }
            }
            return found.and(address -> view.file(Address.fileId(address)) instanceof DataFile file
                    && log.settledThrough(file) >= log.through());
        };
    }

    /** The largest runs, until they have nearly all the candidates. */
    private List<ProbedRun> choose(TableState state, long[] candidates) {
        List<ProbedRun> chosen = new ArrayList<>();
        long left = candidates.length;
        for (Run run : largestRuns(state)) {
            ProbedRun probed = lastRuns.stream()
                    .filter(known -> known.serves(run))
                    .findFirst()
                    .orElseGet(() -> new ProbedRun(run, readers, holders, (int)
                            Math.min(Short.MAX_VALUE, Math.ceilDiv(mostLeft, FETCHES_PER_VERSION_LISTED))));
            long covered = probed.ordinalsOf(candidates).length;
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
            run.forgetThrough(settled);
            run.probe(state.tail().between(settled, state.instant()), chosen);
        }
        return !chosen.isEmpty();
    }
}
