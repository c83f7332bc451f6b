package io.tidemark.engine.merge;

/** What a commit was worked out from has changed before its turn, so the sequencer works it out again. No client hears of it. */
public final class Overtaken extends RuntimeException {
    public Overtaken() {
        super(null, null, false, false);
    }
}
