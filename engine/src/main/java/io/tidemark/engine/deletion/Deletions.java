package io.tidemark.engine.deletion;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.folding.Folding;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.receipts.PastRequests;
import io.tidemark.engine.receipts.TakenFiles;
import io.tidemark.timeline.change.DeletionBegun;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Runs a table's deletions by condition, and those that an earlier sequencer left. See journal/decisions/deleting-by-condition.md. */
public final class Deletions {

    /** A deletion holds up compaction and cleanup, so one that keeps failing is given up. */
    private static final int MOST_TRIES = 5;

    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    private final Term term;
    private final Folding folding;
    private final Map<Long, CompletableFuture<Boolean>> running = new ConcurrentHashMap<>();

    public Deletions(Term term, Folding folding) {
        this.term = term;
        this.folding = folding;
    }

    public void start() {
        term.state().pins().values().stream()
                .filter(pin -> pin.deletion() != null)
                .forEach(pin -> term.scheduler()
                        .start(() -> term.lifetime()
                                .attempt("Deleting from table " + term.state().name(), () -> finish(pin.id()))));
    }

    /** Returns the instant from which the rows are gone. */
    public long delete(Deletion deletion) {
        TableState judged = term.confirmedState();
        OptionalLong first = new TakenFiles(term.node(), judged, term::confirmedState).judge(deletion.claim());
        if (first.isPresent()) {
            return first.getAsLong();
        }
        Outcome begun = term.record(new DeletionBegun(deletion, judged.instant()));
        if (begun.state().ledger().judge(deletion.claim()).isPresent()) {
            return begun.instant();
        }
        finish(begun.instant());
        return new PastRequests(term.node(), term.state())
                .judge(deletion.claim())
                .orElseThrow(() -> ErrorCode.UNAVAILABLE.error("The deletion was given up. Repeat the request."));
    }

    /** Only the first caller works, and the others share its outcome. */
    private void finish(long pin) {
        CompletableFuture<Boolean> own = new CompletableFuture<>();
        CompletableFuture<Boolean> shared = running.putIfAbsent(pin, own);
        if (shared == null) {
            try {
                work(pin);
                own.complete(true);
            } catch (RuntimeException | Error e) {
                own.completeExceptionally(e);
            } finally {
                running.remove(pin);
            }
        }
        term.scheduler().await(shared == null ? own : shared);
    }

    private void work(long pin) {
        try (Job job = Job.under(term, pin)) {
            for (int tries = 1; term.state().pinned(pin); tries++) {
                try {
                    new DeletionJob(term, folding, job).run();
                } catch (TidemarkException e) {
                    // To a client a refusal would mean that no copy of its request can ever succeed.
                    if (e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.REFUSED) {
                        throw e;
                    }
                    if (tries == MOST_TRIES || !term.lifetime().pause(RETRY_PAUSE)) {
                        throw ErrorCode.UNAVAILABLE.error(e.getMessage(), e);
                    }
                }
            }
        }
    }
}
