package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.command.Alteration;
import io.tidemark.engine.command.CommitCopies;
import io.tidemark.engine.command.CountRejections;
import io.tidemark.engine.command.SequencerRequest;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.commit.ReportedCommit;
import io.tidemark.engine.receipts.PastRequests;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.TableState;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The copies of one command that a server sends, attempt by attempt. None undoes what was done after it arrived. */
final class CommandAttempts<R> {
    interface ToSequencer {
        <T> T send(SequencerRequest<T> request);
    }

    private final SequencerRequest<R> command;
    private final Storage node;
    private final Timeline timeline;
    private final Caller caller;
    private final long sentAt;
    private @Nullable TableState atArrival;
    private boolean stamped;
    private boolean outOfDate;
    private boolean sent;
    private CommitCopies.Awaited awaited = new CommitCopies.Awaited(0, 0);

    /** @param atArrival null if the server has not looked yet */
    CommandAttempts(
            Storage node,
            SequencerRequest<R> command,
            @Nullable TableState atArrival,
            Timeline timeline,
            Caller caller) {
        this.node = node;
        this.command = command;
        this.atArrival = atArrival;
        this.timeline = timeline;
        this.caller = caller;
        TableState known = atArrival == null ? timeline.known().state() : atArrival;
        this.sentAt = Math.min(known.instant(), caller.seenInstant());
    }

    /** Makes the next attempt. */
    R next(ToSequencer sequencer) {
        SequencerRequest<?> copy = command.asOf(this::stamp);
        Object reply = switch (copy) {
            case Commit commit -> commit(commit, same -> same, Long::longValue, sequencer);
            case ReportedCommit reported ->
                commit(reported.commit(), ReportedCommit::new, ReportedCommit.Report::instant, sequencer);
            default -> {
                checkWanted();
                yield sequencer.send(copy);
            }
        };
        return command.replyType().cast(reply);
    }

    private <T> T commit(
            Commit commit,
            Function<Commit, SequencerRequest<T>> wrap,
            ToLongFunction<T> instantIn,
            ToSequencer sequencer) {
        TableState known = timeline.known().state();
        long epoch = known.leader().epoch();
        if (awaited.epoch() != epoch) {
            awaited = new CommitCopies.Awaited(epoch, 0);
        }
        // The sequencer turns away a copy that names another term than its own.
        outOfDate |= commit.awaited() instanceof CommitCopies.Awaited bound && bound.epoch() != epoch;
        // A proxy may keep the connection open long after its client has repeated the request elsewhere.
        PastRequests past = new PastRequests(node, known);
        boolean rejected = commit.isOvertaken(0, past);
        // After an attempt the rejection may be this very copy's, whose reply was lost.
        if (rejected && !sent) {
            caller.confirmRetry(known);
        }
        outOfDate |= commit.isOvertaken(sentAt, past) || (rejected && !caller.waiting());
        // Only a look after both numbers are known makes them true.
        checkWanted();
        T reply;
        try {
            reply = sequencer.send(wrap.apply(commit.with(awaited)));
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                // Or else the client's new try would seem to have come before the rejection.
                timeline.fresh();
            }
            throw e;
        }
        if (instantIn.applyAsLong(reply) != CommitCopies.TURNED_AWAY) {
            return reply;
        }
        long rejections = sequencer.send(new CountRejections(epoch)).count();
        // The next attempt must know the record of each rejection that it counts.
        timeline.fresh();
        awaited = new CommitCopies.Awaited(epoch, rejections);
        throw ErrorCode.UNAVAILABLE.error(
                "Another copy of the request may have been rejected meanwhile. Repeat the request.");
    }

    private void checkWanted() {
        outOfDate |= (sent || !caller.mayHalfClose()) && !caller.waiting();
        sent = true;
        if (outOfDate) {
            throw ErrorCode.UNAVAILABLE.error(
                    "The request may be out of date: a later one has overtaken it, or its client has closed the connection. Look at the table again, and repeat it.");
        }
    }

    boolean worthRepeating() {
        return command.repeatable() && !outOfDate;
    }

    /** The gate refuses after any alteration or takeover, most of which have nothing to do with this command. */
    private long stamp() {
        if (atArrival == null) {
            atArrival = timeline.fresh().state();
        }
        if (stamped && command instanceof Alteration alteration) {
            TableState now = timeline.fresh().state();
            outOfDate = !now.header().dropped()
                    && (alteration.overtaken(atArrival, now)
                            || alteration.wouldUndoAnyAfter(atArrival.instant(), timeline));
            // The next attempt need not search that part of the log again.
            atArrival = now;
            return now.instant();
        }
        stamped = true;
        return atArrival.instant();
    }
}
