package io.tidemark.node;

import java.util.List;
import java.util.Locale;

/** What a node does. */
public enum Role {
    /** Answers requests and sequences tables. */
    SERVER,
    /** Runs the tasks of builds and upkeep. */
    WORKER,
    BOTH;

    public boolean serves() {
        return this != WORKER;
    }

    public boolean works() {
        return this != SERVER;
    }

    public List<String> names() {
        return this == BOTH ? List.of("server", "worker") : List.of(name().toLowerCase(Locale.ROOT));
    }
}
