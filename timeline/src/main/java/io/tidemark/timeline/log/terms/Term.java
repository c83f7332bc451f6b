package io.tidemark.timeline.log.terms;

import io.tidemark.core.Scheduler;

/** One try at a log. Its token tells it from rivals that chose the same number, and decides which of them is the later. */
record Term(long number, String token) {
    private static final int TOKEN_LENGTH = 12;

    /** Whoever wrote the slot before it owns it, with no ballot. */
    static Term first(Scheduler scheduler) {
        return new Term(1, scheduler.uniqueName().substring(0, TOKEN_LENGTH));
    }

    static Term after(Top top, Scheduler scheduler) {
        return new Term(top.newest() instanceof Segment newest ? newest.term().number + 1 : 2, first(scheduler).token);
    }

    /** One that gives way to any other of its number. */
    Term yielding() {
        return new Term(number, "z" + token.substring(1));
    }

    boolean isLaterThan(Term other) {
        return number == other.number ? token.compareTo(other.token) < 0 : number > other.number;
    }

    String id() {
        return number + "-" + token;
    }
}
