package io.tidemark.timeline.state;

/** A request's id, an upload or a rejection, with its instant. */
public record Receipt(ReceiptKey key, long instant) {
    /** From this one on they may be on the store. */
}
