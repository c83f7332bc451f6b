package io.tidemark.engine.cluster.server;

/**
 * The time in which a server may take tables over: from when it can answer until it hands them on. Commits would wait for
 * a sequencer that is still warming up, while the records of its jobs made it look alive.
 */
final class Candidacy {
    private volatile boolean begun;
    private volatile boolean ended;

    void begin() {
        begun = true;
    }

    void end() {
        ended = true;
    }

    boolean stands() {
        return begun && !ended;
    }
}
