package io.tidemark.store.health;

/** What a process knows of one of the cluster's stores. */
public enum Standing {
    /** Also if it has only just stopped answering. */
    IN_USE,
    /** For long enough to make again what can be. It says nothing against any object. */
    AWAY,
    /** An operator has given it up. Its objects are missing unless they have been written again. */
    RETIRED
}
