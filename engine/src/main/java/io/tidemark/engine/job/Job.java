package io.tidemark.engine.job;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Signal;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.Task;
import io.tidemark.store.health.RetiredStores;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.PinEnded;
import io.tidemark.timeline.change.PinTaken;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tasks and records under one pin. The first failure of any of them ends the job, and so does the loss of the pin or of
 * the term. Closing it withdraws the tasks that are left.
 */
public final class Job implements AutoCloseable {

    /** Time for the commit that a pin rode along with to be answered, before the job competes with that reply. */
    private static final Duration REPLY_TIME = Duration.ofMillis(10);

    private final Term term;
    private final long pin;
    private final String owner;
    private final TableState snapshot;
    private final Duration patience;
    private final Set<CompletableFuture<?>> tasks = new LinkedHashSet<>();
    private final CompletableFuture<Void> failed = new CompletableFuture<>();
    private final Signal.Watch pinWatch;
    private final RetiredStores retired;
    private boolean recordsRefused;

    private Job(Term term, long pin, String owner, TableState snapshot, Duration patience) {
        this.term = term;
        this.pin = pin;
        this.owner = owner;
        this.snapshot = snapshot;
        this.patience = patience;
        this.retired = RetiredStores.of(term.node().store().health());
        this.pinWatch = term.changes().watch(this::failUnlessPinned);
    }

    /** {@code patience} is how long each of its records may wait to share a batch. */
    public static Job pinned(Term term, Pin.Kind kind, Duration patience) {
        return pinned(term, kind, "", patience);
    }

    public static Job pinnedForIndex(Term term, long indexId, Duration patience) {
        return pinned(term, Pin.Kind.INDEX, "index " + indexId, patience);
    }

    private static Job pinned(Term term, Pin.Kind kind, String owner, Duration patience) {
        Outcome taken = term.scheduler().await(term.sequencer().submit(new PinTaken(kind), patience));
        if (patience.isPositive()) {
            term.scheduler().sleep(REPLY_TIME);
        }
        return new Job(term, taken.instant(), owner, taken.state(), patience);
    }

    public static Job backfilling(Term term, long indexId) {
        Job job = new Job(term, indexId, "index " + indexId, term.state(), Term.PATIENCE);
        if (!term.backfills().admit(job)) {
            job.close();
            throw halted();
        }
        return job;
    }

    public static Job merging(Term term, long indexId, long mergeId) {
        return new Job(term, mergeId, "index " + indexId, term.state(), Term.PATIENCE);
    }

    /** Works under the pin of a deletion, which outlasts it. */
    public static Job under(Term term, long pin) {
        return new Job(term, pin, "pin " + pin, term.state(), Duration.ZERO);
    }

    public long pin() {
        return pin;
    }

    public TableState snapshot() {
        return snapshot;
    }

    public Output output() {
        return new Output(snapshot.paths().workPrefix(pin));
    }

    public <R> CompletableFuture<R> run(Task<R> task, TaskGroup group) {
        return run(task, group, null);
    }

    /**
     * Cancelling the future withdraws the task.
     *
     * @param worker the only one that may run it, or null for any
     */
    public <R> CompletableFuture<R> run(Task<R> task, TaskGroup group, @Nullable String worker) {
        return watch(term.board().submit(snapshot.id(), owner, () -> task, group, worker), task.resultType());
    }

    /** For a task that is made only when a worker takes it, and anew after a try that went wrong. That must not wait. */
    public <R> CompletableFuture<R> runLate(
            Supplier<Task<R>> task, Class<R> resultType, TaskGroup group, CompletableFuture<?> needless) {
        return watch(term.board().submitUnless(needless, snapshot.id(), owner, task, group), resultType);
    }

    private <R> CompletableFuture<R> watch(CompletableFuture<Result> result, Class<R> resultType) {
        synchronized (tasks) {
            tasks.add(result);
        }
        if (failed.isDone()) {
            result.cancel(false);
        }
        CompletableFuture<R> outcome = result.thenApply(done -> {
            synchronized (tasks) {
                tasks.remove(result);
            }
            return done.get(resultType);
        });
        CompletableFuture<R> explained = term.lostFiles().explained(withDamageNamed(outcome), term.scheduler());
        explained.whenComplete((_, failure) -> {
            if (failure != null && failure.getCause() instanceof DamagedObjectException damage) {
                term.lostFiles().noteSuspect(damage.location());
            }
            result.cancel(false);
        });
        return explained;
    }

    /** An object that its store keeps failing to give counts as damaged, so that the job need not fail on it for ever. */
    private <R> CompletableFuture<R> withDamageNamed(CompletableFuture<R> outcome) {
        return outcome.exceptionallyCompose(failure ->
                failure.getCause() instanceof TidemarkException error && ReadFaults.isOne(error)
                        ? term.scheduler().<R>fork(() -> {
                            throw term.readFaults().explained(error, term.state());
                        })
                        : CompletableFuture.failedFuture(failure));
    }

    /** Queues a record behind this job's earlier ones. A refusal fails the job. */
    public CompletableFuture<Outcome> record(Change change) {
        try {
            term.readBack().accept(change);
        } catch (TidemarkException unreadable) {
            return vital(CompletableFuture.failedFuture(unreadable));
        }
        return vital(submit(change));
    }

    /** Unlike {@link #record}, it reads nothing back, and a refusal leaves the job alive. */
    public synchronized CompletableFuture<Outcome> submit(Change change) {
        return recordsRefused
                ? CompletableFuture.failedFuture(halted())
                : term.sequencer().submit(change, patience, retired::requireNoMore);
    }

    /** Tasks that have just ended may still bring records after a job has closed. */
    private synchronized void refuseRecords() {
        recordsRefused = true;
    }

    void interrupt() {
        failed.completeExceptionally(halted());
        term.changes().raise();
    }

    private static TidemarkException halted() {
        return ErrorCode.REFUSED.error("The build is halted for erasure");
    }

    /** Makes the future's failure the job's, at once and not only when somebody awaits it. */
    public <T> CompletableFuture<T> vital(CompletableFuture<T> future) {
        return future.whenComplete((value, failure) -> {
            if (failure != null) {
                failed.completeExceptionally(failure);
                term.changes().raise();
            }
        });
    }

    public <T> T await(CompletableFuture<T> future) {
        term.scheduler().await(CompletableFuture.anyOf(future, failed).handle((_, _) -> true));
        // A task that was withdrawn because the job had failed does not know why.
        boolean succeeded = future.state() == Future.State.SUCCESS;
        return succeeded || !failed.isDone() ? term.scheduler().await(future) : throwFailure();
    }

    public <T> List<T> awaitAll(List<CompletableFuture<T>> futures) {
        return futures.stream().map(this::vital).toList().stream()
                .map(this::await)
                .toList();
    }

    public boolean failed() {
        return failed.isDone();
    }

    public void check() {
        if (failed.isDone()) {
            throwFailure();
        }
    }

    private void failUnlessPinned() {
        if (!term.lifetime().alive()) {
            failed.completeExceptionally(Term.ended());
        } else if (!term.state().pinned(pin)) {
            failed.completeExceptionally(ErrorCode.REFUSED.error("Pin " + pin + " has ended"));
        }
    }

    @Override
    public void close() {
        pinWatch.close();
        failed.completeExceptionally(ErrorCode.REFUSED.error("The job has ended"));
        List<CompletableFuture<?>> left;
        synchronized (tasks) {
            left = List.copyOf(tasks);
        }
        left.forEach(task -> task.cancel(false));
        if (snapshot.indexes().containsKey(pin)) {
            refuseRecords();
        }
        if (term.backfills().remove(this)) {
            term.changes().raise();
        }
        if (snapshot.pins().get(pin) instanceof Pin own && own.deletion() == null) {
            term.sequencer().submit(new PinEnded(pin), Term.PATIENCE);
        }
    }

    private <T> T throwFailure() {
        term.scheduler().await(failed);
        throw new IllegalStateException("A job's failure has no cause");
    }
}
