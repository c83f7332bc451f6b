package io.tidemark.engine.command;

import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.PassedTime;

/** Asks a table's sequencer whether a time has passed. If so, it sees to it that no later event gets that time. */
public final class SequencerClock {
    /** No file's location begins so. */
    private static final String PREFIX = "has-passed:";

    private SequencerClock() {}

    /** Release 0.5.0 asks and answers in this form. */
    public static Command question(long millis) {
        return new FollowCommand.ExplainLostFile(PREFIX + millis);
    }

    static boolean isQuestion(String location) {
        return location.startsWith(PREFIX);
    }

    /** The sequencer's time, negated, which no instant is. */
    static long answer(Term term, String question) {
        long asked = Long.parseLong(question.substring(PREFIX.length()));
        long now = term.scheduler().nowMillis();
        // Not the clock's own time, which may be far ahead and then be put right.
        if (asked < now && !PassedTime.includes(term.state(), asked)) {
            term.record(TableAltered.noting(HeaderNote.PASSED_MILLIS, asked));
        } else {
            term.confirmedState();
        }
        return -now;
    }

    public static long millisIn(long reply) {
        return -reply;
    }
}
