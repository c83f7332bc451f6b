package io.tidemark.engine.command;

import io.tidemark.engine.job.Term;
import java.util.OptionalLong;

/** Asks a table's sequencer for its time, once all that it stamped before that time has landed. It records nothing. */
public final class SequencerClock {
    /**
     * No file has this location. Unlike a command of its own, sequencers of 0.3.0 know it: they too wait for their writes
     * in flight, but reply with an instant.
     */
    public static final Command QUESTION = new FollowCommand.ExplainLostFile("");

    private SequencerClock() {}

    /** Negated, which no instant is. */
    static long answer(Term term) {
        long millis = term.scheduler().nowMillis();
        term.confirmedState();
        return -millis;
    }

    /** Empty if the sequencer is of 0.3.0. */
    public static OptionalLong millisIn(long reply) {
        return reply < 0 ? OptionalLong.of(-reply) : OptionalLong.empty();
    }
}
