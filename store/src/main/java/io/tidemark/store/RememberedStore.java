package io.tidemark.store;

/** What a starting node's own disk says of the main store. */
public enum RememberedStore {
    /** It has served this store, which has not gone back since. */
    OF_THIS_STORE,
    NONE,
    /** A worker keeps none, and leaves the matter to a server. */
    NOT_KEPT
}
