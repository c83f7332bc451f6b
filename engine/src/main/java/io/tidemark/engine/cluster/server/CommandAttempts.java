package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.command.Alteration;
import io.tidemark.engine.command.Command;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.TableState;
import org.jspecify.annotations.Nullable;

/** The copies of one command that a server sends, attempt by attempt. None undoes what was done after it arrived. */
final class CommandAttempts {
    private final Command command;
    private final Timeline timeline;
    private final Caller caller;
    private @Nullable TableState atArrival;
    private boolean stamped;
    private boolean outOfDate;

    /** @param atArrival null if the server has not looked yet */
    CommandAttempts(Command command, @Nullable TableState atArrival, Timeline timeline, Caller caller) {
        this.command = command;
        this.atArrival = atArrival;
        this.timeline = timeline;
        this.caller = caller;
    }

    Command next() {
        Command copy = command.asOf(this::stamp);
        outOfDate |= !caller.waiting();
        if (outOfDate) {
            throw ErrorCode.UNAVAILABLE.error(
                    "The request may be out of date: a later one has overtaken it, or its client has closed the connection. Look at the table again, and repeat it.");
        }
        return copy;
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
