package io.tidemark.simulation.world;

import org.jspecify.annotations.Nullable;

/** What the network does to a call. */
public enum Fate {
    DELIVERED(null),
    /** A 503, or a refused connection. */
    REJECTED(RarePath.REQUEST_REJECTED),
    LOST(RarePath.REQUEST_LOST),
    /** It takes effect, and the caller times out. */
    REPLY_LOST(RarePath.REPLY_LOST),
    DELAYED(RarePath.REQUEST_DELAYED),
    /** The caller times out, and it takes effect seconds later. */
    LATE(RarePath.REQUEST_ARRIVED_AFTER_ITS_TIMEOUT),
    /** The caller's whole process stops for seconds, just before it sends. */
    SENDER_PAUSED(RarePath.PAUSE_BEFORE_A_REQUEST);

    final @Nullable RarePath path;

    Fate(@Nullable RarePath path) {
        this.path = path;
    }
}
