package io.tidemark.engine.deletion;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.folding.Folding;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.receipts.PastRequests;
import io.tidemark.engine.receipts.TakenFiles;
import io.tidemark.timeline.change.DeletionBegun;
import io.tidemark.timeline.change.DeletionFailed;
import io.tidemark.timeline.log.Author;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a table's deletions by condition, and those that an earlier sequencer left. See journal/decisions/deleting-by-condition.md. */
public final class Deletions {

    public static final String FAILS = "{} ends the deletion {} of table {}";

    private static final Logger LOG = LoggerFactory.getLogger(Deletions.class);

    /** A deletion holds up compaction and cleanup, so one that keeps failing is given up. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    private static final String ADVICE =
            "It has deleted nothing. To delete the rows that match now, give a new request_id.";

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

    /**
     * Returns the instant from which the rows are gone.
     *
     * @param firstSeen what its client had seen before its first attempt
     */
    public long delete(Deletion deletion, long firstSeen) {
        TableState judged = term.confirmedState();
        OptionalLong first = new TakenFiles(term.node(), judged, term::confirmedState).judge(deletion.claim());
        if (first.isPresent()) {
            return first.getAsLong();
        }
        TableState begun = deletion.pinIn(judged).isPresent() ? judged : begin(deletion, firstSeen, judged);
        deletion.pinIn(begun).ifPresent(this::finish);
        return new PastRequests(term.node(), term.state())
                .judge(deletion.claim())
                .orElseThrow(() -> failedBefore(deletion.requestId()));
    }

    /** A copy of a request that has failed would begin at a later instant, and take the rows that came since. */
    private TableState begin(Deletion deletion, long firstSeen, TableState judged) {
        if (failedAfter(new PastRequests(term.node(), judged), deletion.nameOfFailure(), firstSeen)
                || (firstSeen < judged.ledger().voidBefore() && hasEverFailed(deletion, judged))) {
            throw failedBefore(deletion.requestId());
        }

        return term.record(new DeletionBegun(deletion.by(Author.current()), judged.instant()))
                .state();
    }

    private boolean hasEverFailed(Deletion deletion, TableState state) {
        return new TakenFiles(term.node(), state, term::confirmedState)
                .untaken(List.of(deletion.nameOfFailure()))
                .isEmpty();
    }

    public static boolean failedAfter(PastRequests past, String name, long instant) {
        return past.knowing(List.of(Ledger.nameOfRejection(name))).rejectedAfter(name, instant);
    }

    public static TidemarkException failedBefore(String requestId) {
        return ErrorCode.REFUSED.error("An earlier attempt of the deletion '" + requestId + "' failed. " + ADVICE);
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
        try {
            Author.actingAs(underWay(pin) instanceof Deletion begun ? begun.author() : null, () -> {
                persist(pin);
                return pin;
            });
        } catch (RuntimeException | Error failure) {
            giveUp(pin, failure);
            throw failure;
        }
    }

    private void persist(long pin) {
        long searchedBelow = -1;
        long stuckSinceNanos = 0;
        while (underWay(pin) != null) {
            try (Job job = Job.under(term, pin)) {
                new DeletionJob(term, folding, job).run();
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.REFUSED) {
                    throw e;
                }
                if (underWay(pin) instanceof Deletion now && now.searchedBelow() > searchedBelow) {
                    searchedBelow = now.searchedBelow();
                    stuckSinceNanos = term.scheduler().nanoTime();
                }
                if (term.scheduler().since(stuckSinceNanos).compareTo(PATIENCE) > 0
                        || !term.lifetime().pause(RETRY_PAUSE)) {
                    throw ErrorCode.REFUSED.error("The deletion was given up. " + ADVICE + " " + e.getMessage(), e);
                }
            }
        }
    }

    /** Nobody hears of a failure before the log has it. */
    private void giveUp(long pin, Throwable cause) {
        if (!term.lifetime().alive() || !(underWay(pin) instanceof Deletion failed)) {
            throw ErrorCode.UNAVAILABLE.error("The deletion's outcome is unknown. Repeat the request.");
        }
        LOG.warn(FAILS, cause, failed.requestId(), term.state().id());
        term.record(new DeletionFailed(pin));
    }

    private @Nullable Deletion underWay(long pin) {
        return term.state().pins().get(pin) instanceof Pin held ? held.deletion() : null;
    }
}
