package io.tidemark.engine.settling;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Task;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Which worker keeps each range of a table's record-key index. Every sequencer works out the same from the same workers, and one
 * that comes or goes moves few ranges.
 */
public final class RangeOwners {
    private static final Duration SHUNNED_FOR = Duration.ofMinutes(1);
    private static final Duration HUNG_AFTER = Duration.ofMinutes(1);
    private static final Duration SHUNNED_FOR_HANGING = Duration.ofMinutes(10);

    /** Each keeper has at most about this share of a task's rows to catch up on. */
    private static final int SHARE_OF_TASK_ROWS_UNSETTLED = 8;

    private static final int MOST_KEEPERS_FOR_INGEST = 32;

    private final Term term;
    private final String termName;
    private final Map<String, Long> shunnedUntilNanos = new ConcurrentHashMap<>();

    /** It never falls within a term, as other ranges need other copies. */
    private volatile long keepersForIngest;

    private volatile RangeAssignment last = new RangeAssignment(List.of(), Set.of());

    public RangeOwners(Term term) {
        this.term = term;
        this.termName = Long.toHexString(term.scheduler().random().nextLong());
    }

    /** Random, unlike the term's epoch, which comes again after a restore. It changes when dead rows come back. */
    String termName() {
        return termName + Long.toHexString(term.lostFiles().revivals());
    }

    /** For each range its worker. */
    public List<String> choose(TableState state) {
        shunnedUntilNanos
                .values()
                .removeIf(until -> term.scheduler().since(until).isPositive());
        List<String> all = term.board().workers();
        if (all.isEmpty()) {
            throw ErrorCode.UNAVAILABLE.error("No worker is left to settle table " + state.name());
        }
        List<String> sound = all.stream()
                .filter(worker -> !shunnedUntilNanos.containsKey(worker))
                .toList();
        long taskRows = term.settings().taskRows();
        keepersForIngest = Math.clamp(
                state.tail().keyCount() * SHARE_OF_TASK_ROWS_UNSETTLED / taskRows,
                keepersForIngest,
                MOST_KEEPERS_FOR_INGEST);
        List<String> present = sound.isEmpty() ? all : sound;
        List<String> restarting = term.board().restarting();
        int ranges = RangeAssignment.count(
                (double) state.files().live().rows() / taskRows,
                keepersForIngest,
                present.size() + restarting.size(),
                last.workers().size());
        RangeAssignment chosen = RangeAssignment.of(state.id(), ranges, present, restarting);
        last = chosen;
        return chosen.workers();
    }

    /** Whether the worker that was last {@linkplain #choose chosen} for the range has it only while its keeper restarts. */
    public boolean isLent(int range) {
        return last.lent().contains(range) && term.state().header().level() >= 6;
    }

    /** A keeper may hang while it goes on polling, so a task that takes very long also goes to any worker. */
    public <R> CompletableFuture<R> run(Job job, Task<R> task, TaskGroup group, String keeper) {
        CompletableFuture<R> bound = job.run(task, group, keeper);
        return term.scheduler().fork(() -> {
            if (term.scheduler().awaitDone(bound, HUNG_AFTER)) {
                return unlessKeeperFails(bound, () -> job.run(task, group), keeper);
            }
            CompletableFuture<R> copy = job.run(task, group);
            try {
                term.scheduler().await(CompletableFuture.anyOf(bound, copy).handle((_, _) -> true));
                if (bound.state() == Future.State.SUCCESS) {
                    return bound.resultNow();
                }
                R result = term.scheduler().await(copy);
                shun(keeper, SHUNNED_FOR_HANGING);
                return result;
            } finally {
                bound.cancel(false);
                copy.cancel(false);
            }
        });
    }

    /**
     * A failure may be the keeper's own, so any worker tries again. If the keeper has left, the next round chooses anew. A
     * missing shard is to be repaired, even if another worker has a copy.
     */
    private <R> R unlessKeeperFails(CompletableFuture<R> bound, Supplier<CompletableFuture<R>> again, String keeper) {
        try {
            return term.scheduler().await(bound);
        } catch (TidemarkException failure) {
            if (failure instanceof MissingObjectException
                    || !term.board().workers().contains(keeper)) {
                throw failure;
            }
            R result = term.scheduler().await(again.get());
            shun(keeper, SHUNNED_FOR);
            return result;
        }
    }

    private void shun(String keeper, Duration time) {
        shunnedUntilNanos.put(keeper, term.scheduler().nanoTime() + time.toNanos());
    }
}
