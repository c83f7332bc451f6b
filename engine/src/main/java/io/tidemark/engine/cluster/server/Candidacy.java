package io.tidemark.engine.cluster.server;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The time in which a server may take tables over: from when it can answer until it hands them on. Commits would wait for
 * a sequencer that is still warming up, while the records of its jobs made it look alive.
 */
final class Candidacy {
    private volatile boolean begun;
    private volatile boolean ended;
    private volatile @Nullable String unfitness;

    void begin() {
        begun = true;
    }

    void end() {
        ended = true;
    }

    boolean stands() {
        return begun && !ended && unfitness == null;
    }

    void setUnfitness(@Nullable String reason) {
        unfitness = reason;
    }

    /** Why another server would do this one's work better, if one would. */
    Optional<String> unfitness() {
        return Optional.ofNullable(unfitness);
    }
}
